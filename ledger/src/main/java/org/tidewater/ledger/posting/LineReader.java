package org.tidewater.ledger.posting;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.tidewater.ledger.posting.LineFormat.SLOTS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Actor;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.MalformedException;

/**
 * Decodes lines in order, in the {@link LineFormat}. One tape may have both versions' postings. It
 * gives only the lines of some accounts, and does no more with the others than to keep its place.
 */
final class LineReader {
  private static final Cause.Kind[] KINDS = Cause.Kind.values();
  private static final Action.Verb[] VERBS = Action.Verb.values();

  /** A secret, which is hashed only if it is wanted, and the reference last given with it. */
  private final class Proven {
    final int slot;
    final Secret secret;
    @Nullable HashLock hash;
    @Nullable Spelt<Reference> reference;

    Proven(int slot, Secret secret) {
      this.slot = slot;
      this.secret = secret;
    }

    Cause.Proof proof() {
      if (hash == null) {
        hash = LineFormat.withFirstByte(hasher.hash(secret), slot);
      }
      return new Cause.Proof(hash, secret);
    }
  }

  private final Hasher hasher = new Hasher();
  private final byte @Nullable [] top;
  private final IntConsumer links;
  private final List<@Nullable Spelt<AccountPath>> accounts =
      new ArrayList<>(Collections.nCopies(SLOTS, null));
  private final boolean[] wanted = new boolean[SLOTS];
  private final @Nullable Asset[] assets = new Asset[SLOTS];
  private final @Nullable Proven[] proofs = new Proven[SLOTS];

  /** For each slot of accounts, the asset and balance of its last posting. */
  private final @Nullable Asset[] lastAssets = new Asset[SLOTS];

  private final long[] lastBalances = new long[SLOTS];
  private final long[] childPositions = new long[SLOTS];
  private final long[] parentPositions = new long[2];
  private long sequence;
  private long timeMillis;
  private @Nullable ClientId client;
  private @Nullable Proven proof;

  /** 0 until one has begun. */
  private int stretch;

  /**
   * Reads the lines of an account or a group, or with null of all.
   *
   * @param links is told of each stretch to which the trails of those accounts lead
   */
  LineReader(@Nullable AccountPath top, IntConsumer links) {
    this.top = top == null ? null : top.value().getBytes(UTF_8);
    this.links = links;
  }

  int stretch() {
    return stretch;
  }

  /** Of the last posting or action, whoever's it was. */
  long timeMillis() {
    return timeMillis;
  }

  /** Null for a line that is passed over. */
  @Nullable JournalLine read(ByteReader in) {
    int first = in.readByte();
    return switch (first & LineFormat.TYPE) {
      case LineFormat.POSTING, LineFormat.CONTINUED -> readPosting(first, in.readByte(), in);
      case LineFormat.VERSION_ONE_POSTING -> readVersionOnePosting(first, in);
      case LineFormat.ACTION -> readAction(first, in);
      case LineFormat.BEGUN -> begin(first, in);
      case LineFormat.CARRIED -> readCarried(in);
      case LineFormat.THROUGH -> {
        Spelt<AccountPath> account = Spelt.read(in);
        if (first != LineFormat.EMPTY) {
          yield new JournalLine.CarriedThrough(account.get(AccountPath::new));
        }
        readLink(isWanted(account), in);
        yield null;
      }
      case LineFormat.ENDED -> new JournalLine.CheckpointEnded();
      default -> throw new MalformedException("no such line in a journal: " + first);
    };
  }

  private @Nullable JournalLine begin(int first, ByteReader in) {
    Collections.fill(accounts, null);
    Arrays.fill(assets, null);
    Arrays.fill(proofs, null);
    Arrays.fill(parentPositions, 0);
    client = null;
    proof = null;
    if (first == LineFormat.STRETCH) {
      Stretch next = Stretch.read(in);
      stretch = next.number();
      sequence = next.sequence();
      timeMillis = next.timeMillis();
      return null;
    }
    stretch = first == LineFormat.BEGUN_IN_STRETCH ? in.readInt() : 0;
    sequence = in.readLong();
    timeMillis = in.readLong();
    return new JournalLine.CheckpointBegun();
  }

  private @Nullable JournalLine readCarried(ByteReader in) {
    Spelt<AccountPath> account = Spelt.read(in);
    Asset asset = Asset.read(in);
    long balance = Compact.readNumber(in);
    boolean isWanted = isWanted(account);
    readLink(isWanted, in);
    return isWanted ? new JournalLine.Carried(account.get(AccountPath::new), asset, balance) : null;
  }

  private boolean isWanted(Spelt<AccountPath> account) {
    return top == null || account.isWithin(top);
  }

  private void readLink(boolean isWanted, ByteReader in) {
    int back = stretch == 0 ? 0 : (int) Compact.readNumber(in);
    if (isWanted && back != 0) {
      links.accept(stretch + 1 - back);
    }
  }

  private @Nullable JournalLine readPosting(int flags, int news, ByteReader in) {
    if ((news & LineFormat.KIND) >= KINDS.length) {
      throw new MalformedException("no such kind of posting");
    }
    timeMillis += has(flags, LineFormat.LATER) ? Compact.readNumber(in) : 0;
    sequence++;
    int accountSlot = in.readByte();
    if (has(news, LineFormat.NEW_ACCOUNT)) {
      Spelt<AccountPath> account = Spelt.read(in);
      accounts.set(accountSlot, account);
      wanted[accountSlot] = isWanted(account);
      readLink(wanted[accountSlot], in);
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
    Cause.Origin origin =
        has(flags, LineFormat.HAS_ORIGIN)
            ? readOrigin(shown(flags), wanted[accountSlot], in)
            : null;
    Receipt receipt = in.remaining() > 0 ? Receipt.read(timeMillis, in) : null;
    Spelt<AccountPath> account = known(accounts.get(accountSlot));
    if (!wanted[accountSlot]) {
      return null;
    }
    Cause cause =
        new Cause(
            KINDS[news & LineFormat.KIND],
            origin,
            proofOf(flags),
            parentPosition,
            childPosition,
            receipt);
    return new JournalLine.Posting(
        sequence, timeMillis, account.get(AccountPath::new), asset, amount, balance, cause);
  }

  private @Nullable JournalLine readAction(int flags, ByteReader in) {
    timeMillis += has(flags, LineFormat.LATER) ? Compact.readNumber(in) : 0;
    if (has(flags, LineFormat.OTHER_CLIENT)) {
      client = new ClientId(Compact.readText(in));
    }
    if (top != null) {
      in.readRaw(in.remaining());
      return null;
    }
    ClientId own = has(flags, LineFormat.HAS_CLIENT) ? known(client) : null;
    Action.Verb verb = in.readEnum(VERBS);
    String subject = Compact.readText(in);
    boolean spelt = has(flags, LineFormat.SPELT_OUT);
    Actor actor =
        new Actor(
            spelt ? Compact.readText(in) : known(own).value(), has(flags, LineFormat.FROM_FILE));
    return new JournalLine.Acted(
        timeMillis, new Action(actor, verb, own, subject, spelt ? Compact.readText(in) : ""));
  }

  private Asset readAsset(int news, ByteReader in) {
    int slot = in.readByte();
    if (has(news, LineFormat.NEW_ASSET)) {
      assets[slot] = Asset.read(in);
    }
    return known(assets[slot]);
  }

  private Proven readProof(int flags, ByteReader in) {
    int slot = in.readByte();
    if (!has(flags, LineFormat.SAME_PROOF)) {
      proofs[slot] = new Proven(slot, Secret.read(in));
    }
    return known(proofs[slot]);
  }

  private Cause.@Nullable Origin readOrigin(@Nullable Proven its, boolean isWanted, ByteReader in) {
    Spelt<Reference> text = Spelt.read(in);
    Spelt<Reference> reference = text.isEmpty() ? known(known(its).reference) : text;
    if (its != null) {
      its.reference = reference;
    }
    if (!isWanted) {
      Cause.Origin.skipRest(in);
      return null;
    }
    return Cause.Origin.read(known(client), reference.get(Reference::new), in);
  }

  private @Nullable JournalLine readVersionOnePosting(int flags, ByteReader in) {
    Cause.Kind kind = in.readEnum(KINDS);
    timeMillis += Compact.readNumber(in);
    Spelt<AccountPath> account = Spelt.read(in);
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
      HashLock hash = HashLock.read(in);
      proof = new Proven(LineFormat.slotOf(hash), Secret.read(in));
      proof.hash = hash;
    }
    sequence++;
    Cause cause = new Cause(kind, origin, proofOf(flags), parentPosition, childPosition);
    return isWanted(account)
        ? new JournalLine.Posting(
            sequence, timeMillis, account.get(AccountPath::new), asset, amount, balance, cause)
        : null;
  }

  private @Nullable Proven shown(int flags) {
    return has(flags, LineFormat.NEW_PROOF | LineFormat.SAME_PROOF) ? proof : null;
  }

  private Cause.@Nullable Proof proofOf(int flags) {
    Proven shown = shown(flags);
    return shown == null ? null : shown.proof();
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
