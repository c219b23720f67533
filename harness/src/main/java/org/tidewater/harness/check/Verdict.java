package org.tidewater.harness.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Json;

/** How often each rule was checked and broken, and what the run did. */
public final class Verdict {
  private static final int EXAMPLES_KEPT = 5;

  private static final class Tally {
    long checks;
    long violations;
    final List<String> examples = new ArrayList<>();
  }

  private final Map<Rule, Tally> tallies = new EnumMap<>(Rule.class);
  private final Activity activity;

  Verdict(Activity activity) {
    this.activity = activity;
  }

  /** Counts one check. The message is a format, filled in only if the check fails. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a new dependency.
  void check(Rule rule, boolean holds, String message, @Nullable Object... details) {
    Tally tally = tally(rule);
    tally.checks++;
    if (!holds && tally.violations++ < EXAMPLES_KEPT) {
      tally.examples.add(String.format(Locale.ROOT, message, details));
    }
  }

  public List<Rule> broken() {
    return Stream.of(Rule.values()).filter(rule -> tally(rule).violations > 0).toList();
  }

  /** Why the run does not pass. A rule that was never put to the test has not been kept. */
  public List<String> objections() {
    List<String> objections = new ArrayList<>(activity.objections());
    for (Rule rule : Rule.values()) {
      if (tally(rule).violations > 0) {
        objections.add(Json.name(rule) + " broken");
      } else if (tally(rule).checks == 0) {
        objections.add(Json.name(rule) + " never checked");
      }
    }
    return objections;
  }

  public boolean passed() {
    return objections().isEmpty();
  }

  /** The report, whose last line is the result. */
  public List<String> lines() {
    List<String> lines = new ArrayList<>();
    String layout = "%-13s %-23s %9s %6s  %s";
    lines.add(layout.formatted("promise", "rule", "checks", "broken", "meaning"));
    long checks = 0;
    for (Rule rule : Rule.values()) {
      Tally tally = tally(rule);
      checks += tally.checks;
      lines.add(
          layout.formatted(
              rule.promise(), Json.name(rule), tally.checks, tally.violations, rule.statement()));
      tally.examples.forEach(example -> lines.add("    ! " + example));
    }
    lines.addAll(activity.lines());
    lines.add(
        passed()
            ? "PASS: " + checks + " checks of " + Rule.values().length + " rules"
            : "FAIL: " + String.join(", ", objections()));
    return lines;
  }

  private Tally tally(Rule rule) {
    return tallies.computeIfAbsent(rule, _ -> new Tally());
  }
}
