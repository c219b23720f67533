package org.tidewater.rigs.scenario;

import java.io.IOException;
import java.util.List;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.harness.audit.WaitTimes;
import org.tidewater.harness.generate.UnmatchedSales;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.rigs.bench.Scenario;
import org.tidewater.rigs.bench.Summary;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Leaves a crowd of sales unmatched until they expire together, and watches the other trades. */
@Command(
    name = "unmatched",
    description = "Leaves many sales with no buyer and one deadline while other trades flow.")
@SuppressWarnings("NullAway.Init")
final class Unmatched extends Subcommand {

  @Mixin ScenarioRun scenario;

  @Option(names = "--sellers", paramLabel = "N", description = "Of one bank. Default: 3.")
  int sellers = UnmatchedSales.MOST_SELLERS;

  @Option(names = "--sales", paramLabel = "N", description = "Of each seller. Default: 199000.")
  int sales = 199_000;

  @Option(names = "--rate", paramLabel = "N", description = "Other trades a second. Default: 200.")
  int rate = 200;

  @Override
  public Integer call() throws IOException, InterruptedException {
    requireWithin("--sellers", sellers, 1, UnmatchedSales.MOST_SELLERS);
    requireWithin("--sales", sales, 1, 1_000_000);
    requireWithin("--rate", rate, 1, 10_000);
    Workload workload = UnmatchedSales.generate(scenario.seed, sellers, sales, rate);
    List<Trade> trades = workload.trades();
    Summary summary = scenario.run(workload, workload.topology().names(), Scenario.CALM);
    WaitTimes waits =
        new WaitTimes(trades, summary.answers(), index -> trades.get(index).hasBuyer());
    scenario.check(summary.answers().settledTrades() == waits.count(), "every other trade settled");
    scenario.check(
        waits.percentileMillis(99) <= WaitTimes.BOUND_MILLIS, "their p99 is within 1 s: " + waits);
    return scenario.verdict();
  }
}
