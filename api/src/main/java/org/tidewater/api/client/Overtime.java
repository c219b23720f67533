package org.tidewater.api.client;

import java.io.IOException;
import java.time.Duration;

/**
 * How long one call may wait in silence beyond its session's patience. A proxy passes no
 * heartbeats, so behind one a slow call looks like a lost replica, and would be broken off at every
 * try. Only a silence of the session's longest earns overtime, so no failover before that is later.
 */
final class Overtime {
  /** Steep, since each try that is broken off starts again from nothing. */
  private static final int GROWTH = 4;

  /** Why a connection on which nothing was heard has been given up. */
  static final class Silence extends IOException {
    private static final long serialVersionUID = 1;

    private final Duration length;

    Silence(Duration length) {
      super("no answer for " + length.toMillis() + " ms");
      this.length = length;
    }
  }

  private final Duration longestPatience;
  private final long deadlineNanos;
  private long allowedNanos;

  Overtime(Duration longestPatience, long deadlineNanos) {
    this.longestPatience = longestPatience;
    this.deadlineNanos = deadlineNanos;
  }

  void lost(Throwable cause, boolean sent) {
    if (sent
        && cause instanceof Silence silence
        && silence.length.compareTo(longestPatience) >= 0) {
      allowedNanos = GROWTH * silence.length.toNanos();
    }
  }

  /** None outlasts the call, which would hold up those behind it on its connection. */
  long leftNanos(long silentNanos, long nowNanos) {
    return Math.min(allowedNanos - silentNanos, deadlineNanos - nowNanos);
  }
}
