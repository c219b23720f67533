package org.tidewater.ledger.context;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The pace of tidying that nobody waits for, such as ending EXPECTs, which hold nothing. However
 * many fall due together, they take a small part of any entry and of any link.
 */
public final class TidyingPace {
  private static final long TIDYING_STEPS_A_MILLISECOND = 20;
  public static final long STEPS_AT_ONCE = 1_000;

  /** Steps go in runs, so that a crowd does not cost a commit for every millisecond. */
  private static final long PAUSE_MILLIS = 10;

  private final long stepsAMillisecond;

  /** When the next step may be taken, counted in steps since the epoch. */
  private long nextStep;

  public TidyingPace() {
    this(TIDYING_STEPS_A_MILLISECOND);
  }

  /** For work that is more pressing. */
  public TidyingPace(long stepsAMillisecond) {
    this.stepsAMillisecond = stepsAMillisecond;
  }

  public boolean allowsStep(long nowMillis) {
    return nextStep < nowMillis * stepsAMillisecond;
  }

  /** When to look at work that is due at this time. */
  public long nextMillis(long dueMillis) {
    return Math.max(dueMillis, nextStep / stepsAMillisecond + PAUSE_MILLIS);
  }

  /** Takes a step, if the pace allows one. */
  public boolean step(long nowMillis) {
    if (!allowsStep(nowMillis)) {
      return false;
    }
    nextStep = Math.max(nextStep, nowMillis * stepsAMillisecond - STEPS_AT_ONCE) + 1;
    return true;
  }

  public void write(ByteWriter out) {
    out.writeLong(nextStep);
  }

  public void restore(ByteReader in) {
    nextStep = in.isBefore(2) ? 0 : in.readLong();
  }
}
