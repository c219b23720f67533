package org.tidewater.ledger.admission;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Tells a backlog from an overload, which can show the same lag. A route earns slack while it
 * settles with no line. It loses that only if more comes than it has lately carried, if its line
 * threatens the deadlines, or if much of what it starts does not settle. See
 * journal/backlog-or-overload.md.
 */
final class Slack {
  /** With all of it, a route may show so much more lag, and so much more wait. */
  static final long LAG_MILLIS = 400;

  static final long WAIT_MILLIS = 2_500;

  /** From none to all takes so much credit, which is earned and lost with time. */
  private static final long FULL_MILLIS = 3_000;

  /** Credit beyond that, for a spike or the long wait just after a stall. */
  private static final long SPARE_MILLIS = 2_500;

  /** Credit short of any slack, so that a line which empties for a moment ends no overload. */
  private static final long DEBT_MILLIS = 1_500;

  /** Refusals may be all that keeps the line empty, so while a lag lasts it comes back slowly. */
  private static final long TIMES_SLOWER = 8;

  /** A load up to this part of the best recent rate is one that the route has carried. */
  private static final long CARRIED_PERCENT = 125;

  /** So twice that rate uses all credit in about two seconds, before its line is long. */
  private static final long TIMES_THE_EXCESS = 3;

  private static final long MOST_STALLED_MILLIS = 4_000;

  private long creditMillis;

  /** The sides of so long a stall may still come, all at once. */
  private long stalledMillis;

  void stalled(long millis) {
    stalledMillis = Math.min(stalledMillis + millis, MOST_STALLED_MILLIS);
  }

  /** Sides have settled for so long, and none has waited. */
  void earn(long millis, boolean lags) {
    stalledMillis = Math.max(0, stalledMillis - millis / 2);
    add(lags && percent() < 100 ? millis / TIMES_SLOWER : millis);
  }

  /**
   * Sides have settled for so long, and others wait.
   *
   * @param comingMillis how long those that came meanwhile would take at the best recent rate
   */
  void spend(long millis, long comingMillis, boolean isTooLong) {
    long overMillis = comingMillis - CARRIED_PERCENT * millis / 100;
    long excusedMillis = Math.clamp(overMillis, 0, stalledMillis);
    stalledMillis -= excusedMillis;
    long excessMillis = TIMES_THE_EXCESS * (overMillis - excusedMillis);
    add(-(isTooLong || percent() < 100 ? millis + Math.max(0, excessMillis) : excessMillis));
  }

  /**
   * A busy route has lagged for so long, and no side has waited here. A light ledger then sees an
   * overload only in the sides that do not settle, because their other sides wait or were refused.
   */
  void weigh(long millis, long comingMillis, long doneMillis) {
    long gainMillis = TIMES_THE_EXCESS * (doneMillis - 3 * comingMillis / 4);
    add(percent() < 100 ? Math.min(gainMillis, millis / TIMES_SLOWER) : gainMillis);
  }

  private void add(long millis) {
    creditMillis = Math.clamp(creditMillis + millis, 0, DEBT_MILLIS + FULL_MILLIS + SPARE_MILLIS);
  }

  long percent() {
    return Math.clamp(100 * (creditMillis - DEBT_MILLIS) / FULL_MILLIS, 0, 100);
  }

  void write(ByteWriter out) {
    out.writeVarint(creditMillis).writeVarint(stalledMillis);
  }

  void restore(ByteReader in) {
    creditMillis = in.readVarint();
    stalledMillis = in.readVarint();
  }
}
