package org.tidewater.api.text;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.tidewater.protocol.value.SettlementDate;

/**
 * The settlement day, which is the UTC day at every ledger: two parties that name only a date must
 * arrive at the same deadline.
 */
public final class SettlementDay {
  private static final LocalTime CUT_OFF = LocalTime.of(23, 59, 59);
  private static final int DATE_LENGTH = "2030-01-31".length();

  private SettlementDay() {}

  public static Instant opens(LocalDate day) {
    return day.atStartOfDay().toInstant(ZoneOffset.UTC);
  }

  /**
   * The cut-off of the day that a settlement date names. East of Greenwich that day starts while
   * the UTC day before is still open, and in the west its evening falls in the UTC day after.
   */
  public static Instant cutOffOf(String settlementDate) {
    LocalDate opening = of(parse(settlementDate));
    LocalDate written = LocalDate.parse(settlementDate.substring(0, DATE_LENGTH));
    return cutOff(written.isAfter(opening) ? written : opening);
  }

  /** The deadline of an instruction that names this day and no deadline of its own. */
  public static Instant cutOff(LocalDate day) {
    return day.atTime(CUT_OFF).toInstant(ZoneOffset.UTC);
  }

  public static LocalDate of(Instant moment) {
    return LocalDate.ofInstant(moment, ZoneOffset.UTC);
  }

  /** The first moment at which a trade with this settlement date may settle. */
  public static Instant parse(String settlementDate) {
    try {
      String moment = settlementDate + (settlementDate.indexOf(':') < 0 ? "T00:00:00Z" : "");
      return Instant.ofEpochMilli(Times.parse(moment).epochMillis());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "a settlement date is a date, such as 2030-01-31, or a date and time with an offset", e);
    }
  }

  /** As {@link #parse}, with the day as it is written. */
  public static SettlementDate stated(String settlementDate) {
    Instant moment = parse(settlementDate);

    int offsetSeconds =
        settlementDate.indexOf(':') < 0
            ? 0
            : Times.asWritten(settlementDate).getOffset().getTotalSeconds();
    return new SettlementDate(moment.toEpochMilli(), offsetSeconds / 60);
  }

  /** The plainest text that {@link #stated} reads as this date. */
  public static String format(SettlementDate date) {
    Instant moment = Instant.ofEpochMilli(date.notBeforeMillis());
    if (date.offsetMinutes() != 0) {
      return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
          moment.atOffset(ZoneOffset.ofTotalSeconds(60 * date.offsetMinutes())));
    }
    return moment.equals(opens(of(moment))) ? of(moment).toString() : moment.toString();
  }
}
