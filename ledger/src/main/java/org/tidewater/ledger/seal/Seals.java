package org.tidewater.ledger.seal;

import static java.util.Objects.requireNonNull;

import java.security.GeneralSecurityException;
import java.util.Optional;
import java.util.OptionalInt;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Memo;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Via;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Makes and reads a ledger's {@link Via}s, {@link Seal}s and {@link Memo}s. Until its key is logged
 * it makes none. Here each is made alone; messages get theirs in batches, from {@link Masks} and
 * {@link Macs}.
 */
public final class Seals {
  /** In place of a link position, in the seal of a LOCKED. */
  public static final long OF_LOCKED = 0;

  private static final byte OF_ENTROPY = 4;
  private static final byte OF_A_DECOY = 5;
  private static final byte OF_AN_ACTION = 6;
  private static final byte OF_AN_INSTITUTION = 9;

  /** What a memo says. */
  public record Match(long packedAsset, long units, int payer, int receiver) {
    public Match(Leg leg, int payer, int receiver) {
      this(leg.asset().packed(), leg.amount().units(), payer, receiver);
    }

    public Leg leg() {
      return new Leg(new Asset(packedAsset), new Amount(units));
    }

    /** Before it is masked. It is never zero. */
    public Memo plain() {
      long holders = (long) payer << Integer.SIZE | Integer.toUnsignedLong(receiver);
      return new Memo(packedAsset, units, holders);
    }
  }

  /** What a seal vouches for: this lock, at this position on the link to this child. */
  public record Subject(
      int child,
      long position,
      HashLock hash,
      long cutoffMillis,
      Kind kind,
      Direction direction,
      Asset asset,
      long units) {
    public Subject(
        int child, long position, Attempt attempt, Kind kind, Direction direction, Leg leg) {
      this(
          child,
          position,
          attempt.hash(),
          attempt.cutoff().epochMillis(),
          kind,
          direction,
          leg.asset(),
          leg.amount().units());
    }
  }

  private @Nullable Secret key;
  private @Nullable Cipher maskCipher;
  private @Nullable Cipher macCipher;

  /** For one at a time, as is the next. */
  private @Nullable Masks masks;

  private @Nullable Macs macs;

  /**
   * False for good in books that 0.4.0 began, or a sale that is sent again could change its hash.
   */
  private boolean marksTickets;

  public boolean marksTickets() {
    return marksTickets;
  }

  public Section ticketMarks() {
    return Section.flat(
        "ticket-marks",
        out -> out.writeBoolean(marksTickets),
        in -> marksTickets = in.readBoolean());
  }

  /** Takes a key from the log. */
  public void begin(Secret drawn) {
    marksTickets |= !hasKey();
    setKey(drawn);
  }

  public boolean hasKey() {
    return key != null;
  }

  /** Only the first counts. */
  public void setKey(Secret drawn) {
    if (key == null) {
      key = drawn;
      maskCipher = aes(drawn.word0(), drawn.word1());
      macCipher = aes(drawn.word2(), drawn.word3());
      masks = newMasks();
      macs = newMacs();
    }
  }

  @SuppressWarnings("InsecureCryptoUsage") // Single blocks are used as a pseudorandom function.
  private static Cipher aes(long high, long low) {
    try {
      Cipher cipher = Cipher.getInstance("AES/ECB/NoPadding");
      byte[] bytes = new ByteWriter(2 * Long.BYTES).writeLong(high).writeLong(low).array();
      cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(bytes, "AES"));
      return cipher;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK has no AES", e);
    }
  }

  /** Once it has a key, as for the next. */
  public Masks newMasks() {
    return new Masks(requireNonNull(maskCipher));
  }

  public Macs newMacs() {
    return new Macs(requireNonNull(macCipher));
  }

  /** {@code cutoffMillis} is 0 for an EXPECT. */
  public Via via(int holder, HashLock hash, long cutoffMillis) {
    if (masks == null) {
      return Via.NONE;
    }
    masks.setVia(0, hash, cutoffMillis);
    masks.compute(1);
    return new Via(masks.via(0, holder));
  }

  /** The code of the holder of a lock that has settled. */
  public int holderOf(Via via, Attempt attempt, Direction direction) {
    if (masks == null || !via.isPresent()) {
      return HolderCode.UNKNOWN;
    }
    masks.setVia(
        0, attempt.hash(), direction == Direction.OUT ? attempt.cutoff().epochMillis() : 0);
    masks.compute(1);
    return masks.holderOf(0, via.bits());
  }

  /** Stands for a client's reference. Without the key, nobody can test a guess at that. */
  public long digest(ClientId client, Reference reference, Hasher hasher) {
    ByteWriter name =
        new ByteWriter(64).writeString(client.value()).writeString(reference.composed());
    return key == null ? 0 : hasher.mac(key, (byte) Masks.MARK, name.toArray()).word0();
  }

  /** What nobody without the key can work out from the seed. */
  public Secret entropy(Secret seed, Hasher hasher) {
    ByteWriter over = new ByteWriter(32);
    seed.write(over);
    Secret mac = hasher.mac(key == null ? seed : key, OF_ENTROPY, over.toArray());
    return new Secret(mac.word0(), mac.word1(), 0, 0);
  }

  /** The secret of an issuer by ticket, with its {@link Mark} where a match by notes puts it. */
  public Secret marked(Secret own, ClientId client, Reference reference, Hasher hasher) {
    if (!marksTickets) {
      return own;
    }
    HashLock stem = hasher.hash(Mark.stem(own));
    Mark issuer = hide(Mark.of(stem, digest(client, reference, hasher)), stem);
    return Mark.settling(own, issuer, Mark.in(own, stem, false));
  }

  /** The private half of the key on an institution's cards. */
  public Secret institutionKey(Hasher hasher) {
    return hasher.mac(requireNonNull(key), OF_AN_INSTITUTION, new byte[0]);
  }

  /** A hash that no secret opens, and that nobody outside can tie to the ticket. */
  public HashLock decoy(HashLock ticket, long party, Hasher hasher) {
    ByteWriter over = new ByteWriter(40).writeLong(party);
    ticket.write(over);
    Secret mac = hasher.mac(key == null ? new Secret(0, 0, 0, 0) : key, OF_A_DECOY, over.toArray());
    return new HashLock(mac.word0(), mac.word1(), mac.word2(), mac.word3());
  }

  /** So that two uses of one reference look unrelated. Doing it again undoes it. */
  public Mark hide(Mark mark, HashLock ticket) {
    if (masks == null) {
      return mark;
    }
    masks.setMark(0, ticket);
    masks.compute(1);
    return new Mark(mark.version(), mark.reference() ^ masks.mark(0));
  }

  public Memo memo(Attempt attempt, Leg leg, int payer, int receiver) {
    return masked(attempt, new Match(leg, payer, receiver).plain());
  }

  /** Null unless it is one of this ledger's. */
  public @Nullable Match read(Memo memo, Attempt attempt) {
    if (!hasKey() || !memo.isPresent()) {
      return null;
    }
    Memo plain = masked(attempt, memo);
    try {
      return new Match(
          new Leg(new Asset(plain.word0()), new Amount(plain.word1())),
          (int) (plain.word2() >>> Integer.SIZE),
          (int) plain.word2());
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  private Memo masked(Attempt attempt, Memo plain) {
    if (masks == null) {
      return Memo.NONE;
    }
    masks.setMemo(0, attempt.hash(), attempt.cutoff().epochMillis());
    masks.compute(Masks.OF_A_MEMO);
    return masks.memo(0, plain);
  }

  /** {@code other} is the code of whoever is on the lock's other side. */
  public Seal seal(Subject subject, int other) {
    return hasKey() ? new Seal(mac(subject).seal(0, other)) : Seal.NONE;
  }

  /** The code that it was made with, unless it is forged. */
  public OptionalInt open(Seal seal, Subject subject) {
    return hasKey() && seal.isPresent() ? mac(subject).open(0, seal.bits()) : OptionalInt.empty();
  }

  /** A secret of a corporate action's, which these books give again after any loss. */
  public Secret derive(ByteWriter subject, Hasher hasher) {
    return hasher.mac(key == null ? new Secret(0, 0, 0, 0) : key, OF_AN_ACTION, subject.toArray());
  }

  /** A seal on any bytes. */
  public Seal seal(ByteWriter subject, int code, Hasher hasher) {
    Secret mac = derive(subject, hasher);
    return new Seal(mac.word0() + (mac.word1() | 1) * Integer.toUnsignedLong(code));
  }

  public OptionalInt open(Seal seal, ByteWriter subject, Hasher hasher) {
    Secret mac = derive(subject, hasher);
    long code = (seal.bits() - mac.word0()) * Macs.inverse(mac.word1() | 1);
    return hasKey() && code >>> Integer.SIZE == 0
        ? OptionalInt.of((int) code)
        : OptionalInt.empty();
  }

  private Macs mac(Subject subject) {
    Macs one = requireNonNull(macs);
    one.set(0, subject);
    one.compute(1);
    return one;
  }

  public Section section() {
    return Section.flat(
        "seals",
        to -> to.writeNullable(key, Secret::write),
        from -> Optional.ofNullable(from.readNullable(Secret::read)).ifPresent(this::setKey));
  }
}
