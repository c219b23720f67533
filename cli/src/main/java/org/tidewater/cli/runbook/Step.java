package org.tidewater.cli.runbook;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** One step of the runbook: what to do in words, and the command lines between them. */
public final class Step {
  /** The names are stable. */
  public enum Kind {
    START,
    WAIT,
    KEEPER,
    PARENT,
    HALTED,
    FUNDS,
    REBUILD,
    RECONCILE,
    DRAINED,
    TOKENS,
    CLAIMS,
    SUSPENSE,
    EXCUSED,
    ANEW,
    PAYOUT,
    DONE
  }

  /** For a program. A word in capitals, in a command, is for the operator to fill in. */
  public record Document(Kind step, String text, List<String> commands) {}

  private record Line(String text, boolean isCommand) {}

  private final Kind kind;
  private final List<Line> lines = new ArrayList<>();

  Step(Kind kind, String summary) {
    this.kind = kind;
    lines.add(new Line(summary, false));
  }

  Step say(String sentence) {
    lines.add(new Line(sentence, false));
    return this;
  }

  Step run(String command) {
    lines.add(new Line(command, true));
    return this;
  }

  public boolean isDone() {
    return kind == Kind.DONE;
  }

  public String text() {
    return lines.stream()
        .map(line -> (line.isCommand ? "    " : "") + line.text)
        .collect(Collectors.joining("\n"));
  }

  public Document document() {
    return new Document(
        kind, text(), lines.stream().filter(Line::isCommand).map(Line::text).toList());
  }
}
