package org.tidewater.harness.replay;

import java.time.Duration;
import java.util.function.Consumer;

/** A replay that is ready to start, on this machine or on several. */
public interface PreparedReplay {
  /** How often {@link #run} reports its progress. */
  PreparedReplay reportingEvery(Duration period);

  /**
   * Time zero is now, when it first starts whatever runs beside it by {@link #now}. Returns when
   * every party has its answer, or is long overdue. Call once.
   */
  FinalAnswers run(Consumer<String> progress, Runnable atTimeZero) throws InterruptedException;

  /** Milliseconds from time zero. Any thread may ask. */
  long now();
}
