package org.tidewater.network.client;

import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Counts the steps of one long job, and reports every few seconds. Any thread may call it. */
public final class ProgressReport {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Consumer<String> out;
  private final String what;
  private final long total;
  private long done;
  private long reportedNanos = System.nanoTime();

  /** {@code what} follows the count, as in "12 of 30 accounts opened". */
  public ProgressReport(Consumer<String> out, String what, long total) {
    this.out = out;
    this.what = what;
    this.total = total;
  }

  public synchronized void add(long steps) {
    done += steps;
    if (System.nanoTime() - reportedNanos >= INTERVAL_NANOS) {
      reportedNanos = System.nanoTime();
      out.accept(String.format(Locale.ROOT, "  %,d of %,d %s", done, total, what));
    }
  }
}
