package org.tidewater.replica.cover;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.kept.Feed;
import org.tidewater.replica.kept.KeeperLine;
import org.tidewater.replica.member.GroupMember;

/** Chooses the keeper's run that a leader feeds, and says when the loss of one calls for a turn. */
final class RunChoice {
  /** How long a keeper that has failed must stay level before the ledger waits for it again. */
  private static final int PROBATION_MILLIS = 2_000;

  private static final int RETRY_MILLIS = 500;

  /** For so long after a failure, entries stay in memory so that the next run needs no base. */
  private static final int HOLD_MILLIS = 10_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final GroupMember member;
  private final Protection protection;
  private final @Nullable KeeperLine keeper;
  private final Fence fence;
  private final Supplier<CoverTag> tags;

  private @Nullable Feed feed;
  private long feedNotBeforeMillis;
  private long levelSinceMillis = NEVER;
  private long heldUntilMillis = NEVER;
  private @Nullable Obstacle obstacle;

  /** By when a turn must be taken, with a new run if one is level by then. */
  private long turnByMillis = NEVER;

  /** That turn is needless if the keeper takes up the old run first. */
  private boolean mayResume;

  RunChoice(GroupMember member, Fence fence, Supplier<CoverTag> tags) {
    this.member = member;
    this.protection = member.ledger().recovery().protection();
    this.keeper = member.keeper();
    this.fence = fence;
    this.tags = tags;
  }

  @Nullable Feed feed() {
    return feed;
  }

  /** Null unless it is feeding the run that covers the ledger. */
  @Nullable Feed feedOfCover() {
    return feed != null && feed.run().equals(protection.run()) ? feed : null;
  }

  @Nullable Obstacle obstacle() {
    return obstacle;
  }

  boolean mustTurn() {
    return turnByMillis != NEVER;
  }

  long turnByMillis() {
    return turnByMillis;
  }

  private void turnBy(long millis) {
    turnByMillis = Math.min(turnByMillis, millis);
  }

  /** The old run will not do, even if the keeper would take it up. */
  void demandTurnBy(long millis) {
    mayResume = false;
    turnBy(millis);
  }

  void cancelTurn() {
    turnByMillis = NEVER;
  }

  /** No tag is offered twice, so one that will not do takes a new run. */
  void turnAnew(long nowMillis) {
    if (feedOfCover() != null) {
      dropFeed(nowMillis);
    }
    demandTurnBy(nowMillis + Feed.PATIENCE_MILLIS);
  }

  /** Returns whether the keeper has taken up the old run, so that no turn is due. */
  boolean resume() {
    if (feed == null || feed.opens() || feed.keptIndex() <= 0) {
      return false;
    }
    cancelTurn();
    mayResume = false;
    obstacle = null;
    return true;
  }

  void turned(boolean covers, long nowMillis) {
    obstacle = covers ? null : obstacle;
    if (feed != null && !feed.opens()) {
      dropFeed(nowMillis);
      feedNotBeforeMillis = nowMillis + RETRY_MILLIS;
    }
    cancelTurn();
    mayResume = false;
    levelSinceMillis = NEVER;
  }

  /** A run that has been level for long enough to cover the ledger, or null. */
  @Nullable CoverTag steadyRun(long nowMillis) {
    if (feed == null || !feed.isLevel()) {
      levelSinceMillis = NEVER;
      return null;
    }
    levelSinceMillis = Math.min(levelSinceMillis, nowMillis);
    boolean isOnProbation =
        obstacle != null
            && protection.wasEverCovered()
            && nowMillis < levelSinceMillis + PROBATION_MILLIS;
    return isOnProbation ? null : feed.run();
  }

  /** Replaces a feed that is over, and begins one where there is none. */
  void review(Runnable takenOver, long nowMillis) {
    boolean resumes = isResuming();
    if (feed != null && !feed.isOver() && feed.obstacle() != null) {
      obstacle = feed.obstacle();
    } else if (feed != null && feed.isOver()) {
      Feed.Stage end = feed.stage();
      Obstacle why = end == Feed.Stage.TAKEN ? Obstacle.TAKEN_OVER : feed.obstacle();
      // A slow keeper's run is shut once it needs entries that have gone, and it is still slow.
      obstacle = why == null && obstacle == Obstacle.KEEPER_SLOW ? obstacle : why;
      boolean isLate = why == Obstacle.KEEPER_SILENT || why == Obstacle.KEEPER_SLOW;
      boolean hurried =
          resumes ? end == Feed.Stage.SHUT || isLate : mustTurn() && turnByMillis > nowMillis;
      feedNotBeforeMillis = hurried ? 0 : nowMillis + RETRY_MILLIS;
      dropFeed(nowMillis);
      mayResume = resumes && end == Feed.Stage.FAILED;
      if (end == Feed.Stage.TAKEN && resumes) {
        cancelTurn();
        takenOver.run();
      } else if (end == Feed.Stage.SHUT && resumes) {
        turnBy(nowMillis + Feed.PATIENCE_MILLIS);
      } else if (resumes || (end == Feed.Stage.FAILED && !isLate && hurried)) {
        turnBy(nowMillis);
      }
    }
    if (keeper == null && resumes) {
      turnBy(nowMillis);
    } else if (keeper != null && feed == null && nowMillis >= feedNotBeforeMillis) {
      feed =
          isResuming()
              ? Feed.resuming(keeper, member.books(), protection.run())
              : Feed.opening(keeper, member.books(), tags.get(), protection.isAdrift());
    }
  }

  private boolean isResuming() {
    return protection.isCovered() && (!mustTurn() || mayResume);
  }

  void dropFeed(long nowMillis) {
    if (feed != null && feed.found() != null) {
      heldUntilMillis = nowMillis + HOLD_MILLIS;
    }
    endFeed();
    fence.askAgain();
    levelSinceMillis = NEVER;
  }

  void endFeed() {
    if (feed != null) {
      feed.dropUpload();
      feed = null;
    }
  }

  /** While the ledger does not serve. */
  void rest(long nowMillis) {
    dropFeed(nowMillis);
    member.raft().holdAfter(NEVER);
  }

  /** Lets go of entries that no run has come for. Returns when more is due. */
  long step(long nowMillis) {
    if (nowMillis >= heldUntilMillis && (feed == null || feed.stage() == Feed.Stage.SURVEYING)) {
      heldUntilMillis = NEVER;
      member.raft().holdAfter(NEVER);
    }
    long due = NEVER;
    long levelDue = levelSinceMillis == NEVER ? NEVER : levelSinceMillis + PROBATION_MILLIS;
    for (long timer : new long[] {turnByMillis, feedNotBeforeMillis, levelDue}) {
      due = timer > nowMillis ? Math.min(due, timer) : due;
    }
    return due;
  }
}
