package org.tidewater.ledger.liquidity;

import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.TidyingPace;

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
    Liens liens) {
  long nowMillis() {
    return context.nowMillis();
  }
}
