package org.tidewater.rigs.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/**
 * Kills or pauses one process about every five seconds, starting with each root's leader. A process
 * is struck only when every replica of every ledger in it has caught up.
 */
final class RandomFaults implements Scenario {
  private static final long FIRST_MILLIS = 1_500;
  private static final long RETRY_MILLIS = 200;
  private static final int FAULTS_A_ROUND = 5;

  private record Fault(LedgerName ledger, boolean leader, boolean kill, long outMillis) {}

  private final Topology topology;
  private final RandomGenerator random;
  private final Deque<Fault> planned = new ArrayDeque<>();
  private int kills;
  private int pauses;

  RandomFaults(Topology topology, long seed) {
    this.topology = topology;
    random = new SplittableRandom(seed);
  }

  @Override
  public String run(LocalNetwork network, CountDownLatch replayEnded, Consumer<String> out)
      throws IOException, InterruptedException {
    Instant start = Instant.now();
    Instant due = start.plusMillis(FIRST_MILLIS);
    while (!replayEnded.await(Duration.between(Instant.now(), due).toMillis(), MILLISECONDS)) {
      if (planned.isEmpty()) {
        planRound();
      }
      Fault fault = planned.getFirst();
      Optional<NodeProcess> victim = victim(network, fault);
      if (victim.isEmpty()) {
        due = Instant.now().plusMillis(RETRY_MILLIS);
        continue;
      }
      planned.removeFirst();
      due = Instant.now().plusMillis(4_000L + random.nextInt(2_000));
      out.accept(describe(fault, victim.get(), Duration.between(start, Instant.now())));
      strike(fault, victim.get());
    }
    return kills + " kills and " + pauses + " pauses";
  }

  /** Both roots' leaders, of which the first is killed, and then replicas anywhere. */
  private void planRound() {
    List<Tree> trees = new ArrayList<>(List.of(Tree.values()));
    Collections.shuffle(trees, random);
    for (Tree tree : trees) {
      plan(topology.root(tree), true, planned.isEmpty() || random.nextBoolean());
    }
    List<LedgerName> ledgers = topology.names();
    while (planned.size() < FAULTS_A_ROUND) {
      plan(
          ledgers.get(random.nextInt(ledgers.size())), random.nextInt(4) > 0, random.nextBoolean());
    }
  }

  private void plan(LedgerName ledger, boolean leader, boolean kill) {
    planned.add(new Fault(ledger, leader, kill, (kill ? 500L : 1_500L) + random.nextInt(1_500)));
  }

  /** Empty until every process that holds one of the ledger's replicas has caught up. */
  static Optional<NodeProcess> leaderOfWholeGroup(LocalNetwork network, LedgerName ledger) {
    return network.processesOf(ledger).stream().allMatch(network::isCaughtUp)
        ? network.leader(ledger)
        : Optional.empty();
  }

  private static Optional<NodeProcess> victim(LocalNetwork network, Fault fault) {
    List<NodeProcess> group = network.processesOf(fault.ledger());
    return leaderOfWholeGroup(network, fault.ledger())
        .map(leader ->
            fault.leader() ? leader : group.get((group.indexOf(leader) + 1) % group.size()));
  }

  private void strike(Fault fault, NodeProcess victim) throws IOException, InterruptedException {
    if (fault.kill()) {
      kills++;
      victim.kill();
      Thread.sleep(fault.outMillis());
      victim.start();
    } else {
      pauses++;
      victim.pause();
      Thread.sleep(fault.outMillis());
      victim.resume();
    }
  }

  private static String describe(Fault fault, NodeProcess victim, Duration elapsed) {
    return String.format(
        Locale.ROOT,
        "  %3d s: %s %s, %s of %s, for %d ms",
        elapsed.toSeconds(),
        fault.kill() ? "killing" : "pausing",
        victim,
        fault.leader() ? "the leader" : "a follower",
        fault.ledger(),
        fault.outMillis());
  }
}
