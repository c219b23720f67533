package org.tidewater.replica.cover;

import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.kept.Feed;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.start.StartRule;
import org.tidewater.replica.start.Word;
import org.tidewater.replica.wire.LinkFrame;

/**
 * A leader's changes of protection: it takes each turn and each new tag to the referee. Every
 * finding takes effect through the log, so a deposed leader's has none.
 */
public final class Turns {
  /** How long a start waits for a new run to be level, before it goes on without. */
  private static final int START_MILLIS = 1_500;

  /**
   * An uncovered ledger's clients wait for its next tag, which it takes on its bookmarks' beat. It
   * leaves out any beat that follows sooner than this, since each tag costs three entries.
   */
  private static final int RENEWAL_GAP_MILLIS = 30;

  private static final int PRESENCE_MILLIS = 1_000;

  /** It serves clients only so long after a word from its keeper or its referee. */
  public static final int LEASE_MILLIS = 4_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final GroupMember member;
  private final Recovery recovery;
  private final Protection protection;

  /** The line to whoever holds its tag. One of the next two has it as well. */
  private final @Nullable RefereeLine holder;

  private final @Nullable RefereeLine referee;
  private final @Nullable RootTag rootTag;
  private final @Nullable Presence presence;
  private final @Nullable RollCall rollCall;
  private final List<BookmarkLine> bookmarks;
  private final RandomGenerator tags;
  private final Fence fence;
  private final TurnLog log;
  private final RunChoice runs;
  private final StartProof start;

  private long renewalMillis;
  private long firstTagMillis = NEVER;
  private boolean vouched;

  Turns(
      GroupMember member,
      Lines lines,
      Fence fence,
      TurnLog log,
      StartProof start,
      RandomGenerator tags) {
    this.member = member;
    this.recovery = member.ledger().recovery();
    this.protection = recovery.protection();
    this.holder = lines.holder();
    this.referee = protection.referee() == null ? null : holder;
    this.rootTag = referee == null && holder != null ? new RootTag(protection, holder) : null;
    this.presence = lines.presence();
    this.rollCall = lines.rollCall();
    this.bookmarks = lines.bookmarks();
    this.fence = fence;
    this.tags = tags;
    this.log = log;
    this.start = start;
    this.runs = new RunChoice(member, fence, this::newTag);
  }

  RunChoice runs() {
    return runs;
  }

  boolean isUncovered() {
    return protection.hasTurned() && !protection.isCovered();
  }

  /** Decides what is due, and returns when more will be. */
  long step(LongUnaryOperator beatAfter, boolean mayLog, long nowMillis) {
    if (mayLog && !log.isPending()) {
      boolean beat = nowMillis >= renewalMillis;
      renewalMillis = beat ? beatAfter.applyAsLong(nowMillis + RENEWAL_GAP_MILLIS) : renewalMillis;
      decide(beat, nowMillis);
    }
    if (rootTag != null && start.isDone() && !log.isPending()) {
      rootTag.offer(nowMillis);
    }
    long tagDue = protection.isCovered() && holder != null ? holder.staleMillis() : renewalMillis;
    return Math.min(runs.step(nowMillis), tagDue > nowMillis ? tagDue : NEVER);
  }

  private void reviewStart(long nowMillis) {
    start.endIfGranted();
    if (start.isUnturned() && member.raft().isMajorityAssured() && !protection.owesTurn()) {
      start.end(); // A majority has stayed up after all.
      runs.cancelTurn();
      runs.dropFeed(nowMillis);
    }
    if (start.isUnturned() && !protection.hasTurned() && !protection.owesTurn()) {
      checkFirstTag(nowMillis);
    } else if (start.isUnturned() || protection.owesTurn()) {
      start.beginAgain();
      runs.demandTurnBy(nowMillis + START_MILLIS);
    }
  }

  private void decide(boolean beat, long nowMillis) {
    reviewStart(nowMillis);
    Feed feed = runs.feed();
    if (feed != null && feed.stage() == Feed.Stage.OUTDATED) {
      halt(Protecting.Cause.OUTDATED);
      return;
    }
    runs.review(() -> giveWay(nowMillis), nowMillis);
    if (start.isDone()) {
      firstTagMillis = Math.min(firstTagMillis, nowMillis + START_MILLIS);
    }
    if (presence != null && isUncovered()) {
      var _ = presence.isHeardSince(lastBeat(nowMillis, PRESENCE_MILLIS), nowMillis);
    }
    if (runs.mustTurn()) {
      turnWhenReady(nowMillis);
    } else if (vouched) {
      vouched = false;
      start.dropProof();
      log.add(new Protecting.Waived());
    } else if (beat && isRenewable(nowMillis)) {
      log.add(new Protecting.Renewal(newTag()));
      dropQuestions();
      fence.awaitRenewal();
    } else if (!protection.isGranted() && referee != null && !referee.isAsking()) {
      referee.ask(protection.granted(), protection.tag(), nowMillis);
    } else if (!protection.isInForce() && start.isRefereeUnheard()) {
      startWithoutReferee(nowMillis);
    } else if (!protection.isCovered() && protection.isInForce() && start.isDone()) {
      coverWhenReady(nowMillis);
    } else if (referee != null && owesCount()) {
      countFunds(referee, nowMillis);
    } else if (holder != null && protection.isLodged() && start.isDone()) {
      renewWhileCovered(holder, nowMillis);
    }
  }

  /**
   * Machines that go back together with their keeper then lack the referee's tag. That is offered
   * only once the keeper has it, or books that came back from a whole run would lack it too.
   */
  private void renewWhileCovered(RefereeLine line, long nowMillis) {
    Feed feed = runs.feed();
    if (line.isAsking() || feed == null || feed.keptIndex() < log.lastIndex()) {
      return;
    }
    if (!line.wasHolding(protection.tag())) {
      line.ask(protection.surelyHeld(), protection.tag(), nowMillis);
    } else if (line.isStale(nowMillis)) {
      log.add(new Protecting.Renewal(newTag()));
    }
  }

  /** Disks that show no sign of a loss pass on claims, under a run. Each link checks itself. */
  private void startWithoutReferee(long nowMillis) {
    if (protection.isReloaded() || protection.isAdrift()) {
      return;
    }
    Feed feed = runs.feed();
    if (protection.isCovered()) {
      log.add(new Protecting.Provisional(protection.tag(), false));
    } else if (feed != null && feed.isLevel()) {
      turn(feed.run(), true, nowMillis);
    }
  }

  private static long lastBeat(long nowMillis, int periodMillis) {
    return nowMillis - Math.floorMod(nowMillis, periodMillis);
  }

  private boolean owesCount() {
    Feed feed = runs.feed();
    return rollCall != null
        && protection.isGranted()
        && start.isDone()
        && feed != null
        && feed.keptIndex() > 0
        && !rollCall.uncountedBy(protection.tag()).isEmpty();
  }

  /** A turn that the referee is not there to grant would stop the whole ledger. */
  private void countFunds(RefereeLine line, long nowMillis) {
    if (line.hasJustAnswered(nowMillis)) {
      runs.turnAnew(nowMillis);
    } else if (!line.isAsking()) {
      line.ask(protection.tag(), protection.tag(), nowMillis);
    }
  }

  /** Books that have never turned first give their keeper the time of a start. */
  private boolean isRenewable(long nowMillis) {
    return !protection.isCovered()
        && protection.isLodged()
        && start.isDone()
        && (protection.hasTurned() || nowMillis >= firstTagMillis);
  }

  /** Books that have never turned need only know that no others have. */
  private void checkFirstTag(long nowMillis) {
    if (referee == null) {
      start.end();
    } else if (!referee.isAsking()) {
      referee.ask(CoverTag.NONE, CoverTag.NONE, nowMillis);
    }
  }

  void halt(Protecting.Cause cause) {
    log.warnOnceHalted(cause);
    log.add(new Protecting.Halted(cause));
    runs.cancelTurn();
    start.beginAgain();
    runs.endFeed();
    dropQuestions();
  }

  /** A turn now would beat the machines that an operator has put in this group's place. */
  private void giveWay(long nowMillis) {
    if (referee != null && !referee.isAsking()) {
      referee.ask(protection.tag(), protection.tag(), nowMillis);
    }
  }

  private CoverTag newTag() {
    CoverTag tag = CoverTag.of(tags.nextLong());
    return rollCall == null ? tag : rollCall.stamp(tag);
  }

  private void turnWhenReady(long nowMillis) {
    if (runs.resume()) {
      return;
    }
    Feed feed = runs.feed();
    if (feed != null && feed.opens() && feed.isLevel()) {
      turn(feed.run(), true, nowMillis);
    } else if ((nowMillis >= runs.turnByMillis() || member.keeper() == null)
        && mayUncover(nowMillis)) {
      Obstacle why = runs.obstacle();
      log.warn("goes on without its keeper" + (why == null ? "" : ", since " + why.text()));
      turn(newTag(), false, nowMillis);
    }
  }

  /** A turn that no referee grants would stop the ledger even after its keeper was back. */
  private boolean mayUncover(long nowMillis) {
    return presence == null
        || !isUncovering()
        || presence.isHeardSince(Math.min(runs.turnByMillis(), nowMillis), nowMillis);
  }

  /** Whether it would give up its keeper, and needs a neighbour's word first. */
  boolean isUncovering() {
    return runs.mustTurn()
        && protection.isCovered()
        && (referee == null
            || (start.isDone() && protection.isGranted())
            || protection.interim() != Protection.Interim.NOBODY)
        && !vouched;
  }

  /** It must not begin to wait for a referee that is away, or a keeper that comes and goes. */
  private void coverWhenReady(long nowMillis) {
    CoverTag run = runs.steadyRun(nowMillis);
    if (run == null) {
      return;
    }
    if (referee == null || protection.isWaived() || referee.hasJustAnswered(nowMillis)) {
      turn(run, true, nowMillis);
    } else if (referee.isSilent(nowMillis) && isOtherParentThere(nowMillis)) {
      turn(run, true, nowMillis);
      log.add(new Protecting.Provisional(run, true));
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
    start.turning();
    log.add(new Protecting.Turn(tag, covers));
    runs.turned(covers, nowMillis);
    dropQuestions();
  }

  private void dropQuestions() {
    fence.askAgain();
    if (holder != null) {
      holder.drop();
    }
  }

  void receive(LinkEnd from, LinkFrame.Swapped answer, long nowMillis) {
    if (holder == null
        || (rollCall != null && rollCall.receive(from, answer))
        || !holder.receive(from, answer, nowMillis)) {
      return;
    }
    if (log.isPending() || !recovery.isServing()) {
      fence.askAgain();
    } else if (rootTag == null) {
      judge(holder, answer, nowMillis);
    } else {
      switch (rootTag.judge(answer, nowMillis)) {
        case LODGED -> log.add(new Protecting.Granted(protection.tag()));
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
      if (finding != Protection.Finding.EARLIER) {
        start.dropProof();
      }
      referee.ask(answer.held(), protection.tag(), nowMillis);
    } else if (finding != Protection.Finding.EARLIER) {
      fence.askAgain();
      runs.turnAnew(nowMillis);
    }
  }

  private void isCurrent() {
    if (!protection.isGranted()) {
      log.add(new Protecting.Granted(protection.tag()));
      if (!protection.isInForce()) {
        log.notice(protection.isCovered() ? "is covered by its keeper" : "is uncovered");
      }
    } else if (!protection.hasTurned() && !protection.owesTurn()) {
      start.end();
    }
    if (!protection.isCovered()) {
      fence.refereeAgrees();
    }
  }

  void vouch(boolean awaitsReferee) {
    if (!recovery.isServing()) {
      return;
    }
    if (!protection.hasTurned() && !protection.owesTurn()) {
      start.end();
      vouched = start.isKept();
    } else {
      vouched |= awaitsReferee;
    }
  }
}
