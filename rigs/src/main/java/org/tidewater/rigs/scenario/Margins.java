package org.tidewater.rigs.scenario;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.harness.generate.Flood;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Times the two delays that the ladder's margins stand for. Each is one write's way into a log. */
@Command(
    name = "margins",
    description = "Measures failover and queueing at a hop, against the ladder's margins.")
@SuppressWarnings("NullAway.Init")
final class Margins implements Callable<Integer> {
  private static final int FAILOVERS = 8;
  private static final long FAILOVER_ROUND_MILLIS = 4_000;
  private static final long QUEUEING_ROUND_MILLIS = 15_000;
  private static final long TERM_MILLIS = 20_000;
  private static final Duration REJOIN_TIMEOUT = Duration.ofMinutes(1);

  @Mixin ScenarioRun scenario;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Flood flood = new Flood(scenario.seed);
    LedgerName root = flood.opening().topology().root(Tree.CASH);
    scenario.trade(flood, List.of(root), day -> play(day, root));
    return scenario.verdict();
  }

  private void play(TradingDay day, LedgerName root) throws IOException, InterruptedException {
    double capacity = day.capacity().rate();
    scenario.say(String.format(Locale.ROOT, "Capacity: %,.0f trades a second", capacity));
    try (Connector connector = new Connector(1)) {
      List<Long> failovers = new ArrayList<>();
      for (int round = 0; round < FAILOVERS; round++) {
        day.offer(
            capacity / 4,
            FAILOVER_ROUND_MILLIS,
            TERM_MILLIS,
            () -> failovers.add(failover(day.network(), connector, root)));
      }
      report("Failover at a quarter of capacity", failovers);
      queueing(day, connector, "half of capacity", capacity / 2);
      long hopMillis = queueing(day, connector, "capacity", capacity);
      queueing(day, connector, "three times capacity", 3 * capacity);
      scenario.check(
          hopMillis <= Ladder.DEFAULT.hopMillis(), "a hop at capacity fits its margin at p99");
      scenario.check(
          Collections.max(failovers) <= Ladder.DEFAULT.failoverMillis(),
          "every failover fits its margin");
    }
  }

  /** Writes to each ledger in turn while trades flow, and returns the 99th percentile. */
  private long queueing(TradingDay day, Connector connector, String load, double rate)
      throws IOException, InterruptedException {
    Topology topology = day.topology();
    List<LedgerClient> clients =
        topology.names().stream()
            .map(ledger -> connector.client(day.network().profile(ledger), ClientOptions.DEFAULT))
            .toList();
    // The first write connects, and the second follows the hint to the leader.
    clients.forEach(Margins::timeWrite);
    clients.forEach(Margins::timeWrite);
    List<Long> millis = new ArrayList<>();
    Instant end = Instant.now().plusMillis(QUEUEING_ROUND_MILLIS);
    day.offer(
        rate,
        QUEUEING_ROUND_MILLIS,
        TERM_MILLIS,
        () -> {
          while (Instant.now().isBefore(end)) {
            clients.forEach(client -> millis.add(timeWrite(client)));
          }
        });
    clients.forEach(LedgerClient::close);
    return report("A hop at " + load, millis);
  }

  /** From the leader's death to the first write that a survivor sees committed. */
  private static long failover(LocalNetwork network, Connector connector, LedgerName ledger)
      throws IOException, InterruptedException {
    NodeProcess leader = network.leader(ledger).orElseThrow();
    int survivor = (leader.plan().replica() + 1) % network.processesOf(ledger).size();
    try (LedgerClient client =
        connector.client(network.profile(ledger), ClientOptions.DEFAULT.pinnedTo(survivor))) {
      timeWrite(client);
      Thread.sleep(FAILOVER_ROUND_MILLIS / 4);
      leader.kill();
      return timeWrite(client);
    } finally {
      leader.start();
      network.awaitReady(REJOIN_TIMEOUT, _ -> {});
    }
  }

  private static long timeWrite(LedgerClient client) {
    long startNanos = System.nanoTime();
    client.open("tidewater.probe").join();
    return Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
  }

  private long report(String what, List<Long> millis) {
    List<Long> sorted = millis.stream().sorted().toList();
    long p99 = sorted.get(sorted.size() * 99 / 100);
    scenario.say(
        String.format(
            Locale.ROOT,
            "%s: p50 %d ms, p99 %d ms, worst %d ms, of %d",
            what,
            sorted.get(sorted.size() / 2),
            p99,
            sorted.getLast(),
            sorted.size()));
    return p99;
  }
}
