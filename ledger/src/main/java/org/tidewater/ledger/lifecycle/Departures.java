package org.tidewater.ledger.lifecycle;

import org.tidewater.ledger.admission.StartGate;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.archive.Ending;
import org.tidewater.ledger.attempt.AttemptRow.Getting;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.calendar.HeardDates;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.RecordDates;
import org.tidewater.ledger.context.Sweeps;
import org.tidewater.ledger.instruction.Driver;
import org.tidewater.ledger.instruction.Dues;
import org.tidewater.ledger.instruction.Footprint;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionRow.Course;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.instruction.Summaries;
import org.tidewater.ledger.naming.Guesses;
import org.tidewater.ledger.naming.Naming;
import org.tidewater.ledger.oversight.Oversight;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;

/** Records a party's outcome, and then frees its row. */
public record Departures(
    Context context,
    Book book,
    Archive archive,
    InstructionTable table,
    Sweeps sweeps,
    Footprint footprint,
    Dues dues,
    StartGate gate,
    HeardDates heardDates,
    Naming naming,
    Guesses guesses,
    Oversight oversight,
    OldWork oldWork,
    Driver driver) {
  /** For one with no lock, which will make no more attempts. */
  void end(InstructionRow row) {
    boolean expecting = row.getting() == Getting.EXPECTING;
    // A party that has paid hears its EXPECT out, since the other leg may be on its way.
    if (!row.isFinished() && !(row.isBooked(Direction.OUT) && expecting)) {
      if (!oldWork.mayEnd(row)) {
        return;
      }
      heardDates.close(row, row.isBooked(Direction.IN));
      Ending ending =
          Summaries.ending(row, context.headroom().expiryMillis(row.scope(), row.deadline()));
      if (ending.status() == Status.IRREGULAR) {
        context.raise(Alarm.LEGS_DIFFER);
      }
      finish(row, ending);
    }
    if (!expecting) {
      forget(row);
    }
  }

  private void finish(InstructionRow row, Ending ending) {
    if (oversight.proposals().stopAny()) {
      oversight.ended(row.client(), row.reference());
    }
    retire(row, ending.status() == Status.SETTLED);
    if ((ending.status() == Status.CANCELLED || ending.status() == Status.LOST)
        && !row.isShadowed()) {
      passTicketOn(row);
    }
    long event =
        archive.add(
            row.client(),
            ending,
            row.has(Direction.OUT) ? row.stake(Direction.OUT, book) : null,
            row.has(Direction.IN) ? row.stake(Direction.IN, book) : null);
    if (row.scope().isInternal()) {
      row.noteEvent(event);
    }
    RecordDates dates = context.recordDates();
    if (row.isInParts()
        || (dates.hasAny()
            && row.kind() == Kind.TRADE
            && dates.follows(row.asset(row.securities())))) {
      dates.finished(row.client(), ending.asOutcome(event, context.nowMillis()));
    }
  }

  /** Its reference no longer finds it, though its last record may be open still. */
  public void retire(InstructionRow row, boolean settled) {
    dues.finished(row);
    row.become(Course.FINISHED);
    table.finish(row);
    gate.ended(row, settled);
    if (row.predatesLoss()) {
      oldWork.remove(row);
    }
    if (row.hasListing()) {
      if (!settled) {
        naming.matching().endsUnsettled(row.slot());
      }
      naming.matching().close(row.slot());
    }
    if (settled && row.isGuessing()) {
      guesses.settled(row);
    }
  }

  /**
   * A ticket whose instruction is cancelled or lost may be used again, so it passes to the next in
   * line.
   */
  private void passTicketOn(InstructionRow row) {
    InstructionRow next = table.firstPlayer(row.hash(), row.holdsSecret(), _ -> true);
    if (next != null) {
      next.setShadowed(false);
      long number = table.enrol(next);
      context.later(() -> advance(number));
    }
  }

  private void advance(long number) {
    InstructionRow row = table.find(number);
    if (row != null) {
      driver.advance(row);
    }
  }

  private void forget(InstructionRow row) {
    footprint.remove(row);
    sweeps.remove(row.slot());
    table.remove(row);
  }
}
