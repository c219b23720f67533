package org.tidewater.server.translate;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.tidewater.api.text.Times;
import org.tidewater.ledger.command.Order;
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
    SettlementDate day = ticket == null ? date : ticket.date();
    boolean spellsTheCutOff =
        day.isDayThatEndsAt(written.epochMillis())
            && (ticket == null
                ? isWrittenWithZ(requireNonNull(stated))
                : ticket.deadline().equals(written));
    return spellsTheCutOff ? new Until.CutOff(day) : new Until.Stated(day.asStated(written));
  }

  /** So a client that must give a deadline, as the Java builder must, can ask for the cut-off. */
  private static boolean isWrittenWithZ(String time) {
    return time.endsWith("Z") || time.endsWith("z");
  }

  /** A stated deadline, spelt so that it is still one if it is sent back beside that date. */
  static String format(Deadline stated, SettlementDate date) {
    String text = Times.format(stated);
    return date.isDayThatEndsAt(stated.epochMillis()) ? text.replace("Z", "+00:00") : text;
  }

  /** Null if it has none. One by name may be amended to its deadline's own day. */
  static @Nullable String format(Order.Settle order) {
    Deadline stated = order.statedDeadline();
    if (stated == null) {
      return null;
    }
    return format(
        stated,
        order.byName() != null
            ? SettlementDate.ofDay(stated.epochMillis() / SettlementDate.DAY_MILLIS)
            : order.level() > 0 ? order.date() : SettlementDate.NONE);
  }
}
