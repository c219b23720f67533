package org.tidewater.rigs.scenario;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.harness.audit.Ideal;
import org.tidewater.harness.audit.IdealSettler;
import org.tidewater.harness.audit.WaitTimes;
import org.tidewater.harness.generate.Load;
import org.tidewater.harness.generate.Recipe;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.rigs.bench.Summary;
import picocli.CommandLine.Option;

/**
 * Silences some processes in the middle of steady trading. Ten seconds later they are restarted, as
 * after a power cut, and must catch up while trading goes on.
 */
final class Outage {
  private static final long SILENT_MILLIS = 8_000;
  private static final long BACK_MILLIS = 18_000;
  private static final int SECONDS = 45;

  /** Picks the victims, at time zero. */
  interface Choice {
    List<NodeProcess> among(LocalNetwork network, NodeProcess cashRootsLeader);
  }

  /** The waits before the outage, and over its ten seconds. */
  record Result(WaitTimes before, WaitTimes during) {}

  @Option(names = "--workload", paramLabel = "NAME", description = "Default: medium.")
  String recipe = "medium";

  @Option(names = "--rate", paramLabel = "N", description = "Trades a second. Default: 2000.")
  int rate = 2_000;

  private long caughtUpMillis;

  Result play(ScenarioRun scenario, Settings settings, Choice choose)
      throws IOException, InterruptedException {
    Workload workload = Recipe.named(recipe).generate(scenario.seed, new Load(rate, SECONDS));
    LedgerName cashRoot = workload.topology().root(Tree.CASH);
    Summary summary =
        scenario.run(
            workload,
            List.of(),
            settings,
            (network, _, _) -> strike(scenario, network, cashRoot, choose));
    Ideal ideal = IdealSettler.settle(workload);
    Result result =
        new Result(
            waits(workload, summary, ideal, 0, SILENT_MILLIS - 2_000),
            waits(workload, summary, ideal, SILENT_MILLIS, BACK_MILLIS));
    scenario.say("Before the outage: " + result.before());
    scenario.say("Its ten seconds:   " + result.during());
    scenario.say(
        "After it:          " + waits(workload, summary, ideal, BACK_MILLIS, Long.MAX_VALUE));
    scenario.check(
        caughtUpMillis < SECONDS * 1_000L,
        "they caught up under load, %,d ms after their restart"
            .formatted(caughtUpMillis - BACK_MILLIS));
    return result;
  }

  private String strike(
      ScenarioRun scenario, LocalNetwork network, LedgerName cashRoot, Choice choose)
      throws IOException, InterruptedException {
    Instant zero = Instant.now();
    List<NodeProcess> victims = choose.among(network, network.leader(cashRoot).orElseThrow());
    Thread.sleep(Duration.between(Instant.now(), zero.plusMillis(SILENT_MILLIS)));
    scenario.say("  pausing " + victims);
    for (NodeProcess victim : victims) {
      victim.pause();
    }
    Thread.sleep(Duration.between(Instant.now(), zero.plusMillis(BACK_MILLIS)));
    scenario.say("  restarting them");
    victims.forEach(NodeProcess::kill);
    network.start();
    network.awaitReady(LocalNetwork.START_TIMEOUT, _ -> {});
    caughtUpMillis = Duration.between(zero, Instant.now()).toMillis();
    return victims + " silent for ten seconds, and then restarted";
  }

  private static WaitTimes waits(
      Workload workload, Summary summary, Ideal ideal, long fromMillis, long toMillis) {
    List<Trade> trades = workload.trades();
    return new WaitTimes(
        trades,
        summary.answers(),
        index ->
            ideal.settlesAtOnce(index)
                && trades.get(index).buyerAtMillis() >= fromMillis
                && trades.get(index).buyerAtMillis() < toMillis);
  }
}
