package org.tidewater.server.translate;

import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.text.Times;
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
  static Deadline of(
      @Nullable String stated,
      @Nullable Ticket ticket,
      SettlementDate date,
      BusinessCalendar calendar) {
    if (stated == null && ticket != null) {
      return ticket.deadline();
    } else if (stated == null && date.isStated()) {
      return Fields.required(
          "settlement_date",
          date,
          _ ->
              date instanceof SettlementDate.Moment time
                  ? calendar.endOfDay(time)
                  : date.nominalDeadline());
    }
    return Fields.required("deadline", stated, text -> stated(text, ticket, date));
  }

  /** Only as it is written in UTC does 23:59:59 on the date stand for the cut-off. */
  private static Deadline stated(String text, @Nullable Ticket ticket, SettlementDate date) {
    Deadline written = Times.parse(text);
    Deadline meant = (ticket == null ? date : ticket.date()).asStated(written);
    boolean isAsWritten =
        meant.equals(written)
            || (ticket == null
                ? Times.asWritten(text).getOffset().equals(ZoneOffset.UTC)
                : ticket.deadline().equals(written));
    return isAsWritten ? written : meant;
  }
}
