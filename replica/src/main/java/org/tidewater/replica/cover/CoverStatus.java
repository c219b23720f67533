package org.tidewater.replica.cover;

import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.answer.KeeperStatus.State;
import org.tidewater.replica.member.GroupMember;

/** A ledger's protection, as any of its replicas can tell it from the books. */
public final class CoverStatus {
  private CoverStatus() {}

  public static KeeperStatus of(GroupMember member) {
    Protection protection = member.ledger().recovery().protection();
    Protecting.Cause cause = protection.haltedBy();
    if (cause != null) {
      return new KeeperStatus(State.HALTED, 0, obstacleOf(cause));
    } else if (member.keeper() == null && !protection.hasTurned()) {
      return KeeperStatus.NONE;
    } else if (!protection.isInForce() || protection.interim() == Protection.Interim.NEIGHBOURS) {
      return new KeeperStatus(State.TURNING, 0, null);
    }
    return protection.isCovered()
        ? new KeeperStatus(State.COVERED, Math.max(0, member.gate().clearedIndex()), null)
        : new KeeperStatus(State.UNCOVERED, 0, null);
  }

  static Obstacle obstacleOf(Protecting.Cause cause) {
    return switch (cause) {
      case OUTDATED, GIVEN_UP -> Obstacle.OUTDATED;
      case BROKEN_RUN -> Obstacle.BROKEN_RUN;
      case MAJORITY_LOST -> Obstacle.MAJORITY_LOST;
      case NO_REFEREE -> Obstacle.NO_REFEREE;
    };
  }
}
