package org.tidewater.cli.live;

import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.util.Arrays;
import java.util.Optional;

/** Finds the other programs that some tests need. */
public final class Programs {
  private Programs() {}

  /** Skips the test if there is no such program, unless {@code -Dbrowser.required} fails it. */
  public static File require(String... names) {
    Optional<File> found = onPath(names);
    String need = "this test needs " + names[0] + " on PATH";
    if (found.isEmpty() && !Boolean.getBoolean("browser.required")) {
      // Maven counts a skipped test, but does not print why.
      System.err.println("Skipped: " + need);
      abort(need);
    }
    return found.orElseThrow(() -> new AssertionError(need));
  }

  private static Optional<File> onPath(String... names) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
        .flatMap(folder -> Arrays.stream(names).map(name -> new File(folder, name)))
        .filter(File::canExecute)
        .findFirst();
  }
}
