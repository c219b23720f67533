package org.tidewater.ledger.instruction;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.ledger.context.Sweep;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Timers;

/**
 * The paced walks over all open instructions. A snapshot stores them in the order in which they are
 * made.
 */
public final class Sweeps {
  private final InstructionTable table;
  private final List<Sweep> sweeps = new ArrayList<>();

  public Sweeps(InstructionTable table) {
    this.table = table;
  }

  /** Its caller starts it and runs it, and this stores it. */
  public Sweep newSweep() {
    Sweep sweep = new Sweep(slot -> table.at(slot).number());
    sweeps.add(sweep);
    return sweep;
  }

  public void add(InstructionRow row) {
    for (Sweep sweep : sweeps) {
      sweep.add(row.slot());
    }
  }

  public void remove(InstructionRow row) {
    for (Sweep sweep : sweeps) {
      sweep.remove(row.slot());
    }
  }

  public long nextTimerMillis() {
    long millis = Timers.NEVER;
    for (Sweep sweep : sweeps) {
      millis = Math.min(millis, sweep.nextMillis());
    }
    return millis;
  }

  public Section section() {
    return Sweep.section("party-sweeps", sweeps);
  }
}
