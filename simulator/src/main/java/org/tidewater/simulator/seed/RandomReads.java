package org.tidewater.simulator.seed;

import java.util.List;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Scheduler;
import org.tidewater.simulator.world.SimulatedMachine;

/** Reads at random, and at the worst moment: at one party just after the other has been told. */
final class RandomReads implements ClientHistory.Listener {
  private final Simulation simulation;
  private final Cluster cluster;
  private final Dice dice;

  RandomReads(Simulation simulation, Dice dice) {
    this.simulation = simulation;
    this.cluster = simulation.cluster();
    this.dice = dice;
  }

  void schedule() {
    simulation.history().listen(this);
    Scheduler timeline = simulation.world().timeline();
    for (int left = dice.between(20, 80); left > 0; left--) {
      LedgerName ledger = dice.pick(cluster.topology().names());
      int withinMillis =
          dice.percent(70) ? ClientTraffic.BUSY_MILLIS : ClientTraffic.LAST_DEADLINE_MILLIS;
      timeline.afterMillis(dice.nextInt(withinMillis), () -> read(ledger));
    }
  }

  @Override
  public void finished(SimulatedParty party) {
    Scheduler timeline = simulation.world().timeline();
    timeline.at(timeline.micros() + 1, () -> checkOn(party));
  }

  private void checkOn(SimulatedParty party) {
    if (dice.percent(20)) {
      simulation.clients().lookUp(party, dice.pick(cluster.group(party.ledger())));
    }
    SimulatedParty other = party.counterparty().orElse(party);
    if (party.isSettled() && other.toldMicros() >= party.toldMicros()) {
      List<LedgerName> route = cluster.topology().route(other.ledger(), tree());
      read(route.isEmpty() || dice.percent(70) ? other.ledger() : dice.pick(route));
      SimulatedMachine machine = dice.pick(cluster.group(other.ledger()));
      if (dice.percent(30)) {
        simulation.clients().list(other.ledger(), machine);
      } else if (other.isAccepted()) {
        simulation.clients().lookUp(other, machine);
      }
    }
  }

  private void read(LedgerName ledger) {
    SimulatedMachine machine = dice.pick(cluster.group(ledger));
    if (dice.percent(10)) {
      simulation.clients().readAsItStands(ledger, machine);
    } else {
      simulation.clients().read(ledger, machine, dice.percent(30) ? tree() : null);
    }
  }

  private Tree tree() {
    return dice.nextBoolean() ? Tree.SECURITIES : Tree.CASH;
  }
}
