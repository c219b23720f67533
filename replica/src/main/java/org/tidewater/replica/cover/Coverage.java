package org.tidewater.replica.cover;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.answer.KeeperStatus.State;
import org.tidewater.replica.kept.Feed;
import org.tidewater.replica.kept.KeeperLine;
import org.tidewater.replica.kept.LastLook;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.link.LinkEnds;
import org.tidewater.replica.link.Uplink;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PeerMessage;

/** What a ledger's protection lets its leader do. {@link Turns} changes that protection. */
public final class Coverage {
  private static final long NEVER = Long.MAX_VALUE;

  private final GroupMember member;
  private final Recovery recovery;
  private final Protection protection;
  private final @Nullable KeeperLine keeper;
  private final @Nullable RefereeLine holder;
  private final @Nullable Presence presence;
  private final @Nullable RollCall rollCall;
  private final LinkEnds links;
  private final Fence fence = new Fence();
  private final TurnLog log;
  private final StartProof start;
  private final Turns turns;
  private final RunChoice runs;
  private final FundCount funds;
  private final OwnBookmarks bookmarks;
  private @Nullable LastLook lastLook;
  private long steppedMillis;

  /** {@code mayBeOld} says that the whole group may have gone back to old disks. */
  public Coverage(
      GroupMember member,
      LinkEnds links,
      Uplink uplink,
      Proposer proposer,
      boolean mayBeOld,
      RandomGenerator tags,
      Observer observer) {
    Lines lines = Lines.of(member, links, uplink);
    this.member = member;
    this.links = links;
    this.recovery = member.ledger().recovery();
    this.protection = recovery.protection();
    this.keeper = member.keeper();
    this.holder = lines.holder();
    this.presence = lines.presence();
    this.rollCall = lines.rollCall();
    this.log = new TurnLog(member, proposer, observer);
    this.start = new StartProof(member, log, mayBeOld);
    this.turns = new Turns(member, lines, fence, log, start, tags);
    this.runs = turns.runs();
    this.funds = new FundCount(member.ledger(), uplink::admitted, start::isKept);
    this.bookmarks =
        new OwnBookmarks(
            member,
            lines.bookmarks(),
            proposer,
            () -> turns.halt(Protecting.Cause.OUTDATED),
            mayBeOld);
  }

  public OwnBookmarks bookmarks() {
    return bookmarks;
  }

  /** Names the parents that owe it an answer about a bookmark or a tag. */
  public void asked(Consumer<LedgerName> parents) {
    bookmarks.asked(parents);
    if (holder != null && holder.isAsking()) {
      parents.accept(holder.neighbour());
    }
  }

  public FundCount funds() {
    return funds;
  }

  public StartProof start() {
    return start;
  }

  public void warnOnceHalted(Protecting.Cause cause) {
    log.warnOnceHalted(cause);
  }

  public void endFeed() {
    runs.endFeed();
  }

  /**
   * Opens the gate, before the leader proposes its work. Returns when more is due.
   *
   * @param beatAfter must not depend on the ledger's local work, which the referee would then see
   * @param mayLog false during a handover, which one more entry would spoil
   */
  public long step(LongUnaryOperator beatAfter, boolean mayLog, long nowMillis) {
    steppedMillis = nowMillis;
    if (!start.isKept()) {
      return NEVER;
    }
    if (!recovery.isServing()) {
      log.rest();
      runs.rest(nowMillis);
      if (keeper == null || (protection.haltedBy() == null && protection.isAdrift())) {
        lastLook = null;
        return NEVER;
      }
      lastLook = lastLook == null ? new LastLook(keeper, protection, member::hasApplied) : lastLook;
      return lastLook.step(nowMillis);
    }
    long due = turns.step(beatAfter, mayLog, nowMillis);
    Feed feed = runs.feedOfCover();
    if (feed != null && protection.isInForce()) {
      feed.name();
      member.gate().clear(feed.keptIndex());
    }
    stepFence(nowMillis);
    return due;
  }

  /** Sends the keeper what has been proposed. Returns when more is due. */
  public long flush(long nowMillis) {
    long due = holder == null || !recovery.isServing() ? NEVER : holder.step(nowMillis);
    due = presence == null ? due : Math.min(due, presence.step(nowMillis));
    due = rollCall == null ? due : Math.min(due, rollCall.step(nowMillis));
    Feed feed = runs.feed();
    if (feed == null || feed.isOver()) {
      return due;
    }
    due = Math.min(due, feed.step(nowMillis));
    return feed.isOver() ? nowMillis : due;
  }

  public void receive(LinkEnd from, LinkFrame.Time answer) {
    if (presence != null) {
      presence.receive(from, answer);
    }
  }

  public void receive(LinkEnd from, LinkFrame.Swapped answer, long nowMillis) {
    turns.receive(from, answer, nowMillis);
  }

  /** Whether this frame must go unheard until the funds have been counted. It will come again. */
  public boolean holdsBack(LedgerName neighbour, LinkFrame frame) {
    return funds.holdsBack(neighbour, frame)
        || (rollCall != null && rollCall.holdsBack(neighbour, frame));
  }

  /** An operator's word stands in for a referee that is gone. */
  public void vouch() {
    turns.vouch(awaitsReferee());
    bookmarks.vouch(steppedMillis);
  }

  /** Machines that have been replaced hear nothing, and if uncovered have no gate to stop them. */
  public boolean isLeased() {
    return !needsLease() || heardMillis() > steppedMillis - Turns.LEASE_MILLIS;
  }

  private long heardMillis() {
    Feed feed = runs.feed();
    return Math.max(
        presence == null ? Long.MIN_VALUE : presence.heardMillis(),
        feed == null ? Long.MIN_VALUE : feed.openMillis());
  }

  private boolean needsLease() {
    return turns.isUncovered() && !protection.isWaived() && presence != null;
  }

  /** Returns false unless these books may lack a fund. An operator's count of them still holds. */
  public boolean giveUpMissingFunds() {
    boolean isShort = rollCall != null && rollCall.isShort();
    if (!isShort && (recovery.isServing() || recovery.countedFunds() == null)) {
      return false;
    }
    log.warn("an operator has given up the funds that these books lack");
    if (isShort) {
      requireNonNull(rollCall).waive();
    }
    return true;
  }

  /** Whether halted books may give up what they lack. */
  public boolean mayAcceptLoss() {
    return keeper == null || (lastLook != null && lastLook.obstacle() == null);
  }

  public void receive(KeeperFrame.Reply reply, long nowMillis) {
    Feed feed = runs.feed();
    if (feed != null) {
      feed.receive(reply, nowMillis);
    } else if (lastLook != null) {
      lastLook.receive(reply);
    }
  }

  public void receive(PeerMessage.Report report, long nowMillis) {
    Feed feed = runs.feed();
    if (feed != null) {
      feed.receive(report, nowMillis);
    }
  }

  /** Runs {@code done} once it is known that no other machines had taken over before this call. */
  public void confirm(Runnable done) {
    if (start.isKept()) {
      fence.await(done);
      stepFence(steppedMillis);
    } else {
      done.run();
    }
  }

  private void stepFence(long nowMillis) {
    Feed feed = runs.feedOfCover();
    if (!fence.isAwaited()
        || !start.isStarted()
        || !protection.isInForce()
        || runs.mustTurn()
        || !answersForItself()) {
      return;
    }
    if (protection.isCovered()) {
      if (feed != null) {
        fence.askKeeper(feed);
      }
    } else if (holder == null || !protection.hasTurned() || protection.isWaived()) {
      fence.pass();
    } else if (protection.referee() == null) {
      fence.askDepository(requireNonNull(presence), nowMillis);
    } else if (!log.isPending() && protection.isGranted()) {
      fence.askReferee(holder, protection.tag(), nowMillis);
    }
  }

  /** Books whose start is unproved pass on claims, but tell no child that it is up to date. */
  public boolean answersForItself() {
    return protection.interim() != Protection.Interim.NEIGHBOURS;
  }

  /** Whether answers can leave, or soon will. */
  public boolean isOpen(long nowMillis) {
    return start.isStarted()
        && !isForsaken(nowMillis)
        && !(isUnlodged() && isHolderSilent(nowMillis));
  }

  /** Whether a ledger that was running has a new run, and no referee to grant it. */
  public boolean isStranded(long nowMillis) {
    return recovery.isServing()
        && start.isDone()
        && protection.isCovered()
        && !protection.isInForce()
        && isHolderSilent(nowMillis);
  }

  private boolean isUnlodged() {
    return protection.hasTurned()
        && !protection.isLodged()
        && !protection.isWaived()
        && protection.interim() != Protection.Interim.EVERYBODY;
  }

  private boolean isHolderSilent(long nowMillis) {
    return holder != null && holder.isSilent(nowMillis);
  }

  private boolean isForsaken(long nowMillis) {
    return presence != null
        && presence.isSilent(nowMillis)
        && (turns.isUncovering() || !isLeased());
  }

  public boolean awaitsReferee() {
    return recovery.isServing()
        && start.isKept()
        && (!start.isStarted()
            || isForsaken(steppedMillis)
            || (isUnlodged() && (!protection.isRenewing() || isHolderSilent(steppedMillis))));
  }

  /** Whether a child's outcomes wait for a bookmark that no parent is there to take. */
  public boolean awaitsWitness() {
    return links.awaitsWitness() && isEveryParentSilent();
  }

  public boolean isEveryParentSilent() {
    return bookmarks.isSilent(steppedMillis);
  }

  public KeeperStatus status(long nowMillis) {
    Feed feed = runs.feed();
    KeeperStatus logged = CoverStatus.of(member);
    if (rollCall != null && rollCall.isShort() && logged.state() != State.HALTED) {
      return new KeeperStatus(State.TURNING, 0, Obstacle.FUND_MISSING);
    } else if (recovery.stage() == Recovery.Stage.CONFIRMING && funds.obstacle() != null) {
      return new KeeperStatus(State.TURNING, 0, funds.obstacle());
    }
    boolean isHeldUp = isForsaken(nowMillis) || awaitsWitness();
    boolean silent = isHeldUp || isHolderSilent(nowMillis);
    Obstacle obstacle = runs.obstacle();
    Obstacle why = silent ? Obstacle.REFEREE_SILENT : obstacle;
    long kept = feed == null ? 0 : feed.keptIndex();
    return switch (logged.state()) {
      case NONE, ASKING, LOADING -> logged;
      case HALTED ->
          mayAcceptLoss()
              ? logged
              : new KeeperStatus(
                  State.HALTED, 0, lastLook == null ? Obstacle.KEEPER_SILENT : lastLook.obstacle());
      case TURNING -> new KeeperStatus(State.TURNING, kept, why);
      case UNCOVERED ->
          new KeeperStatus(
              start.isStarted() ? State.UNCOVERED : State.TURNING,
              0,
              obstacle != null && protection.isWaived() ? obstacle : why);
      case COVERED ->
          new KeeperStatus(
              start.isStarted() && kept > 0 ? State.COVERED : State.TURNING,
              kept,
              isHeldUp ? why : obstacle);
    };
  }

  /** Whether the keeper has been sent that entry, and its answer is all that the gate lacks. */
  public boolean awaitsKeeper(long index) {
    Feed feed = runs.feed();
    return feed != null && !feed.isOver() && feed.keptIndex() == index - 1;
  }

  /** How long the keeper last took to answer, if anybody waits for it. */
  public long keeperTripMillis() {
    Feed feed = runs.feedOfCover();
    return feed != null ? feed.tripMillis() : 0;
  }
}
