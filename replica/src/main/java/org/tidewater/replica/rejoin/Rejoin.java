package org.tidewater.replica.rejoin;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.start.Evidence;
import org.tidewater.replica.start.Verdict;
import org.tidewater.replica.wire.ReplicaStanding;

/**
 * What a starting replica has heard from its peers, and its way from a verdict to its vote. It
 * cannot tell whether its disk is old, so it learns from them the highest term that it may have
 * voted in, and a log position that covers everything that it may have acknowledged.
 *
 * <p>Wherever a part of the history may be lost, the group goes on in a {@linkplain TermSkip far
 * later term}. Its log is then past every mark, and no position names two entries.
 */
public final class Rejoin {
  /** A standing older than this does not show that a peer is there to copy from. */
  private static final int FRESH_MILLIS = 1_000;

  /**
   * Peers that are starting too are worth a short wait, which spares the ledger a jump in terms.
   */
  private static final int SILENT_PEER_MILLIS = 2_000;

  private record Report(ReplicaStanding standing, long heardMillis) {}

  private final int size;
  private final IntUnaryOperator skip;
  private final Map<Integer, Report> reports = new TreeMap<>();
  private final BitSet onceUnhalted = new BitSet();
  private boolean haltedSince;
  private int round;
  private @Nullable Position goal;
  private Position deadEnd = Position.START;
  private int highestTerm;
  private boolean voting;
  private boolean stoodIn;
  private long firstReportMillis = Long.MAX_VALUE;

  public Rejoin(int size, IntUnaryOperator skip) {
    this.size = size;
    this.skip = skip;
  }

  /**
   * Only answers of one {@linkplain Sessions round} count together, because those that are
   * rejoining were then all doing so when it began. Otherwise an entry could pass from one peer to
   * another between their answers, and be in neither.
   */
  public void report(int peer, int answeredRound, ReplicaStanding standing, long nowMillis) {
    if (answeredRound != round) {
      round = answeredRound;
      reports.clear();
    }
    haltedSince |= standing.halt() != null && onceUnhalted.get(peer);
    onceUnhalted.set(peer, standing.halt() == null);
    reports.put(peer, new Report(standing, nowMillis));
    highestTerm = Math.max(highestTerm, standing.term());
    firstReportMillis = Math.min(firstReportMillis, nowMillis);
  }

  public Evidence.Peers peers(long nowMillis) {
    boolean overdue =
        firstReportMillis <= nowMillis - SILENT_PEER_MILLIS
            && oldestAnswerMillis() >= nowMillis - FRESH_MILLIS;
    return new Evidence.Peers(size - 1, standings().toList(), overdue, haltedSince);
  }

  public long oldestAnswerMillis() {
    return reports.values().stream().mapToLong(Report::heardMillis).min().orElse(Long.MAX_VALUE);
  }

  /** The end of the best log that a peer has told of. */
  public Position bestOfPeers() {
    return standings().map(ReplicaStanding::last).max(Position::compareTo).orElse(Position.START);
  }

  /** {@code keptTerm} is the latest in which a leader wrote to the keeper, or 0. */
  public void join(Verdict.Join basis, Evidence evidence, int keptTerm) {
    highestTerm = Math.max(highestTerm, Math.max(keptTerm, lossTerm(evidence)));
    if (goal == null || evidence.vouched()) {
      skipTermsIfUnsure(basis, evidence);
    }
    stoodIn |= basis == Verdict.Join.BY_RUN || basis == Verdict.Join.VOUCHED_FOR_PEERS;
    // One that has a goal already is vouched for because the peer that could bring it there is
    // gone.
    voting |= basis == Verdict.Join.VOUCHED_FOR_PEERS || (evidence.vouched() && goal != null);
    // Any sufficient set is safe, and nobody may still hold the end of an earlier set's log.
    goal = goal == null || goal.isAfter(bestOfPeers()) ? bestOfPeers() : goal;
  }

  /** A leader that has stayed up must be elected again, and so answer for the loss. */
  private static int lossTerm(Evidence evidence) {
    return evidence.own().standing().losses().nextTerm();
  }

  private void skipTermsIfUnsure(Verdict.Join basis, Evidence evidence) {
    boolean isByPeers =
        basis == Verdict.Join.BY_WORKING_MAJORITY || basis == Verdict.Join.BY_ALL_DISKS;
    if (!isByPeers || evidence.lacksMarkedWork()) {
      skipTerms(evidence);
    } else if (evidence.isMajorityLost()
        && !(evidence.keeper() instanceof Evidence.Keeper.Absent)) {
      // If the keeper has more after all, no entry that is logged here must pass for one of its.
      skipTermsAfter(evidence.best().last().term());
    }
  }

  /** A peer's present term is left out, since that peer may have just skipped too. */
  public void skipTerms(Evidence evidence) {
    skipTermsAfter(
        evidence
            .all()
            .mapToInt(one -> Math.max(one.last().term(), one.mark().term()))
            .reduce(evidence.own().standing().term(), Math::max));
  }

  /** A history that the disks have lost may have used any term after this one. */
  public void skipTermsAfter(int term) {
    highestTerm = Math.max(highestTerm, skip.applyAsInt(term));
  }

  /** Those who held the end of that log have lost it since, so the keeper must have its say. */
  public void dropGoalBeyond(Position best) {
    goal = goal != null && goal.isAfter(best) ? null : goal;
  }

  private Stream<ReplicaStanding> standings() {
    return reports.values().stream().map(this::weighed);
  }

  /** Peers that are halted no further on than this count as empty from now on. */
  public void setAside(Position end) {
    deadEnd = end;
  }

  /** Whether that peer could still win this replica's vote for a log that was set aside. */
  public boolean shuns(int peer, Position last) {
    Report report = deadEnd.isAfter(last) ? reports.get(peer) : null;
    return report != null && isSetAside(report);
  }

  private boolean isSetAside(Report report) {
    ReplicaStanding.Halt halt = report.standing().halt();
    return halt != null && !halt.applied().isAfter(deadEnd);
  }

  private ReplicaStanding weighed(Report report) {
    return isSetAside(report) ? report.standing().emptied() : report.standing();
  }

  public boolean hasHeard(int peer) {
    return reports.containsKey(peer);
  }

  public boolean hasStoodIn() {
    return stoodIn;
  }

  public boolean heardEnough() {
    return voting || goal != null;
  }

  public int highestTerm() {
    return highestTerm;
  }

  /** Grants the right to vote, for good, once the log is as far on as the peers' were. */
  public void review(Position last) {
    voting |= goal != null && !goal.isAfter(last);
  }

  /** A machine that has been replaced knows nothing of what its successor has acknowledged. */
  public void discard(int peer) {
    reports.remove(peer);
    goal = null;
  }

  /** Its process voted until a moment ago, on this very disk. */
  public void carryOn() {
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
      ReplicaStanding standing = weighed(entry.getValue());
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
