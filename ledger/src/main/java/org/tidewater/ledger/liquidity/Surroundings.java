package org.tidewater.ledger.liquidity;

import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.protocol.value.Asset;

/**
 * What all of a ledger's lines share.
 *
 * @param pace of waking, hurrying and lapsing
 */
record Surroundings(
    Context context,
    Instructions instructions,
    SettlingTime settlingTime,
    PauseDraw pauseDraw,
    TidyingPace pace,
    WaitingFacts register,
    Liens liens,
    Lulls lulls) {
  long nowMillis() {
    return context.nowMillis();
  }

  /** What the liens of higher priorities keep from a waiter. */
  long keptFrom(Waiter waiter, Account account, Asset asset) {
    long kept = liens.above(waiter.priority(), Strength.SOFT, account, asset);
    return kept == 0
        ? 0
        : liens.above(waiter.priority(), instructions.heeds(waiter.number()), account, asset);
  }
}
