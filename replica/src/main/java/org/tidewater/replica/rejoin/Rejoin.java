package org.tidewater.replica.rejoin;

import java.util.Map;
import java.util.TreeMap;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.Standing;

/**
 * Decides when a replica that has just started may take part and may vote. It cannot tell whether
 * its disk is old, so it learns from its peers the highest term that it may have voted in, and a
 * log position that covers everything that it may have acknowledged.
 */
public final class Rejoin {
  /** How long a group of five waits for a silent peer, whose candidacy or lead lapses meanwhile. */
  private static final int GRACE_MILLIS = 1_500;

  /** A standing older than this does not show that a peer is there to copy from. */
  private static final int FRESH_MILLIS = 1_000;

  /**
   * @param lowest the least that it has reported, for it may itself come back with a shorter log
   * @param sinceMillis when it was first heard to be voting, or not voting, as it is now
   */
  private record Report(Standing latest, Position lowest, long sinceMillis, long heardMillis) {}

  private final int self;
  private final int size;
  private final long graceEndsMillis;
  private final Map<Integer, Report> reports = new TreeMap<>();
  private int highestTerm;
  private boolean voting;

  public Rejoin(int self, int size, long nowMillis) {
    this.self = self;
    this.size = size;
    this.graceEndsMillis = nowMillis + GRACE_MILLIS;
  }

  public void report(int peer, Standing standing, long nowMillis) {
    Report earlier = reports.get(peer);
    Position last = standing.last();
    // A peer that has recovered may hold an entry that it lacked, and that others then lose.
    if (earlier == null
        || (toleratesOtherLosses() && earlier.latest().voting() != standing.voting())) {
      earlier = new Report(standing, last, nowMillis, nowMillis);
    }
    Position lowest = last.isAfter(earlier.lowest()) ? earlier.lowest() : last;
    reports.put(peer, new Report(standing, lowest, earlier.sinceMillis(), nowMillis));
    highestTerm = Math.max(highestTerm, standing.term());
  }

  /**
   * Whether every majority that this replica was ever in has an intact member among the reports.
   */
  public boolean heardEnough() {
    if (voting || reports.size() == size - 1) {
      return true;
    }
    // With one of four peers silent, one more lost disk could hide a write.
    return reports.size() > size / 2 && reports.values().stream().allMatch(this::isSound);
  }

  private boolean isSound(Report report) {
    int leader = report.latest().leader();
    return report.latest().voting()
        && report.heardMillis() >= graceEndsMillis
        && (leader == Vote.NOBODY || leader == self || reports.containsKey(leader));
  }

  public int highestTerm() {
    return highestTerm;
  }

  /** Grants the right to vote, for good, once the log has reached every position reported. */
  public void review(Position last) {
    voting =
        voting
            || (heardEnough()
                && (!toleratesOtherLosses() || rejoinersOverlap())
                && reports.values().stream().noneMatch(report -> report.lowest().isAfter(last)));
  }

  /** Whether peers may lose disks while this replica rejoins, with no write lost. */
  private boolean toleratesOtherLosses() {
    return size > 3;
  }

  /**
   * Whether the peers that are rejoining too were all doing so at one time. Otherwise an entry may
   * have passed from one to another between their reports, and be in neither.
   */
  private boolean rejoinersOverlap() {
    long latestStartMillis = Long.MIN_VALUE;
    long earliestHeardMillis = Long.MAX_VALUE;
    for (Report report : reports.values()) {
      if (!report.latest().voting()) {
        latestStartMillis = Math.max(latestStartMillis, report.sinceMillis());
        earliestHeardMillis = Math.min(earliestHeardMillis, report.heardMillis());
      }
    }
    return latestStartMillis <= earliestHeardMillis;
  }

  /** A machine that has been replaced knows nothing of what its successor has acknowledged. */
  public void discard(int peer) {
    reports.remove(peer);
  }

  public void vouch() {
    voting = true;
  }

  public boolean isVoting() {
    return voting;
  }

  /** The best-placed peer that is ahead of this log, or nobody if a leader will bring it up. */
  public int peerToCopy(Position last, long nowMillis) {
    int best = Vote.NOBODY;
    Position bestLast = last;
    for (var entry : reports.entrySet()) {
      Standing standing = entry.getValue().latest();
      if (nowMillis - entry.getValue().heardMillis() > FRESH_MILLIS) {
        continue;
      }
      if (standing.leader() == entry.getKey()) {
        return Vote.NOBODY;
      }
      if (standing.last().isAfter(bestLast)) {
        best = entry.getKey();
        bestLast = standing.last();
      }
    }
    return best;
  }
}
