package org.tidewater.simulator.seed;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.Replica;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Violation.Promise;

/** What a seeded run's operators do meanwhile: hand over, suspend children, and drain. */
final class Operators {
  private record Closure(LedgerName ledger, @Nullable LedgerName child) {}

  private final Simulation simulation;
  private final Cluster cluster;
  private final Dice dice;
  private final Set<Closure> closures = new LinkedHashSet<>();
  private final Set<Closure> ended = new HashSet<>();

  Operators(Simulation simulation, Dice dice) {
    this.simulation = simulation;
    this.cluster = simulation.cluster();
    this.dice = dice;
  }

  /** A closure may cost a funded trade its settlement, so only some runs can have one. */
  void schedule(boolean mayClose) {
    for (int left = dice.percent(50) ? dice.between(1, 12) : 0; left > 0; left--) {
      simulation.after(dice.nextInt(2 * ClientTraffic.BUSY_MILLIS), this::handOver);
    }
    for (int left = mayClose && dice.percent(40) ? dice.between(1, 6) : 0; left > 0; left--) {
      simulation.after(dice.nextInt(ClientTraffic.BUSY_MILLIS), this::close);
    }
  }

  /** A late copy of a closure may be logged after its end, and must not close it again. */
  void awaitReopening() {
    if (closures.isEmpty()) {
      return;
    }
    simulation.runUntil("every closure has ended", () -> ended.size() == closures.size());
    simulation.runFor(Replica.TIMEOUT_MILLIS);
    for (Closure closure : closures) {
      if (cluster.books(closure.ledger()).closures().of(closure.child()).closed()) {
        throw Promise.CONTROL.broken(closure + " was ended, and is in force again");
      }
    }
  }

  /** To any replica, even one that is down or behind. */
  private void handOver() {
    LedgerName ledger = dice.pick(cluster.topology().names());
    int successor = dice.nextInt(cluster.group(ledger).size());
    cluster
        .leader(ledger)
        .ifPresent(leader -> {
          simulation.faults().count(FaultKind.HANDOVER);
          leader.call(ledger, replica -> replica.handOver(successor));
        });
  }

  private void close() {
    Topology topology = cluster.topology();
    LedgerName ledger = dice.pick(topology.names());
    List<LedgerName> children = topology.children(ledger, dice.pick(List.of(Tree.values())));
    boolean drain = children.isEmpty() || dice.percent(30);
    Closure closure = new Closure(ledger, drain ? null : dice.pick(children));
    if (simulation.oracle().trust().protects(ledger) && closures.add(closure)) {
      simulation.faults().count(drain ? FaultKind.DRAIN : FaultKind.SUSPENSION);
      long lastsMillis = dice.anyScale(5, 10_000);
      Runnable end =
          () -> restrict(closure, false, Revision.FIRST.next(), () -> ended.add(closure));
      restrict(closure, true, Revision.FIRST, () -> simulation.after(lastsMillis, end));
    }
  }

  /** {@code then} runs for each copy that succeeds, so the next step is often repeated too. */
  private void restrict(Closure closure, boolean closed, Revision seen, Runnable then) {
    simulation
        .clients()
        .submit(
            closure.ledger(),
            List.of(new Command.Restrict(closure.child(), closed, seen)),
            results -> {
              if (results.getFirst().equals(Result.DONE)) {
                then.run();
              }
            });
  }
}
