package org.tidewater.rigs.bench;

import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tidewater.files.csv.CsvOutput;
import org.tidewater.files.csv.CsvTable;
import org.tidewater.harness.audit.ResultFiles;
import org.tidewater.harness.audit.WaitTimes;
import org.tidewater.harness.replay.FinalAnswer;
import org.tidewater.harness.replay.FinalAnswers;
import org.tidewater.harness.replay.TradeSide;
import org.tidewater.harness.workload.Trades;
import org.tidewater.rigs.bench.ThreadTimes.Counter;

/** How a replay went, five seconds at a time. */
final class Timeline {
  private static final int STEP_SECONDS = 5;
  private static final int MOST_SHOWN = 16;

  /** Settlements count when they were told. Refusals and waits count when the trade fell due. */
  private record Step(long settledASecond, long refused, String p50, String p99, long cores) {}

  private final Trades trades;
  private final FinalAnswers answers;
  private final IntPredicate isTimed;
  private final CpuMeter cpu;
  private final long lastMillis;

  Timeline(
      Trades trades, FinalAnswers answers, IntPredicate isTimed, CpuMeter cpu, long lastMillis) {
    this.trades = trades;
    this.answers = answers;
    this.isTimed = isTimed;
    this.cpu = cpu;
    this.lastMillis = lastMillis;
  }

  void write(ResultFiles results) throws IOException {
    List<Step> steps = steps(STEP_SECONDS);
    CsvOutput.write(
        results.timeline(),
        CsvTable.of("from_s", "settled_a_second", "refused", "p50_ms", "p99_ms", "cores"),
        steps.size(),
        index -> {
          Step step = steps.get(index);
          return List.of(
              index * STEP_SECONDS,
              step.settledASecond,
              step.refused,
              step.p50,
              step.p99,
              step.cores);
        });
  }

  /** A long run takes longer steps. */
  List<String> lines() {
    int seconds = STEP_SECONDS * (int) (1 + lastMillis / (1_000 * STEP_SECONDS * MOST_SHOWN));
    List<Step> steps = steps(seconds);
    return List.of(
        "Each " + seconds + " s:",
        row("settled/s", steps, Step::settledASecond),
        row("refused", steps, Step::refused),
        row("p50 ms", steps, Step::p50),
        row("p99 ms", steps, Step::p99),
        row("cores", steps, Step::cores));
  }

  private static String row(String name, List<Step> steps, Function<Step, Object> figure) {
    return steps.stream()
        .map(step -> " %5s".formatted(figure.apply(step)))
        .collect(Collectors.joining("", "  %-9s".formatted(name), ""));
  }

  private List<Step> steps(int seconds) {
    long stepMillis = 1_000L * seconds;
    return LongStream.rangeClosed(0, lastMillis / stepMillis)
        .parallel()
        .mapToObj(step -> step(step * stepMillis, (step + 1) * stepMillis))
        .toList();
  }

  private Step step(long fromMillis, long toMillis) {
    IntPredicate fellDue = trade -> dueMillis(trade) >= fromMillis && dueMillis(trade) < toMillis;
    long settled =
        count(trade ->
            answers.isSettled(trade)
                && answers.finalMillis(trade) >= fromMillis
                && answers.finalMillis(trade) < toMillis);
    WaitTimes waits = new WaitTimes(trades, answers, fellDue.and(isTimed));
    return new Step(
        1_000 * settled / (toMillis - fromMillis),
        count(fellDue.and(this::wasRefused)),
        spell(waits.percentileMillis(50)),
        spell(waits.percentileMillis(99)),
        Math.round(cpu.between(fromMillis, toMillis).cores(Counter.Whole.SERVERS)));
  }

  private long dueMillis(int trade) {
    return Math.max(trades.sellerAtMillis(trade), trades.buyerAtMillis(trade));
  }

  private boolean wasRefused(int trade) {
    return answers.answer(trade, TradeSide.SELLER) == FinalAnswer.REFUSED
        || answers.answer(trade, TradeSide.BUYER) == FinalAnswer.REFUSED;
  }

  private long count(IntPredicate chosen) {
    return IntStream.range(0, trades.size()).filter(chosen).count();
  }

  private static String spell(long millis) {
    return millis == WaitTimes.FOR_EVER ? "never" : Long.toString(millis);
  }
}
