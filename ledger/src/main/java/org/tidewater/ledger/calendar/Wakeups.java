package org.tidewater.ledger.calendar;

import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Sweep;
import org.tidewater.ledger.context.Sweeps;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.instruction.InstructionTimers;
import org.tidewater.ledger.table.Timers;

/** Wakes the parties whose times have changed under them, a few in each entry. */
public final class Wakeups {
  private final Context context;
  private final InstructionTable table;
  private final InstructionTimers timers;
  private final Days days;
  private final Sweep byExpiry;
  private final Sweep byCalendar;

  public Wakeups(
      Context context, InstructionTable table, InstructionTimers timers, Days days, Sweeps sweeps) {
    this.days = days;
    this.context = context;
    this.table = table;
    this.timers = timers;
    byExpiry = sweeps.newSweep();
    byCalendar = sweeps.newSweep();
    context.whenTheCalendarChanges(() -> start(byCalendar));
  }

  /** Those that sleep until an expiry that has now come forward are to wake for the new one. */
  public void widen(Command.Widen widen) {
    boolean grows = widen.extraMillis() > context.headroom().extraMillis();
    context.headroom().widenBy(widen.extraMillis(), widen.leadMillis());
    if (grows) {
      start(byExpiry);
    }
  }

  private void start(Sweep sweep) {
    sweep.start();
    runTimers();
  }

  public void runTimers() {
    byExpiry.run(context.nowMillis(), slot -> wakeByExpiry(table.at(slot)));
    byCalendar.run(context.nowMillis(), slot -> wakeIfDated(table.at(slot)));
  }

  private void wakeByExpiry(InstructionRow row) {
    long expiryMillis = context.headroom().expiryMillis(row.scope(), row.deadline());
    if (row.timerMillis() != Timers.NEVER && row.timerMillis() > expiryMillis) {
      timers.set(row, Math.max(expiryMillis, context.nowMillis()));
    }
  }

  private void wakeIfDated(InstructionRow row) {
    if (row.isOpen()) {
      days.wake(row);
    }
  }
}
