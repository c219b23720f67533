package org.tidewater.server.translate;

import static java.util.Objects.requireNonNullElse;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tidewater.api.json.BusinessDays;
import org.tidewater.api.json.Json;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.rulebook.Rulebook;

/** The calendar, to and from the API's documents. */
public final class CalendarViews {
  /** Of a zone's changes of the clocks that are published. */
  private static final int YEARS = 30;

  private CalendarViews() {}

  public static BusinessCalendar calendar(BusinessDays given, long nowMillis) {
    ZoneId zone =
        Fields.required(
            "zone",
            given.zone(),
            text -> parse(text, ZoneId::of, "a time zone, such as Europe/London"));
    int weekdays = Fields.required("weekdays", given.weekdays(), CalendarViews::weekdays);
    int opens = Fields.required("opens", given.opens(), CalendarViews::second);
    int trades = Fields.required("cut_off", given.cutOff(), CalendarViews::second);
    int free =
        requireNonNullElse(
            Fields.optional("free_cut_off", given.freeCutOff(), CalendarViews::second), trades);
    int payments =
        requireNonNullElse(
            Fields.optional("payment_cut_off", given.paymentCutOff(), CalendarViews::second),
            trades);
    BusinessCalendar.Hours hours =
        Fields.required(
            "opens", opens, _ -> new BusinessCalendar.Hours(opens, trades, free, payments));
    return Fields.required(
        "holidays",
        requireNonNullElse(given.holidays(), List.<String>of()),
        holidays ->
            new BusinessCalendar(
                zone.getId(),
                offsets(zone, nowMillis),
                weekdays,
                holidays.stream()
                    .map(day -> Fields.required("holidays", day, CalendarViews::day))
                    .toList(),
                hours));
  }

  /** In days since 1970. */
  public static int day(String text) {
    return (int)
        parse(
                text.length() == "2030-01-31".length() ? text : "",
                LocalDate::parse,
                "a date, such as 2030-01-31")
            .toEpochDay();
  }

  private static int second(String text) {
    return parse(
            text.contains(".") ? "" : text,
            LocalTime::parse,
            "a time of day, from 00:00 to 23:59:59")
        .toSecondOfDay();
  }

  private static int weekdays(List<String> names) {
    int bits = 0;
    for (String name : names) {
      bits |=
          Stream.of(DayOfWeek.values())
              .filter(day -> Json.name(day).equals(name))
              .mapToInt(CalendarViews::bitOf)
              .findAny()
              .orElseThrow(() ->
                  new IllegalArgumentException("each is " + Fields.choices(DayOfWeek.values())));
    }
    if (bits == 0) {
      throw new IllegalArgumentException("name at least one");
    }
    return bits;
  }

  private static int bitOf(DayOfWeek day) {
    return 1 << (day.getValue() - 1);
  }

  private static <T> T parse(String text, Function<String, T> parser, String expected) {
    try {
      return parser.apply(text);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("must be " + expected, e);
    }
  }

  /** From the start of last year, so that a repeat of the request publishes the same. */
  private static List<BusinessCalendar.Offset> offsets(ZoneId zone, long nowMillis) {
    LocalDate first =
        SettlementDay.of(Instant.ofEpochMilli(nowMillis)).withDayOfYear(1).minusYears(1);
    Instant end = SettlementDay.opens(first.plusYears(YEARS + 1));
    ZoneRules rules = zone.getRules();
    List<BusinessCalendar.Offset> offsets = new ArrayList<>();
    offsets.add(
        new BusinessCalendar.Offset(
            0, rules.getOffset(SettlementDay.opens(first)).getTotalSeconds()));
    for (ZoneOffsetTransition change = rules.nextTransition(SettlementDay.opens(first));
        change != null && change.getInstant().isBefore(end);
        change = rules.nextTransition(change.getInstant())) {
      offsets.add(
          new BusinessCalendar.Offset(
              change.getDateTimeAfter().toInstant(ZoneOffset.UTC).toEpochMilli(),
              change.getOffsetAfter().getTotalSeconds()));
    }
    return offsets;
  }

  public static BusinessDays.Current view(LedgerReader ledger, long nowMillis) {
    Rulebook rulebook = ledger.rulebook();
    BusinessCalendar calendar = rulebook.calendar();
    BusinessCalendar.Hours hours = calendar.hours();
    int day = calendar.firstOpenAfter(nowMillis, hours.trades());
    return new BusinessDays.Current(
        new BusinessDays(
            calendar.zone(),
            Stream.of(DayOfWeek.values())
                .filter(one -> (calendar.weekdays() & bitOf(one)) != 0)
                .map(Json::name)
                .toList(),
            calendar.holidays().stream().map(FailViews::date).toList(),
            time(hours.opens()),
            time(hours.trades()),
            time(hours.freeDeliveries()),
            time(hours.payments())),
        rulebook.calendarEdition(),
        FailViews.date(day),
        FailViews.date(calendar.firstOpenAfter(nowMillis, hours.freeDeliveries())),
        FailViews.date(calendar.firstOpenAfter(nowMillis, hours.payments())),
        Instant.ofEpochMilli(calendar.opensMillis(day)),
        Instant.ofEpochMilli(calendar.millisAt(day, hours.trades())),
        ledger.config().role() == Role.DEPOSITORY);
  }

  private static String time(int second) {
    return LocalTime.ofSecondOfDay(second).toString();
  }
}
