package org.tidewater.harness.audit;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tidewater.harness.replay.FinalAnswers;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Trades;

/** How long some trades waited, from the buyer's time to the later of the two final answers. */
public final class WaitTimes {
  /** The wait of a trade that did not settle. */
  public static final long FOR_EVER = Long.MAX_VALUE;

  /** The p99 that the network is to keep, at its capacity and through faults. */
  public static final long BOUND_MILLIS = 1_000;

  private final long[] sortedMillis;

  /** Of the trades whose indexes are chosen. */
  public WaitTimes(List<Trade> trades, FinalAnswers answers, IntPredicate chosen) {
    this(Trades.of(trades), answers, chosen);
  }

  public WaitTimes(Trades trades, FinalAnswers answers, IntPredicate chosen) {
    this(
        IntStream.range(0, trades.size())
            .filter(chosen)
            .mapToLong(index ->
                answers.isSettled(index)
                    ? answers.finalMillis(index) - trades.buyerAtMillis(index)
                    : FOR_EVER));
  }

  /** Of balance reads, each from when it fell due. */
  public WaitTimes(List<TimedRead> readings) {
    this(
        readings.stream()
            .mapToLong(
                read -> read.isAnswered() ? read.answeredMillis() - read.dueMillis() : FOR_EVER));
  }

  private WaitTimes(LongStream millis) {
    sortedMillis = millis.toArray();
    Arrays.parallelSort(sortedMillis);
  }

  public int count() {
    return sortedMillis.length;
  }

  /** The least wait that this percentage of the trades did not exceed; 0 if there are none. */
  public long percentileMillis(int percent) {
    int rank = (int) Math.ceilDiv((long) percent * count(), 100);
    return rank == 0 ? 0 : sortedMillis[rank - 1];
  }

  @Override
  public String toString() {
    return "p50 " + spell(50) + ", p99 " + spell(99) + ", worst " + spell(100);
  }

  private String spell(int percent) {
    long millis = percentileMillis(percent);
    return millis == FOR_EVER ? "for ever" : String.format(Locale.ROOT, "%d ms", millis);
  }
}
