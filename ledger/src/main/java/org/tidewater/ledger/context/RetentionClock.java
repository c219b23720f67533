package org.tidewater.ledger.context;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The time by which history is forgotten. It follows the log's clock, but only by short steps: a
 * long one may be a wrong clock or a backup that lay unused, and a reference that is forgotten too
 * soon is booked twice.
 */
public final class RetentionClock {
  private static final int STEPS_PER_KEEPING_TIME = 24;

  private final long keepMillis;
  private final long longestStepMillis;
  private long millis;
  private long logMillis;

  public RetentionClock(long keepMillis) {
    this.keepMillis = keepMillis;
    this.longestStepMillis = Math.max(2, keepMillis / STEPS_PER_KEEPING_TIME);
  }

  public long millis() {
    return millis;
  }

  public void follow(long nowMillis) {
    millis += Math.min(nowMillis - logMillis, longestStepMillis);
    logMillis = nowMillis;
  }

  /** The log's clock has moved, and none of that time counts. */
  public void skipTo(long nowMillis) {
    logMillis = nowMillis;
  }

  /** The end of a keeping time that begins at this reading. The largest setting means never. */
  public long keptUntil(long fromMillis) {
    return fromMillis > Long.MAX_VALUE - keepMillis ? Long.MAX_VALUE : fromMillis + keepMillis;
  }

  /** A reading that has truly passed, even if one step was false. */
  public long surelyPassedMillis() {
    return millis - longestStepMillis;
  }

  /** The log's time by which it needs another entry, if no idle time is to go uncounted. */
  public long nextStepMillis() {
    return logMillis + longestStepMillis / 2;
  }

  public void write(ByteWriter out) {
    out.writeLong(millis).writeLong(logMillis);
  }

  public void restore(ByteReader in) {
    millis = in.readLong();
    logMillis = in.readLong();
  }
}
