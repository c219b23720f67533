package org.tidewater.ledger.agreement;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Levels;
import org.tidewater.ledger.pair.BidProof;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tag;

/**
 * What shows each side by name that a lock is the other's. A side by ticket sends noise in its
 * place, so that no ledger on the way can tell the two apart.
 */
public record Proofs(Counterparties counterparties, Levels levels) {
  public Proof prove(AgreementRow row, Attempt attempt) {
    return hasKey(row) ? otherOf(row).prove(attempt) : counterparties.noise(attempt);
  }

  public BidProof proveBid(AgreementRow row, Attempt attempt) {
    return hasKey(row)
        ? otherOf(row).proveBid(attempt)
        : BidProof.byTicket(counterparties.noise(attempt));
  }

  /** For any lock but a bid. */
  public boolean isFromCounterparty(AgreementRow row, Message.Locked locked) {
    return !row.isByName() || otherOf(row).hasProved(locked.attempt(), locked.proof());
  }

  /** The tag for a seller's lock, or null if it must decline the bid. */
  public @Nullable Tag answerTo(AgreementRow row, Message.Locked bid, Scope scope) {
    boolean isCarried = levels.carriesSellersTags() && !scope.isInternal();
    if (!row.isByName()) {
      return isCarried ? BidProof.byTicket(bid.proof()).sellersTag() : Tag.NONE;
    }
    return isCarried ? otherOf(row).answerTo(bid.attempt(), bid.proof()) : null;
  }

  private boolean hasKey(AgreementRow row) {
    return row.isByName() && otherOf(row).isLive();
  }

  private Counterparty otherOf(AgreementRow row) {
    return counterparties.get(row.pair());
  }
}
