package org.tidewater.simulator.fault;

import java.util.List;
import org.tidewater.simulator.world.SimulatedMachine;

/** Something that has gone wrong, and stays so until it is healed. */
public final class Fault {
  private final List<SimulatedMachine> victims;
  private final Runnable cure;
  private boolean healed;

  Fault(List<SimulatedMachine> victims, Runnable cure) {
    this.victims = victims;
    this.cure = cure;
  }

  /** Faults that are healed together. */
  public static Fault allOf(List<Fault> faults) {
    return new Fault(List.of(), () -> faults.forEach(Fault::heal));
  }

  /** Undoes the fault, and starts any process that it ended. Healing again does nothing. */
  public void heal() {
    if (!healed) {
      healed = true;
      cure.run();
    }
  }

  boolean afflicts(SimulatedMachine machine) {
    return !healed && victims.contains(machine);
  }
}
