package org.tidewater.ledger.trade;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Sweep;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Timers;

/** Wakes the parties whose times have changed under them, a few in each entry. */
final class Wakeups {
  private final Context context;
  private final PartyTable table;
  private final PartyTimers timers;
  private final Days days;
  private final List<Sweep> sweeps = new ArrayList<>();
  private final Sweep byExpiry;
  private final Sweep byCalendar;

  Wakeups(Context context, PartyTable table, PartyTimers timers, Days days) {
    this.days = days;
    this.context = context;
    this.table = table;
    this.timers = timers;
    byExpiry = newSweep();
    byCalendar = newSweep();
    context.whenTheCalendarChanges(() -> start(byCalendar));
  }

  /** Over the parties. Its caller starts it and runs it, and this stores it. */
  Sweep newSweep() {
    Sweep sweep = new Sweep(slot -> table.at(slot).number());
    sweeps.add(sweep);
    return sweep;
  }

  void add(PartyRow row) {
    for (Sweep sweep : sweeps) {
      sweep.add(row.slot());
    }
  }

  void remove(PartyRow row) {
    for (Sweep sweep : sweeps) {
      sweep.remove(row.slot());
    }
  }

  /** Those that sleep until an expiry that has now come forward are to wake for the new one. */
  void widen(Command.Widen widen) {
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

  void runTimers() {
    byExpiry.run(context.nowMillis(), slot -> wakeByExpiry(table.at(slot)));
    byCalendar.run(context.nowMillis(), slot -> wakeIfDated(table.at(slot)));
  }

  private void wakeByExpiry(PartyRow row) {
    long expiryMillis = context.headroom().expiryMillis(row.scope(), row.deadline());
    if (row.timerMillis() != Timers.NEVER && row.timerMillis() > expiryMillis) {
      timers.set(row, Math.max(expiryMillis, context.nowMillis()));
    }
  }

  private void wakeIfDated(PartyRow row) {
    if (row.isOpen()) {
      days.wake(row);
    }
  }

  long nextTimerMillis() {
    long millis = Timers.NEVER;
    for (Sweep sweep : sweeps) {
      millis = Math.min(millis, sweep.nextMillis());
    }
    return millis;
  }

  Section section() {
    return Sweep.section("party-sweeps", sweeps);
  }
}
