package org.tidewater.ledger.corporate;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.view.ActionView.Wait;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Loss;
import org.tidewater.protocol.value.ActionStage;
import org.tidewater.protocol.value.LedgerName;

/**
 * Says whether the positions that these books show can be paid by. A payout is worked out from them
 * alone, so books that have gone back simply pay again, once they are sure of them.
 */
record Certainty(Context context, Book book, Rebuild rebuild, Notices notices, Till till) {
  /** Why this ledger's own accounts must wait, or null. */
  @Nullable Wait ofAccounts(Distribution one) {
    if (rebuild.mayLackLegOf(null, one.terms().security())) {
      return Wait.SUSPENSE;
    } else if (!addsUp(one)) {
      return Wait.CORRECTION;
    }
    boolean isDoubted = one.doubt != Distribution.Doubt.NONE || lacksAWitness(one, null);
    return isDoubted && !one.isConfirmed && (isInstitution() || ownPosition(one) != 0)
        ? Wait.CONFIRMATION
        : null;
  }

  /** Why this child must wait, or null. */
  @Nullable Wait ofChild(Distribution one, Link child) {
    long position = one.positions().of(book.omnibusOf(child.neighbour()));
    if (child.state() != Link.State.OPEN || (position != 0 && !notices.hasTold(child))) {
      return Wait.CHILD;
    } else if (rebuild.mayLackLegOf(child.neighbour(), one.terms().security())) {
      return Wait.SUSPENSE;
    } else if (!one.isConfirmed
        && (one.doubt == Distribution.Doubt.SETTLEMENTS || lacksAWitness(one, child.neighbour()))) {
      return Wait.CONFIRMATION;
    } else if (position < 0 || one.terms().proceedsOf(position) > till.left(one)) {
      return Wait.CORRECTION;
    }
    // A fund's position follows from internal trades, which may be lost as moves are.
    return isInstitution() && one.pass == Distribution.Pass.TO_COME ? ofAccounts(one) : null;
  }

  private boolean addsUp(Distribution one) {
    return !one.positions().hasNegative()
        && (context.config().role().isRoot()
            ? one.terms().proceedsOf(one.positions().sum()) >= one.paid
            : one.positions().sum() == one.toldPosition);
  }

  private boolean lacksAWitness(Distribution one, @Nullable LedgerName child) {
    return one.terms().recordMillis() <= rebuild.lostUntilMillis()
        && rebuild.mayLackLegWithAnAbsentChild(child);
  }

  long ownPosition(Distribution one) {
    long position = one.positions().sum();
    for (Link child : notices.children()) {
      position -= one.positions().of(book.omnibusOf(child.neighbour()));
    }
    return position;
  }

  private boolean isInstitution() {
    return context.config().role() == Role.INSTITUTION;
  }

  /**
   * Moves from before the record time may be lost if the lost span began before it, and the desks
   * had not entered them again by then.
   */
  void reviewLoss(Distribution one) {
    Loss loss = context.loss();
    long recordMillis = one.terms().recordMillis();
    boolean isUnmended = context.isRaised(Alarm.REBUILT) || context.isRaised(Alarm.RESTORED);
    if (loss.epoch() != 0
        && one.stage() != ActionStage.ANNOUNCED
        && loss.fromMillis() <= recordMillis
        && (recordMillis <= loss.untilMillis() || isUnmended)) {
      one.doubt(Distribution.Doubt.MOVES);
    }
  }
}
