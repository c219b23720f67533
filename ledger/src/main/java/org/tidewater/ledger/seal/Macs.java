package org.tidewater.ledger.seal;

import java.util.OptionalInt;
import javax.crypto.Cipher;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;

/**
 * Makes a batch of seals. A seal is {@code a + b * code}, where a and b are the halves of a CBC-MAC
 * of four blocks. So eight bytes both prove a message and hide the code of the lock's other holder,
 * and a forgery passes once in 2^32 tries.
 */
public final class Macs {
  // Each subject's blocks, in the order of its chain.
  private final Blocks first;
  private final Blocks second;
  private final Blocks third;
  private final Blocks last;

  Macs(Cipher cipher) {
    first = new Blocks(cipher);
    second = new Blocks(cipher);
    third = new Blocks(cipher);
    last = new Blocks(cipher);
  }

  /** Places count from 0, and none may be skipped. */
  public void set(int place, Seals.Subject subject) {
    HashLock hash = subject.hash();
    first.set(place, hash.word0(), hash.word1());
    second.set(
        place,
        hash.word2(),
        hash.word3() << Integer.SIZE | Integer.toUnsignedLong(subject.child()));
    third.set(
        place,
        subject.position(),
        subject.cutoffMillis() << 1 | (subject.kind() == Kind.TRADE ? 1 : 0));
    last.set(
        place,
        subject.asset().packed(),
        subject.direction() == Direction.OUT ? -subject.units() : subject.units());
  }

  /** Of the first so many. Each MAC is a chain, so every chain takes a step in each call. */
  public void compute(int count) {
    first.encrypt(count);
    first.chain(second, count);
    second.chain(third, count);
    third.chain(last, count);
  }

  /** {@code other} is the code of whoever is on the lock's other side. It is never zero. */
  public long seal(int place, int other) {
    long seal = last.high(place) + (last.low(place) | 1) * Integer.toUnsignedLong(other);
    return seal == 0 ? 1 : seal;
  }

  OptionalInt open(int place, long seal) {
    long code = (seal - last.high(place)) * inverse(last.low(place) | 1);
    return code >>> Integer.SIZE == 0 ? OptionalInt.of((int) code) : OptionalInt.empty();
  }

  /**
   * Modulo 2^64. An odd number is its own in three bits, and each of Newton's steps doubles that.
   */
  static long inverse(long odd) {
    long inverse = odd;
    for (int bits = 3; bits < Long.SIZE; bits *= 2) {
      inverse *= 2 - odd * inverse;
    }
    return inverse;
  }
}
