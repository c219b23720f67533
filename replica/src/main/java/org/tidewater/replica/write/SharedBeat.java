package org.tidewater.replica.write;

/**
 * Whether a host's leaders together make so many entries that all should keep to the beat. A small
 * ledger never uses up its own beats, and each entry between beats costs the host a sync and a
 * packet for every follower, keeper and neighbour.
 */
public final class SharedBeat {
  /** A host that makes fewer entries than this in a beat is quiet. */
  private static final int ENTRIES_A_BEAT = 4;

  /** More than a few trades need, even if all their hubs are here. */
  private static final int BURST = 64;

  /** So that a short lull frees nobody. */
  private static final int OVERDRAFT = 32;

  /** In fractions of a millisecond, so that each entry adds a whole number. */
  private long usedUntil;

  private long busyUntilMillis;

  void proposed(long beatMillis, long nowMillis) {
    long now = nowMillis * ENTRIES_A_BEAT;
    usedUntil =
        Math.min(Math.max(usedUntil, now) + beatMillis, now + (BURST + OVERDRAFT) * beatMillis);
    busyUntilMillis = (usedUntil - BURST * beatMillis) / ENTRIES_A_BEAT;
  }

  boolean isBusy(long atMillis) {
    return atMillis < busyUntilMillis;
  }
}
