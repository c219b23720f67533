package org.tidewater.server.http.caller;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Keeps some reads to a part of the loop's time, so that trades have the rest. */
final class LoopShare {
  /** They may take this much at a stretch. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final int onePartIn;
  private long repaidNanos = System.nanoTime();

  LoopShare(int onePartIn) {
    this.onePartIn = onePartIn;
  }

  /** Runs a read that may be long, unless the share is used up. */
  <T> Optional<T> spend(Supplier<T> read) {
    long startNanos = System.nanoTime();
    long owedNanos = Math.max(0, repaidNanos - startNanos);
    if (owedNanos > BURST_NANOS * (onePartIn - 1)) {
      return Optional.empty();
    }
    T result = read.get();
    repaidNanos = startNanos + owedNanos + onePartIn * (System.nanoTime() - startNanos);
    return Optional.of(result);
  }

  /** The same for a step that gives nothing. Returns whether it ran. */
  boolean allow(Runnable step) {
    return spend(
            () -> {
              step.run();
              return true;
            })
        .isPresent();
  }
}
