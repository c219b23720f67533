package org.tidewater.ledger.corporate;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.view.ActionView.Wait;
import org.tidewater.protocol.value.ActionStage;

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
    return isUnconfirmed(one) ? Wait.CONFIRMATION : null;
  }

  /** Whether its positions are fixed, lack the proof that {@link Watch} gives, and may matter. */
  boolean isUnconfirmed(Distribution one) {
    if (one.stage() == ActionStage.ANNOUNCED
        || one.hasEnded()
        || one.isConfirmed
        || one.pass != Distribution.Pass.TO_COME) {
      return false;
    }
    return one.doubtsSettlements()
        || ((one.doubt != Distribution.Doubt.NONE || rebuild.mayLackLegWithAnAbsentChild(null))
            && (isInstitution() || ownPosition(one) != 0));
  }

  /** Whether an account that shows no position may yet turn out to have had one. */
  boolean mayHideAPosition(Distribution one) {
    return isUnconfirmed(one)
        || context.nowMillis() <= one.terms().recordMillis()
        || rebuild.mayLackLegOf(null, one.terms().security())
        || (one.toldPosition != Distribution.UNTOLD && !addsUp(one));
  }

  /** Why this child must wait, or null. */
  @Nullable Wait ofChild(Distribution one, Link child) {
    long position = one.positions().of(book.omnibusOf(child.neighbour()));
    if (position == 0 && rebuild.isGone(child.neighbour())) {
      return one.doubtsSettlements()
          ? Wait.CONFIRMATION
          : isWronglyConfirmed(one) ? Wait.CORRECTION : null;
    } else if (!isReached(child, position) && !(one.isConfirmed && mayBePaidUnheard(child))) {
      return Wait.CHILD;
    } else if (rebuild.mayLackLegOf(child.neighbour(), one.terms().security())) {
      return Wait.SUSPENSE;
    } else if (one.doubtsSettlements()
        || (!one.isConfirmed && rebuild.mayLackLegWithAnAbsentChild(child.neighbour()))) {
      return Wait.CONFIRMATION;
    } else if (position < 0
        || one.terms().proceedsOf(position) > till.left(one)
        || isWronglyConfirmed(one)) {
      return Wait.CORRECTION;
    }
    // A fund's position follows from internal trades, which may be lost as moves are.
    return isInstitution() && one.pass == Distribution.Pass.TO_COME ? ofAccounts(one) : null;
  }

  /** Nothing says which position is wrong, and a child that has been told cannot be corrected. */
  private boolean isWronglyConfirmed(Distribution one) {
    return one.isConfirmed && !addsUp(one);
  }

  private boolean isReached(Link child, long position) {
    return child.state() == Link.State.OPEN && (position == 0 || notices.hasTold(child));
  }

  /**
   * A custodian's parent has witnessed all that its child settled. If that child returns, it is
   * sent every PROCEEDS as its link opens.
   */
  private boolean mayBePaidUnheard(Link child) {
    return context.config().role().isHub() && rebuild.isAbsent(child.neighbour());
  }

  /** Whether a confirmation would let it credit a child that a rebuild has gone on without. */
  boolean awaitsUnheardChild(Distribution one) {
    return notices.children().stream()
        .anyMatch(child -> mayBePaidUnheard(child) && !one.hasPaid(child.neighbour()));
  }

  private boolean addsUp(Distribution one) {
    return !one.positions().hasNegative()
        && (context.config().role().isRoot()
            ? one.terms().proceedsOf(one.positions().sum()) >= one.paid
            : one.positions().sum() == one.toldPosition);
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
}
