package org.tidewater.harness.audit;

import java.util.BitSet;

/** What the {@link IdealSettler} did with each trade, by its index in the workload. */
public final class Ideal {
  private final BitSet settled;
  private final BitSet atOnce;

  Ideal(BitSet settled, BitSet atOnce) {
    this.settled = settled;
    this.atOnce = atOnce;
  }

  /** The ideal count. */
  public int count() {
    return settled.cardinality();
  }

  public boolean settles(int trade) {
    return settled.get(trade);
  }

  /** Whether it settles in the millisecond in which its buyer instructs. */
  public boolean settlesAtOnce(int trade) {
    return atOnce.get(trade);
  }
}
