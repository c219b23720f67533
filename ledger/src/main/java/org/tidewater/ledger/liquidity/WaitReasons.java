package org.tidewater.ledger.liquidity;

/** Why instructions, known by their numbers, are in the waiting room. */
public interface WaitReasons {
  /** Whether it waits for a credit, or for those ahead of it. */
  boolean isShort(long number);

  /** Whether it is funded, and waits only so that nobody can tell by which credit. */
  boolean isPaused(long number);
}
