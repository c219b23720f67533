package org.tidewater.rigs.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.harness.audit.WaitTimes;
import org.tidewater.rigs.proxy.Proxies;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Replicas with the same number share a site. Clients are taken to be near every site. */
@Command(
    name = "lost-site",
    description = "Spreads each ledger over three distant sites, and loses one under load.")
@SuppressWarnings("NullAway.Init")
final class LostSite extends Subcommand {
  private static final long OUTAGE_P99_MILLIS = 3_000;
  private static final int LONGEST_ROUND_TRIP_MILLIS = 1_000;

  @Mixin ScenarioRun scenario;
  @Mixin Outage outage;

  @Option(names = "--round-trip", paramLabel = "MS", description = "Between sites. Default: 20.")
  int roundTripMillis = 20;

  @Override
  public Integer call() throws IOException, InterruptedException {
    requireWithin("--round-trip", roundTripMillis, 0, LONGEST_ROUND_TRIP_MILLIS);
    try (Proxies wires = new Proxies()) {
      Outage.Result result =
          outage.play(
              scenario,
              Settings.DEFAULT.withRouting(wires),
              (network, leader) -> part(network, wires, site(leader)));
      scenario.check(
          result.before().percentileMillis(99) <= WaitTimes.BOUND_MILLIS,
          "p99 was within 1 s with three sites");
      scenario.check(
          result.during().percentileMillis(99) <= OUTAGE_P99_MILLIS,
          "p99 was within 3 s while one was lost");
    }
    return scenario.verdict();
  }

  /** Moves the sites apart, and returns the processes of the one that is to be lost. */
  private List<NodeProcess> part(LocalNetwork network, Proxies wires, int lost) {
    Map<String, Integer> sites =
        network.processes().stream().collect(Collectors.toMap(NodeProcess::name, LostSite::site));
    wires.slow(
        (from, to) -> !Objects.equals(sites.get(from), sites.get(to)),
        Duration.ofMillis(roundTripMillis).dividedBy(2),
        Duration.ZERO);
    return network.processes().stream().filter(process -> site(process) == lost).toList();
  }

  private static int site(NodeProcess process) {
    return process.plan().replica();
  }
}
