package org.tidewater.ledger.liquidity;

import org.tidewater.ledger.command.Order;

/** Needs, summed by priority. A sum that a long cannot hold reads as the largest long. */
final class NeedsByPriority {
  private static final int PRIORITIES = Order.Settle.MAX_PRIORITY + 1;
  private static final long LOW_BITS = 0xFFFF_FFFFL;

  // Each half of a need is summed apart, so that nothing overflows.
  private final long[] high = new long[PRIORITIES];
  private final long[] low = new long[PRIORITIES];

  void add(Waiter waiter) {
    count(waiter, 1);
  }

  void remove(Waiter waiter) {
    count(waiter, -1);
  }

  private void count(Waiter waiter, int sign) {
    high[waiter.priority()] += sign * (waiter.need() >>> Integer.SIZE);
    low[waiter.priority()] += sign * (waiter.need() & LOW_BITS);
  }

  long at(int priority) {
    return sum(priority, priority + 1);
  }

  long above(int priority) {
    return sum(priority + 1, PRIORITIES);
  }

  long total() {
    return sum(0, PRIORITIES);
  }

  private long sum(int from, int until) {
    long highs = 0;
    long lows = 0;
    for (int priority = from; priority < until; priority++) {
      highs += high[priority];
      lows += low[priority];
    }
    return Seniority.plus(lows, LOW_BITS + 1, highs);
  }
}
