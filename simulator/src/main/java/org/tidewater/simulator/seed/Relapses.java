package org.tidewater.simulator.seed;

import java.util.List;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.fault.Faults;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Machine;
import org.tidewater.simulator.world.Operation;

/** Faults timed for recovery: a replica loses data, and crashes again and again as it mends. */
final class Relapses {
  private final Simulation simulation;
  private final Faults faults;
  private final Strikes strikes;
  private final List<Machine> group;
  private final Dice dice;

  Relapses(Simulation simulation, Strikes strikes, LedgerName ledger, Dice dice) {
    this.simulation = simulation;
    this.faults = simulation.faults();
    this.strikes = strikes;
    this.group = simulation.cluster().group(ledger);
    this.dice = dice;
  }

  /** Starts a round every second or so, the last of them within this time. */
  void strikeFor(int millis) {
    for (int at = dice.nextInt(1_000); at < millis; at += dice.between(500, 2_000)) {
      simulation.after(at, this::round);
    }
  }

  private void round() {
    Machine machine = dice.pick(group);
    Fault loss = dice.percent(70) ? strikes.corruptDisk(machine) : strikes.loseDisk(machine);
    simulation.after(dice.anyScale(1, 300), loss::heal);
    int at = 0;
    for (int left = dice.between(1, 4); left > 0; left--) {
      at += (int) dice.anyScale(20, 500);
      simulation.after(at, () -> relapse(machine));
    }
  }

  private void relapse(Machine machine) {
    boolean power = dice.nextBoolean();
    Fault crash =
        dice.nextBoolean()
            ? faults.crashAt(
                machine, (int) dice.anyScale(1, 12), Operation.SYNC, List.of(machine), power)
            : power ? faults.cutPower(machine) : faults.kill(machine);
    simulation.after(dice.anyScale(1, 100), crash::heal);
  }
}
