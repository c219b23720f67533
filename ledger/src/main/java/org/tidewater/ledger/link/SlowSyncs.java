package org.tidewater.ledger.link;

import org.tidewater.ledger.section.Section;

/**
 * How much of the lag is the time that slow disks would take with no work at all. A disk that is
 * short of bandwidth is slow too, but its syncs lengthen by degrees, as its queue does. So only a
 * time that came in one jump is excused.
 */
public final class SlowSyncs {
  /** Two commits and the record of one each wait for the sync under way, and then for their own. */
  private static final long SYNCS_A_TRIP = 6;

  /** Shorter syncs do not look like a queue. */
  private static final long JUMP_MILLIS = 50;

  /** With longer syncs an attempt has no time to spare for a queue. */
  private static final long MOST_MILLIS = 250;

  /** A disk that was slow so lately is likely to be at its limit. */
  private static final long QUICK_FOR_MILLIS = 5_000;

  private long millis;
  private long lastSlowMillis;

  /** What it jumped to when this spell began. It is 0 if it did not, or has grown since. */
  private long jumpedMillis;

  public long millis() {
    return millis;
  }

  public void note(long syncMillis, long nowMillis) {
    if (millis < JUMP_MILLIS) {
      boolean wasQuick = nowMillis >= lastSlowMillis + QUICK_FOR_MILLIS;
      if (wasQuick || syncMillis >= JUMP_MILLIS) {
        jumpedMillis = wasQuick && syncMillis >= millis + JUMP_MILLIS ? syncMillis : 0;
      }
    } else {
      lastSlowMillis = nowMillis;
      jumpedMillis = 2 * syncMillis > 3 * jumpedMillis ? 0 : jumpedMillis;
    }
    millis = syncMillis;
  }

  /** What slow syncs have left open takes some time to pass once they are quick again. */
  long lagMillis(long nowMillis) {
    boolean hasEnded = millis < JUMP_MILLIS && nowMillis < lastSlowMillis + QUICK_FOR_MILLIS;
    long syncMillis = hasEnded || jumpedMillis == 0 ? jumpedMillis : millis;
    return SYNCS_A_TRIP * Math.min(syncMillis, MOST_MILLIS);
  }

  Section section() {
    return Section.flat(
        "slow-syncs",
        out -> out.writeVarint(millis).writeVarint(lastSlowMillis).writeVarint(jumpedMillis),
        in -> {
          millis = in.readVarint();
          lastSlowMillis = in.readVarint();
          jumpedMillis = in.readVarint();
        });
  }
}
