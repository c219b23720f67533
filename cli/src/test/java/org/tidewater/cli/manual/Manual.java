package org.tidewater.cli.manual;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The commands on a page of the docs: its {@code sh} blocks. A {@code text} block that is the next
 * block after one says what it prints. Commands that a test cannot run go in {@code console}
 * blocks.
 */
public record Manual(List<Step> steps) {
  /** The project's root. Tests run in their module's folder. */
  public static final Path CHECKOUT = Path.of("..").toAbsolutePath().normalize();

  private static final Pattern HEADING_OR_BLOCK =
      Pattern.compile(
          "^#+ (?<heading>[^\n]+)|^ *```(?<language>\\w*)\n(?<body>.*?)^ *```$",
          Pattern.MULTILINE | Pattern.DOTALL);

  /**
   * One block.
   *
   * @param prints lines that its output holds, in order, in which {@code ...} stands for any text
   */
  public record Step(String heading, String commands, String prints) {}

  /** Takes a path such as {@code docs/start/tutorial.md}. */
  public static Manual read(String page) throws IOException {
    return parse(Files.readString(CHECKOUT.resolve(page)));
  }

  static Manual parse(String markdown) {
    List<Step> steps = new ArrayList<>();
    String heading = "";
    String previous = null;
    for (Matcher part = HEADING_OR_BLOCK.matcher(markdown); part.find(); ) {
      String language = part.group("language");
      if (language == null) {
        heading = part.group("heading");
      } else if (language.equals("sh")) {
        steps.add(new Step(heading, part.group("body").stripIndent(), ""));
      } else if (language.equals("text") && "sh".equals(previous)) {
        steps.add(new Step(heading, steps.removeLast().commands(), part.group("body")));
      }
      previous = language;
    }
    return new Manual(steps);
  }

  /** Only the steps right under this heading. */
  public Manual under(String heading) {
    return new Manual(steps.stream().filter(step -> step.heading().equals(heading)).toList());
  }
}
