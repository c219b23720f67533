package org.tidewater.rigs.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.tidewater.harness.audit.Check;
import org.tidewater.harness.audit.ReplayFigures;
import org.tidewater.harness.replay.FinalAnswers;

/** The result of one run, as {@code bench} prints it. */
public final class Summary {
  private final List<Check> checks;
  private final ReplayFigures figures;
  private final FinalAnswers answers;
  private final List<String> costs;
  private final List<String> setting;
  private final List<String> otherWaits;

  /** {@code setting} comes before the figures, and {@code otherWaits} after the trades' wait. */
  Summary(
      List<Check> checks,
      ReplayFigures figures,
      FinalAnswers answers,
      List<String> costs,
      List<String> setting,
      List<String> otherWaits) {
    this.checks = checks;
    this.figures = figures;
    this.answers = answers;
    this.costs = costs;
    this.setting = setting;
    this.otherWaits = otherWaits;
  }

  public boolean holds() {
    return checks.stream().allMatch(Check::holds);
  }

  /** Whether there is nothing that the logs would be needed to explain. */
  boolean isFlawless() {
    return holds() && figures.expired() == 0;
  }

  public FinalAnswers answers() {
    return answers;
  }

  public List<String> lines() {
    List<String> lines = new ArrayList<>();
    checks.forEach(check -> lines.add(check.toString()));
    lines.addAll(setting);
    if (!answers.refusals().isEmpty()) {
      lines.add("Refused:  " + answers.refusals());
    }
    lines.add(
        String.format(
            Locale.ROOT,
            "Settled:  %d of %d trades, %.2f%% of the ideal count of %d",
            figures.settled(),
            figures.trades(),
            figures.percentOfIdeal(),
            figures.ideal()));
    if (figures.settled() < figures.trades()) {
      lines.add(
          String.format(Locale.ROOT, "Value:    %.1f%% settled", figures.percentOfValue())
              + (figures.partly() == 0
                  ? ""
                  : ", with parts of " + figures.partly() + " more trades"));
    }
    if (figures.expired() > 0) {
      lines.add("Expired:  " + figures.expired() + " that were taken, and could have settled");
    }
    lines.add(
        String.format(
            Locale.ROOT, "Rate:     %.0f settlements a second", figures.settlementsPerSecond()));
    lines.add(
        String.format(
            Locale.ROOT,
            "Wait:     %s, over the %d trades that could settle at once",
            figures.waits(),
            figures.waits().count()));
    if (figures.settled() > figures.waits().count()) {
      lines.add("          " + figures.settledWaits() + ", over all settled trades");
    }
    lines.addAll(otherWaits);
    lines.addAll(costs);
    lines.add(holds() ? "PASSED: every check holds" : "FAILED: see the checks above");
    return lines;
  }
}
