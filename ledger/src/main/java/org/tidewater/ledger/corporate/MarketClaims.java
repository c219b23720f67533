package org.tidewater.ledger.corporate;

import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.SettlementDate;

/**
 * Lists this ledger's trades that settle on the other side of a record time than they were struck.
 */
record MarketClaims(Context context, Register register, OwnInstructions instructions) {
  /** About twenty business days. */
  private static final long DETECTED_MILLIS = 28 * SettlementDate.DAY_MILLIS;

  /** {@code amount} is what a posting of the security has just added to this account. */
  void posted(Distribution one, Account account, long amount, Cause cause, boolean isAfterRecord) {
    Cause.Origin origin = cause.origin();
    ActionTerms terms = one.terms();
    long nowMillis = context.nowMillis();
    boolean mayOwe =
        isAfterRecord
            ? nowMillis <= terms.recordMillis() + DETECTED_MILLIS
            : terms.exDay() != 0 && nowMillis >= (terms.exDay() - 1) * SettlementDate.DAY_MILLIS;
    OwnInstructions.Trade trade =
        mayOwe && origin != null && cause.kind() == Cause.Kind.TRADE
            ? instructions.find(origin.client(), origin.reference())
            : null;
    if (origin != null && trade != null && isCum(terms, trade, isAfterRecord) == isAfterRecord) {
      // A trade in parts may settle several of them on the wrong side.
      ActionView.MarketClaim earlier =
          one.claims.get(Distribution.keyOf(origin.client(), origin.reference()) + account.path());
      long quantity = Math.abs(amount) + (earlier == null ? 0 : earlier.quantity());
      var claim =
          new ActionView.MarketClaim(
              terms.id(),
              origin.client(),
              origin.reference(),
              account.path(),
              quantity,
              terms.proceedsOf(quantity),
              (amount < 0) == isAfterRecord);
      register.change(one, () -> one.add(claim));
    }
  }

  /** Whether the buyer is entitled: by its trade date, or else if it was due by the record time. */
  private boolean isCum(ActionTerms terms, OwnInstructions.Trade trade, boolean isAfterRecord) {
    ByName byName = trade.order().byName();
    if (terms.exDay() != 0 && byName != null && byName.tradeDay() != 0) {
      return byName.tradeDay() < terms.exDay();
    }
    SettlementDate date = trade.order().settlesFrom();
    long dueMillis =
        date.isStated()
            ? context.rulebook().calendar().opensMillis(date)
            : trade.instructedMillis();
    return !isAfterRecord || dueMillis <= terms.recordMillis();
  }
}
