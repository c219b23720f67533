package org.tidewater.api.text;

import static java.time.ZoneOffset.UTC;

import com.ethlo.time.ITU;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import org.tidewater.protocol.value.Deadline;

/** Deadlines as RFC 3339 text. */
public final class Times {
  private static final long YEAR_10000_SECONDS = 253_402_300_800L;
  private static final String UNKNOWN_OFFSET = "-00:00";

  private Times() {}

  public static String format(Deadline deadline) {
    return format(Instant.ofEpochMilli(deadline.epochMillis()));
  }

  /** As {@link Instant#toString}, and several times as fast for whole milliseconds of our era. */
  public static String format(Instant moment) {
    if (moment.getNano() % 1_000_000 != 0
        || moment.getEpochSecond() < 0
        || moment.getEpochSecond() >= YEAR_10000_SECONDS) {
      return moment.toString();
    }
    return ITU.formatUtc(
        OffsetDateTime.of(
            LocalDateTime.ofEpochSecond(moment.getEpochSecond(), moment.getNano(), UTC), UTC),
        moment.getNano() == 0 ? 0 : 3);
  }

  /** Reads {@link #format}. A year that has a sign is beyond RFC 3339. */
  public static Instant instant(String text) {
    return text.startsWith("+") || text.startsWith("-")
        ? Instant.parse(text)
        : ITU.parseDateTime(text).toInstant();
  }

  /** A client's date and time. RFC 3339 spells UTC as -00:00 too, which ITU refuses. */
  public static Instant withOffset(String text) {
    return asWritten(text).toInstant();
  }

  public static OffsetDateTime asWritten(String text) {
    String known =
        text.endsWith(UNKNOWN_OFFSET)
            ? text.substring(0, text.length() - UNKNOWN_OFFSET.length()) + "Z"
            : text;
    return ITU.parseLenient(known).toOffsetDatetime();
  }

  /**
   * Needs an offset, since two parties may be in different zones. Drops what is under a
   * millisecond.
   */
  public static Deadline parse(String text) {
    try {
      return new Deadline(withOffset(text).toEpochMilli());
    } catch (DateTimeException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "a deadline is a date and time with an offset, such as 2030-01-31T17:00:00Z", e);
    }
  }
}
