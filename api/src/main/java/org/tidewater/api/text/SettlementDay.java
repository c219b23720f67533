package org.tidewater.api.text;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.tidewater.protocol.value.SettlementDate;

/** Settlement dates as the API spells them. */
public final class SettlementDay {

  private SettlementDay() {}

  public static Instant opens(LocalDate day) {
    return day.atStartOfDay().toInstant(ZoneOffset.UTC);
  }

  public static LocalDate of(Instant moment) {
    return LocalDate.ofInstant(moment, ZoneOffset.UTC);
  }

  /** Its time, or midnight UTC if it has none. That is not when the calendar opens the day. */
  public static Instant parse(String settlementDate) {
    try {
      String moment = settlementDate + (settlementDate.indexOf(':') < 0 ? "T00:00:00Z" : "");
      return Instant.ofEpochMilli(Times.parse(moment).epochMillis());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "a settlement date is a date, such as 2030-01-31, or a date and time with an offset", e);
    }
  }

  /** A day if no time is written, and otherwise a moment. */
  public static SettlementDate stated(String settlementDate) {
    long millis = parse(settlementDate).toEpochMilli();
    return settlementDate.indexOf(':') < 0 || millis == 0
        ? SettlementDate.utc(millis)
        : new SettlementDate.Moment(
            millis, Times.asWritten(settlementDate).getOffset().getTotalSeconds() / 60);
  }

  /** The plainest text that {@link #stated} reads as this date. */
  public static String format(SettlementDate date) {

    if (!(date instanceof SettlementDate.Moment time)) {
      return LocalDate.ofEpochDay(date.epochDay()).toString();
    }
    Instant moment = Instant.ofEpochMilli(time.statedMillis());
    return time.offsetMinutes() == 0
        ? moment.toString()
        : DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
            moment.atOffset(ZoneOffset.ofTotalSeconds(60 * time.offsetMinutes())));
  }
}
