package org.tidewater.simulator.seed;

import java.util.List;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.SimulatedMachine;

/**
 * A leader hears nothing while it is replaced. It is asked for a read, and only then gets the
 * answers that its followers gave before they left it. The cash root is the victim, because its
 * reads wait for no other ledger.
 */
final class DeafLeader {
  private static final int BUSY_MILLIS = 1_500;
  private static final int ENTRY_GAP_MILLIS = 50;

  private DeafLeader() {}

  static void stage(Simulation simulation, ClientTraffic traffic, Dice dice) {
    if (dice.fork("quiet").nextBoolean()) {
      hearOnlyOldAnswers(simulation, traffic, dice);
      return;
    }
    Cluster cluster = simulation.cluster();
    LedgerName root = cluster.topology().root(Tree.CASH);
    SimulatedMachine leader = cluster.leader(root).orElse(cluster.group(root).getFirst());
    for (int at = 0; at < BUSY_MILLIS; at += ENTRY_GAP_MILLIS) {
      traffic.bookEntry(root, Tree.CASH, at);
    }
    simulation.runFor(dice.between(ENTRY_GAP_MILLIS, 200));
    Fault deafness = simulation.faults().clog(cluster.group(root), List.of(leader));
    simulation.runFor(dice.between(600, 1_200));
    readAndHeal(simulation, leader, deafness, dice);
  }

  /**
   * A read also waits for the entries that its leader has sent, and ends when it hears of a
   * successor. So here the old answers cover all that it has sent, and the later news is lost.
   */
  private static void hearOnlyOldAnswers(Simulation simulation, ClientTraffic traffic, Dice dice) {
    Cluster cluster = simulation.cluster();
    LedgerName root = cluster.topology().root(Tree.CASH);
    SimulatedMachine leader = cluster.leader(root).orElse(cluster.group(root).getFirst());
    for (int at = 0; at <= 3 * ENTRY_GAP_MILLIS; at += ENTRY_GAP_MILLIS / 5) {
      traffic.bookEntry(root, Tree.CASH, at);
    }
    simulation.runFor(2 * ENTRY_GAP_MILLIS);
    Fault deafness = simulation.faults().clog(cluster.group(root), List.of(leader));
    simulation.runFor(2 * ENTRY_GAP_MILLIS);
    Fault loss = simulation.faults().cutOneWay(cluster.group(root), List.of(leader));
    simulation.runFor(dice.between(600, 1_000));
    traffic.bookEntry(root, Tree.CASH, 0);
    simulation.runFor(2 * ENTRY_GAP_MILLIS);
    readAndHeal(simulation, leader, Fault.allOf(List.of(loss, deafness)), dice);
  }

  private static void readAndHeal(
      Simulation simulation, SimulatedMachine leader, Fault deafness, Dice dice) {
    simulation.clients().read(simulation.cluster().topology().root(Tree.CASH), leader, Tree.CASH);
    simulation.runFor(dice.between(1, 50));
    deafness.heal();
    simulation.runFor(BUSY_MILLIS);
    simulation.heal();
  }
}
