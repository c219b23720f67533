package org.tidewater.server.statement;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.api.text.Times;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.posting.StatementQuery;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.protocol.value.Asset;
import org.tidewater.server.translate.Fields;

/**
 * The period that a client asks for. Either end may be left open.
 *
 * @param to the first instant after it
 */
public record Period(@Nullable Instant from, @Nullable Instant to) {
  public Period {
    if (from != null && to != null && !to.isAfter(from)) {
      throw Fields.invalid("to", "the period must end after it begins");
    }
  }

  /** A date stands for the start of that settlement day. */
  public static Instant start(String text) {
    try {
      // Not read as a deadline, whose years are few: "all time" is often 0001-01-01 to 9999-12-31.
      String moment = text.contains(":") ? text : text + "T00:00:00Z";
      return Times.withOffset(moment);
    } catch (IllegalArgumentException | DateTimeException e) {
      throw new IllegalArgumentException(
          "must be a date, such as 2030-01-31, or a date and time with an offset, such as 2030-01-31T17:00:00Z",
          e);
    }
  }

  /** A date stands for the end of that day, so that it is included. */
  public static Instant end(String text) {
    return text.contains(":") ? start(text) : start(text).plus(Duration.ofDays(1));
  }

  /**
   * A business day, to its midnight in the calendar's zone. It takes in the closed days before it,
   * so that every booking has one.
   */
  public static Period ofDay(String text, BusinessCalendar calendar) {
    long day = text.matches("\\d{4}-\\d\\d-\\d\\d") ? SettlementDay.stated(text).epochDay() : -1;
    if (day < 0) {
      throw new IllegalArgumentException("must be a date, such as 2030-01-31");
    } else if (!calendar.isOpen((int) day)) {
      throw new IllegalArgumentException(
          "the calendar is closed on this day, whose bookings belong to "
              + LocalDate.ofEpochDay(calendar.after((int) day, 1)));
    }
    int first = (int) day;
    while (!calendar.isOpen(first - 1)) {
      first--;
    }
    return new Period(
        Instant.ofEpochMilli(calendar.millisAt(first, 0)),
        Instant.ofEpochMilli(calendar.millisAt((int) day + 1, 0)));
  }

  /** Closes the open ends, and cuts off the future. Throws unless all the rest is kept. */
  public StatementQuery within(
      long keptFromMillis, long nowMillis, @Nullable AccountPath account, @Nullable Asset asset) {
    long fromMillis = from == null ? keptFromMillis : Math.max(0, from.toEpochMilli());
    long toMillis = to == null ? nowMillis : Math.min(nowMillis, to.toEpochMilli());
    if (fromMillis > nowMillis) {
      throw Fields.invalid("from", "the period has not begun");
    }
    if (fromMillis < keptFromMillis || toMillis < keptFromMillis) {
      throw new ApiException(
          ErrorCode.PERIOD_NOT_KEPT,
          from == null ? "to" : "from",
          "postings are kept from " + Instant.ofEpochMilli(keptFromMillis) + " on");
    }
    return new StatementQuery(account, asset, fromMillis, toMillis);
  }
}
