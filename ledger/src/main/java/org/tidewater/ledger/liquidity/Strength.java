package org.tidewater.ledger.liquidity;

/** Who may disregard a lien. The weakest is first. */
public enum Strength {
  /**
   * Its holder's counterparty may never come. One that has been held back long enough passes it.
   */
  SOFT,

  /**
   * Its holder has waited, and only now asked for its counterparty. Others may ask, but not lock.
   */
  ASKING,

  /** Its holder pauses, rests after a matched attempt, or waits out a stall or a queue. */
  FIRM
}
