package org.tidewater.rigs.scenario;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.harness.audit.WaitTimes;
import org.tidewater.harness.generate.Flood;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Offers a network three times what it can carry, and stops a root in the middle of a burst. */
@Command(
    name = "squeeze",
    description = "Measures capacity, offers three times that, then stalls a root in a burst.")
@SuppressWarnings("NullAway.Init")
final class Squeeze extends Subcommand {
  private static final int OVERLOAD = 3;
  private static final int MAX_ROUNDS = 20;
  private static final int MAX_SECONDS = 600;
  private static final long WARM_UP_MILLIS = 12_000;
  private static final long RAMP_MILLIS = 2_000;
  private static final long TERM_MILLIS = 20_000;
  private static final long STALL_AT_MILLIS = 5_000;
  private static final long STALL_MILLIS = 5_000;
  private static final long BURST_MILLIS = 15_000;
  private static final double LEAST_SHARE_OF_CAPACITY = 0.9;
  private static final double MOST_SHARE_LAPSED = 0.01;

  /**
   * The work that may be open at once. A network that took all it was offered would hold twice its
   * capacity more with every second, until trades began to expire.
   */
  private static final int MOST_SECONDS_OPEN = 15;

  /** What one round under stress came to. */
  private record Stress(TradingDay.Round round, Gauges gauges, double capacity, long millis) {
    double settledASecond() {
      return round.settledASecond(RAMP_MILLIS, millis);
    }

    long opened() {
      return gauges.growth(Gauges.Reading::opened);
    }

    long lapsed() {
      return gauges.growth(Gauges.Reading::lapsed);
    }

    double secondsOpen() {
      return gauges.peak(Gauges.Reading::instructions) / 2.0 / capacity;
    }
  }

  @Mixin ScenarioRun scenario;

  @Option(names = "--rounds", paramLabel = "N", description = "Of overload. Default: 2.")
  int rounds = 2;

  @Option(names = "--seconds", paramLabel = "N", description = "Of each round. Default: 25.")
  int seconds = 25;

  @Option(
      names = "--stall",
      paramLabel = "TREE",
      description = "Whose root to stall: cash (the default) or securities.")
  Tree stalledTree = Tree.CASH;

  @Option(names = "--verbose", description = "Print the rate and the open work as they change.")
  boolean verbose;

  @Override
  public Integer call() throws IOException, InterruptedException {
    requireWithin("--rounds", rounds, 1, MAX_ROUNDS);
    requireWithin("--seconds", seconds, 5, MAX_SECONDS);
    Flood flood = new Flood(scenario.seed);
    LedgerName root = flood.opening().topology().root(stalledTree);
    scenario.trade(flood, List.of(root), day -> play(day, root));
    return scenario.verdict();
  }

  /** Capacity is measured on both sides of each overload, because a machine's speed drifts. */
  private void play(TradingDay day, LedgerName root) throws IOException, InterruptedException {
    // Refusing is code too, and has to be compiled.
    day.offer(OVERLOAD * day.capacity().rate(), WARM_UP_MILLIS, TERM_MILLIS, () -> {});
    List<Double> capacities = new ArrayList<>(List.of(capacity(day)));
    List<Stress> overloads = new ArrayList<>();
    while (overloads.size() < rounds) {
      overloads.add(stress(day, capacities.getLast(), OVERLOAD, 1_000L * seconds, () -> {}));
      say("  %,.0f settled a second", overloads.getLast().settledASecond());
      capacities.add(capacity(day));
    }
    say("%s will stall for %d s", root, STALL_MILLIS / 1_000);
    Stress stall =
        stress(
            day,
            capacities.getLast(),
            1,
            BURST_MILLIS,
            () -> day.stall(root, STALL_AT_MILLIS, STALL_MILLIS));

    double capacity = capacities.stream().mapToDouble(one -> one).average().orElseThrow();
    double settled = overloads.stream().mapToDouble(Stress::settledASecond).average().orElseThrow();
    check(
        settled >= LEAST_SHARE_OF_CAPACITY * capacity,
        "under overload %,.0f trades settled a second, %.0f%% of the capacity of %,.0f",
        settled,
        100 * settled / capacity,
        capacity);
    judge("under overload", overloads);
    judge("through the stall", List.of(stall));
    long putOffs = overloads.stream().mapToLong(one -> one.round().answers().putOffs()).sum();
    check(putOffs > 0, "the excess was refused with a hint to retry, %,d times", putOffs);
  }

  private double capacity(TradingDay day) throws IOException, InterruptedException {
    TradingDay.Capacity capacity = day.capacity();
    scenario.say(capacity.toString());
    return capacity.rate();
  }

  private Stress stress(
      TradingDay day, double capacity, int factor, long millis, TradingDay.Meanwhile meanwhile)
      throws IOException, InterruptedException {
    say("Offering %,.0f trades a second for %d s", factor * capacity, millis / 1_000);
    Gauges gauges = new Gauges(day);
    TradingDay.Round round;
    try (gauges) {
      round = day.offer(factor * capacity, millis, TERM_MILLIS, meanwhile);
    }
    for (Gauges.Reading at : verbose ? gauges.readings() : List.<Gauges.Reading>of()) {
      double rate = round.settledASecond(at.millis() - Gauges.PERIOD_MILLIS, at.millis());
      say("  %4.1f s %,7.0f settled a second %s", at.millis() / 1_000.0, rate, at);
    }
    say(
        "  %,d of %,d settled, at %.2f ms of CPU each, waiting %s; refused: %s",
        round.answers().settledTrades(),
        round.trades().size(),
        round.cpuMillisATrade(),
        new WaitTimes(round.trades(), round.answers(), round.answers()::isSettled),
        round.answers().refusals());
    return new Stress(round, gauges, capacity, millis);
  }

  private void judge(String when, List<Stress> stresses) {
    long opened = stresses.stream().mapToLong(Stress::opened).sum();
    long lapsed = stresses.stream().mapToLong(Stress::lapsed).sum();
    check(
        opened > 0 && lapsed <= MOST_SHARE_LAPSED * opened,
        "%s claims came in time: %,d of %,d attempts (%.2f%%) were refunded at their cut-off",
        when,
        lapsed,
        opened,
        100.0 * lapsed / opened);
    double open = stresses.stream().mapToDouble(Stress::secondsOpen).max().orElseThrow();
    check(
        open <= MOST_SECONDS_OPEN,
        "%s memory was bounded: the ledgers held at most %.1f s of work (limit %d s)",
        when,
        open,
        MOST_SECONDS_OPEN);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a new dependency.
  private void say(String format, Object... figures) {
    scenario.say(String.format(Locale.ROOT, format, figures));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a new dependency.
  private void check(boolean holds, String format, Object... figures) {
    scenario.check(holds, String.format(Locale.ROOT, format, figures));
  }
}
