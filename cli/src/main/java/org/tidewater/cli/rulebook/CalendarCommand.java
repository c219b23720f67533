package org.tidewater.cli.rulebook;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.BusinessDays;
import org.tidewater.api.json.Json;
import org.tidewater.cli.client.ProcedureCommand;
import org.tidewater.server.translate.CalendarViews;
import org.tidewater.server.translate.Fields;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "calendar",
    sortOptions = false,
    description = {
      "Shows the network's business days and cut-offs.",
      "At the depository, an operator's options change them for every ledger. What is left out stays as it is."
    })
public final class CalendarCommand extends ProcedureCommand {
  private static final int LETTERS_OF_A_DAY = 3;

  @Option(names = "--zone", paramLabel = "ZONE", description = "Such as Europe/London.")
  private @Nullable String zone;

  @Option(
      names = "--weekdays",
      split = ",",
      paramLabel = "DAY",
      description = "Those that are open, such as mon,tue,wed,thu,fri.")
  private List<String> weekdays = new ArrayList<>();

  @Option(
      names = "--holidays",
      split = ",",
      paramLabel = "DATE",
      description = "Closes these days too.")
  private List<String> closed = new ArrayList<>();

  @Option(
      names = "--reopen",
      split = ",",
      paramLabel = "DATE",
      description = "Takes these off the holidays.")
  private List<String> reopened = new ArrayList<>();

  @Option(names = "--opens", paramLabel = "TIME", description = "Local time, such as 07:00.")
  private @Nullable String opens;

  @Option(
      names = "--cut-off",
      paramLabel = "TIME",
      description = "For trades, and for each other kind that has had the same.")
  private @Nullable String cutOff;

  @Option(
      names = "--free-cut-off",
      paramLabel = "TIME",
      description = "For deliveries free of payment.")
  private @Nullable String freeCutOff;

  @Option(names = "--payment-cut-off", paramLabel = "TIME", description = "For payments.")
  private @Nullable String paymentCutOff;

  @Override
  protected boolean run(LedgerClient client) {
    BusinessDays.Current current = client.rulebook().calendar().join();
    // Even the same settings, since the zone's law may have changed.
    if (Stream.of(zone, opens, cutOff, freeCutOff, paymentCutOff).anyMatch(Objects::nonNull)
        || !Stream.of(weekdays, closed, reopened).allMatch(List::isEmpty)) {
      BusinessDays wanted = over(current.calendar());
      client.rulebook().publishCalendar(wanted, current.edition()).join();
      current = client.rulebook().calendar().join();
    }
    print(current, text(current));
    return true;
  }

  private BusinessDays over(BusinessDays old) {
    List<String> open =
        weekdays.isEmpty()
            ? old.weekdays()
            : weekdays.stream().map(CalendarCommand::inFull).toList();
    List<String> closing = days("--holidays", closed);
    List<String> opening = days("--reopen", reopened);
    for (String day : opening) {
      require(!closing.contains(day), day + " is in both --holidays and --reopen");
      String weekday = Json.name(LocalDate.parse(day).getDayOfWeek());
      require(
          open.contains(weekday),
          "--reopen: %s is a %s, and only a holiday on one of the --weekdays can be opened"
              .formatted(day, weekday));
    }
    return new BusinessDays(
        requireNonNullElse(zone, old.zone()),
        open,
        Stream.concat(requireNonNull(old.holidays()).stream(), closing.stream())
            .filter(day -> !opening.contains(day))
            .toList(),
        requireNonNullElse(opens, old.opens()),
        requireNonNullElse(cutOff, old.cutOff()),
        following(freeCutOff, old.freeCutOff(), old),
        following(paymentCutOff, old.paymentCutOff(), old));
  }

  private static List<String> days(String option, List<String> typed) {
    List<String> days = typed.stream().map(String::strip).toList();
    days.forEach(day -> Fields.required(option + " " + day, day, CalendarViews::day));
    return days;
  }

  private @Nullable String following(
      @Nullable String given, @Nullable String before, BusinessDays old) {
    return given != null ? given : cutOff != null && old.cutOff().equals(before) ? cutOff : before;
  }

  private static String inFull(String day) {
    String start = day.strip().toLowerCase(Locale.ROOT);
    return Stream.of(DayOfWeek.values())
        .map(Json::name)
        .filter(name -> start.length() >= LETTERS_OF_A_DAY && name.startsWith(start))
        .findAny()
        .orElse(day);
  }

  private static String text(BusinessDays.Current current) {
    BusinessDays days = current.calendar();
    List<String> holidays = requireNonNull(days.holidays());
    return """
    Open on %s, from %s %s.
    Cut-offs: %s for trades, %s for free deliveries, %s for payments.
    Holidays: %s.
    The business day is %s, from %s to %s.\
    """
        .formatted(
            String.join(", ", days.weekdays()),
            days.opens(),
            days.zone(),
            days.cutOff(),
            days.freeCutOff(),
            days.paymentCutOff(),
            holidays.isEmpty() ? "none" : String.join(", ", holidays),
            current.businessDay(),
            current.opensAt(),
            current.cutOffAt());
  }
}
