package org.tidewater.replica.cover;

import org.tidewater.ledger.operate.Protection;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.wire.KeptRun;

/**
 * How far a leader that may have gone back in time is with showing that its books are the latest.
 */
public final class StartProof {
  /** It goes through these in order. */
  private enum Stage {
    UNTURNED,
    UNGRANTED,
    DONE
  }

  private final GroupMember member;
  private final Recovery recovery;
  private final Protection protection;
  private final TurnLog log;
  private Stage stage;
  private boolean proved;

  StartProof(GroupMember member, TurnLog log, boolean mayBeOld) {
    this.member = member;
    this.recovery = member.ledger().recovery();
    this.protection = recovery.protection();
    this.log = log;
    this.stage = mayBeOld && isKept() ? Stage.UNTURNED : Stage.DONE;
  }

  boolean isKept() {
    return member.keeper() != null || protection.hasTurned();
  }

  /** Whether the ledger may take work. What comes of it may still have to wait at the gate. */
  public boolean isStarted() {
    if (protection.interim() == Protection.Interim.NEIGHBOURS) {
      return !isUnturned() && isRefereeUnheard();
    } else if (isDone()) {
      return !isKept() || !protection.isAdrift() || protection.isWaived();
    }
    // Books that were never covered have promised nothing, so claims go on without the referee.
    return !protection.hasTurned() && isRefereeUnheard();
  }

  /** While the log says so, the books start no new work. */
  boolean isRefereeUnheard() {
    LedgerName name = protection.referee();
    return name != null && recovery.isUnheard(name);
  }

  /** Whether the log shows any later leader what is still to be done for this start. */
  public boolean isOnRecord() {
    return isDone() || (stage == Stage.UNGRANTED && !log.isPending());
  }

  /** Whether the keeper and the referee have shown that this start has lost nothing. */
  public boolean isProved() {
    return proved && isDone();
  }

  boolean isUnturned() {
    return stage == Stage.UNTURNED;
  }

  boolean isDone() {
    return stage == Stage.DONE;
  }

  /** Books that were never kept take no turn, not even one that they owe since a loss. */
  void beginAgain() {
    stage = isKept() ? Stage.UNTURNED : Stage.DONE;
  }

  /** Just before a turn is logged. */
  void turning() {
    if (isUnturned()) {
      KeptRun run = member.admission().reachedRun();
      proved =
          protection.referee() != null
              && run != null
              && run.status() == KeptRun.Status.CLOSED
              && run.tag().equals(protection.run());
      stage = Stage.UNGRANTED;
    }
  }

  void endIfGranted() {
    if (stage == Stage.UNGRANTED && (protection.isGranted() || protection.isWaived())) {
      end();
    }
  }

  void end() {
    stage = Stage.DONE;
  }

  /** The grant, if it comes, will not show that no turn followed the run. */
  void dropProof() {
    proved = false;
  }
}
