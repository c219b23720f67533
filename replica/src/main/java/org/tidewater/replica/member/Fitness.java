package org.tidewater.replica.member;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.replica.answer.Failure;

/**
 * May these books serve? Every answer to a client, and the phase that a replica shows, follows from
 * this one state.
 */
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
      case PROBING, WITH_KEEPER, DISKS_OLD, CATCHING_UP, DIVERGED -> false;
      case PARENT_UNHEARD, SERVING, HALTED, UNCONFIRMED, BEHIND, REBUILDING -> true;
    };
  }

  /** What the log itself says. */
  static Fitness of(Recovery recovery) {
    return switch (recovery.stage()) {
      case SERVING -> recovery.awaitsParent() ? PARENT_UNHEARD : SERVING;
      case FROM_BACKUP, CONFIRMING -> UNCONFIRMED;
      case HALTED -> HALTED;
      case BEHIND -> BEHIND;
      case REBUILDING -> REBUILDING;
    };
  }

  /** The one-way doors. A replica can apply several entries between two looks, and skip states. */
  boolean mayBecome(Fitness next) {
    return switch (this) {
      case PROBING, WITH_KEEPER, DISKS_OLD -> true;
      case CATCHING_UP -> next != PROBING && next != WITH_KEEPER;
      case PARENT_UNHEARD, SERVING, HALTED, UNCONFIRMED, BEHIND, REBUILDING ->
          next.isCaughtUp() || next == CATCHING_UP || next == DIVERGED;

      case DIVERGED -> next == DIVERGED;
    };
  }
}
