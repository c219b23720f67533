package org.tidewater.rigs.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.tidewater.cli.layout.Traffic;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/**
 * Kills the leaders of some ledgers in turn, at even steps through the run. Each stays down for as
 * long as the wait is measured.
 */
final class LeaderKills implements Scenario {
  private static final Duration MEASURED = Duration.ofSeconds(10);
  private static final long RETRY_MILLIS = 200;

  private final List<LedgerName> ledgers;
  private final long stepMillis;
  private final List<Window> windows = new ArrayList<>();

  /** A ledger is given by its name, or as depository, central-bank or largest-custodian. */
  LeaderKills(Workload workload, List<String> names) {
    ledgers = names.stream().map(name -> find(workload, name)).toList();
    long spanMillis = workload.trades().stream().mapToLong(Trade::buyerAtMillis).max().orElse(0);
    stepMillis = spanMillis / ledgers.size();
  }

  @Override
  public String run(LocalNetwork network, CountDownLatch replayEnded, Consumer<String> out)
      throws IOException, InterruptedException {
    Instant start = Instant.now();
    for (LedgerName ledger : ledgers) {
      long dueMillis = windows.size() * stepMillis + stepMillis / 3;
      Optional<NodeProcess> leader = Optional.empty();
      for (long wait = dueMillis - since(start); leader.isEmpty(); wait = RETRY_MILLIS) {
        if (replayEnded.await(wait, MILLISECONDS)) {
          throw new IOException(
              "the run ended before the leader of " + ledger + " could be killed");
        }
        leader = RandomFaults.leaderOfWholeGroup(network, ledger);
      }
      long atMillis = since(start);
      leader.get().kill();
      out.accept(
          String.format(
              Locale.ROOT,
              "  %3d s: killed %s, the leader of %s",
              atMillis / 1_000,
              leader.get(),
              ledger));
      String name = "the " + MEASURED.toSeconds() + " s after " + ledger + "'s leader was killed";
      windows.add(new Window(name, atMillis, atMillis + MEASURED.toMillis()));
      var _ = replayEnded.await(MEASURED.toMillis(), MILLISECONDS);
      leader.get().start();
    }
    return "killed the leaders of " + ledgers;
  }

  @Override
  public List<Window> windows() {
    return List.copyOf(windows);
  }

  private static long since(Instant start) {
    return Duration.between(start, Instant.now()).toMillis();
  }

  static LedgerName find(Workload workload, String name) {
    Topology topology = workload.topology();
    return switch (name) {
      case "depository" -> topology.root(Tree.SECURITIES);
      case "central-bank" -> topology.root(Tree.CASH);
      case "largest-custodian" ->
          topology.names(LedgerKind.CUSTODIAN).stream()
              .max(Comparator.comparingLong(Traffic.of(topology, workload.traffic())::at))
              .orElseThrow(() -> new IllegalArgumentException("the network has no custodian"));
      default -> topology.member(new LedgerName(name)).name();
    };
  }
}
