package org.tidewater.ledger.context;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The pace of tidying that nobody waits for, such as ending EXPECTs, which hold nothing. However
 * many fall due together, they take a small part of any entry and of any link.
 */
public final class TidyingPace {
  private static final long TIDYING_STEPS_A_MILLISECOND = 20;
  private static final long STARTS_A_MILLISECOND = 50;
  public static final long STEPS_AT_ONCE = 1_000;

  /** Steps go in runs, so that a crowd does not cost a commit for every millisecond. */
  private static final long PAUSE_MILLIS = 10;

  private final long stepsAMillisecond;

  /** When the next step may be taken, counted in steps since the epoch. */
  private long nextStep;

  public TidyingPace() {
    this(TIDYING_STEPS_A_MILLISECOND);
  }

  /** For work that brings an instruction nearer its start, which is more pressing. */
  public static TidyingPace forStarts() {
    return new TidyingPace(STARTS_A_MILLISECOND);
  }

  private TidyingPace(long stepsAMillisecond) {
    this.stepsAMillisecond = stepsAMillisecond;
  }

  public boolean allowsStep(long nowMillis) {
    return nextStep < nowMillis * stepsAMillisecond;
  }

  /** When to look at work that is due at this time. */
  public long nextMillis(long dueMillis) {
    return Math.max(dueMillis, nextStep / stepsAMillisecond + PAUSE_MILLIS);
  }

  /** The same, but with no pause while the pace has steps to spare. */
  public long nextMillis(long dueMillis, long nowMillis) {
    return allowsStep(nowMillis) ? dueMillis : nextMillis(dueMillis);
  }

  /** Takes a step, if the pace allows one. */
  public boolean step(long nowMillis) {
    return step(nowMillis, 1);
  }

  /** A heavy step starts as soon as a light one, or its delay would show a block's split. */
  public boolean step(long nowMillis, int weight) {
    if (!allowsStep(nowMillis)) {
      return false;
    }
    nextStep = Math.max(nextStep, nowMillis * stepsAMillisecond - STEPS_AT_ONCE) + weight;
    return true;
  }

  /** Allows one more step, in place of work that has ended. */
  public void giveBack() {
    nextStep--;
  }

  public void write(ByteWriter out) {
    out.writeLong(nextStep);
  }

  public void restore(ByteReader in) {
    nextStep = in.readLong();
  }
}
