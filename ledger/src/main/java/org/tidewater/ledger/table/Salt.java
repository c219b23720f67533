package org.tidewater.ledger.table;

import org.tidewater.protocol.value.HashLock;

/**
 * Spreads keys over an index. Clients and neighbours choose the keys, so each replica is given a
 * secret of its own, and they cannot make them collide. The indexes on disk hold its results, with
 * a secret that the replicas share, so they must never change.
 */
public record Salt(long secret) {
  /** For a ledger that takes no keys from outside. */
  public static final Salt NONE = new Salt(0x243f6a8885a308d3L);

  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  public long of(HashLock hash, long qualifier) {
    return mix(
        mix(mix(secret, hash.word0(), hash.word1()), hash.word2(), hash.word3()), qualifier, 0);
  }

  /** Only the upper half is well spread. */
  public long of(long key) {
    return mix(secret, key, 0) * GOLDEN_RATIO;
  }

  public long of(long first, long second) {
    return mix(mix(secret, first, second), 0, 0);
  }

  public long of(String text, long qualifier) {
    long sum = mix(secret, qualifier, text.length());
    long word = 0;
    int at = 0;
    for (; at + 4 <= text.length(); at += 4) {
      word =
          (long) text.charAt(at) << 48
              | (long) text.charAt(at + 1) << 32
              | (long) text.charAt(at + 2) << 16
              | text.charAt(at + 3);
      sum = mix(sum, word, 0);
    }
    for (; at < text.length(); at++) {
      word = word << Character.SIZE | text.charAt(at);
    }
    return mix(mix(sum, word, 0), 0, 0);
  }

  /** Folds a 128-bit product. Both factors are masked, so nobody can choose one that is zero. */
  private long mix(long sum, long first, long second) {
    long left = sum ^ first;
    long right = ((secret + 1) * GOLDEN_RATIO) ^ second;
    return (left * right) ^ Math.unsignedMultiplyHigh(left, right);
  }
}
