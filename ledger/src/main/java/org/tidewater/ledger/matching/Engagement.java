package org.tidewater.ledger.matching;

import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.seal.Mark;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.SettlementDate;

/**
 * What a ticket and its taker settle on, from the TAKE onwards. It is taken and dropped whole.
 *
 * @param taker the first word of the hash of the taker's own offer, which its mark follows from
 */
record Engagement(Match.Agreed terms, long taker, Mark mark) {
  static final Engagement NONE =
      new Engagement(new Match.Agreed(0, new Deadline(0), SettlementDate.NONE), 0, Mark.NONE);

  /** Whether a TAKE that comes again is that same instruction's. */
  boolean isRepeatedBy(Note.Take take) {
    return take.ownOffer().word0() == taker && take.deadline().equals(terms.deadline());
  }
}
