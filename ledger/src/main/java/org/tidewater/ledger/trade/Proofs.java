package org.tidewater.ledger.trade;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Levels;
import org.tidewater.ledger.pair.BidProof;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Tag;

/**
 * What shows each side by name that a lock is the other's. A side by ticket sends noise in its
 * place, so that no ledger on the way can tell the two apart.
 */
record Proofs(Counterparties counterparties, Levels levels) {
  Proof prove(PartyRow row, Attempt attempt) {
    return hasKey(row) ? otherOf(row).prove(attempt) : counterparties.noise(attempt);
  }

  BidProof proveBid(PartyRow row, Attempt attempt) {
    return hasKey(row)
        ? otherOf(row).proveBid(attempt)
        : BidProof.byTicket(counterparties.noise(attempt));
  }

  /** For any lock but a bid. */
  boolean isFromCounterparty(PartyRow row, Message.Locked locked) {
    return !row.isByName() || otherOf(row).hasProved(locked.attempt(), locked.proof());
  }

  /** The tag for a seller's lock, or null if it must decline the bid. */
  @Nullable Tag answerTo(PartyRow row, Message.Locked bid) {
    boolean isCarried = levels.carriesSellersTags() && !row.scope().isInternal();
    if (!row.isByName()) {
      return isCarried ? BidProof.byTicket(bid.proof()).sellersTag() : Tag.NONE;
    }
    return isCarried ? otherOf(row).answerTo(bid.attempt(), bid.proof()) : null;
  }

  private boolean hasKey(PartyRow row) {
    return row.isByName() && otherOf(row).isLive();
  }

  private Counterparty otherOf(PartyRow row) {
    return counterparties.get(row.pair());
  }
}
