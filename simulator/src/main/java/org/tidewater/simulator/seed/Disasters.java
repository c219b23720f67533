package org.tidewater.simulator.seed;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Host;
import org.tidewater.replica.Replica;
import org.tidewater.replica.wire.KeptRun;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.fault.KeeperFaults;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.KeeperMachine;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Fails keepers, and wipes or rolls back whole ledgers. A ledger is struck only while it is
 * covered, and its keeper is then at worst late until it is back, so nothing that was acknowledged
 * may be lost.
 */
final class Disasters {
  /** Less than a leader's patience, so that the ledger is still covered when it is struck. */
  private static final int UNNOTICED_MILLIS = 150;

  private final Simulation simulation;
  private final Cluster cluster;
  private final KeeperFaults faults;
  private final FaultDraws draws;
  private final Dice dice;

  /** Each ledger's turns, as any replica has applied them, and the last of them. */
  private final Set<CoverTag> turns = new HashSet<>();

  private final Map<LedgerName, CoverTag> lastTurn = new TreeMap<>();

  /** The tag that each struck ledger had, until it has been granted another. */
  private final Map<LedgerName, CoverTag> comingBack = new TreeMap<>();

  private final Map<KeeperMachine, Integer> afflictions = new HashMap<>();

  Disasters(Simulation simulation, FaultDraws draws, Dice dice) {
    this.simulation = simulation;
    this.cluster = simulation.cluster();
    this.faults = simulation.faults().ofKeepers();
    this.draws = draws;
    this.dice = dice;
    cluster.watch(
        new SimulatedMachine.Watcher() {
          @Override
          public void turned(SimulatedMachine machine, Host host) {
            host.replicas().forEach(Disasters.this::follow);
          }
        });
  }

  private void follow(Replica replica) {
    Protection protection = replica.inspect().recovery().protection();
    if (!replica.status().isLeader()) {
      return;
    }
    if (turns.add(protection.tag())) {
      lastTurn.put(replica.name(), protection.tag());
    }
    CoverTag struck = comingBack.get(replica.name());
    if (struck != null && isBehind(replica.inspect())) {
      throw Promise.SAVED_ON_A_MAJORITY.broken(
          replica.name() + " was covered, and came back without what a neighbour has seen of it");
    }
    if (struck != null
        && protection.isGranted()
        && !protection.tag().equals(struck)
        && cluster.group(replica.name()).stream().noneMatch(SimulatedMachine::isDiskSuspect)) {
      comingBack.remove(replica.name());
    }
  }

  private static boolean isBehind(LedgerReader books) {
    return books.health(books.nowMillis()).alarms().containsKey(Alarm.BEHIND_NEIGHBOURS);
  }

  /** Fails the keeper of one ledger, for up to so long. */
  void failKeeper(LedgerName ledger, int longestMillis) {
    KeeperMachine keeper = cluster.keeper(ledger);
    if (comingBack.keySet().stream().map(cluster::keeper).anyMatch(keeper::equals)) {
      return;
    }
    boolean out = dice.percent(70);
    Fault fault =
        switch (dice.nextInt(8)) {
          case 0, 1 -> faults.crash(keeper);
          case 2 -> faults.stop(keeper);
          case 3 -> faults.fill(keeper);
          case 4 -> faults.clog(ledger);
          case 5 -> faults.spoil(ledger, draws.weather(30));
          case 6 -> faults.slowDisk(keeper, (int) dice.anyScale(5_000, 700_000));
          default -> faults.cut(ledger, out, !out || dice.nextBoolean());
        };
    afflictions.merge(keeper, 1, Integer::sum);
    simulation.after(
        dice.anyScale(5, longestMillis),
        () -> {
          fault.heal();
          afflictions.merge(keeper, -1, Integer::sum);
        });
  }

  /**
   * Often just after the keeper has stopped hearing it, so that only the gate saves its last work.
   */
  void strike(LedgerName ledger) {
    if (!mayStrike(ledger)) {
      return;
    }
    if (dice.percent(30)) {
      destroy(ledger);
      return;
    }
    Fault cut = faults.cut(ledger, true, false);
    simulation.after(
        dice.between(5, UNNOTICED_MILLIS),
        () -> {
          cut.heal();
          if (mayStrike(ledger)) {
            destroy(ledger);
          }
        });
  }

  /** Returns whether it did. */
  boolean wipe(LedgerName ledger) {
    boolean may = mayStrike(ledger);
    if (may) {
      destroy(ledger, true);
    }
    return may;
  }

  /** The cash root is spared, since its way back holds every open instruction for its operator. */
  private boolean mayStrike(LedgerName ledger) {
    Protection protection =
        cluster
            .leader(ledger)
            .flatMap(leader -> leader.replica(ledger))
            .map(leader -> leader.inspect().recovery().protection())
            .orElse(null);
    return protection != null
        && protection.referee() != null
        && protection.isGranted()
        && protection.tag().equals(lastTurn.get(ledger))
        && !comingBack.containsKey(ledger)
        && afflictions.getOrDefault(cluster.keeper(ledger), 0) == 0
        && cluster.group(ledger).stream().allMatch(one -> one.config().replicas().size() == 1)
        && cluster
            .keeper(ledger)
            .namedRun(ledger)
            .filter(
                run -> run.tag().equals(protection.run()) && run.status() != KeptRun.Status.BROKEN)
            .isPresent();
  }

  private void destroy(LedgerName ledger) {
    destroy(ledger, dice.nextBoolean());
  }

  private void destroy(LedgerName ledger, boolean wipes) {
    comingBack.put(ledger, Objects.requireNonNull(lastTurn.get(ledger)));
    Fault fault = wipes ? faults.wipe(ledger) : faults.rollBack(ledger, draws::momentOf);
    simulation.oracle().forgetWhatNeverLeft(ledger);
    cluster.group(ledger).forEach(draws::remember);
    long downMillis = dice.anyScale(1, 3_000);
    simulation.after(downMillis, fault::heal);
    if (dice.percent(40)) {
      Fault late = faults.cut(ledger, true, true);
      simulation.after(downMillis + dice.between(500, 4_000), late::heal);
    }
  }
}
