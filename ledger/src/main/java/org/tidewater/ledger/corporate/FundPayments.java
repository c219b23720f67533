package org.tidewater.ledger.corporate;

import java.util.List;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.protocol.value.ActionStage;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Secret;

/** Notes the transfers between a fund and its parent that have paid an action, in any books. */
record FundPayments(
    Context context,
    Book book,
    Rebuild rebuild,
    Register register,
    Notices notices,
    Till till,
    FundDebts debts,
    Sales sales) {
  /** A transfer has just been booked to {@code income}. */
  void posted(Cause.Proof proof, long amount, boolean isRebuilt) {
    if (amount > 0) {
      register.stream()
          .filter(one -> proof.secret().equals(one.secret))
          .forEach(one -> one.secret = null);
      return;
    }
    HashLock hash = context.hasher().hash(proof.secret());
    FundDebts.Debt debt = debts.find(hash, -amount);
    if (debt != null) {
      notePaid(debt.action(), debt.fund(), -amount);
    } else if (isRebuilt) {
      // Only lost books can have paid what these have yet to offer.
      for (Distribution one : register.open()) {
        unpaidFunds(one).stream()
            .filter(fund -> debts.hashOf(one, fund).equals(hash))
            .forEach(fund -> notePaid(one, fund, -amount));
      }
    }
  }

  private List<LedgerName> unpaidFunds(Distribution one) {
    return notices.children().stream()
        .map(Link::neighbour)
        .filter(fund -> one.stage() == ActionStage.DUE && !one.hasPaid(fund))
        .toList();
  }

  private void notePaid(Distribution one, LedgerName name, long units) {
    one.paid += units;
    if (!debts.remove(one, name)) {
      // Only the lost books had told it. If it was lost too, it needs that word again.
      long position = Math.max(0, one.positions().of(book.omnibusOf(name)));
      register.change(one, () -> one.children.put(name, position));
      notices.children().stream()
          .filter(fund -> fund.neighbour().equals(name) && notices.hasTold(fund))
          .forEach(fund -> context.later(() -> notices.sendProceeds(one, fund)));
    }
  }

  /** Books those that a rebuild has put in suspense. False while a debit waits for its funds. */
  boolean placeStrays(List<Distribution> open) {
    if (!rebuild.suspense().wasEverUsed()) {
      return true;
    }
    boolean arePlaced = true;
    for (Distribution one : open) {
      Secret own = one.secret;
      if (own != null) {
        HashLock hash = context.hasher().hash(own);
        arePlaced &= sales.place(hash, _ -> till.incomePath());
        one.secret = rebuild.suspense().wasAllocated(hash) ? null : one.secret;
      }
      for (LedgerName fund : unpaidFunds(one)) {
        HashLock hash = debts.hashOf(one, fund);
        arePlaced &= sales.place(hash, _ -> till.incomePath());
        for (Settlement leg : rebuild.suspense().legsUnder(hash)) {
          // An operator has charged it to another account.
          if (rebuild.suspense().allocatedTo(leg) != null && !one.hasPaid(fund)) {
            notePaid(one, fund, leg.leg().amount().units());
          }
        }
      }
    }
    return arePlaced;
  }
}
