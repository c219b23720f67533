package org.tidewater.replica.kept;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.store.DiskShelf;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.KeptRun;
import org.tidewater.replica.wire.KeptRun.Status;
import org.tidewater.replica.wire.LinkFrame;

/**
 * What a starting replica does when its peers cannot vouch for its disk. It closes the keeper's
 * last run, so that nothing more can leave the ledger under it, and takes from it whatever the
 * group's disks lack. The first leader's turn then asks the referee whether that run was the last.
 */
public final class Comeback {
  private static final int RETRY_MILLIS = 100;

  /** Books that were not covered may go on without an answer, unless they show to be old. */
  private static final int PATIENCE_MILLIS = 1_000;

  private static final int BLOCKED_RETRY_MILLIS = 5_000;
  private static final long NEVER = Long.MAX_VALUE;

  /**
   * What the peers have said of the group's disks.
   *
   * @param best the end of the best log
   * @param run the run that covers that log at its end, or none
   * @param whole whether enough have answered to go on without a proof
   * @param unled whether every replica is starting, so that any leader is of other machines
   * @param heardMillis when the oldest of their answers came
   */
  public record Disks(
      Position best, CoverTag run, boolean whole, boolean unled, long heardMillis) {}

  /** The replica that is starting. */
  public interface Replica {
    Position applied();

    /** Null while it has no need of the keeper, or has yet to hear its peers. */
    @Nullable Disks disks();

    /** Whether every disk is empty, though this machine is not known to be new. */
    boolean isWiped();

    /** Sends this to each replica of the neighbour that holds its tag. */
    void askReferee(LinkFrame.Swap glance);

    /** Whether its own log is the best, and no turn has followed it. The tag is the referee's. */
    boolean hasLastTurn(@Nullable CoverTag held);

    /** The lost history may have used any term, so the next is far beyond this one. */
    void willLoad(int term);

    /** From now on, only answers that a peer gives after this call are heard. */
    void askPeersAfresh();

    boolean isForkedFrom(Position position, Lineage lineage);

    void install(LedgerImage image, Runnable done);

    /** Returns false if it has committed another entry in the place of one. */
    boolean absorb(EntryRun entries, long committed);

    /** It has applied an entry that the run lacks. */
    void forked();

    /** The keeper has nothing to add, beyond this run if there is one. */
    void settled(@Nullable KeptRun run);
  }

  private enum Stage {
    ASKING,
    LOADING,
    DONE
  }

  private final LedgerName ledger;
  private final KeeperLine line;
  private final Replica replica;
  private final DiskShelf shelf;
  private final Observer observer;
  private Stage stage = Stage.ASKING;
  private long nonce;
  private long askedSinceMillis = NEVER;
  private long dueMillis;
  private boolean answered;
  private KeeperFrame.@Nullable Close close;
  private @Nullable KeptRun reached;
  private @Nullable Download download;
  private @Nullable Obstacle obstacle;
  private Position committed = Position.START;
  private CoverTag seenRun = CoverTag.NONE;
  private long seenMillis;
  private final LinkFrame.Swap glance;
  private @Nullable CoverTag refereeHolds;

  public Comeback(
      LedgerName ledger, KeeperLine line, Replica replica, DiskShelf shelf, Observer observer) {
    this.ledger = ledger;
    this.line = line;
    this.replica = replica;
    this.shelf = shelf;
    this.observer = observer;
    this.nonce = line.nonce();
    this.glance = LinkFrame.Swap.glance(line.nonce());
  }

  /** Returns when more is due. */
  public long step(long nowMillis) {
    Disks disks = stage == Stage.DONE ? null : replica.disks();
    if (download != null && (disks != null || download.isInstalling() || download.isDone())) {
      return load(download, nowMillis);
    }
    if (disks == null) {
      download = null;
      stage = stage == Stage.DONE ? stage : Stage.ASKING;
      askedSinceMillis = NEVER;
      close = null;
      return stage == Stage.DONE || answered ? NEVER : ask(nowMillis);
    }
    if (askedSinceMillis == NEVER) {
      askedSinceMillis = nowMillis;
      answered = false;
      nonce = line.nonce();
      dueMillis = 0;
    }
    boolean uncovered = disks.whole() && disks.run().equals(CoverTag.NONE) && !replica.isWiped();
    if (uncovered && !answered && nowMillis >= dueMillis && nowMillis > askedSinceMillis) {
      replica.askReferee(glance);
    }
    if (!answered && nowMillis >= askedSinceMillis + PATIENCE_MILLIS) {
      // An election would put entries in the places of the keeper's, which could then not be
      // loaded.
      if (uncovered && (!disks.unled() || replica.hasLastTurn(refereeHolds))) {
        settle(null);
        return nowMillis;
      }
      block(Obstacle.KEEPER_SILENT);
    }
    return ask(nowMillis);
  }

  private long ask(long nowMillis) {
    if (nowMillis >= dueMillis) {
      dueMillis = nowMillis + RETRY_MILLIS;
      line.send(close != null ? close : new KeeperFrame.Survey(nonce));
    }
    return dueMillis;
  }

  public void receive(LinkFrame.Swapped answer) {
    refereeHolds = answer.nonce() == glance.nonce() ? answer.held() : refereeHolds;
  }

  public void receive(KeeperFrame.Reply reply, long nowMillis) {
    if (download != null && reply instanceof KeeperFrame.Found found) {
      download.receive(found);
    } else if (stage == Stage.ASKING
        && reply instanceof KeeperFrame.Holdings holdings
        && holdings.nonce() == nonce) {
      Disks disks = replica.disks();
      nonce = line.nonce();
      close = null;
      answered = true;
      dueMillis = nowMillis + BLOCKED_RETRY_MILLIS;
      KeptRun last = holdings.named();
      committed =
          last == null || line.obstacleTo(last) == Obstacle.WRONG_KEY
              ? Position.START
              : last.committed();
      if (disks != null && askedSinceMillis != NEVER) {
        judge(holdings, disks, nowMillis);
      }
    }
  }

  private void judge(KeeperFrame.Holdings holdings, Disks disks, long nowMillis) {
    KeptRun last = holdings.named();
    if (!disks.whole()
        && (last == null
            || !last.tag().equals(disks.run())
            || last.status() == Status.BROKEN
            || last.committed().isAfter(disks.best()))) {
      return; // Nothing proves what the silent peers may hold.
    }
    if (last == null) {
      if (holdings.damaged() && disks.best().equals(Position.START)) {
        block(Obstacle.DAMAGED_RUN);
      } else if (holdings.hasOpenRun()) {
        close(Objects.requireNonNull(holdings.opened()), false);
      } else {
        settle(null);
      }
      return;
    }
    boolean behind = last.committed().isAfter(disks.best());
    Obstacle unreadable = line.obstacleTo(last);
    boolean takes = behind && disks.unled();
    if (unreadable != null && (behind || !disks.whole())) {
      block(unreadable);
    } else if (unreadable != null) {
      settle(null); // As after an upgrade, which keeps all that was committed.
    } else if (takes && !last.taken() && !isHeardSince(last, disks, nowMillis)) {
      dueMillis = nowMillis + RETRY_MILLIS;
    } else if (holdings.hasOpenRun() || (takes && !last.taken())) {
      close(last, takes);
    } else if (last.last().isAfter(disks.best())) {
      beginLoading(last);
    } else {
      settle(last);
    }
  }

  /** The peers may have begun this very run since they last said that they were starting. */
  private boolean isHeardSince(KeptRun run, Disks disks, long nowMillis) {
    if (!run.tag().equals(seenRun)) {
      seenRun = run.tag();
      seenMillis = nowMillis;
      replica.askPeersAfresh();
    }
    return disks.heardMillis() > seenMillis;
  }

  private void close(KeptRun run, boolean takes) {
    close = new KeeperFrame.Close(nonce, run.tag(), takes);
    dueMillis = 0;
  }

  private void beginLoading(KeptRun last) {
    if (obstacle != Obstacle.DAMAGED_RUN) {
      obstacle = null;
      observer.notice(
          ledger
              + ": its disks lack entry "
              + last.last().index()
              + ", so it loads the keeper's run");
    }
    stage = Stage.LOADING;
    replica.willLoad(last.term());
    download = new Download(line, replica, shelf, last);
  }

  private long load(Download loading, long nowMillis) {
    KeeperFrame.Lack lack = loading.lack();
    if (lack == null && !loading.isDone()) {
      return loading.step(nowMillis);
    }
    download = null;
    stage = Stage.ASKING;
    dueMillis = nowMillis + BLOCKED_RETRY_MILLIS;
    switch (lack) {
      case null -> settle(loading.run());
      case FORKED -> replica.forked();
      case DAMAGED, TRIMMED -> block(Obstacle.DAMAGED_RUN);
      case GONE -> dueMillis = nowMillis + RETRY_MILLIS;
    }
    return nowMillis;
  }

  private void settle(@Nullable KeptRun last) {
    stage = Stage.DONE;
    reached = last;
    obstacle = null;
    replica.settled(last);
  }

  private void block(Obstacle why) {
    if (obstacle != why) {
      obstacle = why;
      observer.warn(
          ledger + ": cannot start, since " + why.text() + "; see docs/operate/disaster.md");
    }
  }

  /** Whether the keeper has shown that this log lacks committed entries. */
  public boolean provesOld(Position best) {
    return committed.isAfter(best) || download != null;
  }

  /** The replica has its vote by other means, or an operator's word stands in for the keeper's. */
  public void end() {
    stage = Stage.DONE;
  }

  /** Whether the log is being replaced, so that the replica must not take part yet. */
  public boolean isLoading() {
    return download != null;
  }

  /** The run that this start closed, and whose end the best log then reached; or null. */
  public @Nullable KeptRun reached() {
    return reached;
  }

  /** Null unless the replica is waiting for it. */
  public @Nullable KeeperStatus status() {
    if (download != null) {
      return new KeeperStatus(KeeperStatus.State.LOADING, download.reachedIndex(), obstacle);
    }
    return askedSinceMillis == NEVER || stage == Stage.DONE
        ? null
        : new KeeperStatus(KeeperStatus.State.ASKING, 0, obstacle);
  }
}
