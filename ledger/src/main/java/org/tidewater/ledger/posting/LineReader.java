package org.tidewater.ledger.posting;

import static org.tidewater.ledger.posting.LineFormat.SLOTS;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.MalformedException;

/** Decodes lines in order, in the {@link LineFormat}. One tape may have both versions' postings. */
final class LineReader {
  private static final Cause.Kind[] KINDS = Cause.Kind.values();

  private final Hasher hasher = new Hasher();
  private final @Nullable AccountPath[] accounts = new AccountPath[SLOTS];
  private final @Nullable Asset[] assets = new Asset[SLOTS];
  private final Cause.@Nullable Proof[] proofs = new Cause.Proof[SLOTS];

  /** For each slot of proofs, the reference that was last given with it. */
  private final @Nullable Reference[] references = new Reference[SLOTS];

  /** For each slot of accounts, the asset and balance of its last posting. */
  private final @Nullable Asset[] lastAssets = new Asset[SLOTS];

  private final long[] lastBalances = new long[SLOTS];
  private final long[] childPositions = new long[SLOTS];
  private final long[] parentPositions = new long[2];
  private long sequence;
  private long timeMillis;
  private @Nullable ClientId client;
  private Cause.@Nullable Proof proof;

  JournalLine read(ByteReader in) {
    int first = in.readByte();
    return switch (first & LineFormat.TYPE) {
      case LineFormat.POSTING, LineFormat.CONTINUED -> readPosting(first, in.readByte(), in);
      case LineFormat.VERSION_ONE_POSTING -> readVersionOnePosting(first, in);
      case LineFormat.BEGUN -> beginCheckpoint(in);
      case LineFormat.CARRIED ->
          new JournalLine.Carried(readPath(in), Asset.read(in), Compact.readNumber(in));
      case LineFormat.THROUGH -> new JournalLine.CarriedThrough(readPath(in));
      case LineFormat.ENDED -> new JournalLine.CheckpointEnded();
      default -> throw new MalformedException("no such line in a journal: " + first);
    };
  }

  private JournalLine beginCheckpoint(ByteReader in) {
    Arrays.fill(accounts, null);
    Arrays.fill(assets, null);
    Arrays.fill(proofs, null);
    Arrays.fill(references, null);
    Arrays.fill(parentPositions, 0);
    client = null;
    proof = null;
    sequence = in.readLong();
    timeMillis = in.readLong();
    return new JournalLine.CheckpointBegun();
  }

  private JournalLine.Posting readPosting(int flags, int news, ByteReader in) {
    if ((news & LineFormat.KIND) >= KINDS.length) {
      throw new MalformedException("no such kind of posting");
    }
    timeMillis += has(flags, LineFormat.LATER) ? Compact.readNumber(in) : 0;
    int accountSlot = in.readByte();
    if (has(news, LineFormat.NEW_ACCOUNT)) {
      accounts[accountSlot] = readPath(in);
      childPositions[accountSlot] = 0;
      lastAssets[accountSlot] = null;
    }
    boolean continued = (flags & LineFormat.TYPE) == LineFormat.CONTINUED;
    Asset asset = continued ? known(lastAssets[accountSlot]) : readAsset(news, in);
    long amount = readAmount(flags, in);
    long balance = continued ? lastBalances[accountSlot] + amount : Compact.readNumber(in);
    lastAssets[accountSlot] = asset;
    lastBalances[accountSlot] = balance;
    long parentPosition =
        has(news, LineFormat.HAS_PARENT)
            ? readPosition(in, parentPositions, LineFormat.treeOf(asset))
            : 0;
    long childPosition =
        has(news, LineFormat.HAS_CHILD) ? readPosition(in, childPositions, accountSlot) : 0;
    if (has(flags, LineFormat.NEW_PROOF)) {
      proof = readProof(flags, in);
    }
    if (has(news, LineFormat.NEW_CLIENT)) {
      client = new ClientId(Compact.readText(in));
    }
    Cause.Origin origin = has(flags, LineFormat.HAS_ORIGIN) ? readOrigin(shown(flags), in) : null;
    Cause cause =
        new Cause(
            KINDS[news & LineFormat.KIND],
            origin,
            shown(flags),
            parentPosition,
            childPosition,
            in.remaining() > 0 ? Receipt.read(timeMillis, in) : null);
    return new JournalLine.Posting(
        ++sequence, timeMillis, known(accounts[accountSlot]), asset, amount, balance, cause);
  }

  private Asset readAsset(int news, ByteReader in) {
    int slot = in.readByte();
    if (has(news, LineFormat.NEW_ASSET)) {
      assets[slot] = Asset.read(in);
    }
    return known(assets[slot]);
  }

  private Cause.Proof readProof(int flags, ByteReader in) {
    int slot = in.readByte();
    if (!has(flags, LineFormat.SAME_PROOF)) {
      Secret secret = Secret.read(in);
      proofs[slot] = new Cause.Proof(LineFormat.withFirstByte(hasher.hash(secret), slot), secret);
      references[slot] = null;
    }
    return known(proofs[slot]);
  }

  private Cause.Origin readOrigin(Cause.@Nullable Proof its, ByteReader in) {
    String text = Compact.readText(in);
    Reference reference =
        text.isEmpty()
            ? known(references[LineFormat.slotOf(known(its).hash())])
            : new Reference(text);
    if (its != null) {
      references[LineFormat.slotOf(its.hash())] = reference;
    }
    return new Cause.Origin(known(client), reference, in.readByte());
  }

  private JournalLine.Posting readVersionOnePosting(int flags, ByteReader in) {
    Cause.Kind kind = in.readEnum(KINDS);
    timeMillis += Compact.readNumber(in);
    AccountPath account = readPath(in);
    Asset asset = Asset.read(in);
    long amount = readAmount(flags, in);
    long balance = Compact.readNumber(in);
    long parentPosition = Compact.readNumber(in);
    long childPosition = Compact.readNumber(in);
    Cause.Origin origin =
        has(flags, LineFormat.HAS_ORIGIN)
            ? new Cause.Origin(
                new ClientId(Compact.readText(in)),
                new Reference(Compact.readText(in)),
                in.readByte())
            : null;
    if (has(flags, LineFormat.NEW_PROOF)) {
      proof = new Cause.Proof(HashLock.read(in), Secret.read(in));
    }
    Cause cause = new Cause(kind, origin, shown(flags), parentPosition, childPosition);
    return new JournalLine.Posting(++sequence, timeMillis, account, asset, amount, balance, cause);
  }

  private Cause.@Nullable Proof shown(int flags) {
    return has(flags, LineFormat.NEW_PROOF | LineFormat.SAME_PROOF) ? proof : null;
  }

  private static AccountPath readPath(ByteReader in) {
    return new AccountPath(Compact.readText(in));
  }

  private static long readAmount(int flags, ByteReader in) {
    return Compact.readNumber(in) * (has(flags, LineFormat.DEBIT) ? -1 : 1);
  }

  private static long readPosition(ByteReader in, long[] lasts, int at) {
    lasts[at] = Compact.readNear(in, lasts[at]);
    return lasts[at];
  }

  private static boolean has(int flags, int flag) {
    return (flags & flag) != 0;
  }

  private static <T> T known(@Nullable T named) {
    if (named == null) {
      throw new MalformedException("a posting refers to what none before it has named");
    }
    return named;
  }
}
