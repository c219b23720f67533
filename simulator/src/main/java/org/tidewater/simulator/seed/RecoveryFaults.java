package org.tidewater.simulator.seed;

import java.util.List;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.fault.Faults;
import org.tidewater.simulator.world.CrashPoint;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.SimulatedMachine;

/** Faults timed for recovery: a replica loses data, and crashes again and again as it mends. */
final class RecoveryFaults {
  private final Simulation simulation;
  private final Faults faults;
  private final FaultDraws draws;
  private final List<SimulatedMachine> group;
  private final Dice dice;

  RecoveryFaults(Simulation simulation, FaultDraws draws, LedgerName ledger, Dice dice) {
    this.simulation = simulation;
    this.faults = simulation.faults();
    this.draws = draws;
    this.group = simulation.cluster().group(ledger);
    this.dice = dice;
  }

  /** Starts a round every second or so, the last of them within this time. */
  void strikeFor(int millis) {
    for (int at = dice.nextInt(1_000); at < millis; at += dice.between(500, 2_000)) {
      simulation.after(at, dice.percent(70) ? this::spoilOne : this::fallWhileBehind);
    }
  }

  private void spoilOne() {
    SimulatedMachine machine = dice.pick(group);
    healSoon(dice.percent(70) ? draws.corruptDisk(machine) : draws.loseDisk(machine));
    int at = 0;
    for (int left = dice.between(1, 4); left > 0; left--) {
      at += (int) dice.anyScale(20, 500);
      simulation.after(at, () -> relapse(machine));
    }
  }

  /** The group loses power while some have logged what they have not applied. Then a disk fails. */
  private void fallWhileBehind() {
    long lagMillis = dice.anyScale(20, 900);
    for (int left = dice.between(1, 2); left > 0; left--) {
      simulation.after(lagMillis, faults.cutOneWay(group, List.of(dice.pick(group)))::heal);
    }
    simulation.after(
        lagMillis,
        () -> {
          group.forEach(machine -> healSoon(faults.cutPower(machine)));
          healSoon(draws.corruptDisk(dice.pick(group)));
        });
  }

  private void healSoon(Fault fault) {
    simulation.after(dice.anyScale(1, 300), fault::heal);
  }

  private void relapse(SimulatedMachine machine) {
    boolean power = dice.nextBoolean();
    Fault crash =
        dice.nextBoolean()
            ? faults.crashAt(
                machine, (int) dice.anyScale(1, 12), CrashPoint.SYNC, List.of(machine), power)
            : power ? faults.cutPower(machine) : faults.kill(machine);
    simulation.after(dice.anyScale(1, 100), crash::heal);
  }
}
