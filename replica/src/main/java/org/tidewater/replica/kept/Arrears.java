package org.tidewater.replica.kept;

/**
 * How long a keeper has held its ledger up, less an allowance for each answer. Silence would not
 * show a keeper that answers all the time, and ever later. Only the time after an entry's commit
 * counts, and the commit's own time is allowed once more, so that a keeper is not blamed for
 * slowness that the replicas share.
 */
final class Arrears {
  /** One slow sync is ridden out, since giving a keeper up leaves the ledger uncovered. */
  private static final int MOST_MILLIS = 500;

  private static final int LEVEL_MILLIS = 100;
  private static final int ALLOWANCE_MILLIS = 40;

  /** The keeper's distance is allowed too, up to this. */
  private static final int FARTHEST_MILLIS = 100;

  /** A wait is looked at so often. A much longer gap is this host's own stall. */
  private static final int LOOK_MILLIS = 20;

  private static final long NEVER = Long.MAX_VALUE;

  private long distanceMillis = FARTHEST_MILLIS;
  private long millis;

  // One wait at a time is timed: for an entry, a read's round, or both.
  private long sinceMillis = NEVER;
  private long index;
  private long round;
  private long commitMillis;

  /** When it last saw that wait hold up an entry that was committed. */
  private long lookedMillis = NEVER;

  void noteTrip(long tripMillis) {
    distanceMillis = Math.min(distanceMillis, tripMillis);
  }

  void await(long lastIndex, long wantedRound, long nowMillis) {
    if (sinceMillis == NEVER) {
      sinceMillis = nowMillis;
      index = lastIndex;
      round = wantedRound;
    }
  }

  /** Returns for how long the ledger has been waiting, or had been. */
  long answered(long heldIndex, long answeredRound, int leewayMillis, long nowMillis) {
    long waitedMillis = Math.max(0, nowMillis - sinceMillis);
    // One sync may release many answers, and only one of them ends the wait.
    if (sinceMillis != NEVER && heldIndex >= index && answeredRound >= round) {
      millis =
          Math.max(0, millis - ALLOWANCE_MILLIS - distanceMillis - commitMillis - leewayMillis);
      commitMillis = 0;
      sinceMillis = NEVER;
      lookedMillis = NEVER;
    }
    return waitedMillis;
  }

  /** A keeper that the ledger does not rely on is level again once it owes nothing. */
  void look(long appliedIndex, boolean isReliedOn, long nowMillis) {
    if (sinceMillis != NEVER && appliedIndex >= index) {
      commitMillis = lookedMillis == NEVER ? nowMillis - sinceMillis : commitMillis;
      millis += Math.clamp(nowMillis - lookedMillis, 0, 2 * LOOK_MILLIS);
      millis = isReliedOn ? millis : Math.min(millis, LEVEL_MILLIS + ALLOWANCE_MILLIS);
      lookedMillis = nowMillis;
    } else if (sinceMillis == NEVER && !isReliedOn) {
      millis = Math.min(millis, LEVEL_MILLIS);
    }
  }

  long dueMillis(long nowMillis) {
    return sinceMillis == NEVER ? NEVER : nowMillis + LOOK_MILLIS;
  }

  boolean isLevel() {
    return millis <= LEVEL_MILLIS;
  }

  boolean isTooLong(int leewayMillis) {
    return millis > MOST_MILLIS + leewayMillis;
  }
}
