package org.tidewater.replica.cover;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.kept.Feed;
import org.tidewater.replica.kept.KeeperLine;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.start.StartRule;
import org.tidewater.replica.start.Word;
import org.tidewater.replica.wire.KeptRun;
import org.tidewater.replica.wire.LinkFrame;

/**
 * A leader's changes of protection: it chooses the run to feed, and takes each turn to the referee.
 * Every finding takes effect through the log, so a deposed leader's has none.
 */
public final class Turns {
  /** How long a start waits for a new run to be level, before it goes on without. */
  private static final int START_MILLIS = 1_500;

  /** How long a keeper that has failed must stay level before the ledger waits for it again. */
  private static final int PROBATION_MILLIS = 2_000;

  /**
   * An uncovered ledger takes a new tag so often, and its clients wait for the next. The beat must
   * not depend on its work, which the referee would then see.
   */
  private static final int RENEWAL_MILLIS = 200;

  private static final int PRESENCE_MILLIS = 1_000;

  /** It serves clients only so long after a word from its keeper or its referee. */
  public static final int LEASE_MILLIS = 4_000;

  private static final int RETRY_MILLIS = 500;

  /** For so long after a failure, entries stay in memory so that the next run needs no base. */
  private static final int HOLD_MILLIS = 10_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final GroupMember member;
  private final Recovery recovery;
  private final Protection protection;
  private final @Nullable KeeperLine keeper;

  /** The line to whoever holds its tag. One of the next two has it as well. */
  private final @Nullable RefereeLine holder;

  private final @Nullable RefereeLine referee;
  private final @Nullable RootTag rootTag;
  private final @Nullable Presence presence;
  private final @Nullable RollCall rollCall;
  private final List<BookmarkLine> bookmarks;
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

  /** That turn is needless if the keeper takes up the old run first. */
  private boolean mayResume;

  private long renewalMillis;
  private long firstTagMillis = NEVER;
  private boolean vouched;

  /** The last entry that this logged. Nothing more is decided until it is applied. */
  private long loggedIndex;

  /** Why it has proposed to halt. A deposed leader does that too, so only the commit is news. */
  private Protecting.@Nullable Cause halting;

  private final Fence fence;
  private boolean proved;

  /** A leader that may have gone back in time goes through these in order. */
  private enum Start {
    UNTURNED,
    UNGRANTED,
    DONE
  }

  Turns(
      GroupMember member,
      Lines lines,
      Fence fence,
      Proposer proposer,
      boolean mayBeOld,
      RandomGenerator tags,
      Observer observer) {
    this.member = member;
    this.recovery = member.ledger().recovery();
    this.protection = recovery.protection();
    this.keeper = member.keeper();
    this.holder = lines.holder();
    this.referee = protection.referee() == null ? null : holder;
    this.rootTag = referee == null && holder != null ? new RootTag(protection, holder) : null;
    this.presence = lines.presence();
    this.rollCall = lines.rollCall();
    this.bookmarks = lines.bookmarks();
    this.fence = fence;
    this.proposer = proposer;
    this.tags = tags;
    this.observer = observer;
    this.loggedIndex = member.appliedIndex();
    this.start = mayBeOld && isKept() ? Start.UNTURNED : Start.DONE;
  }

  @Nullable Feed feed() {
    return feed;
  }

  @Nullable Obstacle obstacle() {
    return obstacle;
  }

  boolean mustTurn() {
    return turnByMillis != NEVER;
  }

  boolean isKept() {
    return keeper != null || protection.hasTurned();
  }

  /** Whether the ledger may take work. What comes of it may still have to wait at the gate. */
  public boolean isStarted() {
    if (protection.interim() == Protection.Interim.NEIGHBOURS) {
      return start != Start.UNTURNED && isRefereeUnheard();
    } else if (start == Start.DONE) {
      return !isKept() || !protection.isAdrift() || protection.isWaived();
    }
    // Books that were never covered have promised nothing, so claims go on without the referee.
    return !protection.hasTurned() && isRefereeUnheard();
  }

  /** While the log says so, the books start no new work. */
  private boolean isRefereeUnheard() {
    LedgerName name = protection.referee();
    return name != null && recovery.isUnheard(name);
  }

  boolean isUncovered() {
    return protection.hasTurned() && !protection.isCovered();
  }

  long heardMillis() {
    return Math.max(
        presence == null ? Long.MIN_VALUE : presence.heardMillis(),
        feed == null ? Long.MIN_VALUE : feed.openMillis());
  }

  /** Whether the log shows any later leader what is still to be done for this start. */
  public boolean isOnRecord() {
    return start == Start.DONE || (start == Start.UNGRANTED && !isLogging());
  }

  /** Whether the keeper and the referee have shown that this start has lost nothing. */
  public boolean isProved() {
    return proved && start == Start.DONE;
  }

  boolean isLogging() {
    return member.appliedIndex() < loggedIndex;
  }

  private void log(Command.Recovering command) {
    loggedIndex = proposer.propose(command);
  }

  /** While the ledger does not serve. */
  void rest(long nowMillis) {
    if (halting != null && halting == protection.haltedBy()) {
      String why = CoverStatus.obstacleOf(halting).text();
      warn("halts, since " + why + "; see docs/operate/disaster.md");
    }
    halting = null;
    dropFeed(nowMillis);
    member.raft().holdAfter(NEVER);
  }

  /** Decides what is due, and returns when more will be. */
  long step(long nowMillis) {
    if (!isLogging()) {
      decide(nowMillis);
    }
    if (rootTag != null && start == Start.DONE && !isLogging()) {
      rootTag.offer(nowMillis);
    }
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
          protection.isCovered() && holder != null ? holder.staleMillis() : renewalMillis
        }) {
      due = timer > nowMillis ? Math.min(due, timer) : due;
    }
    return due;
  }

  /** Sends the keeper what has been proposed. Returns when more is due. */
  public long flush(long nowMillis) {
    long due = holder == null || !recovery.isServing() ? NEVER : holder.step(nowMillis);
    due = presence == null ? due : Math.min(due, presence.step(nowMillis));
    due = rollCall == null ? due : Math.min(due, rollCall.step(nowMillis));
    if (feed == null || feed.isOver()) {
      return due;
    }
    due = Math.min(due, feed.step(nowMillis));
    return feed.isOver() ? nowMillis : due;
  }

  boolean isFeedingItsCover(Feed current) {
    return current.run().equals(protection.run());
  }

  private void decide(long nowMillis) {
    if (start == Start.UNGRANTED && (protection.isGranted() || protection.isWaived())) {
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
      mayResume = false;
      turnBy(nowMillis + START_MILLIS);
    }
    if (feed != null && feed.stage() == Feed.Stage.OUTDATED) {
      halt(Protecting.Cause.OUTDATED);
      return;
    }
    reviewFeed(nowMillis);
    boolean beat = nowMillis >= renewalMillis;
    renewalMillis = lastBeat(nowMillis, RENEWAL_MILLIS) + RENEWAL_MILLIS;
    if (start == Start.DONE) {
      firstTagMillis = Math.min(firstTagMillis, nowMillis + START_MILLIS);
    }
    if (presence != null && isUncovered()) {
      var _ = presence.isHeardSince(lastBeat(nowMillis, PRESENCE_MILLIS), nowMillis);
    }
    if (turnByMillis != NEVER) {
      turnWhenReady(nowMillis);
    } else if (vouched) {
      vouched = false;
      proved = false;
      log(new Protecting.Waived());
    } else if (beat && isRenewable(nowMillis)) {
      log(new Protecting.Renewal(newTag()));
      dropQuestions();
      fence.awaitRenewal();
    } else if (!protection.isGranted() && referee != null && !referee.isAsking()) {
      referee.ask(protection.granted(), protection.tag(), nowMillis);
    } else if (!protection.isInForce() && isRefereeUnheard()) {
      startWithoutReferee(nowMillis);
    } else if (!protection.isCovered() && protection.isInForce() && start == Start.DONE) {
      coverWhenReady(nowMillis);
    } else if (referee != null && owesCount()) {
      countFunds(referee, nowMillis);
    } else if (holder != null && protection.isLodged() && start == Start.DONE) {
      renewWhileCovered(holder, nowMillis);
    }
  }

  /**
   * Machines that go back together with their keeper then lack the referee's tag. That is offered
   * only once the keeper has it, or books that came back from a whole run would lack it too.
   */
  private void renewWhileCovered(RefereeLine line, long nowMillis) {
    if (line.isAsking() || feed == null || feed.keptIndex() < loggedIndex) {
      return;
    }
    if (!line.wasHolding(protection.tag())) {
      line.ask(protection.surelyHeld(), protection.tag(), nowMillis);
    } else if (line.isStale(nowMillis)) {
      log(new Protecting.Renewal(newTag()));
    }
  }

  /** Disks that show no sign of a loss pass on claims, under a run. Each link checks itself. */
  private void startWithoutReferee(long nowMillis) {
    if (protection.isReloaded() || protection.isAdrift()) {
      return;
    }
    if (protection.isCovered()) {
      log(new Protecting.Provisional(protection.tag(), false));
    } else if (feed != null && feed.isLevel()) {
      turn(feed.run(), true, nowMillis);
    }
  }

  private static long lastBeat(long nowMillis, int periodMillis) {
    return nowMillis - Math.floorMod(nowMillis, periodMillis);
  }

  private boolean owesCount() {
    return rollCall != null
        && protection.isGranted()
        && start == Start.DONE
        && feed != null
        && feed.keptIndex() > 0
        && !rollCall.uncountedBy(protection.tag()).isEmpty();
  }

  /** A turn that the referee is not there to grant would stop the whole ledger. */
  private void countFunds(RefereeLine line, long nowMillis) {
    if (line.hasJustAnswered(nowMillis)) {
      turnAnew(nowMillis);
    } else if (!line.isAsking()) {
      line.ask(protection.tag(), protection.tag(), nowMillis);
    }
  }

  /** Books that have never turned first give their keeper the time of a start. */
  private boolean isRenewable(long nowMillis) {
    return !protection.isCovered()
        && protection.isLodged()
        && start == Start.DONE
        && (protection.hasTurned() || nowMillis >= firstTagMillis);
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

  public void warnOnceHalted(Protecting.Cause cause) {
    halting = cause == Protecting.Cause.GIVEN_UP ? null : cause;
  }

  void halt(Protecting.Cause cause) {
    halting = cause;
    log(new Protecting.Halted(cause));
    turnByMillis = NEVER;
    start = isKept() ? Start.UNTURNED : Start.DONE;
    endFeed();
    dropQuestions();
  }

  /** Replaces a feed that is over, and begins one where there is none. */
  private void reviewFeed(long nowMillis) {
    boolean resumes = isResuming();
    if (feed != null && feed.isOver()) {
      Feed.Stage end = feed.stage();
      obstacle = end == Feed.Stage.TAKEN ? Obstacle.TAKEN_OVER : feed.obstacle();
      boolean hurried =
          resumes
              ? end == Feed.Stage.SHUT || obstacle == Obstacle.KEEPER_SILENT
              : turnByMillis != NEVER && turnByMillis > nowMillis;
      feedNotBeforeMillis = hurried ? 0 : nowMillis + RETRY_MILLIS;
      dropFeed(nowMillis);
      mayResume = resumes && end == Feed.Stage.FAILED;
      if (end == Feed.Stage.TAKEN && resumes) {
        turnByMillis = NEVER;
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
          isResuming()
              ? Feed.resuming(keeper, member.books(), protection.run())
              : Feed.opening(keeper, member.books(), newTag(), protection.isAdrift());
    }
  }

  private boolean isResuming() {
    return protection.isCovered() && (turnByMillis == NEVER || mayResume);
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
    endFeed();
    fence.askAgain();
    levelSinceMillis = NEVER;
  }

  public void endFeed() {
    if (feed != null) {
      feed.dropUpload();
      feed = null;
    }
  }

  private CoverTag newTag() {
    CoverTag tag = CoverTag.of(tags.nextLong());
    return rollCall == null ? tag : rollCall.stamp(tag);
  }

  private void turnWhenReady(long nowMillis) {
    if (feed != null && !feed.opens() && feed.keptIndex() > 0) {
      turnByMillis = NEVER;
      mayResume = false;
      obstacle = null;
    } else if (feed != null && feed.opens() && feed.isLevel()) {
      turn(feed.run(), true, nowMillis);
    } else if ((nowMillis >= turnByMillis || keeper == null) && mayUncover(nowMillis)) {
      warn("goes on without its keeper" + (obstacle == null ? "" : ", since " + obstacle.text()));
      turn(newTag(), false, nowMillis);
    }
  }

  /** A turn that no referee grants would stop the ledger even after its keeper was back. */
  private boolean mayUncover(long nowMillis) {
    return presence == null
        || !isUncovering()
        || presence.isHeardSince(Math.min(turnByMillis, nowMillis), nowMillis);
  }

  /** Whether it would give up its keeper, and needs a neighbour's word first. */
  boolean isUncovering() {
    return turnByMillis != NEVER
        && protection.isCovered()
        && (referee == null
            || (start == Start.DONE && protection.isGranted())
            || protection.interim() != Protection.Interim.NOBODY)
        && !vouched;
  }

  public void receive(LinkEnd from, LinkFrame.Time answer) {
    if (presence != null) {
      presence.receive(from, answer);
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
        && protection.wasEverCovered()
        && nowMillis < levelSinceMillis + PROBATION_MILLIS) {
      return;
    }
    if (referee == null || protection.isWaived() || referee.hasJustAnswered(nowMillis)) {
      turn(feed.run(), true, nowMillis);
    } else if (referee.isSilent(nowMillis) && isOtherParentThere(nowMillis)) {
      CoverTag run = feed.run();
      turn(run, true, nowMillis);
      log(new Protecting.Provisional(run, true));
    } else if (!referee.isAsking()) {
      referee.ask(protection.tag(), protection.tag(), nowMillis);
    }
  }

  private boolean isOtherParentThere(long nowMillis) {
    return !recovery.awaitsParent()
        && bookmarks.stream()
            .anyMatch(
                line -> !line.parent().equals(protection.referee()) && !line.isOverdue(nowMillis));
  }

  private void turn(CoverTag tag, boolean covers, long nowMillis) {
    if (start == Start.UNTURNED) {
      KeptRun run = member.admission().reachedRun();
      proved =
          referee != null
              && run != null
              && run.status() == KeptRun.Status.CLOSED
              && run.tag().equals(protection.run());
    }
    log(new Protecting.Turn(tag, covers));
    start = start == Start.UNTURNED ? Start.UNGRANTED : start;
    obstacle = covers ? null : obstacle;
    if (feed != null && !feed.opens()) {
      dropFeed(nowMillis);
      feedNotBeforeMillis = nowMillis + RETRY_MILLIS;
    }
    turnByMillis = NEVER;
    mayResume = false;
    levelSinceMillis = NEVER;
    dropQuestions();
  }

  private void dropQuestions() {
    fence.askAgain();
    if (holder != null) {
      holder.drop();
    }
  }

  public void receive(LinkEnd from, LinkFrame.Swapped answer, long nowMillis) {
    if (holder == null
        || (rollCall != null && rollCall.receive(from, answer))
        || !holder.receive(from, answer, nowMillis)) {
      return;
    }
    if (isLogging() || !recovery.isServing()) {
      fence.askAgain();
    } else if (rootTag == null) {
      judge(holder, answer, nowMillis);
    } else {
      switch (rootTag.judge(answer, nowMillis)) {
        case LODGED -> log(new Protecting.Granted(protection.tag()));
        case OUTDATED -> halt(Protecting.Cause.OUTDATED);
        case NOTHING -> {}
      }
    }
  }

  private void judge(RefereeLine referee, LinkFrame.Swapped answer, long nowMillis) {
    Protection.Finding finding = protection.judge(answer.held());
    Word.Weight weight =
        StartRule.weigh(new Word.Tag(finding, protection.isAdrift(), protection.isReloaded()));
    if (weight == Word.Weight.CONFIRMS) {
      isCurrent();
    } else if (weight == Word.Weight.DISPROVES) {
      halt(Protecting.Cause.OUTDATED);
    } else if (!protection.isGranted()) {
      proved &= finding == Protection.Finding.EARLIER;
      referee.ask(answer.held(), protection.tag(), nowMillis);
    } else if (finding != Protection.Finding.EARLIER) {
      fence.askAgain();
      turnAnew(nowMillis);
    }
  }

  private void isCurrent() {
    if (!protection.isGranted()) {
      log(new Protecting.Granted(protection.tag()));
      if (!protection.isInForce()) {
        notice(protection.isCovered() ? "is covered by its keeper" : "is uncovered");
      }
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
    mayResume = false;
    turnBy(nowMillis + Feed.PATIENCE_MILLIS);
  }

  void vouch(boolean awaitsReferee) {
    if (!recovery.isServing()) {
      return;
    }
    if (!protection.hasTurned() && !protection.owesTurn()) {
      start = Start.DONE;
      vouched = isKept();
    } else {
      vouched |= awaitsReferee;
    }
  }

  private void notice(String text) {
    observer.notice(member.ledger().config().name() + ": " + text);
  }

  void warn(String text) {
    observer.warn(member.ledger().config().name() + ": " + text);
  }
}
