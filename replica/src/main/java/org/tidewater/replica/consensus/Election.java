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
 */
final class Election {
  /**
   * Of two replicas in trials with equal logs, the lower number goes first, so they need not split
   * the vote. It may be unable to win, so it insists for only this many trials in a term.
   */
  private static final int INSISTENT_TRIALS = 2;

  private final RaftContext context;
  private final RaftLog log;
  private final LeaderWatch leaderWatch;

  /** Who would vote for this replica in the next term, and who has in this. Empty if unasked. */
  private final BitSet backers = new BitSet();

  private final BitSet voters = new BitSet();

  /** Where other replicas' logs ended, by their trials since the last leader. */
  private final Map<Integer, Long> logEnds = new HashMap<>();

  private Vote vote;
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
    trials = 0;
    nextTrialMillis = 0;
  }

  /** Call it only while no leader is known. */
  void runTimers(long nowMillis) {
    if (nowMillis >= dueMillis()) {
      trials++;
      backers.set(context.self());
      ask(true, term() + 1, nowMillis);
    }
  }

  long dueMillis() {
    return mayStand ? nextTrialMillis : Long.MAX_VALUE;
  }

  void allowStanding(boolean allowed) {
    mayStand = allowed;
  }

  void stand(long nowMillis) {
    save(new Vote(term() + 1, context.self()));
    withdraw();
    trials = 0;
    voters.set(context.self());
    ask(false, term(), nowMillis);
  }

  /** Whether this replica, which knows no leader, would vote for that one in the term it names. */
  boolean backs(int candidate, PeerMessage.VoteRequest trial, long nowMillis) {
    if (trial.term() <= term()) {
      return false;
    }
    int order = trial.last().compareTo(log.last());
    boolean goesFirst = order == 0 && context.self() < candidate && !backers.isEmpty();
    if (order < 0 || (goesFirst && trials <= INSISTENT_TRIALS)) {
      // It has given up on the leader, perhaps since it refused this replica.
      if (!backers.isEmpty()) {
        context.peers().send(candidate, new PeerMessage.VoteRequest(true, term() + 1, log.last()));
      }
      return false;
    }
    if (!goesFirst) {
      backers.clear();
      postpone(nowMillis);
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
    return true;
  }

  /** Counts a reply, and returns whether this replica has just been elected. */
  boolean count(int from, PeerMessage.VoteReply reply, long nowMillis) {
    BitSet tally = reply.trial() ? backers : voters;
    int askedTerm = reply.trial() ? term() + 1 : term();
    if (!reply.granted() || reply.term() != askedTerm || tally.isEmpty()) {
      return false;
    }
    tally.set(from);
    if (tally.cardinality() < context.majority()) {
      return false;
    }
    if (reply.trial()) {
      stand(nowMillis);
    }
    return !reply.trial();
  }

  /** A guess at the first entry that a peer lacks, which saves a new leader a round trip. */
  long firstLacked(int peer) {
    return Math.min(logEnds.getOrDefault(peer, Long.MAX_VALUE), log.lastIndex()) + 1;
  }

  void noteLog(int peer, Position itsLast) {
    logEnds.put(peer, itsLast.index());
  }

  private void ask(boolean trial, int term, long nowMillis) {
    PeerMessage request = new PeerMessage.VoteRequest(trial, term, log.last());
    context.others().forEach(peer -> context.peers().send(peer, request));
    postpone(nowMillis);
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
