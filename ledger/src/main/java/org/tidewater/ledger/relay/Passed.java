package org.tidewater.ledger.relay;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Stake;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Terms;

/** The record of an EXPECT or a lock that was passed on. Only the answer from above ends it. */
final class Passed {
  final Holder holder;
  final Terms terms;

  /** The lock's cut-off, or null while this is an EXPECT. */
  final @Nullable Cutoff cutoff;

  /** Whether its one WITHDRAW, CLAIM or DECLINE has gone up. Repeats would only fill links. */
  boolean answered;

  Passed(Holder holder, Terms terms, @Nullable Cutoff cutoff) {
    this.holder = holder;
    this.terms = terms;
    this.cutoff = cutoff;
  }

  Stake stake() {
    return holder.stake(terms.leg());
  }
}
