package org.tidewater.replica.consensus;

import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.statemachine.NoOp;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.answer.Vitals;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Run;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.PeerMessage;

/**
 * One replica's MicroRaft node. Only this package touches the library's internals.
 *
 * <p>The library orders entries and nothing more. It swallows exceptions, so committed entries are
 * queued for the caller to apply. It would snapshot every replica at once and keep the result on
 * the heap, so it is given empty markers, and snapshots and copies are made elsewhere.
 */
public final class RaftGroup {

  private static final int LEADER_TIMEOUT_MILLIS = 1_000;
  private static final int ELECTION_TIMEOUT_MILLIS = 150;
  private static final int APPEND_ENTRIES = 128;

  /**
   * Followers that lose their leader together stand this far apart, or they would split the vote.
   */
  private static final int STAGGER_MILLIS = 30;

  private final Seat seat;
  private final Models models;
  private final LibraryTime time;
  private final Followers followers;
  private final LibraryTransport transport;
  private final LogClock logClock;
  private final Relief relief;
  private final Candidacy candidacy;
  private final Faults faults = new Faults();
  private final RaftNodeImpl node;
  private final RaftState state;
  private final RaftLog log;
  private final LibraryMachine machine;

  private long leaderCommitted;

  /** Holds a log whose entries up to {@code applied} are applied. It is idle until started. */
  public RaftGroup(Seat seat, Run entries, long applied) {
    this.seat = seat;
    RaftModelFactory factory = new DefaultRaftModelFactory();
    models = new Models(factory, seat.ledger(), seat.size());
    candidacy = new Candidacy(seat.random());
    time = new LibraryTime(seat.clock(), seat.self(), seat.size(), candidacy);
    followers = new Followers(seat.self(), seat.size(), seat.retainedEntries(), seat.sharesHost());
    transport = new LibraryTransport(seat, followers, faults);
    logClock = new LogClock(seat.clock(), seat.size());
    relief = new Relief(seat);
    machine =
        new LibraryMachine(
            seat, models, time, faults, this::log, this::follower, entries.previous().index());
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(seat.ledger())
                .setRestoredState(models.restored(seat.self(), seat.store().vote(), entries))
                .setConfig(libraryConfig(seat.retainedEntries(), entries.entries().size()))
                .setModelFactory(factory)
                .setExecutor(time)
                .setClock(time.withZone(ZoneOffset.UTC))
                .setRandom(new Random(seat.random().nextLong()))
                .setTransport(transport)
                .setStore(new LibraryStore(seat.store()::save, this::save, faults))
                .setStateMachine(machine)
                .build();
    state = node.state();
    log = state.log();
    state.commitIndex(applied);
    node.applyLogEntries();
    machine.clear();
  }

  private static RaftConfig libraryConfig(int retainedEntries, int restoredEntries) {
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(LEADER_TIMEOUT_MILLIS * LibraryTime.SPEED / 1000)
        .setLeaderElectionTimeoutMillis(ELECTION_TIMEOUT_MILLIS * LibraryTime.SPEED)
        .setAppendEntriesRequestBatchSize(APPEND_ENTRIES)
        // These two also size the library's ring of entries.
        .setCommitCountToTakeSnapshot(retainedEntries)
        .setMaxPendingLogEntryCount(4 * APPEND_ENTRIES + restoredEntries)
        .setTransferSnapshotsFromFollowersEnabled(false)
        .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE)
        .build();
  }

  /** Starts at this term or a later one, with its vote spent: a lost disk may have cast it. */
  public void start(int term) {
    state.toFollower(Math.max(term, term()));
    if (state.votedEndpoint() == null) {
      state.grantVote(state.term(), state.localEndpoint());
    }
    node.start().join();
  }

  public void handle(int from, PeerMessage.Raft message) {
    switch (message) {
      case PeerMessage.Append m -> {
        boolean beyond = m.run().previous().index() > log.lastLogOrSnapshotIndex();
        transport.expectReply(
            m.wantsReply(), beyond ? log.lastLogOrSnapshotIndex() : state.commitIndex());
        leaderCommitted = Math.max(leaderCommitted, m.committed());
        node.handle(models.append(from, m));
      }
      case PeerMessage.Appended m -> {
        heardFrom(from, m.wallMillis());
        relief.report(from, m.quickDisk());
        node.handle(models.appended(from, m));
        sendRest(from);
      }
      case PeerMessage.Mismatch m -> {
        heardFrom(from, m.wallMillis());
        node.handle(models.mismatch(from, m, skipBack(from, m)));
      }
      case PeerMessage.VoteRequest m -> node.handle(models.voteRequest(from, m));
      case PeerMessage.Invitation m -> {
        if (m.term() == state.term() && from == leader()) {
          node.leader(null);
          node.toCandidate(false);
        }
      }
      case PeerMessage.VoteReply m -> {
        // The library ignores this term, so the replica with the better log could be refused for
        // ever by the one with the higher term.
        if (m.trial() && m.term() > state.term() + 1 && state.leader() == null) {
          node.toFollower(m.term());
        }
        if (!m.trial() && m.term() < state.term()) {
          candidacy.voteCameLate();
        }
        node.handle(models.voteReply(from, m));
      }
    }
    time.runSubmitted();
  }

  private void heardFrom(int follower, long wallMillis) {
    transport.heardFrom(follower);
    logClock.report(follower, wallMillis);
  }

  /** After a reply that only confirmed a read, the library leaves new entries for a heartbeat. */
  private void sendRest(int peer) {
    FollowerState follower = follower(peer);
    if (follower != null && log.containsLogEntry(follower.nextIndex())) {
      node.sendAppendEntriesRequest(models.endpoint(peer));
    }
  }

  /** The library steps back one entry for each mismatch. This moves it to one past the hint. */
  private long skipBack(int peer, PeerMessage.Mismatch m) {
    FollowerState follower = follower(peer);
    if (follower == null || m.term() != state.term() || m.refused() != follower.nextIndex()) {
      return m.refused();
    }
    if (m.refused() <= follower.matchIndex() + 1) {
      return 0; // A late refusal of what has since been accepted: no index to act on.
    }
    follower.nextIndex(Math.min(m.refused(), Math.max(m.hint(), follower.matchIndex()) + 2));
    return follower.nextIndex();
  }

  /** Forgets what a follower has acknowledged, because its disk may no longer hold it. */
  public void forget(int peer, long itsLastIndex) {
    FollowerState follower = follower(peer);
    if (follower != null) {
      follower.matchIndex(0);
      follower.nextIndex(Math.min(itsLastIndex, log.lastLogOrSnapshotIndex()) + 1);
      follower.resetRequestBackoff();
      attend(peer);
    }
  }

  /** Drops the votes and acknowledgements that it holds, because any of them may have been lost. */
  public void recount() {
    if (isLeader()) {
      state.leaderState().getFollowerStates().values().forEach(follower -> follower.matchIndex(0));
    } else if (state.candidateState() != null) {
      node.toFollower(state.term());
    }
  }

  /** Asks at once where a follower's log ends, if that is not known. */
  public void locate(int peer) {
    FollowerState follower = follower(peer);
    if (follower != null && follower.matchIndex() == 0) {
      follower.resetRequestBackoff();
      node.sendAppendEntriesRequest(models.endpoint(peer));
    }
  }

  private RaftLog log() {
    return log;
  }

  private @Nullable FollowerState follower(int peer) {
    return isLeader() ? state.leaderState().getFollowerStateOrNull(models.endpoint(peer)) : null;
  }

  public void propose(byte[] body) {
    followers.proposed(body.length);
    if (node.replicate(body).isCompletedExceptionally()) {
      throw new IllegalStateException(seat.ledger() + ": the library refused an entry");
    }
    time.runSubmitted();
  }

  Relief relief() {
    return relief;
  }

  /** Asks a follower to stand for election, if it holds the whole log. Returns whether it does. */
  boolean invite(int peer) {
    attend(peer);
    FollowerState follower = follower(peer);
    boolean level = follower != null && follower.matchIndex() == log.lastLogOrSnapshotIndex();
    if (level) {
      seat.peers().send(peer, new PeerMessage.Invitation(term()));
    }
    return level;
  }

  /** Calls back, inside a later {@link #handle}, if a majority follows this leader from now on. */
  public void confirmLeadership(Runnable confirmed) {
    var _ =
        node.query(NoOp.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
            .thenRun(confirmed);
    time.runSubmitted();
  }

  /** Keeps a replica up to date for a while, because a client there may be waiting. */
  public void attend(int replica) {
    followers.attend(replica, seat.clock().monotonicMillis());
  }

  public void runTimers(long nowMillis) {
    if (state.leader() != null) {
      candidacy.leaderKnown();
    }
    time.runTimers(nowMillis);
  }

  /** Ends a turn, and returns when {@link #runTimers} is next due. */
  public long flush(long nowMillis) {
    // The library counts the leader's own log only once it has sent it. A follower may get it in a
    // copy instead.
    if (isLeader() && state.leaderState().flushedLogIndex() < log.lastLogOrSnapshotIndex()) {
      node.submitLeaderFlushTask(state.leaderState());
      time.runSubmitted();
    }

    long due = isLeader() ? followers.review(state.commitIndex(), nowMillis) : Long.MAX_VALUE;
    for (int peer = 0; peer < seat.size(); peer++) {
      if (peer != seat.self()) {
        update(peer, nowMillis);
      }
    }
    time.runSubmitted();
    faults.check();
    return Math.min(due, time.nextDueMillis());
  }

  /** Sends a follower the entries and the news that may wait no longer. */
  private void update(int peer, long nowMillis) {
    FollowerState follower = follower(peer);
    if (follower != null && followers.release(peer, nowMillis)) {
      follower.resetRequestBackoff();
      node.sendAppendEntriesRequest(models.endpoint(peer));
    }
    boolean awaited = follower != null && followers.awaitsNews(peer);
    if (follower != null && awaited && follower.matchIndex() > machine.trimmedIndex()) {
      node.sendAppendEntriesRequest(models.endpoint(peer));
    }
    transport.flush(peer, awaited);
  }

  /**
   * Acts as if the leader had been silent for its whole timeout. If it lives after all, it and the
   * followers that still hear it refuse the trial vote, and its next append puts things back.
   */
  public void giveUpOnLeader() {
    int rank = Math.floorMod(seat.self() - leader() - 1, seat.size());
    time.skip(LEADER_TIMEOUT_MILLIS);
    node.leader(null);
    time.schedule(
        node::runPreVote, (rank + 1L) * STAGGER_MILLIS * LibraryTime.SPEED, TimeUnit.MILLISECONDS);
  }

  public boolean hasCommitted() {
    return machine.hasCommitted();
  }

  /** The next entry to apply. */
  public @Nullable Entry pollCommitted() {
    faults.check();
    return machine.poll();
  }

  /** The log after a position that it holds, or null if that part has been trimmed. */
  public @Nullable Run after(Position position) {
    long last = log.lastLogOrSnapshotIndex();
    if (position.index() < machine.trimmedIndex()) {
      return null;
    }
    return position.index() >= last
        ? Run.emptyAfter(position)
        : Models.run(position, log.getLogEntriesBetween(position.index() + 1, last));
  }

  public Position last() {
    return Models.position(log.lastLogOrSnapshotEntry());
  }

  public int term() {
    return Math.max(state.term(), log.lastLogOrSnapshotTerm());
  }

  /** The leader's number, or {@link Vote#NOBODY}. */
  public int leader() {
    return Models.number(state.leader());
  }

  public int size() {
    return seat.size();
  }

  public boolean isLeader() {
    return state.leaderState() != null;
  }

  /** The highest commit index that any leader has told of. */
  public long leaderCommitted() {
    return leaderCommitted;
  }

  /** None unless this replica leads. */
  public List<Vitals.Follower> followerVitals() {
    List<Vitals.Follower> all = new ArrayList<>();
    for (int peer = 0; peer < seat.size(); peer++) {
      FollowerState follower = follower(peer);
      if (follower != null) {
        all.add(
            new Vitals.Follower(
                peer, last().index() - follower.matchIndex(), logClock.offsetMillis(peer)));
      }
    }
    return all;
  }

  public OptionalLong agreedMillis() {
    return logClock.agreedMillis();
  }

  private void save(List<LogEntry> entries) {
    seat.store().save(Models.run(last(), entries), state.commitIndex());
  }
}
