package org.tidewater.harness.audit;

import static java.util.Comparator.comparingInt;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tidewater.harness.replay.FinalAnswers;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Trades;

/**
 * How a network drained the two seconds in which most of a workload fell due.
 *
 * @param drainMillis from their start until the last of them that settled was told
 * @param firstSecond this and the next two count settlements in the whole seconds of that time
 */
public record Burst(
    int trades,
    int settled,
    long drainMillis,
    int firstSecond,
    int slowestSecond,
    int fastestSecond) {
  private static final int SECONDS = 2;

  /** Empty if no two seconds of the clock have over half of the trades. */
  public static Optional<Burst> of(Trades trades, FinalAnswers answers) {
    int[] due =
        bySecond(all(trades).mapToLong(trades::buyerAtMillis).filter(at -> at != Trade.ABSENT));
    return IntStream.range(0, due.length)
        .filter(from -> due[from] > 0)
        .filter(from -> 2L * Arrays.stream(seconds(due, from, SECONDS)).sum() > trades.size())
        .boxed()
        .max(comparingInt(from -> Arrays.stream(seconds(due, from, SECONDS)).sum()))
        .map(from -> drained(from, trades, answers));
  }

  private static Burst drained(int fromSecond, Trades trades, FinalAnswers answers) {
    long fromMillis = 1_000L * fromSecond;
    int[] members =
        all(trades)
            .filter(trade -> trades.buyerAtMillis(trade) >= fromMillis)
            .filter(trade -> trades.buyerAtMillis(trade) < fromMillis + 1_000L * SECONDS)
            .toArray();
    long[] told =
        IntStream.of(members).filter(answers::isSettled).mapToLong(answers::finalMillis).toArray();
    long drainMillis = LongStream.of(told).max().orElse(fromMillis) - fromMillis;
    int[] pace =
        seconds(
            bySecond(all(trades).filter(answers::isSettled).mapToLong(answers::finalMillis)),
            fromSecond,
            (int) Math.max(1, drainMillis / 1_000));
    return new Burst(
        members.length,
        told.length,
        drainMillis,
        pace[0],
        IntStream.of(pace).min().orElseThrow(),
        IntStream.of(pace).max().orElseThrow());
  }

  private static IntStream all(Trades trades) {
    return IntStream.range(0, trades.size());
  }

  private static int[] bySecond(LongStream millis) {
    int[] seconds = millis.mapToInt(at -> (int) (at / 1_000)).toArray();
    int[] counts = new int[IntStream.of(seconds).max().orElse(0) + 1];
    IntStream.of(seconds).forEach(second -> counts[second]++);
    return counts;
  }

  private static int[] seconds(int[] counts, int from, int length) {
    int start = Math.min(from, counts.length);
    return Arrays.copyOfRange(counts, start, start + length);
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%d of the %d that fell due within %d s settled, in %.1f s;"
            + " %d in the first second, %d in the slowest and %d in the fastest",
        settled,
        trades,
        SECONDS,
        drainMillis / 1_000.0,
        firstSecond,
        slowestSecond,
        fastestSecond);
  }
}
