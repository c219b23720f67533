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

  private long millis;

  /** What it jumped to when this spell began, or 0. */
  private long jumpedMillis;

  public long millis() {
    return millis;
  }

  public void note(long syncMillis) {
    if (millis < JUMP_MILLIS) {
      jumpedMillis = syncMillis >= millis + JUMP_MILLIS ? syncMillis : 0;
    }
    millis = syncMillis;
  }

  public long lagMillis() {
    return 2 * millis <= 3 * jumpedMillis ? SYNCS_A_TRIP * Math.min(millis, MOST_MILLIS) : 0;
  }

  Section section() {
    return Section.flat(
        "slow-syncs",
        out -> out.writeVarint(millis).writeVarint(jumpedMillis),
        in -> {
          millis = in.readVarint();
          jumpedMillis = in.readVarint();
        });
  }
}
