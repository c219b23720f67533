package org.tidewater.replica.cover;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.answer.KeeperStatus.State;
import org.tidewater.replica.kept.Feed;
import org.tidewater.replica.kept.KeeperLine;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.link.LinkEnds;
import org.tidewater.replica.link.Uplink;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.KeptRun;
import org.tidewater.replica.wire.LinkFrame;

/**
 * A leader's care of its ledger's protection: it feeds the keeper, opens the gate, and takes each
 * turn to the referee. Every finding takes effect through the log, so a deposed leader's has none.
 */
public final class Turns {
  /** How long a start waits for a new run to be level, before it goes on without. */
  private static final int START_MILLIS = 1_500;

  /** How long a keeper that has failed must stay level before the ledger waits for it again. */
  private static final int PROBATION_MILLIS = 2_000;

  private static final int RETRY_MILLIS = 500;

  /** For so long after a failure, entries stay in memory so that the next run needs no base. */
  private static final int HOLD_MILLIS = 10_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final GroupMember member;
  private final Recovery recovery;
  private final Protection protection;
  private final @Nullable KeeperLine keeper;
  private final @Nullable RefereeLine referee;
  private final @Nullable OtherRoot otherRoot;
  private final Proposer proposer;
  private final RandomGenerator tags;
  private final Observer observer;

  /** Until it is known that these books are the latest, they take no work. */
  private Start start;

  private @Nullable Feed feed;
  private long feedNotBeforeMillis;
  private long levelSinceMillis = NEVER;
  private long heldUntilMillis = NEVER;
  private @Nullable Obstacle obstacle;

  /** By when a turn must be taken, with a new run if one is level by then. */
  private long turnByMillis = NEVER;

  /** The last entry that this logged. Nothing more is decided until it is applied. */
  private long loggedIndex;

  private final Fence fence = new Fence();
  private boolean proved;
  private long steppedMillis;

  /** A leader that may have gone back in time goes through these in order. */
  private enum Start {
    UNTURNED,
    UNGRANTED,
    DONE
  }

  /** {@code mayBeOld} says that the whole group may have gone back to old disks. */
  public Turns(
      GroupMember member,
      LinkEnds links,
      Uplink uplink,
      Proposer proposer,
      boolean mayBeOld,
      RandomGenerator tags,
      Observer observer) {
    this.member = member;
    this.recovery = member.ledger().recovery();
    this.protection = recovery.protection();
    this.keeper = member.keeper();
    LedgerName name = protection.referee();
    this.referee = name == null ? null : new RefereeLine(links.to(name), uplink.noncesFor(name));
    LedgerName other = name == null ? member.ledger().config().otherRoot() : null;
    this.otherRoot = other == null ? null : new OtherRoot(links.to(other), uplink.noncesFor(other));
    this.proposer = proposer;
    this.tags = tags;
    this.observer = observer;
    this.start = mayBeOld && isKept() ? Start.UNTURNED : Start.DONE;
  }

  private boolean isKept() {
    return keeper != null || protection.hasTurned();
  }

  /** Whether the ledger may take work. What comes of it may still have to wait at the gate. */
  public boolean isStarted() {
    if (start == Start.DONE) {
      return !isKept() || !protection.isAdrift() || protection.isWaived();
    }
    // Books that were never covered have promised nothing, so claims go on without the referee.
    LedgerName name = protection.referee();
    return !protection.hasTurned() && name != null && recovery.isUnheard(name);
  }

  /** Whether the log shows any later leader what is still to be done for this start. */
  public boolean isOnRecord() {
    return start == Start.DONE || (start == Start.UNGRANTED && !isLogging());
  }

  /** Whether the keeper and the referee have shown that this start has lost nothing. */
  public boolean isProved() {
    return proved && start == Start.DONE;
  }

  private boolean isLogging() {
    return member.appliedIndex() < loggedIndex;
  }

  private void log(Command.Recovering command) {
    loggedIndex = proposer.propose(command);
  }

  public void receive(KeeperFrame.Reply reply, long nowMillis) {
    if (feed != null) {
      feed.receive(reply, nowMillis);
    }
  }

  /** Decides what is due, before the leader proposes its work. Returns when more will be. */
  public long step(long nowMillis) {
    if (!isKept()) {
      return NEVER;
    }
    steppedMillis = nowMillis;
    if (!recovery.isServing()) {
      dropFeed(nowMillis);
      member.raft().holdAfter(NEVER);
      return NEVER;
    }
    if (!isLogging()) {
      decide(nowMillis);
    }
    if (feed != null && isFeedingItsCover(feed) && protection.isInForce()) {
      feed.name();
      member.gate().clear(feed.keptIndex());
    }
    stepFence(nowMillis);
    if (nowMillis >= heldUntilMillis && feed == null) {
      heldUntilMillis = NEVER;
      member.raft().holdAfter(NEVER);
    }
    long due = NEVER;
    long levelDue = levelSinceMillis == NEVER ? NEVER : levelSinceMillis + PROBATION_MILLIS;
    for (long timer :
        new long[] {
          turnByMillis,
          feedNotBeforeMillis,
          levelDue,
          otherRoot == null ? NEVER : otherRoot.dueMillis()
        }) {
      due = timer > nowMillis ? Math.min(due, timer) : due;
    }
    return due;
  }

  /** Sends the keeper what has been proposed. Returns when more is due. */
  public long flush(long nowMillis) {
    long due = referee == null || !recovery.isServing() ? NEVER : referee.step(nowMillis);
    if (feed == null || feed.isOver()) {
      return due;
    }
    due = Math.min(due, feed.step(nowMillis));
    return feed.isOver() ? nowMillis : due;
  }

  private boolean isFeedingItsCover(Feed current) {
    return protection.isCovered() && current.run().equals(protection.tag());
  }

  private void decide(long nowMillis) {
    if (start == Start.UNGRANTED && protection.isInForce()) {
      start = Start.DONE;
    }
    if (start == Start.UNTURNED && member.raft().isMajorityAssured() && !protection.owesTurn()) {
      start = Start.DONE; // A majority has stayed up after all.
      turnByMillis = NEVER;
      dropFeed(nowMillis);
    }
    if (start == Start.UNTURNED && !protection.hasTurned() && !protection.owesTurn()) {
      checkFirstTag(nowMillis);
    } else if (start == Start.UNTURNED || protection.owesTurn()) {
      start = Start.UNTURNED;
      turnBy(nowMillis + START_MILLIS);
    }
    Protecting.Cause cause = whyToHalt();
    if (cause != null) {
      halt(cause);
      return;
    }
    reviewFeed(nowMillis);
    if (turnByMillis != NEVER) {
      turnWhenReady(nowMillis);
    } else if (!protection.isGranted() && referee != null && !referee.isAsking()) {
      referee.ask(protection.granted(), protection.tag(), nowMillis);
    } else if (!protection.isCovered() && protection.isInForce() && start == Start.DONE) {
      coverWhenReady(nowMillis);
    } else if (referee != null && !referee.isAsking() && referee.isStale(nowMillis)) {
      // A referee that was restored has forgotten the tag, and could prove no start until a turn.
      referee.ask(protection.tag(), protection.tag(), nowMillis);
    }
  }

  /** Books that have never turned need only know that no others have. */
  private void checkFirstTag(long nowMillis) {
    if (referee == null) {
      start = Start.DONE;
    } else if (!referee.isAsking()) {
      referee.ask(CoverTag.NONE, CoverTag.NONE, nowMillis);
    }
  }

  private void turnBy(long millis) {
    turnByMillis = Math.min(turnByMillis, millis);
  }

  /** The run that these books came back from, if they did at this start. */
  private @Nullable KeptRun reloadedFrom() {
    KeptRun run = member.reachedRun();
    run = run == null && feed != null ? feed.found() : run;
    return start == Start.UNTURNED
            && !protection.isAdrift()
            && run != null
            && run.taken()
            && run.tag().equals(protection.tag())
        ? run
        : null;
  }

  private Protecting.@Nullable Cause whyToHalt() {
    KeptRun run = reloadedFrom();
    if (feed != null && feed.stage() == Feed.Stage.OUTDATED) {
      return Protecting.Cause.OUTDATED;
    } else if (run != null && run.status() == KeptRun.Status.BROKEN) {
      return Protecting.Cause.BROKEN_RUN;
    }
    return run != null && referee == null ? Protecting.Cause.NO_REFEREE : null;
  }

  private void halt(Protecting.Cause cause) {
    warn(
        "halts, since " + CoverStatus.obstacleOf(cause).text() + "; see docs/runbooks/disaster.md");
    log(new Protecting.Halted(cause));
    turnByMillis = NEVER;
    start = Start.UNTURNED;
    feed = null;
    if (referee != null) {
      referee.drop();
    }
  }

  /** Replaces a feed that is over, and begins one where there is none. */
  private void reviewFeed(long nowMillis) {
    boolean resumes = protection.isCovered() && turnByMillis == NEVER;
    if (feed != null && feed.isOver()) {
      Feed.Stage end = feed.stage();
      obstacle = end == Feed.Stage.TAKEN ? Obstacle.TAKEN_OVER : feed.obstacle();
      boolean hurried =
          resumes ? end == Feed.Stage.SHUT : turnByMillis != NEVER && turnByMillis > nowMillis;
      feedNotBeforeMillis = hurried ? 0 : nowMillis + RETRY_MILLIS;
      dropFeed(nowMillis);
      if (end == Feed.Stage.TAKEN && resumes) {
        giveWay(nowMillis);
      } else if (end == Feed.Stage.SHUT && resumes) {
        turnBy(nowMillis + Feed.PATIENCE_MILLIS);
      } else if (resumes
          || (end == Feed.Stage.FAILED && obstacle != Obstacle.KEEPER_SILENT && hurried)) {
        turnBy(nowMillis);
      }
    }
    if (keeper == null && resumes) {
      turnBy(nowMillis);
    } else if (keeper != null && feed == null && nowMillis >= feedNotBeforeMillis) {
      feed =
          protection.isCovered() && turnByMillis == NEVER
              ? Feed.resuming(keeper, member.books(), protection.tag())
              : Feed.opening(keeper, member.books(), newTag(), protection.isAdrift());
    }
  }

  /** A turn now would beat the machines that an operator has put in this group's place. */
  private void giveWay(long nowMillis) {
    if (referee != null && !referee.isAsking()) {
      referee.ask(protection.tag(), protection.tag(), nowMillis);
    }
  }

  private void dropFeed(long nowMillis) {
    if (feed != null && feed.found() != null) {
      heldUntilMillis = nowMillis + HOLD_MILLIS;
    }
    feed = null;
    fence.askAgain();
    levelSinceMillis = NEVER;
  }

  private CoverTag newTag() {
    return CoverTag.of(tags.nextLong());
  }

  private void turnWhenReady(long nowMillis) {
    if (feed != null && feed.isLevel()) {
      turn(feed.run(), true);
    } else if ((nowMillis >= turnByMillis || keeper == null) && mayUncover(nowMillis)) {
      warn("goes on without its keeper" + (obstacle == null ? "" : ", since " + obstacle.text()));
      turn(newTag(), false);
    }
  }

  private boolean mayUncover(long nowMillis) {
    return otherRoot == null || !protection.isCovered() || otherRoot.hasAnswered(nowMillis);
  }

  public void receive(LinkEnd from, LinkFrame.Time answer) {
    if (otherRoot != null) {
      otherRoot.receive(from, answer);
    }
  }

  /** It must not begin to wait for a referee that is away, or a keeper that comes and goes. */
  private void coverWhenReady(long nowMillis) {
    if (feed == null || !feed.isLevel()) {
      levelSinceMillis = NEVER;
      return;
    }
    levelSinceMillis = Math.min(levelSinceMillis, nowMillis);
    if (obstacle != null
        && protection.hasTurned()
        && nowMillis < levelSinceMillis + PROBATION_MILLIS) {
      return;
    }
    if (referee == null || protection.isWaived() || referee.hasJustAnswered(nowMillis)) {
      turn(feed.run(), true);
    } else if (!referee.isAsking()) {
      referee.ask(protection.tag(), protection.tag(), nowMillis);
    }
  }

  private void turn(CoverTag tag, boolean covers) {
    if (start == Start.UNTURNED) {
      KeptRun run = member.reachedRun();
      proved =
          referee != null
              && run != null
              && run.status() == KeptRun.Status.CLOSED
              && run.tag().equals(protection.tag());
    }
    log(new Protecting.Turn(tag, covers, reloadedFrom() != null));
    start = start == Start.UNTURNED ? Start.UNGRANTED : start;
    obstacle = covers ? null : obstacle;
    if (otherRoot != null) {
      otherRoot.reset();
    }
    turnByMillis = NEVER;
    levelSinceMillis = NEVER;
    fence.askAgain();
    if (referee != null) {
      referee.drop();
    }
  }

  public void receive(LinkEnd from, LinkFrame.Swapped answer, long nowMillis) {
    LinkFrame.Swap asked =
        referee != null && from.link().neighbour().equals(protection.referee())
            ? referee.receive(answer, nowMillis)
            : null;
    if (referee == null || asked == null || isLogging() || !recovery.isServing()) {
      if (asked != null) {
        fence.askAgain();
      }
      return;
    }
    Protection.Finding finding = protection.judge(answer.held());
    if (finding == Protection.Finding.CURRENT) {
      isCurrent();
    } else if (!protection.isAdrift()
        && (finding == Protection.Finding.UNKNOWN
            || (finding == Protection.Finding.FORGOTTEN && protection.isReloaded()))) {
      halt(Protecting.Cause.OUTDATED);
    } else if (protection.isGranted()) {
      fence.askAgain();
      turnAnew(nowMillis);
    } else {
      proved &= finding == Protection.Finding.EARLIER;
      referee.ask(answer.held(), protection.tag(), nowMillis);
    }
  }

  private void isCurrent() {
    if (!protection.isGranted()) {
      log(new Protecting.Granted(protection.tag()));
      notice(protection.isCovered() ? "is covered by its keeper" : "is uncovered");
    } else if (!protection.hasTurned() && !protection.owesTurn()) {
      start = Start.DONE;
    }
    if (!protection.isCovered()) {
      fence.refereeAgrees();
    }
  }

  /** The referee has forgotten this ledger's tag, and no tag is offered twice. */
  private void turnAnew(long nowMillis) {
    if (feed != null && isFeedingItsCover(feed)) {
      dropFeed(nowMillis);
    }
    turnBy(nowMillis + Feed.PATIENCE_MILLIS);
  }

  /** Runs {@code done} once it is known that no other machines had taken over before this call. */
  public void confirm(Runnable done) {
    if (isKept()) {
      fence.await(done);
      stepFence(steppedMillis);
    } else {
      done.run();
    }
  }

  private void stepFence(long nowMillis) {
    if (!fence.isAwaited() || !isStarted() || !protection.isInForce() || turnByMillis != NEVER) {
      return;
    }
    if (protection.isCovered()) {
      if (feed != null && isFeedingItsCover(feed)) {
        fence.askKeeper(feed);
      }
    } else if (referee == null || !protection.hasTurned() || protection.isWaived()) {
      fence.pass();
    } else if (!isLogging()) {
      fence.askReferee(referee, protection.tag(), nowMillis);
    }
  }

  /** Whether answers can leave, or soon will. */
  public boolean isOpen(long nowMillis) {
    if (otherRoot != null && otherRoot.isSilent(nowMillis)) {
      return false;
    }
    return isStarted()
        && (protection.isInForce() || referee == null || !referee.isSilent(nowMillis));
  }

  public boolean awaitsReferee() {
    if (otherRoot != null && otherRoot.isAwaited()) {
      return true;
    }
    return recovery.isServing() && isKept() && !(isStarted() && protection.isInForce());
  }

  /** An operator's word stands in for a referee that is gone. */
  public void vouch() {
    if (otherRoot != null) {
      otherRoot.waive();
    }
    if (!recovery.isServing() || isLogging()) {
      return;
    }
    if (!protection.hasTurned() && !protection.owesTurn()) {
      start = Start.DONE;
    } else if (!protection.isInForce()) {
      proved = false;
      log(new Protecting.Waived());
    }
  }

  public KeeperStatus status(long nowMillis) {
    KeeperStatus logged = CoverStatus.of(member);
    boolean silent = referee != null && referee.isSilent(nowMillis);
    Obstacle why = silent ? Obstacle.REFEREE_SILENT : obstacle;
    long kept = feed == null ? 0 : feed.keptIndex();
    return switch (logged.state()) {
      case NONE, HALTED, ASKING, LOADING -> logged;
      case TURNING -> new KeeperStatus(State.TURNING, kept, why);
      case UNCOVERED ->
          new KeeperStatus(
              isStarted() ? State.UNCOVERED : State.TURNING, 0, obstacle != null ? obstacle : why);
      case COVERED ->
          new KeeperStatus(isStarted() && kept > 0 ? State.COVERED : State.TURNING, kept, obstacle);
    };
  }

  /** How long the keeper last took to answer, if anybody waits for it. */
  public long keeperTripMillis() {
    return feed != null && isFeedingItsCover(feed) ? feed.tripMillis() : 0;
  }

  private void notice(String text) {
    observer.notice(member.ledger().config().name() + ": " + text);
  }

  private void warn(String text) {
    observer.warn(member.ledger().config().name() + ": " + text);
  }
}
