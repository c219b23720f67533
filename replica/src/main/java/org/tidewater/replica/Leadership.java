package org.tidewater.replica;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Bookmark;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.consensus.Handover;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.cover.ChildBookmarks;
import org.tidewater.replica.cover.Coverage;
import org.tidewater.replica.cover.Opening;
import org.tidewater.replica.cover.Referee;
import org.tidewater.replica.link.DescentGauge;
import org.tidewater.replica.link.LinkCarrier;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.link.LinkEnds;
import org.tidewater.replica.link.NeighbourClocks;
import org.tidewater.replica.link.Path;
import org.tidewater.replica.link.Uplink;
import org.tidewater.replica.member.Confirmation;
import org.tidewater.replica.member.Gate;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.read.Barriers;
import org.tidewater.replica.rebuild.Challenges;
import org.tidewater.replica.rebuild.Hearing;
import org.tidewater.replica.rebuild.WitnessStand;
import org.tidewater.replica.rejoin.RollbackGuard;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.PeerSender;

/** All that a replica does as leader of one term. None of it is needed by the next leader. */
final class Leadership {

  private static final int SETTLED_MILLIS = 10_000;
  private static final int ROLL_CALL_MILLIS = 500;

  private final GroupMember member;
  private final RaftGroup raft;
  private final Confirmation confirmation;
  private final LedgerReader ledger;
  private final int term;
  private final long electedMillis;
  private final PeerSender peers;
  private final Gate gate;
  private final LinkEnds links;
  private final Coverage cover;
  private final Referee referee;
  private final ChildBookmarks childBookmarks;
  private final Hearing hearing;
  private final Challenges challenges;
  private final LongSupplier wallMillis;
  private final WitnessStand stand;
  private final Predicate<LedgerName> mayTestifyTo = this::mayTestifyTo;
  private final Barriers barriers;
  private final NeighbourClocks neighbourClocks;
  private final Handover handover;
  private final RollbackGuard guard;
  private final Uplink uplink;
  private final LeadersEntries entries;
  private final LeadersWork work;
  private final LongUnaryOperator nextBookmarkMillis;
  private final RandomGenerator tags;
  private final boolean isAlone;

  /** The last entry of findings. What may follow it depends on it, so nothing overlaps it. */
  private long findingsIndex;

  /** The last entry that says whether work was lost. Nothing is done before it is applied. */
  private long haltIndex;

  private boolean opened;
  private long promiseIndex;

  private final Set<LedgerName> forgotten = new HashSet<>();
  private long rollCallMillis;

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
    this.tags = tags;
    this.isAlone = loop.config().replicas().size() == 1;
    this.uplink = uplink;
    this.entries = new LeadersEntries(member, loop);
    this.gate = member.gate();
    this.links = new LinkEnds(ledger, uplink.carriers(), loop.stalls(), gate.isCleared(), gate);
    this.challenges = new Challenges(ledger, links, entries::log);
    this.guard =
        new RollbackGuard(
            ledger, raft, loop.config().firstStart(), challenges::hasFailed, loop.nowMillis());
    this.cover =
        new Coverage(
            member, links, uplink, entries::log, guard.mayBeOld(), tags, loop.ports().observer());
    this.barriers =
        new Barriers(ledger, raft, confirmation, gate, cover::confirm, links, uplink::noncesFor);
    DescentGauge descent =
        new DescentGauge(ledger, loop.store().health()::ceaselessSyncMillis, loop.nowMillis());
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
    this.work = new LeadersWork(member, loop, peers, entries, links, cover, descent, wake);
    this.nextBookmarkMillis = work::nextBookmarkMillis;
    this.referee = new Referee(member, barriers, entries::logTogether);
    this.childBookmarks = new ChildBookmarks(member, entries::log, loop.nowMillis());
    this.hearing = new Hearing(member, links, uplink, entries::log, loop.ports(), wake);
    this.wallMillis = loop.ports().clock()::wallMillis;
    this.stand = new WitnessStand(member, links, uplink, entries::log, loop.ports(), wake);
    uplink.carriers().keySet().forEach(this::watch);
    open();
  }

  /** Books that were read from a backup must log that before anything else. */
  private void open() {
    if (opened || ledger.recovery().stage() == Recovery.Stage.FROM_BACKUP) {
      return;
    }
    opened = true;
    for (Protecting finding : Opening.of(member, guard.mayBeOld(), tags)) {
      haltIndex = entries.log(finding);
      if (finding instanceof Protecting.Halted(Protecting.Cause cause)) {
        cover.warnOnceHalted(cause);
      }
    }
  }

  void addLink(LedgerName child, LinkCarrier carrier) {
    links.add(child, carrier, gate.isCleared());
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
    handover.request(successor, nowMillis);
  }

  void vouch() {
    guard.vouch();
    cover.vouch();
  }

  /** Whether anybody is kept waiting for a parent that an operator's word could stand in for. */
  boolean awaitsParent() {
    return ledger.recovery().awaitsParent()
        || cover.awaitsReferee()
        || cover.awaitsWitness()
        || (stand.awaitsWitness() && cover.isEveryParentSilent());
  }

  boolean mayAcceptLoss() {
    return cover.mayAcceptLoss();
  }

  /**
   * Not while the keeper may have later books, unless an operator has given those up already. Nor
   * while a fund is missing, since a rebuild takes none on once it has begun.
   */
  boolean mayRebuild() {
    Recovery recovery = ledger.recovery();
    return ledger.rebuild().whyNot() == null
        && cover.funds().obstacle() == null
        && (recovery.isServing() || recovery.protection().isAdrift() || cover.mayAcceptLoss());
  }

  boolean giveUpMissingFunds() {
    return cover.giveUpMissingFunds();
  }

  /** Returns false unless the books may have lost work. */
  boolean countFunds(int funds) {
    Recovery recovery = ledger.recovery();
    if (!recovery.mayBeRebuilt() && recovery.stage() != Recovery.Stage.HALTED) {
      return false;
    } else if (!Objects.equals(recovery.countedFunds(), funds)) {
      entries.log(new Protecting.FundsCounted(funds));
    }
    return true;
  }

  void rebuild() {
    hearing.begin();
  }

  /** A bookmark that waited for the host's beat would leave just before that beat's entry. */
  long onBeat(long dueMillis, long nowMillis) {
    long beatMillis = work.onBeat(dueMillis, nowMillis);
    long bookmarkMillis = cover.bookmarks().dueMillis();
    return bookmarkMillis > nowMillis ? Math.min(beatMillis, bookmarkMillis) : beatMillis;
  }

  LeadersWork work() {
    return work;
  }

  LeadersEntries entries() {
    return entries;
  }

  boolean isSilent(LedgerName neighbour) {
    return links.isSilent(neighbour);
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

  void receive(PeerMessage.Report report, long nowMillis) {
    cover.receive(report, nowMillis);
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
    cover.endFeed();
    work.end();
  }

  boolean isOver() {
    return member.readyLeader() != member.self() || member.raft().term() != term;
  }

  void receive(LedgerName neighbour, Path path, int replica, LinkFrame frame, long nowMillis) {
    if (LinkFrame.Place.CALL.equals(frame)) {
      links.to(neighbour).reply(replica, new LinkFrame.Placed(0, Bookmark.NONE));
      return;
    } else if (frame instanceof LinkFrame.Place place) {
      childBookmarks.receive(
          neighbour, place, answer -> links.to(neighbour).reply(replica, answer), nowMillis);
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
          end.receive(replica, messages, work.unreadSinceMillis(nowMillis), nowMillis);
      case LinkFrame.Resume resume -> end.receive(replica, resume, nowMillis);
      case LinkFrame.Probe probe -> end.receive(path, replica, probe, nowMillis);
      case LinkFrame.Sync sync -> barriers.receive(end, replica, sync);
      case LinkFrame.Synced synced -> barriers.receive(end, synced);
      case LinkFrame.TimeQuery query -> neighbourClocks.receive(end, replica, query);
      case LinkFrame.Time time -> {
        neighbourClocks.receive(end, time, nowMillis);
        cover.receive(end, time);
      }
      case LinkFrame.Swap swap -> referee.receive(end, replica, swap);
      case LinkFrame.Swapped answer -> {
        if (!handover.isUnderWay()) {
          cover.receive(end, answer, nowMillis);
        }
      }
      case LinkFrame.Testify question -> stand.receive(neighbour, replica, question, nowMillis);
      case LinkFrame.Testified(long id, _, _, Testimony page)
          when id == Testimony.Request.CHALLENGE && page != null -> {
        if (!handover.isUnderWay()) {
          challenges.receive(neighbour, page, nowMillis);
        }
      }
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

  void receive(int peer, PeerMessage.Holding answer) {
    childBookmarks.receive(peer, answer);
  }

  void receive(int peer, PeerMessage.BarrierRequest request) {
    if (neighbourClocks.differ() && raft.agreedMillis().isEmpty()) {
      return; // No write can be dated, and a read would judge deadlines by the doubted clocks.
    }
    barriers.read(
        request.trees(),
        request.scope(),
        request.toTheRoot(),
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
    long due = cover.step(nextBookmarkMillis, !handover.isUnderWayAt(nowMillis), nowMillis);
    due = Math.min(due, lead(nowMillis));
    boolean current =
        guard.isOpen() && !ledger.recovery().awaitsParent() && cover.start().isStarted();
    long witnessed = gate.witnessedIndex();
    due = Math.min(due, cover.bookmarks().step(current, isAlone, nextBookmarkMillis, nowMillis));
    due = links.awaitsWitness() && gate.witnessedIndex() > witnessed ? nowMillis : due;
    due = handover.isUnderWay() ? due : Math.min(due, childBookmarks.step(nowMillis));
    return Math.min(due, cover.flush(nowMillis));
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
          entries.log(
              stage == Recovery.Stage.SERVING
                  ? new Protecting.Halted(Protecting.Cause.GIVEN_UP)
                  : new Command.Restored(found));
    }
  }

  /** A child is answered only from books that are known to be current. */
  private boolean mayTestifyTo(LedgerName asker) {
    return ledger.config().trusts(asker)
        ? !guard.awaitsUnlogged(asker)
        : guard.isOpen() && !ledger.recovery().awaitsParent();
  }

  private long lead(long nowMillis) {
    if (cover.start().isProved()) {
      guard.prove();
    }
    if (cover.isStranded(nowMillis)) {
      guard.awaitReferee();
    }
    long due = Math.min(guard.step(nowMillis), handover.step(nowMillis));
    if (guard.needsEntry() && !entries.isStopping() && isIdle() && confirmation.isWhole()) {
      findingsIndex =
          entries.logAll(body -> guard.contribute(body, uplink::admitted, wallMillis.getAsLong()));
    }
    boolean serving = guard.isOpen() && !ledger.recovery().awaitsParent();
    if (ledger.recovery().isServing() || hearing.needsTime()) {
      due = Math.min(due, neighbourClocks.step(serving, cover.keeperTripMillis(), nowMillis));
    }
    if (!handover.isUnderWay()) {
      due = Math.min(due, Math.min(hearing.step(nowMillis), challenges.step(nowMillis)));
      if (cover.start().isOnRecord()
          || cover.start().isStarted()
          || !ledger.recovery().isServing()) {
        stand.step(mayTestifyTo, nowMillis);
      }
    }
    raft.setOpen(serving && cover.isOpen(nowMillis) && raft.clock().hasTime());
    if (!guard.isOpen()) {
      return due;
    }
    if (cover.start().isOnRecord()) {
      raft.assure();
    }
    if (cover.answersForItself() && !handover.isUnderWay()) {
      due = Math.min(due, referee.step(nowMillis));
    }
    due = Math.min(due, work.gather(nowMillis));
    if (cover.start().isStarted()
        && !entries.isStopping()
        && !handover.isUnderWay()
        && !guard.needsEntry()
        && member.appliedIndex() >= findingsIndex) {
      promiseLevels();
      due = Math.min(due, work.propose(nowMillis));
    }
    work.watchOrRest();
    return Math.min(due, barriers.step(nowMillis));
  }

  private void promiseLevels() {
    if (ledger.levels().owesPromise()
        && !member.departure().isStaged()
        && member.appliedIndex() >= promiseIndex) {
      promiseIndex = entries.log(new Command.Levelling.Promise());
    }
  }

  /**
   * Hears one of the five answers that an entry's results wait for. Only the last is worth a turn,
   * so this returns when one is next needed, or 0.
   */
  long advanceCommit(long nowMillis) {
    if (!work.isLastInFlight()
        || isOver()
        || member.crossCheck().isDisputed()
        || raft.owesFollowers(nowMillis)
        || handover.isUnderWay()
        || barriers.isBusy()) {
      return 0;
    }
    long due = confirmation.lead(nowMillis);
    long workIndex = raft.last().index();
    if (confirmation.index() == workIndex && !cover.awaitsKeeper(workIndex)) {
      return 0;
    }
    return Math.min(due, work.dueMillis());
  }

  /** After its appends, so that both leave in one packet. Returns when more is due. */
  long shareBookmarks(long nowMillis) {
    return childBookmarks.tell(work.nextAppendMillis(), nowMillis);
  }

  /**
   * Until when this leader could do nothing with more messages or batches. A busy one nearly always
   * has a commit under way, so it can nap only if its driver {@code heeds} the answers.
   */
  long napUntilMillis(boolean heeds) {
    boolean awaitsNothing = heeds ? !handover.isUnderWay() : isIdle() && gate.isOpen();
    return awaitsNothing && !barriers.isBusy() ? work.napUntilMillis() : 0;
  }

  /** Names the parents whose answers its clients may be waiting for. Others have short beats. */
  void heed(Consumer<LedgerName> parents) {
    if (ledger.config().role() == Role.INSTITUTION) {
      cover.asked(parents);
    }
  }

  private boolean isIdle() {
    return entries.inFlight() == 0 && !handover.isUnderWay();
  }
}
