package org.tidewater.server.peer;

/**
 * Tells a dialler that its connection carries nothing, with no timer and no traffic while it is
 * idle. The receiver answers a frame, or part of one, with a one-byte receipt unless it has sent
 * one lately, so the dialler knows which of its frames must bring one.
 */
final class Receipts {
  static final long GAP_MILLIS = 2_500;

  /** For the two clocks' rates, and their rounding. */
  private static final long SLACK_MILLIS = 100;

  private static final long PATIENCE_MILLIS = 2_500;
  private static final long NEVER = Long.MAX_VALUE;

  /** A new connection's greeting brings the first. */
  private long nextOwedFromMillis = Long.MIN_VALUE;

  private long overdueMillis = NEVER;

  void received(long nowMillis) {
    nextOwedFromMillis = nowMillis + GAP_MILLIS + SLACK_MILLIS;
    overdueMillis = NEVER;
  }

  void sent(long nowMillis) {
    if (nowMillis >= nextOwedFromMillis) {
      overdueMillis = Math.min(overdueMillis, nowMillis + PATIENCE_MILLIS);
    }
  }

  /** Whether the last receipt is old and none is owed, so that a hang would go unnoticed. */
  boolean isStale(long nowMillis) {
    return nowMillis >= nextOwedFromMillis && overdueMillis == NEVER;
  }

  boolean isOverdue(long nowMillis) {
    return nowMillis >= overdueMillis;
  }

  /** A handshake is not enough, since the peer judges this end's certificate only after it. */
  boolean isAccepted() {
    return nextOwedFromMillis != Long.MIN_VALUE;
  }
}
