package org.tidewater.harness.replay;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Trades;

/** Every instruction of a workload in order of time. */
final class Schedule {
  private final Trades trades;
  private final int[] instructions;
  private int next;
  private int size;

  Schedule(Trades trades, IntPredicate driven) {
    this.trades = trades;
    instructions =
        Trades.inOrder(
            IntStream.range(0, 2 * trades.size())
                .parallel()
                .filter(number -> millis(number) != Trade.ABSENT)
                .filter(driven),
            this::millis);
    size = instructions.length;
  }

  private long millis(int instruction) {
    return TradeSide.of(instruction).atMillis(trades, TradeSide.tradeOf(instruction));
  }

  /** Instructions a second, from time zero to the last. */
  long meanRate() {
    return size == 0 ? 0 : size * 1_000L / Math.max(1_000, millis(instructions[size - 1]));
  }

  int size() {
    return size;
  }

  int released() {
    return next;
  }

  boolean isDue(long nowMillis) {
    return next < size && millis(instructions[next]) <= nowMillis;
  }

  /** Drops every trade that has not begun, where each buyer is due just after its seller. */
  void endAfterTrade() {
    size = Math.min(size, next + next % 2);
  }

  /** The number of the next instruction. */
  int release() {
    return instructions[next++];
  }
}
