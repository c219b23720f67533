package org.tidewater.rigs.scenario;

import static org.tidewater.harness.generate.StalledBranch.CALM_MILLIS;
import static org.tidewater.harness.generate.StalledBranch.CLIENTS;
import static org.tidewater.harness.generate.StalledBranch.CUSTODIAN;
import static org.tidewater.harness.generate.StalledBranch.END_MILLIS;
import static org.tidewater.harness.generate.StalledBranch.HELD_MILLIS;
import static org.tidewater.harness.generate.StalledBranch.LATE_SELLER;
import static org.tidewater.harness.generate.StalledBranch.QUIET_MILLIS;
import static org.tidewater.harness.generate.StalledBranch.RESUME_MILLIS;
import static org.tidewater.harness.generate.StalledBranch.STALL_MILLIS;
import static org.tidewater.rigs.scenario.Gauges.sum;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.InstructionFilter;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionPage;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.LedgerStatus.Work;
import org.tidewater.api.json.Timeline;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.harness.audit.WaitTimes;
import org.tidewater.harness.generate.StalledBranch;
import org.tidewater.harness.replay.FinalAnswers;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.rigs.bench.Summary;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Stops a custodian with many locks behind it, and watches the trades that do not touch it. */
@Command(
    name = "stalled-custodian",
    description = "Holds locks open behind a stopped custodian while other trades flow.")
@SuppressWarnings("NullAway.Init")
final class StalledCustodian extends Subcommand {
  private static final int MIN_LOCKS = 100;
  private static final int MAX_LOCKS = 200_000;
  private static final int PAGE_ROWS = 1_000;
  private static final double LEAST_SHARE_OF_RATE = 0.95;

  /**
   * One look at the stalled branch. An attempt that reached it, or lapsed, would change one of
   * these.
   *
   * @param refunds at the clients
   * @param lapses at the cash root. The roots' refunds would not do: other trades' bids can fail.
   */
  private record Sample(long locks, long expects, long refunds, long lapses) {}

  /** What became of the other trades in one part of the run, in trades a second. */
  private record Phase(String name, double offered, double settled, WaitTimes waits) {
    boolean isUnharmed() {
      return settled >= LEAST_SHARE_OF_RATE * offered
          && waits.percentileMillis(99) <= WaitTimes.BOUND_MILLIS;
    }

    @Override
    public String toString() {
      return String.format(
          Locale.ROOT, "  %-26s %.0f of %.0f a second; %s", name, settled, offered, waits);
    }
  }

  @Mixin ScenarioRun scenario;

  @Option(names = "--locks", paramLabel = "N", description = "To hold open. Default: 20000.")
  int locks = 20_000;

  @Option(names = "--rate", paramLabel = "N", description = "Other trades a second. Default: 500.")
  int rate = 500;

  private final List<Sample> samples = new ArrayList<>();
  private final List<Timeline> lateSales = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    requireWithin("--locks", locks, MIN_LOCKS, MAX_LOCKS);
    Workload workload = StalledBranch.generate(scenario.seed, locks, rate);
    LedgerName cashRoot = workload.topology().root(Tree.CASH);
    Summary summary =
        scenario.run(workload, List.of(CUSTODIAN), (network, _, _) -> stall(network, cashRoot));
    judge(workload.trades(), summary.answers());
    return scenario.verdict();
  }

  private String stall(LocalNetwork network, LedgerName cashRoot)
      throws IOException, InterruptedException {
    Instant zero = Instant.now();
    sleepUntil(zero.plusMillis(STALL_MILLIS));
    scenario.say("  pausing every replica of " + CUSTODIAN);
    try {
      network.pause(CUSTODIAN);
      for (long millis = QUIET_MILLIS; millis < RESUME_MILLIS; millis += 1_000) {
        sleepUntil(zero.plusMillis(millis));
        samples.add(sample(network, cashRoot));
      }
      readLateSales(network);
      sleepUntil(zero.plusMillis(RESUME_MILLIS));
    } finally {
      scenario.say("  resuming " + CUSTODIAN);
      network.resume(CUSTODIAN);
    }
    return CUSTODIAN + " paused for " + (RESUME_MILLIS - STALL_MILLIS) / 1_000 + " s";
  }

  private static void sleepUntil(Instant instant) throws InterruptedException {
    Thread.sleep(Duration.between(Instant.now(), instant));
  }

  private static Sample sample(LocalNetwork network, LedgerName cashRoot) {
    List<Work> clients = work(network, CLIENTS);
    return new Sample(
        sum(clients, Work::locks),
        sum(clients, Work::expects),
        sum(clients, Work::refundedLocks),
        sum(work(network, List.of(cashRoot)), Work::lapsedAttempts));
  }

  /** A lock made outside for a stalled buyer shows only here, until its cut-off. */
  private void readLateSales(LocalNetwork network) throws IOException {
    InstructionFilter sales =
        new InstructionFilter(
            Set.of(), LATE_SELLER.path(), null, InstructionRequest.Side.DELIVER, null);
    try (Connector connector = new Connector(1)) {
      LedgerClient seller = connector.client(network.profile(LATE_SELLER.ledger()));
      String cursor = null;
      do {
        InstructionPage page =
            seller.desk().open(sales, cursor, PAGE_ROWS, Consistency.AS_IT_STANDS).join();
        page.instructions().forEach(sale -> lateSales.add(Objects.requireNonNull(sale.timeline())));
        cursor = page.next();
      } while (cursor != null);
    }
  }

  private static List<Work> work(LocalNetwork network, List<LedgerName> ledgers) {
    return network.survey().ask(ledgers).entrySet().stream()
        .map(group ->
            group
                .getValue()
                .leader()
                .orElseThrow(() -> new IllegalStateException(group.getKey() + " has no leader"))
                .work())
        .toList();
  }

  private void judge(List<Trade> trades, FinalAnswers answers) {
    Phase held = phase("while they were held", HELD_MILLIS, RESUME_MILLIS, trades, answers);
    scenario.say("Trades that do not touch " + CUSTODIAN + ":");
    List.of(
            phase("before the stall", CALM_MILLIS, STALL_MILLIS, trades, answers),
            phase("while the locks piled up", STALL_MILLIS, HELD_MILLIS, trades, answers),
            held,
            phase("as the backlog cleared", RESUME_MILLIS, END_MILLIS, trades, answers))
        .forEach(phase -> scenario.say(phase.toString()));

    long open = samples.stream().mapToLong(Sample::locks).min().orElse(0);
    scenario.check(open >= locks, open + " locks stayed open behind the custodian, of " + locks);
    scenario.check(held.isUnharmed(), "other trades kept their rate, with a p99 wait within 1 s");
    List<Sample> distinct = samples.stream().distinct().toList();
    scenario.check(distinct.size() == 1, "attempts into the branch stopped: " + distinct);
    scenario.check(
        !lateSales.isEmpty() && lateSales.stream().allMatch(sale -> sale.attempts() == 0),
        "none of %d sales to the branch locked, though %d became ready during the stall"
            .formatted(
                lateSales.size(),
                lateSales.stream().filter(sale -> sale.fundedAt() != null).count()));
    scenario.check(answers.settledTrades() == trades.size(), "every trade settled in the end");
  }

  private static Phase phase(
      String name, long fromMillis, long toMillis, List<Trade> trades, FinalAnswers answers) {
    IntPredicate other = index -> !StalledBranch.touches(trades.get(index));
    IntPredicate offered =
        index -> isWithin(trades.get(index).buyerAtMillis(), fromMillis, toMillis);
    long settled =
        IntStream.range(0, trades.size())
            .filter(other.and(answers::isSettled))
            .filter(index -> isWithin(answers.finalMillis(index), fromMillis, toMillis))
            .count();
    WaitTimes waits = new WaitTimes(trades, answers, other.and(offered));
    double seconds = (toMillis - fromMillis) / 1_000.0;
    return new Phase(name, waits.count() / seconds, settled / seconds, waits);
  }

  private static boolean isWithin(long millis, long fromMillis, long toMillis) {
    return millis >= fromMillis && millis < toMillis;
  }
}
