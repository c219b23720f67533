package org.tidewater.replica.member;

import static org.tidewater.replica.wire.PeerMessage.Check.Kind.ASK;
import static org.tidewater.replica.wire.PeerMessage.Check.Kind.CONFIRMED;
import static org.tidewater.replica.wire.PeerMessage.Check.Kind.KEPT;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.PeerMessage;

/**
 * How far a majority is known to have had the same books as this replica. Nothing that comes from
 * later books may leave it. A leader asks after every commit, and a follower only while an answer
 * waits there. {@link CrossCheck} settles any difference that this brings to light.
 *
 * <p>A replica counts only once its disk calls each client's batch committed, so that any of that
 * majority can show an answered write to be lost, even after a crash.
 */
public final class Confirmation {
  /** Before it asks everybody, when those that it asked first have not answered. */
  private static final int RETRY_MILLIS = 100;

  /** Peers that neither confirm nor dispute the books in this time are gone, and not just slow. */
  static final int GONE_MILLIS = 3_000;

  /** More than a leader has entries in flight. A word that is dropped is asked for again. */
  private static final int MOST_AHEAD = 32;

  private static final long NONE = -1;
  private static final long NEVER = Long.MAX_VALUE;

  private static final class Peer {
    /** It has kept the log this far, and had the same digest there. */
    long kept = NONE;

    /** How far it has asked about, and been told. */
    long wanted = NONE;

    long told = NONE;

    /** How far this leader has asked it. */
    long asked = NONE;

    /** Its words on entries that this replica has yet to apply, oldest first. */
    final Queue<PeerMessage.Check> ahead = new ArrayDeque<>();
  }

  private final RaftContext context;
  private final AppliedLog log;
  private final CrossCheck crossCheck;
  private final Runnable wake;
  private final HeldAnswers held = new HeldAnswers();
  private Runnable onKept;
  private List<Peer> peers = List.of();
  private Position announced = Position.START;
  private long confirmed;
  private long asked;
  private long retryMillis;

  /** Up to here, this disk calls each batch committed. */
  private long kept;

  /** The commit that was last saved for that purpose, and the last that every peer was told of. */
  private long saving;

  private long shared;

  Confirmation(RaftContext context, AppliedLog log, CrossCheck crossCheck, Runnable wake) {
    this.context = context;
    this.log = log;
    this.crossCheck = crossCheck;
    this.wake = wake;
    this.onKept = wake;
    reset();
  }

  /** For other books, or none. What was taken from the last ones is never given out. */
  void reset() {
    peers = Stream.generate(Peer::new).limit(context.size()).toList();
    confirmed = NONE;
    asked = NONE;
    kept = NONE;
    saving = NONE;
    shared = NONE;
    retryMillis = NEVER;
    held.expire(NEVER);
  }

  /** Has that run in place of a waking, once this disk has recorded a commit. */
  public void onKept(Runnable listener) {
    onKept = listener;
  }

  /** Whether an answer here is waiting. */
  public boolean isAwaited() {
    return held.lastIndex() != NONE;
  }

  /** A ready leader's part, between its turns. Returns when more is due. */
  public long lead(long nowMillis) {
    step(nowMillis, context.self());
    return dueMillis();
  }

  /** The last entry whose books are confirmed. */
  public long index() {
    return confirmed;
  }

  /** A follower may have committed this far, and shown the result, before its leader knows. */
  public long announcedIndex() {
    return announced.term() == log.raft().term() ? announced.index() : 0;
  }

  public boolean hasApplied(long index) {
    return log.applied().index() >= index;
  }

  /** Whether the books are confirmed as they stand. */
  public boolean isWhole() {
    return confirmed >= log.applied().index() && log.isUntouched();
  }

  /**
   * Tells {@code done} whether the books as they now stand were confirmed by that time. It may run
   * inside this call.
   */
  public void await(long deadlineMillis, Consumer<Boolean> done) {
    if (isWhole() && held.lastIndex() == NONE) {
      done.accept(true);
    } else if (log.isUntouched()) {
      held.add(log.applied().index(), deadlineMillis, done);
      if (log.raft().leader() != context.self()) {
        wake.run();
      }
    } else {
      done.accept(false);
    }
  }

  void receive(int from, PeerMessage.Check check) {
    long index = check.applied().index();
    Peer peer = peers.get(from);
    // A later term's commit may be news to a leader that this replica would still follow.
    if (check.term() <= log.raft().term()) {
      log.raft().learnCommitted(check.applied());
    }
    if (index > log.applied().index()) {
      log.applySlice();
    }
    if (check.kind() == ASK) {
      peer.wanted = index;
      peer.told = Math.min(peer.told, index - 1);
    }
    if (index > log.applied().index() && log.awaitsSlice() && peer.ahead.size() < MOST_AHEAD) {
      peer.ahead.add(check);
      wake.run();
    } else {
      compare(from, check);
    }
  }

  private void compareWhatIsApplied() {
    for (int from = 0; from < peers.size(); from++) {
      // A difference may reset the peers.
      while (!peers.get(from).ahead.isEmpty()
          && (hasApplied(peers.get(from).ahead.element().applied().index())
              || !log.awaitsSlice())) {
        compare(from, peers.get(from).ahead.remove());
      }
    }
  }

  private void compare(int from, PeerMessage.Check check) {
    long index = check.applied().index();
    Peer peer = peers.get(from);
    if (!crossCheck.remembers(index)) {
      return;
    }
    if (!crossCheck.check(check.kind(), check.term(), index).equals(check)) {
      crossCheck.receive(from, new PeerMessage.Digest(check.applied(), check.digest(), false));
    } else if (check.kind() == KEPT) {
      peer.kept = Math.max(peer.kept, index);
    } else if (check.kind() == CONFIRMED) {
      advanceTo(index);
    }
  }

  /** Telling the followers that a commit waits for also asks them to confirm it. */
  void synced(Position entry) {
    announced = entry;
    log.raft()
        .awaited(entry)
        .forEach(peer -> {
          peers.get(peer).asked = entry.index();
          context.peers().send(peer, new PeerMessage.OnDisk(entry));
        });
  }

  void receive(int from, PeerMessage.OnDisk note) {
    if (from == log.raft().leader()) {
      peers.get(from).wanted = note.entry().index();
    }
    log.raft().receive(from, note, wake);
  }

  /** {@code leader} is the ready one, or nobody. */
  void step(long nowMillis, int leader) {
    boolean leads = leader == context.self();
    long wanted = NONE;
    for (Peer peer : peers) {
      wanted = peer.wanted > peer.told ? Math.max(wanted, peer.wanted) : wanted;
    }
    if (wanted > log.applied().index()) {
      log.applySlice();
    }
    compareWhatIsApplied();
    long needed = leads ? log.applied().index() : Math.max(held.lastIndex(), unconfirmedSnapshot());
    if (needed > confirmed || wanted != NONE) {
      keep();
      advanceTo(keptByMajority());
    }
    ask(needed, leader, nowMillis);
    answer();
    held.releaseThrough(confirmed);
    expire(nowMillis);
  }

  private long unconfirmedSnapshot() {
    long index = context.store().unconfirmedIndex();
    return index != 0 && hasApplied(index) ? index : NONE;
  }

  void expire(long nowMillis) {
    held.expire(nowMillis);
  }

  long dueMillis() {
    return Math.min(retryMillis, held.dueMillis());
  }

  private void advanceTo(long index) {
    if (index > confirmed) {
      confirmed = index;
      context.store().confirmed(index);
      retryMillis = NEVER;
    }
  }

  private void keep() {
    long applied = log.applied().index();
    if (saving < log.lastBatchIndex()) {
      saving = applied;
      RaftGroup raft = log.raft();
      raft.log().saveCommitted();
      context
          .store()
          .afterSync(() -> {
            if (raft.equals(log.raft())) {
              kept = Math.max(kept, applied);
              answer();
              onKept.run();
            }
          });
    }
    if (kept >= log.lastBatchIndex()) {
      kept = applied;
    }
  }

  private long keptByMajority() {
    long[] all = new long[peers.size()];
    Arrays.setAll(all, peer -> peer == context.self() ? kept : peers.get(peer).kept);
    Arrays.sort(all);
    return all[all.length - context.majority()];
  }

  private void ask(long needed, int leader, long nowMillis) {
    if (needed <= confirmed) {
      retryMillis = NEVER;
      return;
    }
    long index = crossCheck.remembers(needed) ? needed : log.applied().index();
    if (nowMillis >= retryMillis || (needed > asked && leader == Vote.NOBODY)) {
      retryMillis = NEVER;
      context.others().forEach(log.raft()::attend);
      context.others().forEach(peer -> send(peer, ASK, index));
    } else if (needed > asked && leader == context.self()) {
      log.raft()
          .holders(index)
          .filter(peer -> peers.get(peer).asked < index)
          .forEach(peer -> send(peer, ASK, index));
    } else if (needed > asked) {
      send(leader, ASK, index);
    }
    asked = needed;
    retryMillis = Math.min(retryMillis, nowMillis + RETRY_MILLIS + context.stalls().slackMillis());
  }

  private void answer() {
    // Of five, the follower that holds a client's answer counts for itself, which saves a step.
    if (context.majority() > 2 && shared < saving && kept >= saving && crossCheck.remembers(kept)) {
      shared = saving;
      context.others().forEach(peer -> send(peer, KEPT, kept));
    }
    for (int peer = 0; peer < peers.size(); peer++) {
      if (peer != context.self()) {
        answer(peer, log.raft().leader() == context.self());
      }
    }
  }

  /** A leader tells a follower that has a client unasked, since it may nap through the question. */
  private void answer(int to, boolean leads) {
    Peer peer = peers.get(to);
    long level = leads ? confirmed : kept;
    long index = log.raft().attends(to) ? level : Math.min(level, peer.wanted);
    if (index > peer.told && crossCheck.remembers(level)) {
      peer.told = index;
      long known = crossCheck.remembers(index) ? index : level;
      send(to, known <= confirmed ? CONFIRMED : KEPT, known);
    }
  }

  private void send(int peer, PeerMessage.Check.Kind kind, long index) {
    context.peers().send(peer, crossCheck.check(kind, log.raft().term(), index));
  }
}
