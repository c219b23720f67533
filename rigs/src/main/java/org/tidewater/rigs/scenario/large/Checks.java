package org.tidewater.rigs.scenario.large;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Prints what a scenario finds as it goes, and remembers whether all of it held. */
final class Checks {
  interface Work {
    void run() throws IOException, InterruptedException;
  }

  private final Consumer<String> out;
  private boolean failed;

  Checks(Consumer<String> out) {
    this.out = out;
  }

  /** At least 1. */
  static long millisOf(Work work) throws IOException, InterruptedException {
    Instant start = Instant.now();
    work.run();
    return Math.max(1, Duration.between(start, Instant.now()).toMillis());
  }

  /** Returns its length. */
  static long drain(CompletableFuture<InputStream> download) throws IOException {
    try (InputStream in = download.join()) {
      return in.transferTo(OutputStream.nullOutputStream());
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is no dependency of ours.
  void check(boolean holds, String claim, Object... figures) {
    say((holds ? "ok      " : "FAILED  ") + claim.formatted(figures));
    failed |= !holds;
  }

  void say(String line) {
    out.accept(line);
  }

  /** Returns the exit status. */
  int finish() {
    say(failed ? "FAILED: see the checks above" : "PASSED: every check holds");
    return failed ? 1 : 0;
  }
}
