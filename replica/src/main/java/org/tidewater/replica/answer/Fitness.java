package org.tidewater.replica.answer;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.operate.Recovery;

/** May these books serve? Each replica has one answer, which its {@code FitnessMachine} gives. */
public enum Fitness {
  /** Starting, and asking its peers how far the log had got. */
  PROBING(Failure.UNAVAILABLE),
  /**
   * Its peers cannot vouch for the group's disks, so it asks the keeper, and loads what they lack.
   */
  WITH_KEEPER(Failure.UNAVAILABLE),
  /** Every disk lacks an entry that a process remembers, and no keeper has it. */
  DISKS_OLD(Failure.WITHHELD),
  /** It has yet to hold all that a leader has committed, or a peer disputes its books. */
  CATCHING_UP(Failure.UNAVAILABLE),
  /** Writing a peer's snapshot. The old Raft node is left untouched, and then replaced. */
  INSTALLING(Failure.UNAVAILABLE),
  /** The whole group has restarted, and a parent has yet to say that these books are not old. */
  PARENT_UNHEARD(Failure.PARENT_UNHEARD),
  SERVING(null),
  /** The keeper or the referee shows that work may be missing. An operator can give it up. */
  HALTED(Failure.WITHHELD),
  /** Restored with a loss, and waiting for every neighbour to confirm its link. */
  UNCONFIRMED(Failure.WITHHELD),
  /** A neighbour has messages that these books have lost. */
  BEHIND(Failure.WITHHELD),
  /** An operator has given up what only it knew, and it gathers the rest from its neighbours. */
  REBUILDING(Failure.WITHHELD),
  /** Its books are not the group's. */
  DIVERGED(Failure.UNAVAILABLE);

  private final @Nullable Failure refusal;

  Fitness(@Nullable Failure refusal) {
    this.refusal = refusal;
  }

  /** What a client is told, or null if it is served. */
  public @Nullable Failure refusal() {
    return refusal;
  }

  /** Whether the replica holds its group's log, whatever that says of the books. */
  public boolean isCaughtUp() {
    return switch (this) {
      case PROBING, WITH_KEEPER, DISKS_OLD, INSTALLING, CATCHING_UP, DIVERGED -> false;
      case PARENT_UNHEARD, SERVING, HALTED, UNCONFIRMED, BEHIND, REBUILDING -> true;
    };
  }

  /** What a log says of its books, which is all there is to say once a replica has caught up. */
  public static Fitness of(Recovery recovery) {
    return switch (recovery.stage()) {
      case SERVING -> recovery.awaitsParent() ? PARENT_UNHEARD : SERVING;
      case FROM_BACKUP, CONFIRMING -> UNCONFIRMED;
      case HALTED -> HALTED;
      case BEHIND -> BEHIND;
      case REBUILDING -> REBUILDING;
    };
  }

  /** Whether the books may have gone back in time, and so apply nothing but their own recovery. */
  public boolean isWithheld() {
    return isCaughtUp() && refusal == Failure.WITHHELD;
  }
}
