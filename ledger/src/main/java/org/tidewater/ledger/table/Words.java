package org.tidewater.ledger.table;

import java.util.Arrays;

/** An array of longs with a parity bit for each, which every read verifies. */
public final class Words {
  private long[] words;
  private long[] parities;

  public Words(int length) {
    words = new long[length];
    parities = new long[Math.ceilDiv(length, Long.SIZE)];
  }

  public int length() {
    return words.length;
  }

  public long get(int at) {
    Damage.check(differs(at, words[at]) == 0, "a table");
    return words[at];
  }

  public void set(int at, long word) {
    words[at] = word;
    parities[at / Long.SIZE] ^= differs(at, word) << at;
  }

  /** Only starts a load, as {@link Index#touch} does. */
  public long touch(int at) {
    return words[at];
  }

  public void growTo(int length) {
    words = Arrays.copyOf(words, length);
    parities = Arrays.copyOf(parities, Math.ceilDiv(length, Long.SIZE));
  }

  public void clear() {
    Arrays.fill(words, 0);
    Arrays.fill(parities, 0);
  }

  private long differs(int at, long word) {
    return ((parities[at / Long.SIZE] >>> at) ^ Long.bitCount(word)) & 1;
  }
}
