package org.tidewater.simulator.seed;

import java.util.List;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.fault.Faults;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.SimulatedMachine;

/**
 * Faults inside one group, timed for consensus: wires and pauses last about an election, and a
 * replica is back with a bad disk while its old messages, and its old leader, are still about.
 */
final class ConsensusFaults {
  private final Simulation simulation;
  private final Faults faults;
  private final FaultDraws draws;
  private final LedgerName ledger;
  private final List<SimulatedMachine> group;
  private final Dice dice;

  ConsensusFaults(Simulation simulation, FaultDraws draws, LedgerName ledger, Dice dice) {
    this.simulation = simulation;
    this.faults = simulation.faults();
    this.draws = draws;
    this.ledger = ledger;
    this.group = simulation.cluster().group(ledger);
    this.dice = dice;
  }

  /** Starts a round every few seconds, the last of them within this time. */
  void fightFor(int millis) {
    for (int at = dice.nextInt(1_000); at < millis; at += dice.between(1_500, 4_000)) {
      simulation.after(at, this::round);
    }
  }

  /** Splits the group around a bridge, which then forgets what it told either side. */
  private void round() {
    List<SimulatedMachine> others = dice.shuffled(group);
    SimulatedMachine leader = simulation.cluster().leader(ledger).orElse(others.getFirst());
    others.remove(leader);
    List<SimulatedMachine> bridge = others.subList(0, group.size() / 2);
    List<SimulatedMachine> far = others.subList(bridge.size(), others.size());
    int splitMillis = dice.between(1_000, 3_500);
    block(List.of(leader), far, splitMillis);
    block(far, List.of(leader), splitMillis);

    int turnMillis = dice.nextInt(splitMillis);
    switch (dice.nextInt(3)) {
      case 0 -> simulation.after(turnMillis, draws.pauseUnderReader(leader)::heal);
      case 1 -> block(bridge, List.of(leader), turnMillis + dice.nextInt(100));
      default ->
          simulation.after(turnMillis, () -> block(List.of(leader), bridge, dice.nextInt(2_000)));
    }
    for (SimulatedMachine machine : bridge) {
      simulation.after(turnMillis + dice.between(-30, 30), () -> restart(machine));
    }
    if (dice.nextBoolean()) {
      // About when the bridge has heard from its peers, and before the far side can bring it up.
      simulation.after(
          turnMillis + dice.between(0, 40), () -> block(far, bridge, dice.nextInt(1_000)));
    }
    for (int left = dice.nextInt(4); left > 0; left--) {
      simulation.after(dice.nextInt(splitMillis), this::meddle);
    }
  }

  private void meddle() {
    List<SimulatedMachine> pair = dice.shuffled(group);
    if (dice.percent(70)) {
      block(pair.subList(0, 1), pair.subList(1, 2), dice.nextInt(3_000));
    } else {
      restart(pair.getFirst());
    }
  }

  private void restart(SimulatedMachine machine) {
    Fault fault = dice.percent(80) ? draws.loseDisk(machine) : faults.cutPower(machine);
    simulation.after(dice.anyScale(1, 50), fault::heal);
  }

  private void block(List<SimulatedMachine> from, List<SimulatedMachine> to, int millis) {
    simulation.after(
        millis, (dice.nextBoolean() ? faults.clog(from, to) : faults.cutOneWay(from, to))::heal);
  }
}
