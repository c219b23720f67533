package org.tidewater.ledger.command;

import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;

/** Until when an instruction may settle. */
public sealed interface Until {
  /** A moment that it or its ticket states. */
  record Stated(Deadline deadline) implements Until {}

  /**
   * It has a day and no deadline, so the calendar says when that day's cut-off is.
   *
   * @param deadline how links and disks spell this. It is no time to compare with a clock
   */
  record CutOff(Deadline deadline) implements Until {
    public CutOff(SettlementDate day) {
      this(day.nominalDeadline());
    }
  }

  /** It has a settlement time and no deadline, and was given the end of that time's day. */
  record EndOfDay(Deadline deadline) implements Until {}

  /** As links and disks have it. */
  Deadline deadline();

  /** What a deadline on a link or a disk means beside that date. Level 0 knew no calendar. */
  static Until decode(Deadline spelt, SettlementDate date, int level) {
    return level > 0 && date.isDayThatEndsAt(spelt.epochMillis())
        ? new CutOff(spelt)
        : new Stated(spelt);
  }

  static Until of(Ticket ticket) {
    return decode(ticket.deadline(), ticket.date(), ticket.level());
  }
}
