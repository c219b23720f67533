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
    Collector collector,
    Sales sales) {
  /** A transfer has just been booked to {@code income}. */
  void posted(Cause.Proof proof, long amount, boolean isRebuilt) {
    for (Distribution one : register.open()) {
      if (amount > 0 && proof.secret().equals(one.secret)) {
        one.secret = null;
      } else if (amount < 0 && one.stage() == ActionStage.DUE) {
        for (Link fund : unpaidFunds(one)) {
          // Only lost books can have paid what these have yet to offer.
          if ((isRebuilt || one.owesFund(fund.neighbour(), -amount))
              && notices.secretOf(one, fund.neighbour()).equals(proof.secret())) {
            notePaid(one, fund, -amount);
          }
        }
      }
    }
  }

  private List<Link> unpaidFunds(Distribution one) {
    return notices.children().stream().filter(fund -> !one.hasPaid(fund.neighbour())).toList();
  }

  private void notePaid(Distribution one, Link fund, long units) {
    LedgerName name = fund.neighbour();
    one.paid += units;
    if (!one.fundsOwed.remove(name)) {
      // Only the lost books had told it. If it was lost too, it needs that word again.
      long position = Math.max(0, one.positions().of(book.omnibusOf(name)));
      register.change(one, () -> one.children.put(name, position));
      if (notices.hasTold(fund)) {
        context.later(() -> notices.sendProceeds(one, fund));
      }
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
      for (Link fund : one.stage() == ActionStage.DUE ? unpaidFunds(one) : List.<Link>of()) {
        HashLock hash = collector.hashOf(one, fund.neighbour());
        arePlaced &= sales.place(hash, _ -> till.incomePath());
        for (Settlement leg : rebuild.suspense().legsUnder(hash)) {
          // An operator has charged it to another account.
          if (rebuild.suspense().allocatedTo(leg) != null && !one.hasPaid(fund.neighbour())) {
            notePaid(one, fund, leg.leg().amount().units());
          }
        }
      }
    }
    return arePlaced;
  }
}
