package org.tidewater.rigs.scenario;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.tidewater.harness.audit.WaitTimes;
import org.tidewater.harness.generate.Flood;
import org.tidewater.harness.replay.FinalAnswers;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Stops the busiest custodian for a moment, and times how long the network remembers it. */
@Command(
    name = "brief-stall",
    description =
        "Stalls the busiest custodian for 3 s at half of capacity, and times the recovery.")
@SuppressWarnings("NullAway.Init")
final class BriefStall implements Callable<Integer> {
  private static final long STALL_AT_MILLIS = 5_000;
  private static final long STALL_MILLIS = 3_000;
  private static final long RESUME_MILLIS = STALL_AT_MILLIS + STALL_MILLIS;
  private static final long RECOVERY_MILLIS = 10_000;
  private static final long LOAD_MILLIS = 30_000;
  private static final long TERM_MILLIS = 20_000;

  @Mixin ScenarioRun scenario;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Flood flood = new Flood(scenario.seed);
    LedgerName custodian = busiestCustodian(flood.opening());
    scenario.trade(flood, List.of(custodian), day -> play(day, custodian));
    return scenario.verdict();
  }

  private static LedgerName busiestCustodian(Workload sample) {
    LedgerName root = sample.topology().root(Tree.SECURITIES);
    List<LedgerName> custodians = sample.topology().children(root, Tree.SECURITIES);
    Map<LedgerName, Long> sales =
        sample.trades().stream()
            .flatMap(
                trade -> sample.topology().route(trade.seller().ledger(), Tree.SECURITIES).stream())
            .filter(custodians::contains)
            .collect(groupingBy(name -> name, TreeMap::new, counting()));
    return Collections.max(sales.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  private void play(TradingDay day, LedgerName custodian) throws IOException, InterruptedException {
    TradingDay.Capacity capacity = day.capacity();
    scenario.say(capacity.toString());
    scenario.say("Offering half of that, and stalling " + custodian + " after 5 s");
    TradingDay.Round round =
        day.offer(
            capacity.rate() / 2,
            LOAD_MILLIS,
            TERM_MILLIS,
            () -> day.stall(custodian, STALL_AT_MILLIS, STALL_MILLIS));
    List<Trade> trades = round.trades();
    FinalAnswers answers = round.answers();
    scenario.say(round.profile(0, LOAD_MILLIS, capacity.rate()));
    long lastSlowMillis =
        IntStream.range(0, trades.size())
            .filter(n ->
                !answers.isSettled(n)
                    || answers.finalMillis(n) - trades.get(n).buyerAtMillis()
                        > WaitTimes.BOUND_MILLIS)
            .mapToLong(n -> trades.get(n).buyerAtMillis())
            .reduce(RESUME_MILLIS, Math::max);
    scenario.say(
        String.format(
            Locale.ROOT,
            "  the last trade to wait over 1 s was due %.1f s after the stall; sales were put off %,d times",
            (lastSlowMillis - RESUME_MILLIS) / 1_000.0,
            answers.putOffs()));
    WaitTimes later =
        new WaitTimes(
            trades, answers, n -> trades.get(n).buyerAtMillis() >= RESUME_MILLIS + RECOVERY_MILLIS);
    scenario.check(
        later.percentileMillis(99) <= WaitTimes.BOUND_MILLIS,
        "from ten seconds after the stall, p99 is within 1 s: " + later);
    scenario.check(
        answers.settledTrades() == trades.size(),
        String.format(
            Locale.ROOT,
            "no sale was refused until too late: %,d of %,d settled",
            answers.settledTrades(),
            trades.size()));
  }
}
