package org.tidewater.server.translate;

import org.jspecify.annotations.Nullable;
import org.tidewater.api.text.Times;
import org.tidewater.ledger.command.Until;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;

/** The one place where an instruction that states no deadline is given one. */
final class Deadlines {
  private Deadlines() {}

  /**
   * Left out, it is the ticket's, or else a day's cut-off, or the end of a settlement time's day.
   */
  static Until of(
      @Nullable String stated,
      @Nullable Ticket ticket,
      SettlementDate date,
      BusinessCalendar calendar) {
    if (stated == null && ticket != null) {
      return Until.of(ticket);
    } else if (stated == null && date.isStated()) {
      return Fields.required(
          "settlement_date",
          date,
          _ ->
              date instanceof SettlementDate.Moment time
                  ? new Until.EndOfDay(calendar.endOfDay(time))
                  : new Until.CutOff(date));
    }
    Deadline written = Fields.required("deadline", stated, Times::parse);
    return new Until.Stated((ticket == null ? date : ticket.date()).asStated(written));
  }
}
