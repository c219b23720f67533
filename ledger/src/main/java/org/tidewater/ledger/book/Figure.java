package org.tidewater.ledger.book;

import org.tidewater.protocol.value.Asset;

/** What a row of {@link Figures} says about an asset. Its key is the asset above two bits. */
enum Figure {
  /** The balance, and how much of it is locked. */
  HELD(0),
  /**
   * What open instructions are to receive. Clients choose the amounts, so the sum may pass 63 bits:
   * it is kept as the sums of the terms' high and low halves.
   */
  EXPECTED(1),
  /** What they are to pay, likewise. */
  PROMISED(2),
  /** In an omnibus, the link position of the last change. */
  SINCE(3);

  private static final int BITS = 2;

  /** No asset lies between the currencies and this, so ISINs move down by it to free two bits. */
  private static final long GAP = 1L << 60;

  private final int tag;

  Figure(int tag) {
    this.tag = tag;
  }

  long of(Asset asset) {
    return of(asset.packed());
  }

  long of(long asset) {
    return (asset > GAP ? asset - GAP : asset) << BITS | tag;
  }

  boolean matches(long key) {
    return (key & ((1 << BITS) - 1)) == tag;
  }

  static boolean isDue(long key) {
    return EXPECTED.matches(key) || PROMISED.matches(key);
  }

  /** The same for all of one asset's keys. */
  static long stem(long key) {
    return key >>> BITS;
  }

  static long packedAsset(long key) {
    return stem(key) > Integer.MAX_VALUE ? stem(key) + GAP : stem(key);
  }
}
