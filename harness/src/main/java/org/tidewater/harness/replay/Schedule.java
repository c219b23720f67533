package org.tidewater.harness.replay;

import java.util.List;
import java.util.stream.IntStream;
import org.tidewater.harness.workload.Trade;

/** Every instruction of a workload in order of time, each packed with its time into one long. */
final class Schedule {
  private static final int TIME_SHIFT = 31;

  private final long[] entries;
  private int next;
  private int size;

  Schedule(List<Trade> trades, Share share) {
    entries =
        IntStream.range(0, 2 * trades.size())
            .filter(number -> Party.of(number).instructs(trades.get(Party.tradeOf(number))))
            .filter(number ->
                share.drives(Party.of(number).account(trades.get(Party.tradeOf(number))).ledger()))
            .mapToLong(number ->
                (Party.of(number).atMillis(trades.get(Party.tradeOf(number))) << TIME_SHIFT)
                    | number)
            .sorted()
            .toArray();
    size = entries.length;
  }

  int size() {
    return size;
  }

  int released() {
    return next;
  }

  boolean isDue(long nowMillis) {
    return next < size && entries[next] >>> TIME_SHIFT <= nowMillis;
  }

  /** Drops every trade that has not begun, where each buyer is due just after its seller. */
  void endAfterTrade() {
    size = Math.min(size, next + next % 2);
  }

  /** The number of the next instruction. */
  int release() {
    return (int) (entries[next++] & Integer.MAX_VALUE);
  }
}
