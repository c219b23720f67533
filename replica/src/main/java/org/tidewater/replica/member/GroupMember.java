package org.tidewater.replica.member;

import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.Fitness;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.consensus.Stalls;
import org.tidewater.replica.consensus.SteadyClock;
import org.tidewater.replica.kept.Books;
import org.tidewater.replica.kept.Comeback;
import org.tidewater.replica.kept.KeeperLine;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.LogReplay;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.member.FitnessMachine.Event;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.port.Ports;
import org.tidewater.replica.rejoin.Copy;
import org.tidewater.replica.rejoin.Fork;
import org.tidewater.replica.rejoin.Rejoin;
import org.tidewater.replica.rejoin.Sessions;
import org.tidewater.replica.rejoin.TermSkip;
import org.tidewater.replica.store.ReplicaStore;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.KeptRun;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.ReplicaStanding;
import org.tidewater.replica.wire.Route;

/** One replica's place in its group: it rejoins, follows or leads, and stops if it diverges. */
public final class GroupMember {
  private static final int PROBE_MILLIS = 200;

  /** After a start, the others give the preferred leader this long to stand alone. */
  private static final int HEAD_START_MILLIS = 750;

  /** Clients are waiting after a switch, and the replicas start nearly together. */
  private static final int SHORT_HEAD_START_MILLIS = 150;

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
  private final Rejoin rejoin;
  private final CrossCheck crossCheck;
  private final AppliedLog log;
  private final Confirmation confirmation;
  private final Copies copies;
  private final Gate gate;
  private final Departure departure;
  private final int headStartMillis;
  private final Books books;
  private final @Nullable KeeperLine keeper;
  private final @Nullable Comeback comeback;
  private final Vouching vouching;

  private final FitnessMachine fitness;

  private boolean awaitsOwnDisk;
  private boolean warnedOfOldDisks;

  private long standsFromMillis;
  private long nextProbeMillis;
  private long comebackDueMillis = Long.MAX_VALUE;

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
    this.observer = ports.observer();

    RandomGenerator random = ports.randomness().stream("member/" + config.name());
    int self = config.members().indexOf(host.id());
    int size = config.members().size();
    int retained = host.tuning().retainedEntries();
    boolean shared = host.replicas().size() > 1;
    LogReplay recovered = store.open(this::freeze);
    long retainedBytes = Math.min(RETAINED_BYTES, recovered.ledger().limits().memoryBytes() / 2);
    context =
        new RaftContext(
            config.name(),
            self,
            size,
            config.leaders(),
            retained,
            retainedBytes,
            shared,
            clock,
            stalls,
            random,
            store,
            this::send);
    sessions = new Sessions(self, route, clock, random, new Greetings());
    rejoin = new Rejoin(size, this::standing, new TermSkip(clock, random), keeper != null);
    crossCheck = new CrossCheck(context, observer, this::diverge);
    Position mark = host.marks().getOrDefault(config.name(), Position.START);
    log = new AppliedLog(context, listener, crossCheck, recovered, mark);
    confirmation = new Confirmation(context, log, crossCheck, wake);
    copies =
        new Copies(
            context, sessions, log, crossCheck, confirmation, keeper, observer, this::install);
    gate = new Gate(context, log, confirmation, keeper != null, wake);
    books =
        new KeptBooks(log, confirmation, store, host.tuning().logBytes() / LOG_PER_BASE_GAP, wake);
    departure = new Departure(context, log, gate, host.arrival(), observer, wake);
    boolean unbroken = host.arrival().unbroken().contains(config.name()) && !store.isDoubted();
    headStartMillis = unbroken ? SHORT_HEAD_START_MILLIS : HEAD_START_MILLIS;
    if (unbroken) {
      rejoin.carryOn();
      log.raft().carryOn();
    }
    this.keeper = keeper;
    if (keeper != null) {
      keeper.follow(() -> log.ledger().lastStop());
    }
    var loader =
        new FromKeeper(
            context, log, rejoin, sessions, host.firstStart(), this::diverge, neighbours, wake);
    comeback =
        keeper == null
            ? null
            : new Comeback(config.name(), keeper, loader, store.shelf(), observer);
    fitness = new FitnessMachine(log, rejoin, crossCheck, comeback);
    vouching =
        new Vouching(
            context,
            log,
            rejoin,
            comeback,
            observer,
            fitness::isProbing,
            this::goOnByOperatorsWord);
  }

  private LedgerImage freeze() {
    return log.freeze();
  }

  public void receive(int peer, Frame.Hello hello) {
    if (!isDiverged()) {
      sessions.receive(peer, hello);
      reviewRejoin();
    }
  }

  public boolean admits(int peer, Frame.Peer frame) {
    return !isDiverged() && !departure.isLeftBehind() && sessions.admits(peer, frame);
  }

  /** Takes any message but a call on the leader, its answer, or a detoured frame. */
  public void receive(int peer, PeerMessage message) {
    switch (message) {
      case PeerMessage.Raft raft -> handle(peer, raft);
      case PeerMessage.Check check when fitness.isRunning() -> confirmation.receive(peer, check);
      case PeerMessage.OnDisk note when fitness.isRunning() -> confirmation.receive(peer, note);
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

  private void handle(int peer, PeerMessage.Raft message) {
    if (!fitness.isRunning()
        || (message instanceof PeerMessage.VoteRequest && !rejoin.isVoting())) {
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
    if (message instanceof PeerMessage.Append append && append.trimmed()) {
      log.applyCommitted();
      if (append.term() == raft().term() && append.committed() > applied().index()) {
        startFetch(peer);
      }
    } else if (!isFollowing()) {
      log.applyCommitted();
    }
  }

  public void receive(KeeperFrame.Reply reply) {
    if (keeper != null && reply instanceof KeeperFrame.Holdings holdings) {
      keeper.hearTime(holdings.wallMillis(), now());
      if (fitness.isProbing() && !standing().restored()) {
        Optional.ofNullable(holdings.named()).map(keeper::stopBefore).ifPresent(departure::hear);
      }
    }
    copies.receive(reply);
    if (comeback != null && mayLoad()) {
      comeback.receive(reply, now());
    }
  }

  public void receive(LedgerName neighbour, LinkFrame.Swapped answer) {
    if (comeback != null && neighbour.equals(ledger().recovery().protection().holder())) {
      comeback.receive(answer);
    }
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
      log.applyCommitted();
    }
    return committed;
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
    copies.beginTurn(nowMillis);
    departure.beginTurn();
    comebackDueMillis = comeback != null && mayLoad() ? comeback.step(nowMillis) : Long.MAX_VALUE;
    reviewRejoin();
    if (!fitness.isRunning()) {
      confirmation.expire(nowMillis); // A copy may be waiting.
      gate.step(nowMillis, Vote.NOBODY);
      return;
    }
    raft().runTimers(nowMillis, rejoin.isVoting() && nowMillis >= standsFromMillis);
    if (!isFollowing()) {
      log.applyCommitted();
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
      standsFromMillis = 0;
    }
    if (!rejoin.isVoting() && raft().leader() == Vote.NOBODY && !isGroupOld()) {
      startFetch(rejoin.peerToCopy(raft().last(), nowMillis));
    }
    if (!fitness.isLevel() && !awaitsOwnDisk && holdsAllCommitted(nowMillis)) {
      // An operator takes "caught up" to mean that another replica may go, so it must be durable.
      awaitsOwnDisk = true;
      long index = applied().index();
      context.store().afterSync(() -> syncedThrough(index));
    }
  }

  private boolean holdsAllCommitted(long nowMillis) {
    return rejoin.isVoting()
        && !copies.isAwaited(nowMillis)
        && readyLeader() != Vote.NOBODY
        && applied().index() >= raft().leaderCommitted();
  }

  private void syncedThrough(long index) {
    awaitsOwnDisk = false;
    if (fitness.isRunning() && !copies.isAwaited(now())) {
      fitness.on(Event.LEVEL);
      observer.notice(config.name() + ": caught up at index " + index);
    }
  }

  /** Ends it, and returns when the next is due. */
  public long endTurn(long nowMillis) {
    if (isDiverged()) {
      return Long.MAX_VALUE;
    }
    if (fitness.isRunning()) {
      raft()
          .clock()
          .saveIfQuiet(ledger().nowMillis(), () -> log.nextTimerMillis() != Long.MAX_VALUE);
    }
    // An install ends outside this replica's turn, so it keeps looking in until its node runs
    // again.
    long due =
        fitness.isRunning()
            ? Math.min(raft().flush(nowMillis), confirmation.dueMillis())
            : nowMillis + PROBE_MILLIS;
    if (!rejoin.isVoting()) {
      if (nowMillis >= nextProbeMillis) {
        nextProbeMillis = nowMillis + PROBE_MILLIS;
        sessions.greetAll();
      }
      due = Math.min(due, nextProbeMillis);
    }
    due = Math.min(due, Math.min(gate.dueMillis(), comebackDueMillis));
    due = Math.min(due, departure.step(nowMillis));
    due = nowMillis < standsFromMillis ? Math.min(due, standsFromMillis) : due;
    return Math.min(due, Math.min(log.dueMillis(nowMillis), copies.endTurn(nowMillis)));
  }

  /** A peer's answer can show this, and so can the end of the keeper's run. */
  private void warnIfGroupIsOld() {
    Position lacked = rejoin.lacked();
    if (lacked != null && !warnedOfOldDisks) {
      observer.warn(
          "%s: stands still, since its group's disks are old: all lack entry %d, which was once applied; see docs/operate/disaster.md"
              .formatted(config.name(), lacked.index()));
    }
    warnedOfOldDisks = lacked != null;
  }

  private void reviewRejoin() {
    warnIfGroupIsOld();
    if (comeback != null && comeback.isLoading()) {
      return;
    }
    rejoin.review(raft().last());
    if (rejoin.isVoting()) {
      context.store().endDoubt();
    }
    if (fitness.isProbing() && rejoin.heardEnough()) {
      fitness.on(Event.HEARD_ENOUGH);
      if (comeback != null) {
        comeback.end();
      }
      standsFromMillis = context.self() == config.preferredLeader() ? 0 : now() + headStartMillis;

      raft().start(rejoin.highestTerm());
    }
  }

  /** Such a replica acknowledges first and applies afterwards, since a commit waits for that. */
  private boolean isFollowing() {
    int leader = readyLeader();
    return fitness.isLevel() && leader != Vote.NOBODY && leader != context.self();
  }

  /** Whether {@link #applyCommitted} has work that should wait no longer. */
  public boolean hasUnapplied() {
    return log.isDue();
  }

  /** Stops after the entry that brings their size to {@code enoughBytes}, and returns that size. */
  public long applyCommitted(long enoughBytes) {
    return log.applyCommitted(enoughBytes);
  }

  private void startFetch(int peer) {
    if (copies.startFetch(peer)) {
      fitness.on(Event.NEEDS_A_COPY);
    }
  }

  /** A log that is more up to date holds every committed entry of this one, whoever sent it. */
  private void install(Copy copy) {
    LedgerImage image = copy.image();
    if (Fork.isShownBy(image.position(), image.lineage(), applied())) {
      diverge(Fork.REASON);
      return;
    }
    if (!image.tail().last().isAfter(raft().last())) {
      return;
    }
    if (Fork.isShownBy(image.tail(), applied())) {
      // An entry from before the term of this commit may be one that never committed itself.
      if (image.tail().last().term() >= log.commitTerm()) {
        diverge(Fork.REASON);
      } else {
        copies.rest();
      }
      return;
    }
    log.applyIncludedIn(image);
    fitness.on(Event.COPY_ARRIVED);
    raft().recount(); // Or a sync that is under way could end in a commit.
    confirmation.reset();
    if (image.position().index() <= applied().index()) {
      resume(log.books(), copy);
    } else {
      context.store().install(image, replay -> resume(replay, copy));
    }
  }

  private void resume(LogReplay replay, Copy copy) {
    if (isDiverged()) {
      return;
    }
    log.continueWith(replay, copy);
    confirmation.reset();
    fitness.on(Event.COPY_INSTALLED);
    sessions.renew();
    raft().start(Math.max(copy.term(), rejoin.highestTerm()));
    sessions.greetAll();
  }

  /** Stops this replica until its process ends. To its peers it is as good as down. */
  public void diverge(String why) {
    if (!isDiverged()) {
      fitness.on(Event.BOOKS_DIFFER);
      copies.dropFetch();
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

  public void replaced(int peer) {
    rejoin.discard(peer);
  }

  /** A peer's connection has closed, as it does at once when its process ends. */
  public void lost(int peer) {
    if (fitness.isRunning() && peer != context.self() && raft().leader() == peer) {
      raft().giveUpOnLeader();
    }
  }

  private void goOnByOperatorsWord() {
    reviewRejoin(); // No peer may hear that it votes before it is in its new term.
    if (fitness.isRunning()) {
      raft().start(rejoin.highestTerm());
    }
  }

  /** For a new leader: whether work has been given up, and the log does not say so yet. */
  public boolean lacksMarkedWork() {
    return rejoin.latestMark().isAfter(log.lastFilled());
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

  public Vouching vouching() {
    return vouching;
  }

  public CrossCheck crossCheck() {
    return crossCheck;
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

  private boolean mayLoad() {
    return fitness.isProbing() && !departure.isUnderWay();
  }

  /** Whether it votes, and knows that its group has not gone back to old disks. */
  public boolean isEstablished() {
    return fitness.isRunning() && rejoin.isVoting() && raft().isAssured();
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

  /** The keeper's run that this start closed, and whose end the group's best log reached. */
  public @Nullable KeptRun reachedRun() {
    return comeback == null ? null : comeback.reached();
  }

  /** Null unless this start is waiting for the keeper. */
  public @Nullable KeeperStatus comebackStatus() {
    if (isGroupOld()) {
      return new KeeperStatus(KeeperStatus.State.HALTED, 0, KeeperStatus.Obstacle.DISKS_OLD);
    }
    return comeback == null ? null : comeback.status();
  }

  public long nextTimerMillis() {
    return log.nextTimerMillis();
  }

  public Position mark() {
    return log.mark();
  }

  /** Whether every disk of the group is known to lack a request that was once applied. */
  private boolean isGroupOld() {
    return rejoin.lacked() != null;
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

  public long appliedIndex() {
    return applied().index();
  }

  private long now() {
    return context.clock().monotonicMillis();
  }

  private ReplicaStanding standing() {
    // Halted books go on only if an operator gives up what came later, as with a backup.
    Recovery.Stage recovery = ledger().recovery().stage();
    boolean restored = recovery == Recovery.Stage.FROM_BACKUP || recovery == Recovery.Stage.HALTED;
    return new ReplicaStanding(
        raft().term(),
        raft().last(),
        raft().leader(),
        rejoin.isVoting(),
        log.mark(),
        restored,
        context.store().timeMillis(),
        log.runAtEnd());
  }

  private final class Greetings implements Sessions.Listener {
    @Override
    public ReplicaStanding standing() {
      return GroupMember.this.standing();
    }

    @Override
    public void restarted(int peer, ReplicaStanding standing) {
      raft().forget(peer, standing.last().index());
      crossCheck.restarted(peer, standing.last().index());
    }

    @Override
    public void recount() {
      raft().recount();
    }

    @Override
    public void answered(int peer, int round, ReplicaStanding standing) {
      rejoin.report(peer, round, standing, now());
      raft().clock().reportSaved(peer, standing.savedMillis());
      raft().locate(peer);
      crossCheck.reportSoon();
    }
  }

  public boolean lacksHistory() {
    return copies.lacksHistory();
  }
}
