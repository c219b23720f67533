package org.tidewater.replica.wire;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Requests;

/** A message between two replicas of one ledger. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface PeerMessage {
  /** Raft itself. */
  sealed interface Raft extends PeerMessage {
    int term();

    /** Whether nobody need have reached its term yet. */
    default boolean isHypothetical() {
      return false;
    }
  }

  /**
   * What a follower repeats, so that its leader knows which append it answers.
   *
   * @param round numbers the leader's confirmations for reads
   * @param sentMillis on the leader's monotonic clock
   */
  record Echo(long round, long sentMillis) {
    public static final Echo NONE = new Echo(0, 0);
  }

  /**
   * What a follower needs to tell a silent leader from an idle one.
   *
   * @param nextWithinMillis the leader will send again within this time
   * @param patienceMillis how long an answer from it may take
   * @param stranded no majority answers it, so this append is no sign of a working leader
   * @param flooded it has nearly all the work that it can do, which may be why it is slow
   */
  record Pulse(int nextWithinMillis, int patienceMillis, boolean stranded, boolean flooded) {}

  /**
   * What a leader knows that its followers cannot.
   *
   * @param agreedMillis the agreed time, if it has heard enough clocks lately
   * @param earliestMillis this was written no sooner, on the receiver's own monotonic clock
   * @param neighbourMillis a parent's or the other root's, if it has heard one lately
   * @param assured its log is known not to be one that the whole group has gone back to
   * @param open it waits for no parent's word on its books or its time
   * @param inTouch it hears this follower, and has the entries that it lacks
   */
  record Briefing(
      OptionalLong agreedMillis,
      OptionalLong earliestMillis,
      OptionalLong neighbourMillis,
      boolean assured,
      boolean open,
      boolean inTouch) {
    public static final Briefing NONE =
        new Briefing(
            OptionalLong.empty(), OptionalLong.empty(), OptionalLong.empty(), false, false, false);
  }

  /**
   * Entries, a heartbeat or news of a commit.
   *
   * @param droppedThrough the leader keeps no entry up to here, so a successor need not either
   * @param trimmed the leader no longer has what comes before; a mismatch calls for a copy
   */
  record Append(
      int term,
      EntryRun run,
      long committed,
      long droppedThrough,
      Echo echo,
      Pulse pulse,
      Briefing briefing,
      boolean wantsReply,
      boolean trimmed)
      implements Raft {
    public Append with(EntryRun other) {
      return new Append(
          term, other, committed, droppedThrough, echo, pulse, briefing, wantsReply, trimmed);
    }
  }

  /**
   * An append with no entries, for the receiver to fill in up to {@code last} and pass on.
   *
   * @param token the one that {@code peer} has given the leader
   */
  record ForPeer(int peer, int token, Position last, Append head) implements PeerMessage {}

  /** What was passed on. It counts as that leader's own message, with that token. */
  record Passed(int leader, int token, Append append) implements PeerMessage {}

  /** From a leader to a follower that deals with the keeper for it. */
  sealed interface Errand extends PeerMessage {}

  /** As {@link ForPeer}. */
  record ForKeeper(Position last, KeeperFrame.Append head) implements Errand {}

  /**
   * Asks for the parts of a base to be sent, and again for as long as they are wanted.
   *
   * @param notBefore the least index that the base may be of
   * @param last the contents of the run's base, or no bytes if it has none
   */
  record BaseWanted(long id, CoverTag run, int term, long notBefore, byte[] last)
      implements Errand {}

  /** From such a follower to its leader. */
  sealed interface Report extends PeerMessage {}

  /** An answer that a keeper of 0.5.0 has given to the follower instead. */
  record FromKeeper(KeeperFrame.Kept kept) implements Report {}

  /** The last two mean something only once it is {@code STORED}. */
  record BaseNews(long id, BaseNews.Step step, Position position, byte[] contents)
      implements Report {
    public enum Step {
      UNDER_WAY,
      /** The keeper has every part, and a majority have had those books. */
      STORED,
      FAILED
    }
  }

  /**
   * The follower's log matches up to {@code index}, on disk.
   *
   * @param quickDisk none of its recent syncs was slow
   * @param hasClient someone may be waiting on its books, if only for events
   * @param assured since its start it has held all that an assured leader had committed
   * @param stolenPercent the processor time that its machine has lately lost to other tenants
   * @param grantedPercent the share of the time that its loop lately wanted in which it ran
   */
  record Appended(
      int term,
      long index,
      Echo echo,
      long wallMillis,
      long monotonicMillis,
      boolean quickDisk,
      boolean hasClient,
      boolean assured,
      int stolenPercent,
      int busyPercent,
      int grantedPercent)
      implements Raft {}

  /** The follower lacks the entry before {@code refused}; the one at {@code hint} may match. */
  record Mismatch(int term, long refused, long hint, Echo echo, long wallMillis) implements Raft {}

  /** The sender misses its leader. A leader answers with an append, and a follower asks too. */
  record Doubt(int term) implements Raft {}

  /** Followers whose leader is late find out how quick they are with each other. */
  record Sounding(int term, Sounding.Step step, long millis) implements Raft {
    public enum Step {
      /** Nobody sends it. It keeps the others' numbers. */
      ASK,
      /** From one follower to the others, with the time on its own clock. */
      CALL,
      ECHO,
      /** A majority are quicker, and should give up on the leader now. With their round trip. */
      LEAVE
    }
  }

  /**
   * Asks for a vote.
   *
   * @param trial a pre-vote, which changes nobody's term
   * @param sentMillis by the sender's monotonic clock, for the reply to echo
   * @param tripMillis how long the sender's last reply took
   */
  record VoteRequest(boolean trial, int term, Position last, long sentMillis, int tripMillis)
      implements Raft {
    @Override
    public boolean isHypothetical() {
      return trial;
    }
  }

  /** The leader of this term asks a follower that has its whole log to stand at once. */
  record Invitation(int term, boolean byOperator) implements Raft {}

  /** {@code term} is the one asked about if the vote is granted, and otherwise the sender's. */
  record VoteReply(boolean trial, int term, boolean granted, long askedMillis) implements Raft {
    @Override
    public boolean isHypothetical() {
      return trial && granted;
    }
  }

  /**
   * A client's batch, for the leader of exactly this term.
   *
   * @param round how often the sender has been told of a {@link Gap}
   * @param after the sender's last batch before this that has no answer yet, or else {@code id}
   * @param since the sender's applied index when it first sent this to that leader
   */
  record Forward(int term, int round, long id, long after, long since, Requests requests)
      implements PeerMessage {}

  /** That leader ignored a batch of that round, because it has not seen the one before. */
  record Gap(int round) implements PeerMessage {}

  /** Another ledger in the sender's process has stopped for these rules, so this one must too. */
  record StopWanted(long next) implements PeerMessage {}

  /** That leader will never propose the batch. */
  record Overloaded(int term, long id) implements PeerMessage {}

  /** Asks the leader how far to apply before a fresh read of these trees. */
  record BarrierRequest(long id, Set<Tree> trees, Scope scope, boolean toTheRoot)
      implements PeerMessage {}

  /** {@code timeMillis} is the date that the leader would give an entry now. */
  record Barrier(long id, long index, long timeMillis) implements PeerMessage {}

  /** A leader's frame, for the receiver to take to replica {@code far} of a neighbour. */
  record Outward(LedgerName neighbour, int far, LinkFrame frame) implements PeerMessage {}

  /** What replica {@code far} of a neighbour gave the sender for its leader. */
  record Inward(LedgerName neighbour, int far, Frame.Detoured detoured) implements PeerMessage {}

  /**
   * The sender's running digest when it had applied that entry.
   *
   * @param disputed it has heard of another, and wants the receiver's at once
   */
  record Digest(Position applied, long value, boolean disputed) implements PeerMessage {}

  /**
   * The sender's running digest at a committed entry, on which somebody's answer may wait.
   *
   * @param term the sender's, by which that entry was committed
   */
  record Check(Kind kind, int term, Position applied, long digest) implements PeerMessage {
    public enum Kind {
      /** Asks for one of the other two, for that entry. */
      ASK,
      /** The sender's disk calls every client's batch up to that entry committed. */
      KEPT,
      /** So do the disks of a majority that have this digest. */
      CONFIRMED
    }
  }

  /**
   * The sender has synced this entry of its present term, as has its leader. A follower that counts
   * a majority knows that it is committed, and so can give a {@link Check} without waiting to be
   * asked.
   */
  record OnDisk(Position entry) implements PeerMessage {}

  /**
   * The keeper has the log this far, as the sender has heard.
   *
   * @param bookmarked how far clients need wait for no parent's bookmark, or 0
   * @param asks an answer there is waiting for more
   */
  record Cleared(long index, long bookmarked, boolean asks) implements PeerMessage {}

  /** A child's bookmark that the leader has just taken, for whoever leads next. */
  record Bookmarked(HeldBookmark held) implements PeerMessage {}

  /** A new leader asks for the bookmarks that are not in the log. */
  record Recall(int term) implements PeerMessage {}

  /** A follower that has restarted asks its leader for them. */
  record Forgotten(int term) implements Holding {}

  /** All of them, from a leader whose own recall is over. */
  record Reminded(int term, List<HeldBookmark> held) implements PeerMessage {}

  /** A follower's word to its leader about bookmarks. */
  sealed interface Holding extends PeerMessage {
    int term();
  }

  record Holds(int term, LedgerName child, long number) implements Holding {}

  /** {@code whole}: a restart has not made it forget any that is yet to be logged. */
  record Recalled(int term, boolean whole, List<HeldBookmark> held) implements Holding {}

  /**
   * The sender's side of a pact with the receiver. Each {@code life} names one process.
   *
   * @param missesThird the third replica's connection has closed, and it has been silent since
   * @param renounced it holds no pledge of {@code yourLife} up to this number, and never will
   */
  record Terms(
      long life, boolean missesThird, @Nullable Pledge pledge, long yourLife, int renounced)
      implements PeerMessage {
    /** Its giver has worked only with the receiver since it was at this position and term. */
    public record Pledge(int number, Position last, int term) {}
  }

  /** Asks for one part of a copy of all that follows {@code applied}. */
  record CopyRequest(long id, Position applied, int part) implements PeerMessage {}

  /**
   * Parts belong together only if they have the same {@code edition}.
   *
   * @param parts 0 while the copy is still being made
   */
  record CopyPart(long id, long edition, int part, int parts, byte[] bytes)
      implements PeerMessage {}

  /** About sealed pages of history, which are the same on every replica. */
  sealed interface Pages extends PeerMessage {}

  /** Asks for as many of these pages as one message holds, from the first. */
  record PageRequest(Extent wanted) implements Pages {}

  record PageRun(Series series, long first, List<byte[]> pages) implements Pages {}
}
