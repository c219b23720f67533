package org.tidewater.ledger.seal;

import java.util.Arrays;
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
  /** Of a subject's blocks after its first. */
  private static final int WORDS = 6;

  private final Blocks blocks;
  private long[] rest = new long[WORDS];

  Macs(Cipher cipher) {
    blocks = new Blocks(cipher);
  }

  /** Places count from 0, and none may be skipped. */
  public void set(int place, Seals.Subject subject) {
    int at = place * WORDS;
    if (at == rest.length) {
      rest = Arrays.copyOf(rest, 2 * at);
    }
    HashLock hash = subject.hash();
    blocks.set(place, hash.word0(), hash.word1());
    rest[at] = hash.word2();
    rest[at + 1] = hash.word3() << Integer.SIZE | Integer.toUnsignedLong(subject.child());
    rest[at + 2] = subject.position();
    rest[at + 3] = subject.cutoffMillis() << 1 | (subject.kind() == Kind.TRADE ? 1 : 0);
    rest[at + 4] = subject.asset().packed();
    rest[at + 5] = subject.direction() == Direction.OUT ? -subject.units() : subject.units();
  }

  /** Of the first so many. Each MAC is a chain, so every chain takes a step in each call. */
  public void compute(int count) {
    blocks.encrypt(count);
    for (int word = 0; word < WORDS; word += 2) {
      for (int place = 0, at = word; place < count; place++, at += WORDS) {
        blocks.set(place, blocks.high(place) ^ rest[at], blocks.low(place) ^ rest[at + 1]);
      }
      blocks.encrypt(count);
    }
  }

  /** {@code other} is the code of whoever is on the lock's other side. It is never zero. */
  public long seal(int place, int other) {
    long seal = blocks.high(place) + (blocks.low(place) | 1) * Integer.toUnsignedLong(other);
    return seal == 0 ? 1 : seal;
  }

  OptionalInt open(int place, long seal) {
    long code = (seal - blocks.high(place)) * inverse(blocks.low(place) | 1);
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
