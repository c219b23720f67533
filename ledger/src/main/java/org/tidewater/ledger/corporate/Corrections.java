package org.tidewater.ledger.corporate;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.view.ActionView.Wait;
import org.tidewater.protocol.value.ActionStage;

/** An operator's word on positions that the books cannot be sure of. */
record Corrections(
    Book book, Register register, Payout payout, Certainty certainty, CheckedSecurities checked) {
  /** Null if it would change something. */
  @Nullable Result judge(Distribution one, CorporateAction.Correct request) {
    AccountPath account = request.account();
    Refusal unusable = book.has(account) && account.isOmnibus() ? null : book.whyUnusable(account);
    if (unusable != null) {
      return new Result.Refused(unusable, Field.ACCOUNT);
    } else if (one.positions != null
        && one.positions.of(book.get(account)) == request.position().units()) {
      return Result.DONE;
    } else if (!isHeld(one)
        || (account.isOmnibus()
            ? one.children.containsKey(account.child())
            : one.pass != Distribution.Pass.TO_COME)) {
      return new Result.Refused(Refusal.PAYOUT_NOT_HELD, Field.ACTION);
    }
    long others = one.positions().sum() - one.positions().of(book.get(account));
    return others > Long.MAX_VALUE - request.position().units()
        ? new Result.Refused(Refusal.TOO_LARGE, Field.QUANTITY)
        : whyOvertaken(one, request.revision());
  }

  @Nullable Result judge(Distribution one, CorporateAction.Confirm request) {
    if (one.isConfirmed) {
      return Result.DONE;
    }
    return isHeld(one)
            || (!one.hasEnded() && payout.hasProceeds(one) && certainty.awaitsUnheardChild(one))
        ? whyOvertaken(one, request.revision())
        : new Result.Refused(Refusal.PAYOUT_NOT_HELD, Field.ACTION);
  }

  /** Otherwise an operator could give one account's dividend to another. */
  private boolean isHeld(Distribution one) {
    if (one.hasEnded() || one.stage() == ActionStage.ANNOUNCED) {
      return false;
    }
    Wait wait = payout.hasProceeds(one) ? payout.whyWaiting(one) : null;
    return (one.doubt != Distribution.Doubt.NONE && !one.isConfirmed)
        || certainty.isUnconfirmed(one)
        || one.positions().hasNegative()
        || wait == Wait.CONFIRMATION
        || wait == Wait.CORRECTION;
  }

  private static @Nullable Result whyOvertaken(Distribution one, Revision seen) {
    return seen.equals(one.revision) || seen.equals(Revision.ANY)
        ? null
        : new Result.Refused(Refusal.REVISION_CONFLICT, Field.ACTION_REVISION);
  }

  /**
   * The payout then waits for a confirmation, so that it does not begin between two corrections.
   */
  void correct(Distribution one, CorporateAction.Correct request) {
    register.change(
        one,
        () -> one.positions().correct(book.get(request.account()), request.position().units()));
    one.doubt(
        request.account().isOmnibus() ? Distribution.Doubt.SETTLEMENTS : Distribution.Doubt.MOVES);
    checked.noteCorrected(one.terms());
    one.revision = one.revision.next();
  }

  void confirm(Distribution one) {
    one.isConfirmed = true;
    checked.noteConfirmed(one.terms());
    one.revision = one.revision.next();
  }
}
