package org.tidewater.replica.member;

import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.Snapshot;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.consensus.Seat;
import org.tidewater.replica.consensus.Stalls;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.Image;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Replay;
import org.tidewater.replica.log.Run;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.port.Ports;
import org.tidewater.replica.rejoin.Copy;
import org.tidewater.replica.rejoin.CopyFetch;
import org.tidewater.replica.rejoin.CopySource;
import org.tidewater.replica.rejoin.Fork;
import org.tidewater.replica.rejoin.PageExchange;
import org.tidewater.replica.rejoin.Rejoin;
import org.tidewater.replica.rejoin.Sessions;
import org.tidewater.replica.store.ReplicaStore;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.Route;
import org.tidewater.replica.wire.Standing;

/**
 * One replica's ledger and log: rejoins the group, follows or leads it, and applies what commits.
 */
public final class Member {
  /** A follower further behind than this catches up before it acknowledges any more. */
  private static final int MOST_UNAPPLIED = 128;

  private static final int PROBE_MILLIS = 200;

  /** After a start, the others give the preferred leader this long to stand alone. */
  private static final int HEAD_START_MILLIS = 750;

  /** The most of its log that a replica keeps in memory for one that lags. */
  private static final long RETAINED_BYTES = 64 << 20;

  public interface Listener extends EntryBody.Results {
    /** A copy has taken the ledger past entries whose results nobody here saw. */
    void skipped();
  }

  private enum Stage {
    PROBING,
    RUNNING,
    /** Writing a peer's snapshot. The old Raft node is left untouched, and then replaced. */
    INSTALLING,
    /** Its books are not the group's. It hears and says nothing more, and keeps its disk. */
    DIVERGED
  }

  private final ReplicaConfig config;
  private final Observer observer;
  private final Seat seat;
  private final Sessions sessions;
  private final Rejoin rejoin;
  private final CopySource copySource;
  private final PageExchange pages;
  private final CrossCheck crossCheck;
  private final Listener listener;
  private final Continuity continuity = new Continuity();
  private final Deferral deferral = new Deferral();
  private Stage stage = Stage.PROBING;
  private RaftGroup raft;
  private Ledger ledger;
  private Position applied;
  private Lineage lineage;
  private @Nullable CopyFetch fetch;
  private boolean caughtUp;

  private long standsFromMillis;
  private long nextProbeMillis;

  public Member(
      HostConfig host,
      ReplicaConfig config,
      Ports ports,
      Stalls stalls,
      ReplicaStore store,
      Route route,
      Listener listener) {
    this.config = config;
    this.observer = ports.observer();
    this.listener = listener;
    Clock clock = ports.clock();
    RandomGenerator random = ports.randomness().stream("member/" + config.name());
    int self = config.members().indexOf(host.id());
    int size = config.members().size();
    int retained = host.tuning().retainedEntries();
    boolean shared = host.replicas().size() > 1;
    Replay recovered = store.open(this::freeze);
    long retainedBytes = Math.min(RETAINED_BYTES, recovered.ledger().limits().memoryBytes() / 2);
    seat =
        new Seat(
            config.name(),
            self,
            size,
            retained,
            retainedBytes,
            shared,
            clock,
            stalls,
            random,
            store,
            this::send);
    sessions = new Sessions(self, route, clock, random, new Greetings());
    rejoin = new Rejoin(size);
    copySource = new CopySource(sessions, random, store, this::copyAfter);
    pages = new PageExchange(sessions, seat, this::ledger, observer);
    crossCheck = new CrossCheck(seat, observer, this::diverge);
    adopt(recovered);
  }

  private void adopt(Replay replay) {
    ledger = replay.ledger();
    applied = replay.applied();
    lineage = replay.lineage();
    crossCheck.startAt(applied, ledger.digest());
    raft = new RaftGroup(seat, replay.log(), applied.index());
  }

  public void receive(int peer, Frame.Hello hello) {
    if (!isDiverged()) {
      sessions.receive(peer, hello);
      reviewRejoin();
    }
  }

  public boolean admits(int peer, Frame.Peer frame) {
    return !isDiverged() && sessions.admits(peer, frame);
  }

  public void receive(int peer, PeerMessage.Raft message) {
    if (stage != Stage.RUNNING
        || (message instanceof PeerMessage.VoteRequest && !rejoin.isVoting())) {
      return;
    }
    if (message instanceof PeerMessage.Invitation && !caughtUp) {
      return;
    }
    if (message instanceof PeerMessage.Append append && append.term() >= raft.term()) {
      if (raft.term() < append.term()) {
        applyCommitted();
      }
      EntryBody.checkRules(append.run(), ledger);
      if (Fork.isShownBy(append.run(), applied)) {
        diverge(Fork.REASON);
        return;
      }
    }
    raft.handle(peer, message);
    if (message instanceof PeerMessage.Append append && append.trimmed()) {
      applyCommitted();
      if (append.term() == raft.term() && append.committed() > applied.index()) {
        startFetch(peer);
      }
    } else if (!isFollowing()) {
      applyCommitted();
    }
  }

  public void receive(int peer, PeerMessage.Digest report) {
    crossCheck.receive(peer, report);
    if (report.disputed()) {
      noteClient();
    }
  }

  /** Someone may be waiting on the books here, for as long as a call can last. */
  public void noteClient() {
    raft.noteClient();
  }

  /** Hears that this disk holds a leader's log this far. Returns whether that committed any. */
  public boolean synced(Position position) {
    boolean committed = stage == Stage.RUNNING && raft.synced(position);
    if (committed) {
      applyCommitted();
    }
    return committed;
  }

  public void receive(int peer, PeerMessage.CopyRequest request) {
    copySource.receive(peer, request, now());
  }

  public void receive(PeerMessage.CopyPart part) {
    installIfWhole(fetch == null ? null : fetch.receive(part, now()));
  }

  public void receive(int peer, PeerMessage.Pages message) {
    if (pages.receive(peer, message) && fetch != null) {
      installIfWhole(fetch.progressed(now()));
    }
  }

  private void installIfWhole(@Nullable Copy copy) {
    if (copy != null) {
      fetch = null;
      install(copy);
    }
  }

  public void send(int peer, PeerMessage message) {
    if (!isDiverged()) {
      sessions.send(peer, message);
    }
  }

  /** Opens this replica's part of a turn. */
  public void beginTurn(long nowMillis) {
    if (isDiverged()) {
      return;
    }
    copySource.expire(nowMillis);
    pages.repair(nowMillis);
    if (fetch != null && fetch.hasFailed(nowMillis)) {
      observer.notice(config.name() + ": gave up a copy, since its source fell silent");
      fetch = null;
    }
    reviewRejoin();
    if (stage != Stage.RUNNING) {
      return;
    }
    raft.runTimers(nowMillis, rejoin.isVoting() && nowMillis >= standsFromMillis);
    if (!isFollowing()) {
      applyCommitted();
    }
    crossCheck.step(nowMillis, readyLeader());
    if (crossCheck.isDisputed()) {
      IntStream.range(0, seat.size()).forEach(raft::attend);
    }
    if (isDiverged()) {
      return;
    }
    if (readyLeader() != Vote.NOBODY) {
      standsFromMillis = 0;
      continuity.sawLeader(nowMillis);
    }
    if (!rejoin.isVoting() && raft.leader() == Vote.NOBODY) {
      startFetch(rejoin.peerToCopy(raft.last(), nowMillis));
    }
    if (!caughtUp
        && rejoin.isVoting()
        && fetch == null
        && !pages.isRepairing(nowMillis)
        && readyLeader() != Vote.NOBODY
        && applied.index() >= raft.leaderCommitted()) {
      caughtUp = true;
      observer.notice(config.name() + ": caught up at index " + applied.index());
    }
  }

  /** Ends it, and returns when the next is due. */
  public long endTurn(long nowMillis) {
    if (isDiverged()) {
      return Long.MAX_VALUE;
    }
    // An install ends outside this replica's turn, so it keeps looking in until its node runs
    // again.
    long due = stage == Stage.RUNNING ? raft.flush(nowMillis) : nowMillis + PROBE_MILLIS;
    if (!rejoin.isVoting()) {
      if (nowMillis >= nextProbeMillis) {
        nextProbeMillis = nowMillis + PROBE_MILLIS;
        sessions.greetAll();
      }
      due = Math.min(due, nextProbeMillis);
    }
    due = nowMillis < standsFromMillis ? Math.min(due, standsFromMillis) : due;
    due = Math.min(due, deferral.dueMillis(raft, nowMillis));
    due = Math.min(due, Math.max(nowMillis + 1, pages.nextRepairMillis()));
    return fetch == null ? due : Math.min(due, fetch.step(nowMillis));
  }

  private void reviewRejoin() {
    rejoin.review(raft.last());
    if (rejoin.isVoting()) {
      seat.store().endDoubt();
    }
    if (stage == Stage.PROBING && rejoin.heardEnough()) {
      stage = Stage.RUNNING;
      standsFromMillis = seat.self() == config.preferredLeader() ? 0 : now() + HEAD_START_MILLIS;
      if (Math.max(raft.term(), rejoin.highestTerm()) == 0) {
        continuity.assure();
      }
      raft.start(rejoin.highestTerm());
    }
  }

  /** Such a replica acknowledges first and applies afterwards, since a commit waits for that. */
  private boolean isFollowing() {
    int leader = readyLeader();
    return caughtUp && leader != Vote.NOBODY && leader != seat.self();
  }

  /** Whether {@link #applyCommitted} has work that should wait no longer. */
  public boolean hasUnapplied() {
    return deferral.isDue(raft, now());
  }

  public void applyCommitted() {
    var _ = applyCommitted(Long.MAX_VALUE);
  }

  /** Stops after the entry that brings their size to {@code enoughBytes}, and returns that size. */
  public long applyCommitted(long enoughBytes) {
    long bytes = 0;
    while (raft.unpolled() > (bytes < enoughBytes ? 0 : MOST_UNAPPLIED)) {
      Entry entry = Objects.requireNonNull(raft.pollCommitted());
      apply(entry);
      bytes += entry.body().length;
    }
    if (bytes > 0 && !raft.hasCommitted()) {
      deferral.drained(now());
    }
    return bytes;
  }

  private void apply(Entry entry) {
    EntryBody.apply(entry.body(), ledger, listener);
    lineage = lineage.advance(applied, entry.position());
    applied = entry.position();
    crossCheck.applied(applied, ledger.digest());
  }

  /** A copy may lack pages of history, and the last way to make them may be from this log. */
  private void applyIncludedIn(Image image) {
    applyCommitted();
    Objects.requireNonNull(raft.after(applied)).entries().stream()
        .takeWhile(entry -> image.includes(entry.position()))
        .forEach(this::apply);
  }

  private Image freeze() {
    return new Image(ledger.freeze(), lineage, Objects.requireNonNull(raft.after(applied)));
  }

  private Copy copyAfter(int peer, Position itsApplied) {
    applyCommitted();
    raft.holdFor(peer, applied.index(), seat.store().snapshotBytes());
    Run rest = Fork.isShownBy(applied, lineage, itsApplied) ? null : raft.after(itsApplied);
    return new Copy(
        raft.term(),
        applied.index(),
        rest == null ? freeze() : new Image(Snapshot.NONE, Lineage.NONE, rest));
  }

  private void startFetch(int peer) {
    if (fetch == null && peer != Vote.NOBODY) {
      caughtUp = false;
      fetch = new CopyFetch(sessions, pages, peer, seat.random().nextLong(), applied, now());
      observer.notice(config.name() + ": copying from replica " + peer);
    }
  }

  /** A log that is more up to date holds every committed entry of this one, whoever sent it. */
  private void install(Copy copy) {
    Image image = copy.image();
    if (Fork.isShownBy(image.position(), image.lineage(), applied)) {
      diverge(Fork.REASON);
      return;
    }
    if (!image.tail().last().isAfter(raft.last())) {
      return;
    }
    applyIncludedIn(image);
    stage = Stage.INSTALLING;
    if (image.position().index() <= applied.index()) {
      resume(new Replay(ledger, applied, lineage), copy);
    } else {
      seat.store().install(image, replay -> resume(replay, copy));
    }
  }

  private void resume(Replay replay, Copy copy) {
    if (isDiverged()) {
      return;
    }
    Run tail = copy.image().tail();
    seat.store().save(tail, copy.committed());
    replay.add(tail, copy.committed());
    adopt(replay);
    listener.skipped();
    stage = Stage.RUNNING;
    sessions.renew();
    raft.start(Math.max(copy.term(), rejoin.highestTerm()));
    sessions.greetAll();
  }

  /** Stops this replica until its process ends. To its peers it is as good as down. */
  public void diverge(String why) {
    if (!isDiverged()) {
      stage = Stage.DIVERGED;
      caughtUp = false;
      fetch = null;
      observer.warn(
          config.name()
              + ": has diverged and stopped serving, because "
              + why
              + "; keep its data, and see docs/runbooks/diverged.md");
    }
  }

  public boolean isDiverged() {
    return stage == Stage.DIVERGED;
  }

  public void replaced(int peer) {
    rejoin.discard(peer);
  }

  /** A peer's connection has closed, as it does at once when its process ends. */
  public void lost(int peer) {
    if (stage == Stage.RUNNING && peer != seat.self() && raft.leader() == peer) {
      raft.giveUpOnLeader();
    }
  }

  /** Returns false if the disk is known to be damaged: nobody's word brings back what it lost. */
  public boolean vouch() {
    if (rejoin.isVoting()) {
      return true;
    }
    if (seat.store().isDoubted()) {
      observer.warn(config.name() + ": refused an operator's word, since this disk is damaged");
      return false;
    }
    observer.warn(config.name() + ": an operator has vouched for this disk");
    rejoin.vouch();
    return true;
  }

  /** The leader, once an entry of its term is applied here; until then {@link Vote#NOBODY}. */
  public int readyLeader() {
    return stage == Stage.RUNNING && applied.term() == raft.term() ? raft.leader() : Vote.NOBODY;
  }

  /** Whether, for all that this replica knows, the whole group has only just been down. */
  public boolean followsOutage() {
    return !continuity.isAssured();
  }

  public int self() {
    return seat.self();
  }

  public boolean isCaughtUp() {
    return caughtUp && !crossCheck.isDisputed();
  }

  public CrossCheck crossCheck() {
    return crossCheck;
  }

  public boolean isProbing() {
    return stage == Stage.PROBING;
  }

  /** A copy replaces it, as it does the {@link #ledger}, but never under a leader. */
  public RaftGroup raft() {
    return raft;
  }

  public Ledger ledger() {
    return ledger;
  }

  public Position applied() {
    return applied;
  }

  public long appliedIndex() {
    return applied.index();
  }

  private long now() {
    return seat.clock().monotonicMillis();
  }

  private final class Greetings implements Sessions.Listener {
    @Override
    public Standing standing() {
      return new Standing(
          raft.term(), raft.last(), raft.leader(), rejoin.isVoting(), continuity.isAssured());
    }

    @Override
    public void restarted(int peer, Standing standing) {
      raft.forget(peer, standing.last().index());
    }

    @Override
    public void recount() {
      raft.recount();
    }

    @Override
    public void answered(int peer, int round, Standing standing) {
      rejoin.report(peer, round, standing, now());
      raft.locate(peer);
      crossCheck.reportSoon();
      if (standing.assured()) {
        continuity.assure();
      }
    }
  }
}
