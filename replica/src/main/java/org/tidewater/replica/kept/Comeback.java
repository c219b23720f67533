package org.tidewater.replica.kept;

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
import org.tidewater.replica.start.Evidence;
import org.tidewater.replica.store.DiskShelf;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.KeptRun;
import org.tidewater.replica.wire.LinkFrame;

/** A starting replica's dealings with its keeper: it asks, closes and loads, and judges nothing. */
public final class Comeback {
  private static final int RETRY_MILLIS = 100;
  private static final int PATIENCE_MILLIS = 1_000;

  /** It goes on asking a keeper that has answered, which may yet be given another disk. */
  private static final int REPEAT_MILLIS = 1_000;

  private static final int RELOAD_MILLIS = 5_000;
  private static final long NEVER = Long.MAX_VALUE;

  /** The replica that is starting. */
  public interface Replica {
    Position applied();

    /** Sends this to each replica of the neighbour that holds its tag. */
    void askReferee(LinkFrame.Swap glance);

    /** Whether its own log is the best, and no turn has followed it. The tag is the referee's. */
    boolean hasLastTurn(@Nullable CoverTag held);

    /** Whether its own log is the best, and yet lacks the referee's tag. */
    boolean lacks(CoverTag held);

    /** The lost history may have used any term, so the next is far beyond this one. */
    void willLoad(int term);

    boolean isForkedFrom(Position position, Lineage lineage);

    void install(LedgerImage image, Runnable done);

    /** Returns false if it has committed another entry in the place of one. */
    boolean absorb(EntryRun entries, long committed);

    /** It has applied an entry that the run lacks. */
    void forked();
  }

  private final LedgerName ledger;
  private final KeeperLine line;
  private final Replica replica;
  private final DiskShelf shelf;
  private final Observer observer;
  private final LinkFrame.Swap glance;

  private boolean needed;
  private long nonce;
  private KeeperFrame.@Nullable Close close;
  private long owedSinceMillis = NEVER;
  private long dueMillis;

  private long neededSinceMillis;
  private KeeperFrame.@Nullable Holdings heard;
  private @Nullable Obstacle unreadable;
  private Position committed = Position.START;
  private @Nullable CoverTag refereeHolds;

  private @Nullable Download download;
  private long damagedUntilMillis;
  private @Nullable Obstacle obstacle;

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

  public Evidence.Keeper evidence(long nowMillis) {
    if (needed && isSilent(nowMillis)) {
      return new Evidence.Keeper.Silent(committed, replica.hasLastTurn(refereeHolds));
    } else if (!needed || heard == null) {
      return new Evidence.Keeper.Awaited(committed);
    }
    return new Evidence.Keeper.Heard(
        committed,
        heard,
        nowMillis < damagedUntilMillis ? Obstacle.DAMAGED_RUN : unreadable,
        refereeHolds == null
            ? neededSinceMillis <= nowMillis - PATIENCE_MILLIS
            : !replica.lacks(refereeHolds));
  }

  private boolean isSilent(long nowMillis) {
    return owedSinceMillis <= nowMillis - PATIENCE_MILLIS;
  }

  /** An answer counts only if it was asked for after the peers had shown the need for it. */
  public void setNeeded(boolean now) {
    if (needed != now) {
      needed = now;
      neededSinceMillis = NEVER;
      owedSinceMillis = NEVER;
      askAfresh();
    }
    if (!needed && download != null && !download.isInstalling()) {
      download = null;
    }
  }

  private void askAfresh() {
    heard = null;
    close = null;
    nonce = line.nonce();
    dueMillis = 0;
  }

  /** Returns when more is due. */
  public long step(long nowMillis) {
    if (download != null) {
      return load(download, nowMillis);
    }
    if (nowMillis >= dueMillis) {
      if (needed) {
        neededSinceMillis = Math.min(neededSinceMillis, nowMillis);
        replica.askReferee(glance);
      }
      owedSinceMillis = Math.min(owedSinceMillis, nowMillis);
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
    } else if (reply instanceof KeeperFrame.Holdings holdings && holdings.nonce() == nonce) {
      KeptRun run = holdings.named();
      unreadable = run == null ? null : line.obstacleTo(run);
      committed =
          run == null || unreadable == Obstacle.WRONG_KEY ? Position.START : run.committed();
      heard = holdings;
      close = null;
      nonce = line.nonce();
      owedSinceMillis = NEVER;
      dueMillis = nowMillis + REPEAT_MILLIS;
    }
  }

  public void close(CoverTag run, boolean takes) {
    if (close == null) {
      close = new KeeperFrame.Close(nonce, run, takes);
      dueMillis = 0;
    }
  }

  public void beginLoading(KeptRun run) {
    if (obstacle != Obstacle.DAMAGED_RUN) {
      obstacle = null;
      observer.notice(
          "%s: its disks lack entry %d, so it loads the keeper's run"
              .formatted(ledger, run.last().index()));
    }
    replica.willLoad(run.term());
    download = new Download(line, replica, shelf, run);
  }

  private long load(Download loading, long nowMillis) {
    KeeperFrame.Lack lack = loading.lack();
    if (lack == null && !loading.isDone()) {
      return loading.step(nowMillis);
    }
    download = null;
    owedSinceMillis = NEVER;
    switch (lack) {
      case null -> {}
      case FORKED -> replica.forked();
      case DAMAGED, TRIMMED -> damagedUntilMillis = nowMillis + RELOAD_MILLIS;
      case GONE -> askAfresh();
    }
    return nowMillis;
  }

  /** Tells the operator why the start waits, or that nothing stands in its way any more. */
  public void report(@Nullable Obstacle why) {
    if (why != null && why != obstacle) {
      observer.warn(
          ledger + ": cannot start, since " + why.text() + "; see docs/operate/disaster.md");
    }
    obstacle = why;
  }

  /** Whether the log is being replaced, so that the replica must not take part yet. */
  public boolean isLoading() {
    return download != null;
  }

  /** Null unless the replica is waiting for it. */
  public @Nullable KeeperStatus status() {
    if (download != null) {
      return new KeeperStatus(KeeperStatus.State.LOADING, download.reachedIndex(), obstacle);
    }
    return needed ? new KeeperStatus(KeeperStatus.State.ASKING, 0, obstacle) : null;
  }
}
