package org.tidewater.cli.demo;

import java.io.PrintStream;

/** Prints the story. A claim is printed only if it is true, and otherwise ends the demo. */
final class Narrator {
  private final PrintStream out;
  private int chapters;
  private int checks;

  Narrator(PrintStream out) {
    this.out = out;
  }

  void chapter(String title) {
    out.println("\n" + ++chapters + ". " + title);
  }

  void say(String line) {
    out.println("   " + line);
  }

  void check(String claim, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw new IllegalStateException(
          "a check failed: " + claim + " (expected " + expected + ", found " + actual + ")");
    }
    checks++;
    say("ok  " + claim);
  }

  int checks() {
    return checks;
  }
}
