package org.tidewater.ledger.seal;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Optional;
import java.util.OptionalInt;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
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
 * it makes none.
 *
 * <p>A via and a memo are masked with AES of their lock. A seal is {@code a + b * code}, where a
 * and b are the halves of a CBC-MAC of four blocks. So eight bytes both prove a message and hide
 * the code of the lock's other holder, and a forgery passes once in 2^32 tries.
 */
public final class Seals {
  /** In place of a link position, in the seal of a LOCKED. */
  public static final long OF_LOCKED = 0;

  private static final int BLOCK = 16;

  // What a mask is for.
  private static final int VIA = 0;
  private static final int MEMO = 1;
  private static final int MARK = 3;

  private static final byte OF_ENTROPY = 4;
  private static final byte OF_A_DECOY = 5;
  private static final byte OF_AN_ACTION = 6;
  private static final byte OF_AN_INSTITUTION = 9;

  /** What a memo says. */
  public record Match(Leg leg, int payer, int receiver) {}

  /** What a seal vouches for: this lock, at this position on the link to this child. */
  public record Subject(
      int child, long position, Attempt attempt, Kind kind, Direction direction, Leg leg) {}

  private final ByteBuffer in = ByteBuffer.allocate(4 * BLOCK);
  private final ByteBuffer out = ByteBuffer.allocate(4 * BLOCK);
  private @Nullable Secret key;
  private @Nullable Cipher masks;
  private @Nullable Cipher macs;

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
  @SuppressWarnings("InsecureCryptoUsage") // Single blocks are used as a pseudorandom function.
  public void setKey(Secret drawn) {
    if (key != null) {
      return;
    }
    key = drawn;
    try {
      masks = Cipher.getInstance("AES/ECB/NoPadding");
      masks.init(Cipher.ENCRYPT_MODE, aesKey(drawn.word0(), drawn.word1()));
      macs = Cipher.getInstance("AES/CBC/NoPadding");
      macs.init(
          Cipher.ENCRYPT_MODE,
          aesKey(drawn.word2(), drawn.word3()),
          new IvParameterSpec(new byte[BLOCK]));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK has no AES", e);
    }
  }

  private static SecretKeySpec aesKey(long high, long low) {
    return new SecretKeySpec(ByteBuffer.allocate(BLOCK).putLong(high).putLong(low).array(), "AES");
  }

  /** {@code cutoffMillis} is 0 for an EXPECT. */
  public Via via(int holder, HashLock hash, long cutoffMillis) {
    if (!hasKey()) {
      return Via.NONE;
    }
    ByteBuffer mask = viaMask(hash, cutoffMillis);
    return new Via(mask.getInt(0) + (mask.getInt(4) | 1) * holder);
  }

  /** The code of the holder of a lock that has settled. */
  public int holderOf(Via via, Attempt attempt, Direction direction) {
    long cutoffMillis = direction == Direction.OUT ? attempt.cutoff().epochMillis() : 0;
    if (!hasKey() || !via.isPresent()) {
      return HolderCode.UNKNOWN;
    }
    ByteBuffer mask = viaMask(attempt.hash(), cutoffMillis);
    return (via.bits() - mask.getInt(0)) * (int) inverse(mask.getInt(4) | 1);
  }

  private ByteBuffer viaMask(HashLock hash, long cutoffMillis) {
    putMaskBlock(0, hash, cutoffMillis, VIA);
    return encrypt(masks, BLOCK);
  }

  /** Stands for a client's reference. Without the key, nobody can test a guess at that. */
  public long digest(ClientId client, Reference reference, Hasher hasher) {
    ByteWriter name =
        new ByteWriter(64).writeString(client.value()).writeString(reference.composed());
    return key == null ? 0 : hasher.mac(key, (byte) MARK, name.toArray()).word0();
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
    putMaskBlock(0, ticket, 0, MARK);
    return hasKey()
        ? new Mark(mark.version(), mark.reference() ^ encrypt(masks, BLOCK).getLong(0))
        : mark;
  }

  public Memo memo(Attempt attempt, Leg leg, int payer, int receiver) {
    if (!hasKey()) {
      return Memo.NONE;
    }
    long holders = (long) payer << Integer.SIZE | Integer.toUnsignedLong(receiver);
    return masked(attempt, leg.asset().packed(), leg.amount().units(), holders);
  }

  /** Null unless it is one of this ledger's. */
  public @Nullable Match read(Memo memo, Attempt attempt) {
    if (!hasKey() || !memo.isPresent()) {
      return null;
    }
    Memo plain = masked(attempt, memo.word0(), memo.word1(), memo.word2());
    try {
      return new Match(
          new Leg(new Asset(plain.word0()), new Amount(plain.word1())),
          (int) (plain.word2() >>> Integer.SIZE),
          (int) plain.word2());
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  private Memo masked(Attempt attempt, long word0, long word1, long word2) {
    putMaskBlock(0, attempt.hash(), attempt.cutoff().epochMillis(), MEMO);
    putMaskBlock(BLOCK, attempt.hash(), attempt.cutoff().epochMillis(), MEMO + 1);
    ByteBuffer mask = encrypt(masks, 2 * BLOCK);
    return new Memo(word0 ^ mask.getLong(0), word1 ^ mask.getLong(8), word2 ^ mask.getLong(16));
  }

  private void putMaskBlock(int at, HashLock hash, long cutoffMillis, int use) {
    in.putLong(at, hash.word0()).putLong(at + 8, hash.word1() ^ (cutoffMillis << 2 | use));
  }

  /** {@code other} is the code of whoever is on the lock's other side. */
  public Seal seal(Subject subject, int other) {
    if (!hasKey()) {
      return Seal.NONE;
    }
    ByteBuffer mac = mac(subject);
    return new Seal(mac.getLong(48) + (mac.getLong(56) | 1) * Integer.toUnsignedLong(other));
  }

  /** The code that it was made with, unless it is forged. */
  public OptionalInt open(Seal seal, Subject subject) {
    if (!hasKey() || !seal.isPresent()) {
      return OptionalInt.empty();
    }
    ByteBuffer mac = mac(subject);
    return codeIn(seal, mac.getLong(48), mac.getLong(56));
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
    return hasKey() ? codeIn(seal, mac.word0(), mac.word1()) : OptionalInt.empty();
  }

  private static OptionalInt codeIn(Seal seal, long offset, long factor) {
    long code = (seal.bits() - offset) * inverse(factor | 1);
    return code >>> Integer.SIZE == 0 ? OptionalInt.of((int) code) : OptionalInt.empty();
  }

  /**
   * Modulo 2^64. An odd number is its own in three bits, and each of Newton's steps doubles that.
   */
  private static long inverse(long odd) {
    long inverse = odd;
    for (int bits = 3; bits < Long.SIZE; bits *= 2) {
      inverse *= 2 - odd * inverse;
    }
    return inverse;
  }

  private ByteBuffer mac(Subject subject) {
    HashLock hash = subject.attempt().hash();
    long units = subject.leg().amount().units();
    in.putLong(0, hash.word0()).putLong(8, hash.word1()).putLong(16, hash.word2());
    in.putInt(24, (int) hash.word3()).putInt(28, subject.child());
    in.putLong(32, subject.position());
    in.putLong(
        40, subject.attempt().cutoff().epochMillis() << 1 | (subject.kind() == Kind.TRADE ? 1 : 0));
    in.putLong(48, subject.leg().asset().packed());
    in.putLong(56, subject.direction() == Direction.OUT ? -units : units);
    return encrypt(macs, 4 * BLOCK);
  }

  private ByteBuffer encrypt(@Nullable Cipher cipher, int bytes) {
    try {
      requireNonNull(cipher).doFinal(in.array(), 0, bytes, out.array(), 0);
      return out;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("whole blocks always encrypt", e);
    }
  }

  public Section section() {
    return Section.flat(
        "seals",
        to -> to.writeNullable(key, Secret::write),
        from -> Optional.ofNullable(from.readNullable(Secret::read)).ifPresent(this::setKey));
  }
}
