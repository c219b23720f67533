package org.tidewater.protocol.ladder;

import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Deadline;

/**
 * The margins, which are the same across the network, and all that follows from them.
 *
 * <pre>
 *   last start --- shortest attempt --- T --- allowance --- one margin a hop --- D
 * </pre>
 *
 * No margin is needed for safety. One that is too small makes outcomes late, never different.
 *
 * @param hopMillis queueing at one hop
 * @param failoverMillis from a leader's death to its successor's first commit, at the slowest
 * @param skewMillis how far two ledgers' clocks may differ
 * @param shortestAttemptMillis the least time in which an attempt is worth opening
 * @param longestAttemptMillis the most time that an attempt may hold locks before it is decided
 */
public record Ladder(
    long hopMillis,
    long failoverMillis,
    long skewMillis,
    long shortestAttemptMillis,
    long longestAttemptMillis) {
  /** Ledgers on a route, the root included. */
  public static final int MAX_ROUTE = 6;

  /** How far ahead a deadline may be, which bounds how long any record lives. */
  public static final long HORIZON_MILLIS = 31 * 24 * 3_600_000L;

  public static final Ladder DEFAULT = new Ladder(250, 1_500, 1_000, 1_000, 10_000);

  public Ladder {
    if (hopMillis <= 0 || failoverMillis <= 0 || skewMillis < 0) {
      throw new IllegalArgumentException(
          "hopMillis and failoverMillis must be 1 or more, and skewMillis 0 or more");
    }
    if (shortestAttemptMillis <= hopMillis || longestAttemptMillis < shortestAttemptMillis) {
      throw new IllegalArgumentException(
          "the shortest attempt must exceed one hop's margin and be at most the longest");
    }
  }

  /**
   * Leader failovers and clock skew, allowed once for a whole descent. It covers two of the slowest
   * failovers, or a quick one at every ledger in turn.
   */
  public long allowanceMillis() {
    return 2 * failoverMillis + skewMillis;
  }

  /** The time from T to D: the allowance, and a margin for six hops and the roots' link. */
  public long descentMillis() {
    return allowanceMillis() + (MAX_ROUTE + 1) * hopMillis;
  }

  /** From this moment no attempt starts, so a party with no lock knows that it has expired. */
  public long expiryMillis(Deadline deadline) {
    return latestCutoffMillis(deadline) - shortestAttemptMillis;
  }

  /** Whether a new instruction or EXPECT may have this deadline. */
  public boolean admits(long nowMillis, Deadline deadline) {
    return nowMillis < expiryMillis(deadline)
        && deadline.epochMillis() - nowMillis <= HORIZON_MILLIS + skewMillis;
  }

  /** T for an attempt that opens now. */
  public Cutoff cutoff(long nowMillis, Deadline deadline) {
    return new Cutoff(Math.min(nowMillis + longestAttemptMillis, latestCutoffMillis(deadline)));
  }

  /**
   * T for a bid, or a transfer's lock, that is made now. It is rounded down, or each ancestor could
   * tell from it how long the lock had taken to arrive, and so how deep the payer is.
   */
  public Cutoff bidCutoff(long nowMillis, Deadline deadline) {
    long stepMillis = Math.max(1, longestAttemptMillis / 10);
    return cutoff(nowMillis - Math.floorMod(nowMillis, stepMillis), deadline);
  }

  /** How long the cash root keeps a bid that no seller takes up. */
  public long bidWaitMillis() {
    return hopMillis;
  }

  /**
   * How much longer a root keeps a lock whose EXPECT may be in a queue of this length. Giving up
   * would add a retry to that queue. The length is a child's word, so it may not cost much time.
   */
  public long graceMillis(long nowMillis, Deadline deadline, long lagMillis) {
    return Math.max(0, Math.min(2 * lagMillis, (expiryMillis(deadline) - nowMillis) / 4));
  }

  /** Whether a lock on its way up still has time to complete, and cannot be held too long. */
  public boolean admits(long nowMillis, Cutoff cutoff, Deadline deadline) {
    long leftMillis = cutoff.epochMillis() - nowMillis;
    return leftMillis >= hopMillis
        && leftMillis <= furthestCutoffMillis()
        && cutoff.epochMillis() <= latestCutoffMillis(deadline);
  }

  /** How far ahead of a ledger's clock the cut-off of a lock that it admits may be. */
  public long furthestCutoffMillis() {
    return longestAttemptMillis + allowanceMillis();
  }

  /** When a ledger is due to have booked an attempt. A root's depth is 1. */
  public long rungMillis(Cutoff cutoff, int depth) {
    return cutoff.epochMillis() + allowanceMillis() + depth * hopMillis;
  }

  /** How often the cash root sends its watermark, which is the margin of the roots' link. */
  public long watermarkMillis() {
    return Math.max(1, hopMillis / 2);
  }

  /** How long the securities root admits locks after the last watermark. */
  public long staleWatermarkMillis() {
    return failoverMillis + 2 * hopMillis;
  }

  private long latestCutoffMillis(Deadline deadline) {
    return deadline.epochMillis() - descentMillis();
  }
}
