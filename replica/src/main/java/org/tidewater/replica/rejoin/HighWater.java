package org.tidewater.replica.rejoin;

import org.tidewater.ledger.operate.Recovery;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.log.LogReplay;
import org.tidewater.replica.log.Position;

/**
 * The last client's batch that a replica has applied, which its process keeps apart from the disk.
 * No neighbour hears of local work, so only this shows that every disk has gone back past some.
 */
public final class HighWater {
  private enum Verdict {
    OPEN,
    REACHED,
    LOST
  }

  private Position mark;
  private Verdict verdict = Verdict.OPEN;

  /** A disk that is empty or restored does not pass for current, and has rules of its own. */
  public HighWater(Position kept, LogReplay recovered) {
    boolean replaced =
        recovered.log().last().equals(Position.START)
            || recovered.ledger().recovery().stage() == Recovery.Stage.FROM_BACKUP;
    mark = replaced ? Position.START : kept;
  }

  public Position mark() {
    return mark;
  }

  /** Whether the group has gone on without that batch. */
  public boolean isLost() {
    return verdict == Verdict.LOST;
  }

  /** Once the replica has caught up. Returns whether it has just found the batch lost. */
  public boolean judge(Position last, Position applied, Lineage lineage) {
    if (verdict != Verdict.OPEN) {
      return false;
    }
    boolean lost = last.index() < mark.index() || Fork.isShownBy(applied, lineage, mark);
    verdict = lost ? Verdict.LOST : Verdict.REACHED;
    return lost;
  }

  public void raiseTo(Position batch) {
    if (verdict == Verdict.REACHED && batch.isAfter(mark)) {
      mark = batch;
    }
  }

  /** An operator's word that the books are to be served as they are. */
  public void waive() {
    mark = Position.START;
    verdict = Verdict.REACHED;
  }
}
