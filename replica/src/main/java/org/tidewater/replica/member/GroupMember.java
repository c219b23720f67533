package org.tidewater.replica.member;

import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.Fitness;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.consensus.Stalls;
import org.tidewater.replica.consensus.SteadyClock;
import org.tidewater.replica.kept.Books;
import org.tidewater.replica.kept.KeeperLine;
import org.tidewater.replica.kept.Porter;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.LogReplay;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.member.FitnessMachine.Event;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.port.Ports;
import org.tidewater.replica.port.Sealer;
import org.tidewater.replica.rejoin.Fork;
import org.tidewater.replica.rejoin.Pact;
import org.tidewater.replica.rejoin.Sessions;
import org.tidewater.replica.store.ReplicaStore;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.Route;

/** One replica's place in its group: it rejoins, follows or leads, and stops if it diverges. */
public final class GroupMember {
  /** The most of its log that a replica keeps in memory for one that lags. */
  private static final long RETAINED_BYTES = 64 << 20;

  /** A restore then replays less than a restart does. */
  private static final int LOG_PER_BASE_GAP = 4;

  public interface Listener extends EntryBody.Results {
    /** A copy has taken the ledger past entries whose results nobody here saw. */
    void skipped();
  }

  private final ReplicaConfig config;
  private final Observer observer;
  private final RaftContext context;
  private final Sessions sessions;
  private final Pact pact;
  private final CrossCheck crossCheck;
  private final AppliedLog log;
  private final int sliceBytes;
  private final Runnable wake;
  private final Confirmation confirmation;
  private final Copies copies;
  private final Gate gate;
  private final HeldBookmarks childBookmarks;
  private final Departure departure;
  private final Books books;
  private final @Nullable KeeperLine keeper;
  private final @Nullable Porter porter;
  private final Admission admission;
  private final CatchUp catchUp;
  private final FitnessMachine fitness;

  public GroupMember(
      HostConfig host,
      ReplicaConfig config,
      Ports ports,
      SteadyClock clock,
      Stalls stalls,
      ReplicaStore store,
      Route route,
      @Nullable KeeperLine keeper,
      BiConsumer<LedgerName, LinkFrame> neighbours,
      Listener listener,
      Runnable wake) {
    this.config = config;
    this.wake = wake;
    this.sliceBytes = host.tuning().sliceBytes();
    this.observer = ports.observer();

    RandomGenerator random = ports.randomness().stream("member/" + config.name());
    int self = config.members().indexOf(host.id());
    int size = config.members().size();
    int retained = host.tuning().retainedEntries();
    boolean shared = host.replicas().size() > 1;
    LogReplay recovered = store.open();
    long retainedBytes = Math.min(RETAINED_BYTES, recovered.ledger().limits().memoryBytes() / 2);
    context =
        new RaftContext(
            config.name(),
            self,
            size,
            config.leaders(),
            config.relays(),
            retained,
            retainedBytes,
            host.tuning().bulkMessages(),
            shared,
            clock,
            stalls,
            random,
            store,
            this::send,
            observer);
    crossCheck = new CrossCheck(context, observer, this::diverge);
    Position mark = host.marks().getOrDefault(config.name(), Position.START);
    log = new AppliedLog(context, listener, crossCheck, ports.background(), recovered, mark);
    confirmation = new Confirmation(context, log, crossCheck, wake);
    childBookmarks = new HeldBookmarks(context, log);
    gate = new Gate(context, log, confirmation, keeper != null, config.bookmarks() != null, wake);
    long baseGapBytes = host.tuning().logBytes() / LOG_PER_BASE_GAP;
    books = new KeptBooks(log, confirmation, store, this::send, baseGapBytes, wake);
    porter = keeper == null ? null : new Porter(keeper, books);
    departure = new Departure(context, log, gate, host.arrival(), observer, wake);
    this.keeper = keeper;
    if (keeper != null) {
      keeper.follow(() -> log.ledger().lastStop());
    }
    var parts = new MemberParts(context, log, crossCheck, keeper, observer, this::diverge, wake);
    admission = new Admission(parts, host, config.preferredLeader(), route, departure, neighbours);
    sessions = admission.sessions();
    pact = admission.pact();
    fitness = admission.fitness();
    catchUp = new CatchUp(parts, admission, confirmation);
    copies = catchUp.copies();
    store.takeSnapshotsOf(new BooksToSave(parts, confirmation, fitness, departure));
  }

  public void receive(int peer, Frame.Hello hello) {
    if (!isDiverged()) {
      pact.heard(peer, now());
      sessions.receive(peer, hello);
      admission.review();
    }
  }

  public boolean admits(int peer, Frame.Peer frame) {
    if (!isCurrent(peer, frame)) {
      return false;
    }
    pact.heard(peer, now());
    return !pact.shuns(peer) || frame.message() instanceof PeerMessage.Terms;
  }

  private boolean isCurrent(int peer, Frame.Peer frame) {
    return !isDiverged() && !departure.isLeftBehind() && sessions.admits(peer, frame);
  }

  /** Takes any message but a call on the leader, its answer, or a detoured frame. */
  public void receive(int peer, PeerMessage message) {
    switch (message) {
      case PeerMessage.Raft raft -> handle(peer, raft);
      case PeerMessage.ForPeer pass when fitness.isRunning() -> passOn(peer, pass);
      case PeerMessage.Passed(int leader, int token, PeerMessage.Append append) -> {
        // It may be older than the news of that leader's end, so it is no sign of life.
        if (isPeer(leader)
            && isCurrent(leader, new Frame.Peer(token, append))
            && !pact.shuns(leader)) {
          handle(leader, append);
        }
      }
      case PeerMessage.Errand errand when porter != null && fitness.isRunning() ->
          porter.receive(peer, errand, now());
      case PeerMessage.Check check when fitness.isRunning() -> confirmation.receive(peer, check);
      case PeerMessage.OnDisk note when fitness.isRunning() -> confirmation.receive(peer, note);
      case PeerMessage.Bookmarked news when admission.rejoin().isVoting() ->
          childBookmarks.receive(peer, news);
      case PeerMessage.Recall recall -> childBookmarks.receive(peer, recall);
      case PeerMessage.Reminded all when fitness.isRunning() -> childBookmarks.receive(all);
      case PeerMessage.Terms terms -> pact.receive(peer, terms);
      case PeerMessage.Cleared news -> gate.receive(peer, news);
      case PeerMessage.Digest report -> {
        crossCheck.receive(peer, report);
        if (report.disputed()) {
          noteClient();
        }
      }
      case PeerMessage.CopyRequest request -> copies.receive(peer, request);
      case PeerMessage.CopyPart part -> copies.receive(part);
      case PeerMessage.Pages pages -> copies.receive(peer, pages);
      default -> {}
    }
  }

  private void passOn(int leader, PeerMessage.ForPeer pass) {
    EntryRun run = raft().log().between(pass.head().run().previous(), pass.last());
    if (run != null && isPeer(pass.peer())) {
      send(pass.peer(), new PeerMessage.Passed(leader, pass.token(), pass.head().with(run)));
    }
  }

  private boolean isPeer(int replica) {
    return replica < context.size() && replica != context.self();
  }

  private void handle(int peer, PeerMessage.Raft message) {
    boolean isOfElections =
        message instanceof PeerMessage.VoteRequest || message instanceof PeerMessage.Sounding;
    if (!fitness.isRunning() || (isOfElections && !admission.rejoin().isVoting())) {
      return;
    }
    if (admission.rejoin().shuns(peer, raft().last())) {
      sessions.greetAll(); // Its halt may be over.
      return;
    }
    if (message instanceof PeerMessage.Invitation && !fitness.isLevel()) {
      return;
    }
    if (message instanceof PeerMessage.Append append && append.term() >= raft().term()) {
      if (raft().term() < append.term()) {
        log.applyCommitted();
      }
      EntryBody.checkRules(append.run(), ledger());
      if (Fork.isShownBy(append.run(), applied())) {
        diverge(Fork.REASON);
        return;
      }
    }
    raft().handle(peer, message);
    log.readAhead();
    if (message instanceof PeerMessage.Append append && append.trimmed()) {
      log.applyCommitted();
      if (append.term() == raft().term() && append.committed() > applied().index()) {
        catchUp.startFetch(peer);
      }
    } else if (!isFollowing()) {
      applySlice();
    }
  }

  private void applySlice() {
    log.applySlice();
    if (log.awaitsSlice()) {
      wake.run();
    }
  }

  public void receive(KeeperFrame.Reply reply) {
    if (keeper != null && reply instanceof KeeperFrame.Holdings holdings) {
      keeper.hearTime(holdings.wallMillis(), now());
      if (fitness.isProbing() && !admission.standing().restored()) {
        Optional.ofNullable(holdings.named()).map(keeper::stopBefore).ifPresent(departure::hear);
      }
    }
    if (porter != null && readyLeader() != context.self()) {
      porter.receive(reply, readyLeader());
    }
    copies.receive(reply);
    admission.receive(reply);
  }

  /** Someone may be waiting on the books here, for as long as a call can last. */
  public void noteClient() {
    raft().noteClient();
  }

  /** Hears that this disk holds a leader's log this far. Returns whether that committed any. */
  public boolean synced(Position position) {
    if (!fitness.isRunning()) {
      return false;
    }
    confirmation.synced(position);
    boolean committed = raft().synced(position);
    if (committed) {
      applySlice();
    }
    return committed;
  }

  public void send(int peer, PeerMessage message) {
    if (isDiverged() || pact.shuns(peer)) {
      return;
    }
    if (!(message instanceof PeerMessage.ForPeer pass)) {
      sessions.send(peer, message);
    } else if (!pact.shuns(pass.peer())) {
      sessions.sendBy(peer, pass);
    }
  }

  /** Opens this replica's part of a turn. */
  public void beginTurn(long nowMillis) {
    if (isDiverged()) {
      return;
    }
    copies.beginTurn(nowMillis);
    departure.beginTurn();
    if (porter != null) {
      boolean isFit = isFollowing() && !crossCheck.isDisputed() && !copies.lacksHistory();
      porter.step(isFit ? readyLeader() : Vote.NOBODY, nowMillis);
    }
    admission.review();
    if (!fitness.isRunning()) {
      confirmation.expire(nowMillis); // A copy may be waiting.
      gate.step(nowMillis, Vote.NOBODY);
      return;
    }
    raft().runTimers(nowMillis, admission.mayStand(nowMillis));
    // Where each turn waits for a slow sync, one slice a turn would fall ever further behind.
    log.beginSlice(context.store().health().isSlow() ? Long.MAX_VALUE : sliceBytes);
    if (!isFollowing() || log.awaitsSlice()) {
      log.applySlice();
    }
    confirmation.step(nowMillis, readyLeader());
    gate.step(nowMillis, readyLeader());
    crossCheck.step(nowMillis, readyLeader());
    if (crossCheck.isDisputed()) {
      IntStream.range(0, context.size()).forEach(raft()::attend);
    }
    if (isDiverged()) {
      return;
    }
    if (readyLeader() != Vote.NOBODY) {
      admission.endHeadStart();
    }
    catchUp.step(nowMillis, readyLeader());
    childBookmarks.step(nowMillis, readyLeader());
  }

  /** Ends it, and returns when the next is due. */
  public long endTurn(long nowMillis) {
    if (isDiverged()) {
      return Long.MAX_VALUE;
    }
    if (fitness.isRunning()) {
      log.readAhead();
      raft()
          .clock()
          .saveIfQuiet(ledger().nowMillis(), () -> log.nextTimerMillis() != Long.MAX_VALUE);
    }
    // An install ends outside this replica's turn, so it keeps looking in until its node runs
    // again.
    long due =
        fitness.isRunning()
            ? Math.min(raft().flush(nowMillis), confirmation.dueMillis())
            : nowMillis + Admission.PROBE_MILLIS;
    due = Math.min(due, Math.min(admission.endTurn(nowMillis), gate.dueMillis()));
    due = Math.min(due, departure.step(nowMillis));
    due = porter == null ? due : Math.min(due, porter.dueMillis());
    return Math.min(due, Math.min(log.dueMillis(nowMillis), copies.endTurn(nowMillis)));
  }

  /** Such a replica acknowledges first and applies afterwards, since a commit waits for that. */
  private boolean isFollowing() {
    int leader = readyLeader();
    return fitness.isLevel() && leader != Vote.NOBODY && leader != context.self();
  }

  /** Whether {@link #applyCommitted} has work that should wait no longer. */
  public boolean hasUnapplied() {
    return !log.awaitsSlice() && log.isDue();
  }

  /** Stops after the entry that brings their size to {@code enoughBytes}, and returns that size. */
  public long applyCommitted(long enoughBytes) {
    return log.applyCommitted(enoughBytes);
  }

  /** Stops this replica until its process ends. To its peers it is as good as down. */
  public void diverge(String why) {
    if (!isDiverged()) {
      fitness.on(Event.BOOKS_DIFFER);
      copies.dropFetch();
      if (porter != null) {
        porter.step(Vote.NOBODY, now());
      }
      confirmation.reset();
      gate.reset();
      observer.warn(
          config.name()
              + ": has diverged and stopped serving, because "
              + why
              + "; keep its data, and see docs/operate/diverged.md");
    }
  }

  public boolean isDiverged() {
    return fitness.isDiverged();
  }

  /** Nothing listens at a peer's address. */
  public void refused(int peer) {
    if (peer != context.self()) {
      pact.refused(peer);
    }
  }

  /** A peer's connection has closed, as it does at once when its process ends. */
  public void lost(int peer) {
    if (fitness.isRunning() && peer != context.self() && raft().leader() == peer) {
      raft().giveUpOnLeader();
    }
  }

  /** The leader, once an entry of its term is applied here; until then {@link Vote#NOBODY}. */
  public int readyLeader() {
    return fitness.isRunning() && applied().term() == raft().term() ? raft().leader() : Vote.NOBODY;
  }

  public int self() {
    return context.self();
  }

  public Fitness fitness() {
    return fitness.now();
  }

  public Admission admission() {
    return admission;
  }

  public CrossCheck crossCheck() {
    return crossCheck;
  }

  /** Returns false if the disk is known to be damaged, old or empty. */
  public boolean vouch() {
    boolean taken = admission.vouch();
    if (taken) {
      copies.vouch();
    }
    return taken;
  }

  public boolean isCopying() {
    return copies.isFetching() || fitness.isInstalling();
  }

  public Confirmation confirmation() {
    return confirmation;
  }

  public Departure departure() {
    return departure;
  }

  public HeldBookmarks childBookmarks() {
    return childBookmarks;
  }

  public Gate gate() {
    return gate;
  }

  public Books books() {
    return books;
  }

  /** Null if none is configured. */
  public @Nullable KeeperLine keeper() {
    return keeper;
  }

  /** Null if the ledger places no bookmarks. */
  public @Nullable Sealer bookmarkSealer() {
    return config.bookmarks();
  }

  /** True as well of an entry from more terms ago than are remembered. */
  public boolean mayHaveApplied(Position entry) {
    return log.mayHaveApplied(entry);
  }

  public long nextTimerMillis() {
    return log.nextTimerMillis();
  }

  public Position mark() {
    return log.mark();
  }

  /** A copy replaces it, as it does the {@link #ledger}, but never under a leader. */
  public RaftGroup raft() {
    return log.raft();
  }

  public LedgerReader ledger() {
    return log.ledger();
  }

  public Position applied() {
    return log.applied();
  }

  public boolean hasApplied(Position entry) {
    return log.hasApplied(entry);
  }

  public long appliedIndex() {
    return applied().index();
  }

  private long now() {
    return context.clock().monotonicMillis();
  }

  public boolean lacksHistory() {
    return copies.lacksHistory();
  }
}
