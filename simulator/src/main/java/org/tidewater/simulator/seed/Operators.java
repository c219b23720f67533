package org.tidewater.simulator.seed;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.Replica;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Violation.Promise;

/** What a seeded run's operators do meanwhile: hand over, suspend or close children, and drain. */
final class Operators {
  private record Closure(LedgerName ledger, @Nullable LedgerName child) {}

  private static final Set<Refusal> NOT_EMPTY =
      Set.of(Refusal.CHILD_HOLDS, Refusal.CHILD_HAS_WORK, Refusal.CHILD_IS_OWED);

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
      if (closure.child() != null && lastsMillis % 2 == 0) {
        closeIfEmpty(closure, closure.child(), lastsMillis);
      } else {
        suspend(closure, Revision.FIRST, lastsMillis);
      }
    }
  }

  private void suspend(Closure closure, Revision seen, long lastsMillis) {
    restrict(closure, true, seen, () -> endAfter(closure, seen.next(), lastsMillis));
  }

  private void endAfter(Closure closure, Revision seen, long lastsMillis) {
    simulation.after(
        lastsMillis,
        () -> {
          requireEmptyIfLeft(closure);
          restrict(closure, false, seen, () -> ended.add(closure));
        });
  }

  /** A child that is not empty is suspended instead. */
  private void closeIfEmpty(Closure closure, LedgerName child, long lastsMillis) {
    simulation.faults().count(FaultKind.CLOSING_TRIED);
    simulation
        .clients()
        .submit(
            closure.ledger(),
            List.of(new Command.CloseChild(child, Revision.FIRST)),
            results -> {
              if (results.getFirst().equals(Result.DONE)) {
                endAfter(closure, Revision.FIRST.next(), lastsMillis);
              } else if (results.getFirst() instanceof Result.Refused refused
                  && NOT_EMPTY.contains(refused.reason())) {
                suspend(closure, Revision.FIRST.next(), lastsMillis);
              }
            });
  }

  private void requireEmptyIfLeft(Closure closure) {
    LedgerName child = closure.child();
    if (child == null || cluster.leader(closure.ledger()).isEmpty()) {
      return;
    }
    LedgerReader books = cluster.books(closure.ledger());
    var omnibus = new BalanceQuery(AccountPath.omnibusOf(child), null, null, 0, null, 1);
    if (books.closures().hasLeft(child)
        && (books.recordsOf(child) > 0
            || (books.balances(omnibus) instanceof Balances.Page page
                && page.totals().stream().anyMatch(one -> one.balance().units() != 0)))) {
      throw Promise.CONTROL.broken(closure + " was closed, and is not empty");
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
