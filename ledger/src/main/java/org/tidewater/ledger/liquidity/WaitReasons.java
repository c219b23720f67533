package org.tidewater.ledger.liquidity;

/** Why instructions, known by their numbers, are in the waiting room. */
public interface WaitReasons {
  /** Whether it waits for a credit, or for those ahead of it. */
  boolean isShort(long number);

  /** When its pause ends, or 0 if it is in none. */
  long pauseEndMillis(long number);
}
