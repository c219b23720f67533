package org.tidewater.replica.consensus;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.PeerMessage;

/**
 * One replica's term, its vote, and its attempts to be elected. Each attempt begins with a
 * <em>trial</em> (Raft's pre-vote), which changes nobody's term. A candidate goes on counting votes
 * while it holds its next trial, so votes that are slow to sync or to arrive still elect it.
 *
 * <p>Replicas time their requests. Whoever has voted gives that term's winner two such round trips
 * to be heard. With any fixed wait, a group that is slower still would depose each winner in turn.
 */
final class Election {
  /**
   * Of two replicas in trials with equal logs, the lower number goes first, so they need not split
   * the vote. It may be unable to win, so it insists for only this many trials in a term.
   */
  private static final int INSISTENT_TRIALS = 2;

  /** A reply that took longer met an outage, which says nothing of the next. */
  private static final int LONGEST_TRIP_MILLIS = 3_000;

  /** A slower sync holds up the loop, so no trial can begin meanwhile. */
  private static final int LONGEST_SYNC_MILLIS = 250;

  private static final long NEVER = Long.MAX_VALUE;

  private final RaftContext context;
  private final RaftLog log;
  private final LeaderWatch leaderWatch;

  /** Who would vote for this replica in the next term, and who has in this. Empty if unasked. */
  private final BitSet backers = new BitSet();

  private final BitSet voters = new BitSet();

  /** Where other replicas' logs ended, by their trials since the last leader. */
  private final Map<Integer, Long> logEnds = new HashMap<>();

  private Vote vote;

  /** The last term in which its vote for itself has reached its disk. */
  private int syncedTerm;

  /** The latest round trip that it or a rival has timed since the last leader. */
  private int tripMillis;

  /** Until then the term in which it has voted may yet have a winner. */
  private long undecidedUntilMillis;

  /** When it first backed a rival that goes before it, in this term. */
  private long yieldedMillis = NEVER;

  private boolean mayStand;
  private int trials;
  private long nextTrialMillis;

  Election(RaftContext context, RaftLog log, LeaderWatch leaderWatch) {
    this.context = context;
    this.log = log;
    this.leaderWatch = leaderWatch;
    Vote saved = context.store().vote();
    int lastTerm = log.last().term();
    this.vote = saved.term() >= lastTerm ? saved : new Vote(lastTerm, Vote.NOBODY);
  }

  int term() {
    return vote.term();
  }

  /** Moves to this term or stays in a later one, and votes for nobody else there. */
  void spendVote(int term) {
    if (term > term() || vote.candidate() == Vote.NOBODY) {
      save(new Vote(Math.max(term, term()), context.self()));
    }
  }

  void enter(int laterTerm, long nowMillis) {
    save(new Vote(laterTerm, Vote.NOBODY));
    withdraw();
    trials = 0;
    yieldedMillis = NEVER;
    postpone(nowMillis);
  }

  /** Drops all the support that it has gathered. */
  void withdraw() {
    backers.clear();
    voters.clear();
  }

  /** If this leader is given up on, the first trial is held at once. */
  void leaderKnown() {
    withdraw();
    logEnds.clear();
    tripMillis = 0;
    undecidedUntilMillis = 0;
    yieldedMillis = NEVER;
    trials = 0;
    nextTrialMillis = 0;
  }

  /** Call it only while no leader is known. */
  void runTimers(long nowMillis) {
    if (mayStand && nowMillis >= nextTrialMillis) {
      trials++;
      backers.set(context.self());
      ask(true, term() + 1, nowMillis);
    }
  }

  long dueMillis(long nowMillis) {
    if (hasVotes()) {
      return nowMillis + 1; // Its own is being synced beside the loop.
    }
    return mayStand ? nextTrialMillis : NEVER;
  }

  void allowStanding(boolean allowed) {
    mayStand = allowed;
  }

  /** It asks while it syncs its own vote, so that slow disks cost one wait and not two. */
  void stand(long nowMillis) {
    int term = term() + 1;
    save(new Vote(term, context.self()));
    context.store().afterSync(() -> syncedTerm = term);
    withdraw();
    trials = 0;
    yieldedMillis = NEVER;
    voters.set(context.self());
    ask(false, term, nowMillis);
    awaitWinner(nowMillis);
  }

  /** Whether this replica, which knows no leader, would vote for that one in the term it names. */
  boolean backs(int candidate, PeerMessage.VoteRequest trial, long nowMillis) {
    if (trial.term() <= term() || nowMillis < undecidedUntilMillis) {
      return false;
    }
    int order = trial.last().compareTo(log.last());
    boolean goesFirst = order == 0 && context.self() < candidate && !backers.isEmpty();
    if (order < 0 || (goesFirst && trials <= INSISTENT_TRIALS)) {
      // It has given up on the leader, perhaps since it refused this replica.
      if (!backers.isEmpty()) {
        context.peers().send(candidate, request(true, term() + 1, nowMillis));
      }
      return false;
    }
    if (!goesFirst) {
      backers.clear();
      postpone(nowMillis);
    }
    if (order > 0 || candidate < context.self()) {
      yieldedMillis = Math.min(yieldedMillis, nowMillis);
    }
    return true;
  }

  boolean votesFor(int candidate, int term, Position itsLast, long nowMillis) {
    boolean free = vote.candidate() == Vote.NOBODY || vote.candidate() == candidate;
    if (term != term() || !free || log.last().isAfter(itsLast)) {
      return false;
    }
    save(new Vote(term, candidate));
    postpone(nowMillis);
    awaitWinner(nowMillis);
    return true;
  }

  /** A trial's trip has no sync in it, but a vote waits for the one under way and for its own. */
  private void awaitWinner(long nowMillis) {
    backers.clear();
    long syncMillis = Math.min(context.store().health().usualSyncMillis(), LONGEST_SYNC_MILLIS);
    undecidedUntilMillis = nowMillis + allowanceMillis() + 2 * syncMillis;
    nextTrialMillis = Math.max(nextTrialMillis, undecidedUntilMillis);
  }

  void count(int from, PeerMessage.VoteReply reply, long nowMillis) {
    BitSet tally = reply.trial() ? backers : voters;
    int askedTerm = reply.trial() ? term() + 1 : term();
    if (!reply.granted() || reply.term() != askedTerm || tally.isEmpty()) {
      return;
    }
    noteTrip(nowMillis - reply.askedMillis());
    tally.set(from);
    if (backers.cardinality() >= context.majority() && !isYielding(nowMillis)) {
      stand(nowMillis);
    }
  }

  /** Where trials outrun their replies, rivals back each other, and would split the vote. */
  private boolean isYielding(long nowMillis) {
    return yieldedMillis != NEVER && nowMillis < yieldedMillis + allowanceMillis();
  }

  /** Not before its own vote is synced, or after a crash it could lead this term a second time. */
  boolean isWon() {
    return hasVotes() && syncedTerm == term();
  }

  private boolean hasVotes() {
    return voters.cardinality() >= context.majority();
  }

  /** How long an answer may take: twice the last, since trips that are slow are also uneven. */
  int allowanceMillis() {
    return 2 * tripMillis;
  }

  private void noteTrip(long millis) {
    tripMillis = Math.clamp(millis, 0, LONGEST_TRIP_MILLIS);
  }

  /** A guess at the first entry that a peer lacks, which saves a new leader a round trip. */
  long firstLacked(int peer) {
    return Math.min(logEnds.getOrDefault(peer, Long.MAX_VALUE), log.lastIndex()) + 1;
  }

  void note(int peer, PeerMessage.VoteRequest request) {
    logEnds.put(peer, request.last().index());
    if (!request.trial()) {
      noteTrip(request.tripMillis());
    }
  }

  private void ask(boolean trial, int term, long nowMillis) {
    PeerMessage request = request(trial, term, nowMillis);
    context.others().forEach(peer -> context.peers().send(peer, request));
    postpone(nowMillis);
  }

  private PeerMessage request(boolean trial, int term, long nowMillis) {
    return new PeerMessage.VoteRequest(trial, term, log.last(), nowMillis, tripMillis);
  }

  private void postpone(long nowMillis) {
    int patience = leaderWatch.patienceMillis(nowMillis);
    nextTrialMillis = nowMillis + patience / 2 + context.random().nextInt(patience);
  }

  private void save(Vote latest) {
    if (!latest.equals(vote)) {
      vote = latest;
      context.store().save(latest);
    }
  }
}
