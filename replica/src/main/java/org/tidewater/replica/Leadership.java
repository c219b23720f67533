package org.tidewater.replica;

import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Bookmark;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.view.RecentPeak;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.consensus.Handover;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.cover.ChildBookmarks;
import org.tidewater.replica.cover.Coverage;
import org.tidewater.replica.cover.Opening;
import org.tidewater.replica.cover.Referee;
import org.tidewater.replica.cover.Turns;
import org.tidewater.replica.link.DescentGauge;
import org.tidewater.replica.link.LinkCarrier;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.link.LinkEnds;
import org.tidewater.replica.link.NeighbourClocks;
import org.tidewater.replica.link.Path;
import org.tidewater.replica.link.Uplink;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.EntryWeight;
import org.tidewater.replica.member.Confirmation;
import org.tidewater.replica.member.Gate;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.read.Barriers;
import org.tidewater.replica.rebuild.Hearing;
import org.tidewater.replica.rebuild.WitnessStand;
import org.tidewater.replica.rejoin.RollbackGuard;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.PeerSender;
import org.tidewater.replica.write.Intake;
import org.tidewater.replica.write.Pace;
import org.tidewater.replica.write.SyncGauge;
import org.tidewater.replica.write.WorkBudget;

/** All that a replica does as leader of one term. None of it is needed by the next leader. */
final class Leadership {
  /** A timer this near would be missed if the leader of a resting group fell silent. */
  private static final int NEAR_TIMER_MILLIS = 2 * RaftGroup.REST_MILLIS;

  private static final int OVERDUE_MILLIS = 100;
  private static final int SETTLED_MILLIS = 10_000;
  private static final int ROLL_CALL_MILLIS = 500;

  private final GroupMember member;
  private final RaftGroup raft;
  private final Confirmation confirmation;
  private final LedgerReader ledger;
  private final int term;
  private final long electedMillis;
  private final PeerSender peers;
  private final EntryBody body;
  private final Gate gate;
  private final LinkEnds links;
  private final Coverage cover;
  private final Turns turns;
  private final Referee referee;
  private final ChildBookmarks childBookmarks;
  private final Hearing hearing;
  private final WitnessStand stand;
  private final WorkBudget.Share share;
  private final Intake intake;
  private final Barriers barriers;
  private final NeighbourClocks neighbourClocks;
  private final DescentGauge descent;
  private final SyncGauge syncs;
  private final Handover handover;
  private final RollbackGuard guard;
  private final Uplink uplink;
  private final RandomGenerator keys;

  private final RecentPeak queueDelay = new RecentPeak();
  private final Pace pace;
  private long proposedTimeMillis;

  /** Those that have come since the last step. */
  private long unseenMessages;

  /** The last entry of findings. What may follow it depends on it, so nothing overlaps it. */
  private long findingsIndex;

  /** The last entry that says whether work was lost. Nothing is done before it is applied. */
  private long haltIndex;

  private boolean opened;
  private boolean stopProposed;

  private final Set<LedgerName> forgotten = new HashSet<>();
  private long rollCallMillis;

  /** The last entry that instructs a block. */
  private long blocksIndex;

  /** The last entry of work, and the last whose results have been let go. */
  private long workIndex;

  private long releasedIndex;

  /** Since when there has been work that no entry has taken. */
  private long queuedMillis = Long.MAX_VALUE;

  Leadership(
      GroupMember member,
      HostContext loop,
      PeerSender peers,
      Uplink uplink,
      RandomGenerator tags,
      Runnable wake) {
    this.member = member;
    this.raft = member.raft();
    this.confirmation = member.confirmation();
    this.ledger = member.ledger();
    this.term = raft.term();
    this.electedMillis = loop.nowMillis();
    this.peers = peers;
    this.uplink = uplink;
    this.keys = loop.ports().randomness().stream("seals/" + ledger.config().name());
    this.body = loop.entryBody();
    this.gate = member.gate();
    this.links = new LinkEnds(ledger, uplink.carriers(), isCleared());
    this.guard = new RollbackGuard(ledger, raft, loop.config().firstStart(), loop.nowMillis());
    this.cover =
        new Coverage(
            member, links, uplink, this::log, guard.mayBeOld(), tags, loop.ports().observer());
    this.turns = cover.turns();
    this.share = loop.budget().newShare(wake);
    this.intake = new Intake(term, loop.config().tuning().backlogRequests(), share);
    this.barriers =
        new Barriers(ledger, raft, confirmation, gate, cover::confirm, links, uplink::noncesFor);
    this.pace =
        new Pace(
            place(ledger, loop),
            depth(ledger.config()),
            raft::distanceMillis,
            loop.clock()::busyPercent,
            loop.beat());
    this.descent =
        new DescentGauge(ledger, loop.store().health()::ceaselessSyncMillis, loop.nowMillis());
    this.syncs = new SyncGauge(loop.store().health()::usualSyncMillis, ledger.syncMillis());
    this.neighbourClocks =
        new NeighbourClocks(
            ledger,
            raft,
            links,
            uplink,
            member.keeper(),
            descent,
            loop.ports().observer(),
            loop.nowMillis());
    this.handover = new Handover(raft);
    this.referee = new Referee(member, barriers, this::log);
    this.childBookmarks = new ChildBookmarks(ledger.recovery(), this::log);
    this.hearing = new Hearing(member, links, uplink, this::log, loop.ports().observer());
    this.stand = new WitnessStand(member, links, uplink, this::log, loop.ports(), wake);
    uplink.carriers().keySet().forEach(this::watch);
    open();
  }

  /** Books that were read from a backup must log that before anything else. */
  private void open() {
    if (opened || ledger.recovery().stage() == Recovery.Stage.FROM_BACKUP) {
      return;
    }
    opened = true;
    for (Protecting finding : Opening.of(member, guard.mayBeOld())) {
      haltIndex = log(finding);
      if (finding instanceof Protecting.Halted(Protecting.Cause cause)) {
        turns.warnOnceHalted(cause);
      }
    }
  }

  private static Pace.Place place(LedgerReader ledger, HostContext loop) {
    LedgerConfig config = ledger.config();
    boolean root = config.otherRoot() != null;
    boolean leaf = !root && config.neighbours().stream().allMatch(config::trusts);
    if (loop.config().replicas().size() > 1) {
      return leaf ? Pace.Place.SHARED_LEAF : Pace.Place.SHARED_HUB;
    }
    if (root) {
      return Pace.Place.ROOT;
    }
    if (leaf) {
      return Pace.Place.LEAF;
    }
    return config.role() == Role.INSTITUTION ? Pace.Place.FUND_PARENT : Pace.Place.HUB;
  }

  /** The mean over its trees, rounded up. */
  private static int depth(LedgerConfig config) {
    IntSummaryStatistics depths =
        Stream.of(Tree.values())
            .map(config::branch)
            .filter(Objects::nonNull)
            .mapToInt(Branch::depth)
            .summaryStatistics();
    return (int) Math.ceilDiv(depths.getSum(), depths.getCount());
  }

  private boolean isCleared() {
    return gate.clearedIndex() >= member.appliedIndex();
  }

  void addLink(LedgerName child, LinkCarrier carrier) {
    links.add(child, carrier, isCleared());
    watch(child);
  }

  private void watch(LedgerName neighbour) {
    guard.watch(links.to(neighbour), uplink.noncesFor(neighbour));
  }

  /** Not soon after its election, whose cause may not be over. */
  boolean mayYieldTo(int follower, long nowMillis) {
    return nowMillis - electedMillis >= SETTLED_MILLIS && handover.isFit(follower, nowMillis);
  }

  void handOver(int successor, long nowMillis) {
    handover.begin(successor, true, nowMillis);
  }

  void vouch() {
    guard.vouch();
    cover.vouch();
  }

  /** Whether clients are kept waiting for a parent that an operator's word could stand in for. */
  boolean awaitsParent() {
    return ledger.recovery().awaitsParent() || cover.awaitsReferee();
  }

  boolean mayAcceptLoss() {
    return cover.mayAcceptLoss();
  }

  /** Not while the keeper may have later books, unless an operator has given those up already. */
  boolean mayRebuild() {
    Recovery recovery = ledger.recovery();
    return ledger.rebuild().whyNot() == null
        && (recovery.isServing() || recovery.protection().isAdrift() || cover.mayAcceptLoss());
  }

  boolean giveUpMissingFunds() {
    return cover.giveUpMissingFunds();
  }

  /** Books that were not restored went back unnoticed by their marks, which so prove nothing. */
  void rebuild() {
    if (!ledger.recovery().protection().isAdrift() && !ledger.closures().isDraining()) {
      log(new Protecting.ControlsLost());
    }
    hearing.begin();
  }

  Hearing hearing() {
    return hearing;
  }

  void acceptLoss() {
    guard.acceptLoss();
  }

  KeeperStatus keeper(long nowMillis) {
    return cover.status(nowMillis);
  }

  void receive(KeeperFrame.Reply reply, long nowMillis) {
    cover.receive(reply, nowMillis);
  }

  boolean vouchForClocks() {
    return neighbourClocks.overrule();
  }

  void excuse(LedgerName child) {
    guard.excuse(child);
  }

  boolean differsFromNeighbours() {
    return neighbourClocks.differ();
  }

  /** Lets go of what it holds, once it is over. */
  void end() {
    turns.endFeed();
    share.end();
  }

  boolean isOver() {
    return member.readyLeader() != member.self() || member.raft().term() != term;
  }

  void receive(LedgerName neighbour, Path path, int replica, LinkFrame frame, long nowMillis) {
    if (LinkFrame.Place.CALL.equals(frame)) {
      links.to(neighbour).reply(replica, new LinkFrame.Placed(0, Bookmark.NONE));
      return;
    } else if (frame instanceof LinkFrame.Place place) {
      links.to(neighbour).reply(replica, childBookmarks.answer(neighbour, place, nowMillis));
      return;
    } else if (frame instanceof LinkFrame.Swap swap && swap.isGlance()) {
      var answer =
          new LinkFrame.Swapped(swap.nonce(), ledger.recovery().protection().tagOf(neighbour));
      uplink.withCourier(neighbour, carrier -> carrier.broadcast(answer));
      return;
    }
    if (cover.bookmarks().receive(neighbour, replica, frame, nowMillis)
        || cover
            .bookmarks()
            .defers(neighbour, frame, () -> receive(neighbour, path, replica, frame, nowMillis))
        || cover.holdsBack(neighbour, frame)) {
      return;
    }
    boolean ofTurns = frame instanceof LinkFrame.Swap || frame instanceof LinkFrame.Swapped;

    if (!guard.admits(neighbour, replica, frame, nowMillis)
        && !ofTurns
        && !isForRebuild(neighbour, frame)) {
      return;
    }
    LinkEnd end = links.to(neighbour);
    switch (frame) {
      case LinkFrame.Messages messages ->
          end.receive(
              replica, messages, pace.unreadSinceMillis(queuedMillis, nowMillis), nowMillis);
      case LinkFrame.Resume resume -> end.receive(replica, resume, nowMillis);
      case LinkFrame.Probe probe -> end.receive(path, replica, probe, nowMillis);
      case LinkFrame.Sync sync -> barriers.receive(end, replica, sync);
      case LinkFrame.Synced synced -> barriers.receive(end, synced);
      case LinkFrame.TimeQuery query -> neighbourClocks.receive(end, replica, query);
      case LinkFrame.Time time -> {
        neighbourClocks.receive(end, time, nowMillis);
        turns.receive(end, time);
      }
      case LinkFrame.Swap swap -> referee.receive(end, replica, swap);
      case LinkFrame.Swapped answer -> turns.receive(end, answer, nowMillis);
      case LinkFrame.Testify question -> stand.receive(neighbour, replica, question, nowMillis);
      case LinkFrame.Testified answer -> hearing.receive(neighbour, answer, nowMillis);
      case LinkFrame.Enquiry _, LinkFrame.Positions _, LinkFrame.Place _, LinkFrame.Placed _ -> {}
    }
  }

  private boolean isForRebuild(LedgerName neighbour, LinkFrame frame) {
    return switch (frame) {
      case LinkFrame.Testify _, LinkFrame.Testified _ -> true;
      case LinkFrame.TimeQuery _, LinkFrame.Time _ ->
          hearing.needsTime() || ledger.links().get(neighbour).state() == Link.State.SHUT;
      default -> false;
    };
  }

  void receive(int peer, PeerMessage.Forward batch, long nowMillis) {
    raft.attend(peer);
    PeerMessage objection = intake.offer(peer, batch, member.appliedIndex(), nowMillis);
    if (objection != null) {
      peers.send(peer, objection);
    }
  }

  void receive(int peer, PeerMessage.BarrierRequest request) {
    if (neighbourClocks.differ() && raft.agreedMillis().isEmpty()) {
      return; // No write can be dated, and a read would judge deadlines by the doubted clocks.
    }
    barriers.read(
        request.trees(),
        request.scope(),
        () -> {
          raft.attend(peer);
          long timeMillis = Math.max(raft.agreedMillis().orElse(0), ledger.nowMillis());
          peers.send(
              peer, new PeerMessage.Barrier(request.id(), member.appliedIndex(), timeMillis));
        });
  }

  /** Does all that is due, and returns when more will be. */
  long step(long nowMillis) {
    open();
    recallChildren(nowMillis);
    if (member.appliedIndex() < haltIndex) {
      return Long.MAX_VALUE;
    }
    if (ledger.recovery().protection().haltedBy() == Protecting.Cause.GIVEN_UP && isIdle()) {
      guard.acceptLoss();
    }
    long due = Math.min(cover.step(nowMillis), lead(nowMillis));
    boolean current = guard.isOpen() && !ledger.recovery().awaitsParent() && turns.isStarted();
    due = Math.min(due, cover.bookmarks().step(current, nowMillis));
    due = handover.isUnderWay() ? due : Math.min(due, childBookmarks.step(nowMillis));
    return Math.min(due, turns.flush(nowMillis));
  }

  /** One that was down at a restore may show its pass at any later time. */
  private void recallChildren(long nowMillis) {
    Recovery.Stage stage = ledger.recovery().stage();
    if (nowMillis < rollCallMillis
        || (stage != Recovery.Stage.SERVING && stage != Recovery.Stage.CONFIRMING)) {
      return;
    }
    rollCallMillis = nowMillis + ROLL_CALL_MILLIS;
    List<Newcomer> found =
        uplink.admitted().stream()
            .filter(child -> ledger.links().find(child.name()) == null)
            .toList();
    if (forgotten.addAll(found.stream().map(Newcomer::name).toList())) {
      haltIndex =
          log(
              stage == Recovery.Stage.SERVING
                  ? new Protecting.Halted(Protecting.Cause.GIVEN_UP)
                  : new Command.Restored(found));
    }
  }

  private long lead(long nowMillis) {
    if (turns.isProved()) {
      guard.prove();
    }
    long due = Math.min(guard.step(nowMillis), handover.step(nowMillis));
    if (guard.needsEntry() && !isStopping() && isIdle() && confirmation.isWhole()) {
      logFindings();
    }
    boolean serving = guard.isOpen() && !ledger.recovery().awaitsParent();
    if (ledger.recovery().isServing() || hearing.needsTime()) {
      due = Math.min(due, neighbourClocks.step(serving, cover.keeperTripMillis(), nowMillis));
    }
    if (!handover.isUnderWay()) {
      due = Math.min(due, hearing.step(nowMillis));
      if (turns.isOnRecord() || turns.isStarted() || !ledger.recovery().isServing()) {
        stand.step(serving, nowMillis);
      }
    }
    raft.setOpen(serving && cover.isOpen(nowMillis) && raft.clock().hasTime());
    if (!guard.isOpen()) {
      return due;
    }
    if (turns.isOnRecord()) {
      raft.assure();
    }
    if (cover.answersForItself()) {
      referee.step(nowMillis);
    }
    unseenMessages = 0;
    releasedIndex = gate.index();
    due =
        Math.min(
            due, links.step(member.appliedIndex(), gate.clearedIndex(), releasedIndex, nowMillis));
    share.confirmed(confirmation.index(), nowMillis);
    share.noteWaiting(links.messagesWaiting());
    if (takesRequests()) {
      due = Math.min(due, intake.admit(peers, nowMillis));
    }
    queuedMillis = hasWork() ? Math.min(queuedMillis, nowMillis) : Long.MAX_VALUE;
    if (turns.isStarted()
        && !isStopping()
        && !handover.isUnderWay()
        && !guard.needsEntry()
        && member.appliedIndex() >= findingsIndex) {
      due = Math.min(due, hasWork() ? proposeWork(nowMillis) : proposeTick(nowMillis));
    }
    watchOrRest();
    return Math.min(due, barriers.step(nowMillis));
  }

  /** Hears that work has come. Returns until when it would only wait for the beat, or 0. */
  long queue(int messages, long nowMillis) {
    unseenMessages += messages;
    long beatMillis = pace.sharedBeatMillis(links.messagesWaiting() + unseenMessages, nowMillis);
    queuedMillis = beatMillis == 0 ? queuedMillis : Math.min(queuedMillis, nowMillis);
    return beatMillis;
  }

  /**
   * Hears one of the five answers that an entry's results wait for. Only the last is worth a turn,
   * so this returns when one is next needed, or 0.
   */
  long advanceCommit(long nowMillis) {
    if (raft.last().index() != workIndex
        || releasedIndex != workIndex - 1
        || isOver()
        || member.crossCheck().isDisputed()
        || raft.owesFollowers(nowMillis)
        || handover.isUnderWay()
        || barriers.isBusy()) {
      return 0;
    }
    long due = confirmation.lead(nowMillis);
    if (confirmation.index() == workIndex && !cover.awaitsKeeper(workIndex)) {
      return 0;
    }
    return queuedMillis == Long.MAX_VALUE
        ? due
        : Math.min(due, pace.dueMillis(entriesInFlight(), unseenMessages, queuedMillis));
  }

  /** Timers that can wait for a busy host's next beat do, and so cost no turn of their own. */
  long onBeat(long dueMillis, long nowMillis) {
    return pace.onBeat(dueMillis, nowMillis);
  }

  /** Until when this leader could do nothing with more messages or batches. */
  long napUntilMillis() {
    return isIdle() && gate.isOpen() && !barriers.isBusy() ? pace.napUntilMillis(queuedMillis) : 0;
  }

  long queueDelayMillis(long nowMillis) {
    return queueDelay.atLeast(queuedMillis < nowMillis ? nowMillis - queuedMillis : 0, nowMillis);
  }

  private boolean hasWork() {
    return links.needsEntry() || descent.needsEntry() || (!intake.isEmpty() && takesRequests());
  }

  private boolean hasRoomForWork() {
    return (links.needsEntry() && share.roomForMessages() > 0)
        || descent.needsEntry()
        || (intake.hasAdmitted() && takesRequests());
  }

  private boolean takesRequests() {
    return !ledger.recovery().awaitsParent() && cover.isLeased();
  }

  private boolean isIdle() {
    return entriesInFlight() == 0 && !handover.isUnderWay();
  }

  private long entriesInFlight() {
    return raft.last().index() - member.appliedIndex();
  }

  /** In an entry of their own, which lets no time pass. */
  private void logFindings() {
    body.begin(ledger.config().rules(), ledger.nowMillis());
    guard.contribute(body, uplink::admitted, this::hasItsControls);
    drawSealKey();
    raft.propose(body.finish());
    findingsIndex = raft.last().index();
  }

  /** Books halt when something shows a loss that the marks did not, so those may be old too. */
  private boolean hasItsControls() {
    Protecting.Cause halt = ledger.recovery().protection().haltedBy();
    return (halt == null || halt == Protecting.Cause.GIVEN_UP)
        && member.admission().remembersControls();
  }

  /** Ends these rules, for those with that stamp. */
  void stop(long next) {
    if (isStopping() || next == ledger.config().rules().stamp()) {
      return;
    }
    log(member.departure().nextEntryFor(next));
    stopProposed = true;
    raft.followerVitals().forEach(follower -> raft.attend(follower.replica()));
  }

  private boolean isStopping() {
    return stopProposed || member.departure().isUnderWay();
  }

  /** Returns its index, or after a Stop one that is never reached. */
  private long log(Command command) {
    if (isStopping()) {
      return Long.MAX_VALUE;
    }
    body.begin(ledger.config().rules(), ledger.nowMillis());
    body.add(command);
    raft.propose(body.finish());
    return raft.last().index();
  }

  private long proposeWork(long nowMillis) {
    if (!hasRoomForWork()) {
      return proposeTick(nowMillis);
    }
    long messages = links.messagesWaiting();
    long dueMillis = pace.dueMillis(entriesInFlight(), messages, queuedMillis);
    if (nowMillis < dueMillis) {
      return dueMillis;
    }
    OptionalLong agreed = raft.agreedMillis();
    if (agreed.isEmpty()) {
      return Long.MAX_VALUE;
    }
    begin(agreed.getAsLong());
    if (descent.needsEntry()) {
      body.add(descent.takeEntry());
    }
    syncs.contribute(body);
    boolean blocksInFlight = member.appliedIndex() < blocksIndex;
    EntryWeight delivered = new EntryWeight(ledger.scales(), blocksInFlight);
    EntryWeight requested = new EntryWeight(ledger.scales(), blocksInFlight);
    long taken = links.contribute(body, delivered, share.roomForMessages(), nowMillis);
    long requests = takesRequests() ? intake.contribute(body, requested) : 0;
    boolean full = taken < messages || body.isFull() || delivered.isFull() || requested.isFull();
    queueDelay.note(nowMillis - queuedMillis, nowMillis);
    queuedMillis = full ? queuedMillis : Long.MAX_VALUE;
    pace.proposed(messages, full, nowMillis);
    raft.propose(body.finish());
    workIndex = raft.last().index();
    share.proposed(workIndex, taken, requests, nowMillis);
    blocksIndex = requested.addsBlock() ? workIndex : blocksIndex;
    return full ? nowMillis : Long.MAX_VALUE;
  }

  /**
   * Any entry lets time pass, so a tick is needed only while none is in flight. But where timers
   * are overdue, one tick commits while the one before it is applied.
   */
  private long proposeTick(long nowMillis) {
    boolean catchesUp =
        entriesInFlight() == 1 && member.nextTimerMillis() < ledger.nowMillis() - OVERDUE_MILLIS;
    long timerMillis = isIdle() || catchesUp ? member.nextTimerMillis() : Long.MAX_VALUE;
    OptionalLong agreed =
        timerMillis != Long.MAX_VALUE ? raft.agreedMillis() : OptionalLong.empty();
    if (agreed.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long dueMillis = pace.onBeat(nowMillis + (timerMillis - agreed.getAsLong()), nowMillis);
    if (ledger.nowMillis() < timerMillis && nowMillis < dueMillis) {
      return dueMillis;
    }
    begin(agreed.getAsLong());
    body.add(new Command.Tick());
    raft.propose(body.finish());
    workIndex = raft.last().index();
    return Long.MAX_VALUE;
  }

  private void begin(long agreedMillis) {
    proposedTimeMillis = Math.max(agreedMillis, Math.max(proposedTimeMillis, ledger.nowMillis()));
    body.begin(ledger.config().rules(), proposedTimeMillis);
    drawSealKey();
  }

  /** Before any work, so that every backup has the key of every seal. */
  private void drawSealKey() {
    if (!ledger.recovery().hasSealKey() && ledger.recovery().isServing()) {
      body.add(
          new Command.SealKey(
              new Secret(keys.nextLong(), keys.nextLong(), keys.nextLong(), keys.nextLong())));
    }
  }

  /**
   * Keeps the followers watching while there is work that only this leader knows of. A resting
   * group is visited on its beat, which is often enough to see a timer come near.
   */
  private void watchOrRest() {
    raft.setWatchful(hasWork() || !isCleared() || links.awaitsAcknowledgement() || isTimerNear());
  }

  private boolean isTimerNear() {
    long timerMillis = member.nextTimerMillis();
    return timerMillis != Long.MAX_VALUE
        && timerMillis - NEAR_TIMER_MILLIS < raft.agreedMillis().orElse(timerMillis);
  }
}
