package org.tidewater.ledger.context;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The pace of tidying that nobody waits for, such as ending EXPECTs, which hold nothing. However
 * many fall due together, they take a small part of any entry and of any link.
 */
public final class Trickle {
  private static final long STEPS_A_MILLISECOND = 20;
  public static final long STEPS_AT_ONCE = 1_000;

  /** Steps go in runs, so that a crowd does not cost a commit for every millisecond. */
  private static final long PAUSE_MILLIS = 10;

  /** When the next step may be taken, counted in steps since the epoch. */
  private long nextStep;

  /** When to look at work that is due at this time. */
  public long nextMillis(long dueMillis) {
    return Math.max(dueMillis, nextStep / STEPS_A_MILLISECOND + PAUSE_MILLIS);
  }

  /** Takes a step, if the pace allows one. */
  public boolean step(long nowMillis) {
    long latest = nowMillis * STEPS_A_MILLISECOND;
    if (nextStep >= latest) {
      return false;
    }
    nextStep = Math.max(nextStep, latest - STEPS_AT_ONCE) + 1;
    return true;
  }

  public void write(ByteWriter out) {
    out.writeLong(nextStep);
  }

  public void restore(ByteReader in) {
    nextStep = in.isVersionOne() ? 0 : in.readLong();
  }
}
