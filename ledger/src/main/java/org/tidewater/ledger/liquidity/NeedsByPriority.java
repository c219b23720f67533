package org.tidewater.ledger.liquidity;

import java.util.Arrays;
import org.tidewater.ledger.command.Order;

/** Needs, summed by priority. A sum that a long cannot hold reads as the largest long. */
final class NeedsByPriority {
  private static final long LOW_BITS = 0xFFFF_FFFFL;
  private static final long[] NONE = {};

  // Each half of a need is summed apart, so that nothing overflows.
  private static final int HIGH = 1;
  private static final int LOW = 2;
  private static final int WIDTH = 3;

  /** Each priority that has been seen, and its two sums. Most accounts only ever see one. */
  private long[] rows = NONE;

  void add(Waiter waiter) {
    count(waiter, 1);
  }

  void remove(Waiter waiter) {
    count(waiter, -1);
  }

  private void count(Waiter waiter, int sign) {
    int row = 0;
    while (row < rows.length && rows[row] != waiter.priority()) {
      row += WIDTH;
    }
    if (row == rows.length) {
      rows = Arrays.copyOf(rows, row + WIDTH);
      rows[row] = waiter.priority();
    }
    rows[row + HIGH] += sign * (waiter.need() >>> Integer.SIZE);
    rows[row + LOW] += sign * (waiter.need() & LOW_BITS);
  }

  long at(int priority) {
    return sum(priority, priority);
  }

  long above(int priority) {
    return sum(priority + 1, Order.Settle.MAX_PRIORITY);
  }

  long total() {
    return sum(0, Order.Settle.MAX_PRIORITY);
  }

  private long sum(int lowest, int highest) {
    long highs = 0;
    long lows = 0;
    for (int row = 0; row < rows.length; row += WIDTH) {
      if (rows[row] >= lowest && rows[row] <= highest) {
        highs += rows[row + HIGH];
        lows += rows[row + LOW];
      }
    }
    return Seniority.plus(lows, LOW_BITS + 1, highs);
  }
}
