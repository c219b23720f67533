package org.tidewater.replica.member;

import org.tidewater.replica.rejoin.RollbackGuard;

/**
 * Whether the group is known not to have just come back on old disks: it is new, or it has had a
 * leader for long enough to have heard its parents, or to have logged that it has not. Peers pass
 * this on, so only a start of all of them loses it.
 */
final class Continuity {
  private static final int LED_MILLIS = 2 * RollbackGuard.OUTAGE_WAIT_MILLIS;

  private long firstLedMillis = Long.MAX_VALUE;
  private boolean assured;

  void sawLeader(long nowMillis) {
    firstLedMillis = Math.min(firstLedMillis, nowMillis);
    assured |= nowMillis - firstLedMillis >= LED_MILLIS;
  }

  void assure() {
    assured = true;
  }

  boolean isAssured() {
    return assured;
  }
}
