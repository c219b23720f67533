package org.tidewater.replica.rejoin;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.replica.kept.Comeback;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.KeptRun;
import org.tidewater.replica.wire.ReplicaStanding;

/**
 * Decides when a replica that has just started may take part and may vote. It cannot tell whether
 * its disk is old, so it learns from its peers the highest term that it may have voted in, and a
 * log position that covers everything that it may have acknowledged.
 *
 * <p>Every disk may be old, and no neighbour hears of local work. So each process also keeps a
 * <em>mark</em> apart from its disk. While no log reaches a mark nobody votes, and with no leader
 * the ledger logs nothing and tells its neighbours nothing.
 *
 * <p>Marks can be lost too. So after any vouch or restore the group goes on in a {@linkplain
 * TermSkip far later term}. Its log is then past every mark, and no position names two entries.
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
  private final Supplier<ReplicaStanding> own;
  private final IntUnaryOperator skip;
  private final Map<Integer, Report> reports = new TreeMap<>();
  private int round;
  private @Nullable Position goal;
  private int highestTerm;
  private boolean voting;
  private @Nullable Position lacked;
  private boolean waived;

  /** Whether the keeper must have its say, unless a majority turn out to be voting. */
  private boolean awaitsKeeper;

  /** The end of the keeper's run, which was closed. No acknowledged work lies beyond it. */
  private Position kept = Position.START;

  /** That run stands in for the peers that are silent. */
  private boolean proved;

  private long firstReportMillis = Long.MAX_VALUE;

  public Rejoin(int size, Supplier<ReplicaStanding> own, IntUnaryOperator skip, boolean hasKeeper) {
    this.awaitsKeeper = hasKeeper;
    this.size = size;
    this.own = own;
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
    reports.put(peer, new Report(standing, nowMillis));
    highestTerm = Math.max(highestTerm, standing.term());
    firstReportMillis = Math.min(firstReportMillis, nowMillis);
    if (!needsKeeper()) {
      setGoal();
    }
  }

  private void setGoal() {
    Position unreached = !voting && reportsSuffice() ? unreachedMark() : null;
    lacked = waived || isMajorityVoting() || best().restored() ? null : unreached;
    if (reportsSuffice() && lacked == null) {
      if (!heardEnough() && (unreached != null || (best().restored() && !isMajorityVoting()))) {
        skipTerms();
      }
      // Any sufficient set is safe, and nobody may still hold the end of an earlier set's log.
      Position best = standings().map(ReplicaStanding::last).max(Position::compareTo).orElseThrow();
      best = kept.isAfter(best) ? kept : best;
      goal = goal == null || goal.isAfter(best) ? best : goal;
    }
  }

  /** Whether every majority that this replica was ever in has an intact member among them. */
  private boolean reportsSuffice() {
    return reports.size() == size - 1 || isMajorityVoting() || (proved && isMajorityHeard());
  }

  private boolean isMajorityHeard() {
    return reports.size() >= size / 2;
  }

  private boolean needsKeeper() {
    return awaitsKeeper && !heardEnough() && !isMajorityVoting() && !best().restored();
  }

  /**
   * What the keeper's run is to be set against. Null unless that is needed, and either every peer
   * has answered, or a majority have been without a leader for a while.
   *
   * <p>A majority go on by themselves only if nothing shows this disk to be old. Otherwise the
   * silent peer may have the one copy of an entry, and it is better to wait for that peer.
   */
  public Comeback.@Nullable Disks disks(boolean mayProve, long nowMillis) {
    if (!awaitsKeeper || !isMajorityHeard() || !needsKeeper()) {
      return null;
    }
    ReplicaStanding best = best();
    long heardMillis = reports.values().stream().mapToLong(Report::heardMillis).min().orElseThrow();
    boolean fresh = nowMillis - heardMillis <= FRESH_MILLIS;
    if (reportsSuffice()) {
      boolean unled = standings().noneMatch(ReplicaStanding::voting);
      return new Comeback.Disks(best.last(), best.run(), true, unled, heardMillis);
    }
    boolean provable =
        mayProve
            && fresh
            && !best.run().equals(CoverTag.NONE)
            && best.run().equals(own.get().run())
            && unreachedMark() == null
            && nowMillis - firstReportMillis >= SILENT_PEER_MILLIS
            && standings().allMatch(standing -> standing.leader() == Vote.NOBODY);
    return provable ? new Comeback.Disks(best.last(), best.run(), false, false, heardMillis) : null;
  }

  /** The end of the best log that it knows of. */
  public Position bestLast() {
    return best().last();
  }

  /** A history that the disks have lost may have used any term after this one. */
  public void skipTermsAfter(int term) {
    highestTerm = Math.max(highestTerm, skip.applyAsInt(term));
  }

  /**
   * The keeper has no more to add. If it gave a run, that is closed and the best log reaches it.
   */
  public void keeperSettled(@Nullable KeptRun run) {
    awaitsKeeper = false;
    if (run != null) {
      kept = run.last();
      highestTerm = Math.max(highestTerm, run.term());
      if (!reportsSuffice()) {
        proved = true;
        skipTerms(); // A silent peer may lead in a term that nobody here remembers.
      }
    }
    setGoal();
  }

  /** Goes on without the keeper, if that is all that it waits for. Returns whether it was. */
  public boolean waiveKeeper() {
    boolean waits = needsKeeper() && reportsSuffice();
    if (waits) {
      skipTerms();
      keeperSettled(null);
    }
    return waits;
  }

  /** Returns the latest mark, if no log that it knows of reaches that. */
  private @Nullable Position unreachedMark() {
    Position mark = latestMark();
    return mark.isAfter(best().last()) ? mark : null;
  }

  public Position latestMark() {
    return withOwn().map(standing -> standing.mark().work()).max(Position::compareTo).orElseThrow();
  }

  /** A peer's present term is left out, since that peer may have just skipped too. */
  private void skipTerms() {
    int used =
        withOwn()
            .mapToInt(standing -> Math.max(standing.last().term(), standing.mark().work().term()))
            .reduce(own.get().term(), Math::max);
    highestTerm = Math.max(highestTerm, skip.applyAsInt(used));
  }

  private ReplicaStanding best() {
    return withOwn().max(Comparator.comparing(ReplicaStanding::last)).orElseThrow();
  }

  private Stream<ReplicaStanding> withOwn() {
    return Stream.concat(Stream.of(own.get()), standings());
  }

  /** Each has then been past the check of marks, or was vouched for. */
  private boolean isMajorityVoting() {
    return standings().filter(ReplicaStanding::voting).count() > size / 2;
  }

  /** An entry that was applied, and that no disk of the group holds; or null. */
  public @Nullable Position lacked() {
    return voting ? null : lacked;
  }

  /** An operator gives that up. This replica still reaches the best log before it votes. */
  public void waive() {
    waived = true;
    lacked = null;
    skipTerms();
  }

  private Stream<ReplicaStanding> standings() {
    return reports.values().stream().map(Report::standing);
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

  /** Returns a mark that shows the operator's word to be wrong, or null. */
  public @Nullable Position vouch() {
    voting = true;
    skipTerms();
    return unreachedMark();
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
      ReplicaStanding standing = entry.getValue().standing();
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
