package org.tidewater.files.instruct;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.OffsetDateTime;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.text.SettlementDay;

/**
 * Reads a date and time in the usual spellings, going by the rest of the file for day and month.
 */
final class TimeSpelling {
  private static final String RULE = "expected a date and time such as 2030-01-31T17:00:00Z";
  private static final int MAX_LENGTH = 80;
  private static final int MONTHS = 12;
  private static final int CENTURY = 2000;

  /** No zone is further behind UTC. */
  private static final LocalTime FARTHEST_WEST = LocalTime.NOON;

  private static final Pattern MOMENT =
      Pattern.compile(
          "(?<date>.+?)(?:T|,?\\h+(?:AT\\h+)?)(?<hour>\\d{1,2}):(?<minute>\\d{2})(?::(?<second>\\d{2})(?:[.,](?<fraction>\\d{1,9}))?)?"
              + "\\h*(?<half>[AP]M)?\\h*(?<zone>Z|UTC|GMT|(?:UTC|GMT)?[+-]\\d{2}(?::?\\d{2})?)?");
  private static final Pattern FULL_YEAR = Pattern.compile("\\d{4}");
  private static final Pattern YEAR_FIRST =
      Pattern.compile("(\\d{4})[-/.](\\d{1,2})[-/.](\\d{1,2})");
  private static final Pattern YEAR_LAST =
      Pattern.compile("(\\d{1,2})([-/.])(\\d{1,2})\\2(\\d{4}|\\d{2})");
  private static final Pattern DAY_THEN_NAME =
      Pattern.compile(
          "(?<day>\\d{1,2})[-\\h](?<month>[A-Z]{3,9})\\.?,?[-\\h](?<year>\\d{4}|\\d{2})");
  private static final Pattern NAME_THEN_DAY =
      Pattern.compile("(?<month>[A-Z]{3,9})\\.?\\h(?<day>\\d{1,2}),?\\h(?<year>\\d{4})");

  private final @Nullable DateOrder chosen;
  private final ZoneId zone;

  /** By the mark between day and month: 01.02.2030 is not from whoever wrote 1/31/2030. */
  private final Map<String, Set<DateOrder>> seen = new HashMap<>();

  /** {@code zone} is for times that state none. */
  TimeSpelling(@Nullable DateOrder chosen, ZoneId zone) {
    this.chosen = chosen;
    this.zone = zone;
  }

  /** Notes the order of day and month, if this date can be read in only one way. */
  void observe(String text) {
    Matcher moment = moment(text);
    Matcher date = YEAR_LAST.matcher(moment.matches() ? moment.group("date") : text);
    if (date.matches()
        && !mayStartWithYear(date)
        && Math.max(number(date.group(1)), number(date.group(3))) > MONTHS) {
      seen.computeIfAbsent(date.group(2), _ -> EnumSet.noneOf(DateOrder.class))
          .add(number(date.group(1)) > MONTHS ? DateOrder.DMY : DateOrder.MDY);
    }
  }

  /**
   * A settlement date as the API spells it. A time keeps its offset, which says what day was meant.
   *
   * @param deadline the row's own, as the API spells it
   */
  String parseDayOrMoment(String text, @Nullable String deadline) {
    Matcher moment = moment(text);
    if (moment.matches()) {
      OffsetDateTime stated = parseWithOffset(text);
      checkYear(moment.group("date"), stated.toLocalDate(), deadline);
      // Spreadsheets and databases write a plain date with a time of 00:00, and no offset.
      boolean isPlain =
          moment.group("zone") == null && stated.toLocalTime().equals(LocalTime.MIDNIGHT);
      return isPlain
          ? stated.toLocalDate().toString()
          : DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(stated);
    }
    try {
      String capitals = text.toUpperCase(Locale.ROOT);
      LocalDate day = date(capitals, "expected a date such as 2030-01-31");
      checkYear(capitals, day, deadline);
      return day.toString();
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("there is no such date", e);
    }
  }

  /** Whether this time, or the file's sender, names the zone that it is in. */
  boolean hasZone(String text) {
    Matcher moment = moment(text);
    return moment.matches()
        && (moment.group("zone") != null || !zone.normalized().equals(ZoneOffset.UTC));
  }

  /**
   * Spreadsheets put the year of 31-Mar-18 last. If its writer did not, it would settle at once.
   */
  private void checkYear(String written, LocalDate day, @Nullable String deadline) {
    if (deadline == null || FULL_YEAR.matcher(written).find()) {
      return;
    }
    LocalDate last = SettlementDay.of(Instant.parse(deadline));
    boolean farOff = day.getYear() < last.getYear() - 1 || day.isAfter(last.plusDays(1));
    if (farOff || (chosen == null && fitsYearFirst(day, last))) {
      throw new IllegalArgumentException(
          "that would be in %s, far from the deadline; write all four digits of the year"
              .formatted(day.getYear()));
    }
  }

  /** Whether swapping its day and its year gives a later date that the deadline allows too. */
  private static boolean fitsYearFirst(LocalDate day, LocalDate last) {
    YearMonth month = YearMonth.of(CENTURY + day.getDayOfMonth(), day.getMonth());
    int dayOfMonth = day.getYear() - CENTURY;
    // In the east, a day starts while the UTC day before is still open.
    return month.getYear() > day.getYear()
        && month.isValidDay(dayOfMonth)
        && !month.atDay(dayOfMonth).isAfter(last.plusDays(1));
  }

  /**
   * As the API spells it. A day's last second has a Z only if it was written so, since that can
   * stand for a cut-off.
   */
  String parse(String text) {
    String spelt = DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(parseWithOffset(text));
    return text.endsWith("Z") || text.endsWith("z")
        ? spelt
        : spelt.replace("T23:59:59Z", "T23:59:59+00:00");
  }

  private OffsetDateTime parseWithOffset(String text) {
    Matcher moment = moment(text);
    if (!moment.matches()) {
      throw new IllegalArgumentException(RULE);
    }
    try {
      LocalDateTime local = date(moment.group("date"), RULE).atTime(time(moment));
      String stated = moment.group("zone");
      if (stated != null && mayEndASpan(moment, local.toLocalTime())) {
        throw new IllegalArgumentException(
            "this may be a span of hours; give one time, such as 2030-01-31T17:00:00-05:00");
      }
      List<ZoneOffset> offsets =
          (stated == null ? zone : ZoneId.of(stated)).getRules().getValidOffsets(local);
      if (offsets.size() != 1) {
        throw new IllegalArgumentException(
            "the clocks change then in " + zone + ", so add an offset");
      }
      return local.atOffset(offsets.getFirst());
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("there is no such date or time", e);
    }
  }

  /** As the -17:00 of 09:00-17:00 does. With a T or seconds, a real offset is taken as one. */
  private static boolean mayEndASpan(Matcher moment, LocalTime start) {
    String stated = moment.group("zone");
    if (!stated.startsWith("-")) {
      return false;
    }
    LocalTime end = LocalTime.ofSecondOfDay(-ZoneOffset.of(stated).getTotalSeconds());
    boolean typed =
        moment.group().charAt(moment.end("date")) != 'T'
            && moment.start("zone") == moment.end("minute");
    return end.isAfter(FARTHEST_WEST) || (typed && end.isAfter(start));
  }

  private static Matcher moment(String text) {
    return MOMENT.matcher(text.length() > MAX_LENGTH ? "" : text.toUpperCase(Locale.ROOT));
  }

  private LocalDate date(String text, String rule) {
    Matcher date = YEAR_FIRST.matcher(text);
    if (date.matches()) {
      return LocalDate.of(number(date.group(1)), number(date.group(2)), number(date.group(3)));
    }
    if (date.usePattern(YEAR_LAST).matches()) {
      int first = number(date.group(1));
      int second = number(date.group(3));
      if (chosen == null && mayStartWithYear(date)) {
        throw new IllegalArgumentException(
            "the year could be first or last; write all four of its digits, or if it is last give --date-order (date_order in the API): dmy or mdy");
      }
      boolean dayFirst = first == second || order(date.group(2)) == DateOrder.DMY;
      return LocalDate.of(
          year(date.group(4)), dayFirst ? second : first, dayFirst ? first : second);
    }
    if (date.usePattern(DAY_THEN_NAME).matches() || date.usePattern(NAME_THEN_DAY).matches()) {
      return LocalDate.of(
          year(date.group("year")), month(date.group("month")), number(date.group("day")));
    }
    throw new IllegalArgumentException(rule);
  }

  /** As 31-03-18 may, in a match of {@link #YEAR_LAST}. */
  private static boolean mayStartWithYear(Matcher date) {
    return date.group(1).length() == 2
        && date.group(4).length() == 2
        && number(date.group(3)) <= MONTHS
        && number(date.group(4)) <= Month.JANUARY.maxLength();
  }

  private DateOrder order(String separator) {
    if (chosen != null) {
      return chosen;
    }
    Set<DateOrder> shown = seen.getOrDefault(separator, Set.of());
    if (shown.size() == 1) {
      return shown.iterator().next();
    }
    if (shown.isEmpty() && separator.equals(".")) {
      return DateOrder.DMY; // No country writes the month first with dots.
    }
    throw new IllegalArgumentException(
        "the file does not show whether day or month is first; say so with --date-order (date_order in the API): dmy or mdy");
  }

  private static LocalTime time(Matcher moment) {
    int hour = number(moment.group("hour"));
    String half = moment.group("half");
    if (half != null) {
      hour =
          (int) ChronoField.CLOCK_HOUR_OF_AMPM.checkValidValue(hour) % 12
              + (half.equals("PM") ? 12 : 0);
    }
    String nanos =
        (Objects.requireNonNullElse(moment.group("fraction"), "") + "000000000").substring(0, 9);
    return LocalTime.of(
        hour,
        number(moment.group("minute")),
        number(Objects.requireNonNullElse(moment.group("second"), "0")),
        number(nanos));
  }

  private static Month month(String name) {
    return Arrays.stream(Month.values())
        .filter(month -> month.name().startsWith(name))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException(RULE));
  }

  private static int year(String digits) {
    return number(digits) + (digits.length() == 2 ? CENTURY : 0);
  }

  private static int number(String digits) {
    return Integer.parseInt(digits);
  }
}
