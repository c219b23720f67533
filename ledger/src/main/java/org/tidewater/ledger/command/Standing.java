package org.tidewater.ledger.command;

import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Tree;

/**
 * What an open instruction waits for, and its controls as they are now.
 *
 * @param held true from the hold on, though an attempt that already holds a lock may still settle
 * @param legToCome once one leg of a trade is booked, the tree of the other
 * @param pausedUntilMillis when its pause ends, or 0 if it is in none
 * @param shortfall only in a read of the whole order, since finding it visits every account
 */
public record Standing(
    Cause cause,
    boolean held,
    Revision holdRevision,
    int priority,
    Revision priorityRevision,
    @Nullable Tree legToCome,
    long pausedUntilMillis,
    @Nullable Shortfall shortfall,
    @Nullable Schedule schedule) {
  public Standing(
      Cause cause,
      boolean held,
      Revision holdRevision,
      int priority,
      Revision priorityRevision,
      @Nullable Tree legToCome,
      long pausedUntilMillis) {
    this(
        cause,
        held,
        holdRevision,
        priority,
        priorityRevision,
        legToCome,
        pausedUntilMillis,
        null,
        null);
  }

  Standing with(@Nullable Shortfall found) {
    return new Standing(
        cause,
        held,
        holdRevision,
        priority,
        priorityRevision,
        legToCome,
        pausedUntilMillis,
        found,
        schedule);
  }

  public Standing on(@Nullable Schedule days) {
    return days == null
        ? this
        : new Standing(
            cause,
            held,
            holdRevision,
            priority,
            priorityRevision,
            legToCome,
            pausedUntilMillis,
            shortfall,
            days);
  }

  /** Only this side's reasons have names. Why the other side is late is not known here. */
  public enum Cause {
    OWN_SECURITIES,
    OWN_CASH,
    HOLD,
    /** Its only hold is the one that a second person's approval lifts. */
    APPROVAL,
    SETTLEMENT_DATE,
    OTHER_SIDE,
    /** It was short and is now funded, and must not show by which credit. */
    PAUSE,
    NETWORK,
    /** It may have settled in books that were lost, and will end once that is known. */
    REBUILD,
    /** A settlement in books that were lost fits it, and may be another's. It waits for a claim. */
    UNCLAIMED,
    /** A second person has rejected it, and it is open only until its counterparty cancels too. */
    REJECTED,
    /** It waits for approval, and has a hold of its client's that outlasts that. */
    APPROVAL_AND_HOLD,
    /** It is held, and cannot be released while its counterparty has no card. */
    NO_CARD,
    /** It is a part of a block whose other parts have not all come. */
    POOL
  }
}
