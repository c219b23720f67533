package org.tidewater.ledger.liquidity;

/** How an instruction finds out whether its counterparty is ready. */
public enum Approach {
  /** It asks, even for funds that a higher priority only keeps, so that their waits overlap. */
  ASKS_AHEAD,
  /** It asks, which locks nothing. */
  ASKS,
  /** It can only lock, and see whether the lock comes back. */
  LOCKS
}
