package org.tidewater.replica.kept;

import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.KeptRun;

/**
 * A halted leader's question to its keeper. An operator must not give up work that the keeper has,
 * as it may if these books started without it.
 */
public final class LastLook {
  private static final int REPEAT_MILLIS = 500;

  private final KeeperLine line;
  private final Protection protection;
  private final Predicate<Position> isApplied;
  private final long nonce;
  private long dueMillis;
  private @Nullable Obstacle obstacle = Obstacle.KEEPER_SILENT;

  public LastLook(KeeperLine line, Protection protection, Predicate<Position> isApplied) {
    this.line = line;
    this.protection = protection;
    this.isApplied = isApplied;
    this.nonce = line.nonce();
  }

  /** Returns when more is due. It keeps asking, since the keeper may be given another disk. */
  public long step(long nowMillis) {
    if (nowMillis >= dueMillis) {
      dueMillis = nowMillis + REPEAT_MILLIS;
      line.send(new KeeperFrame.Survey(nonce));
    }
    return dueMillis;
  }

  public void receive(KeeperFrame.Reply reply) {
    if (reply instanceof KeeperFrame.Holdings holdings && holdings.nonce() == nonce) {
      KeptRun run = holdings.named();
      obstacle =
          run == null || addsNothing(run)
              ? null
              : Objects.requireNonNullElse(line.obstacleTo(run), Obstacle.LATER_RUN);
    }
  }

  private boolean addsNothing(KeptRun run) {
    return protection.wasCoveredBy(run.tag())
        && (protection.isAdrift() || isApplied.test(run.committed()));
  }

  /** Null once the keeper has shown that it has no later books. */
  public @Nullable Obstacle obstacle() {
    return obstacle;
  }
}
