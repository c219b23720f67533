package org.tidewater.ledger.liquidity;

import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;

/**
 * What the waiting room may ask of an instruction, by its number. Nothing here decodes an order.
 */
public interface Instructions {
  /** The whole leg that it pays. */
  Leg leg(long number);

  /** The same, by account. */
  ResolvedLeg stake(long number);

  Deadline deadline(long number);

  /** When it was instructed, or its date if that is later. */
  long dueMillis(long number);

  Scope scope(long number);

  int priority(long number);

  /** How many plain instructions' work it is to look at all its accounts. */
  int weight(long number);

  /** Its lien is due to lapse. Returns how much longer it keeps it, to wait out a stall, or 0. */
  long renewLien(long number);

  /** The weakest lien that holds it back now. */
  Strength heeds(long number);

  /** Lets it disregard soft liens for a while. */
  void givePass(long number, long untilMillis);

  /** Whether it is a transfer's payer that has been refused for a few seconds. */
  boolean seemsAbsent(long number);

  /** Whether it is still open, and has not locked at or after this time. */
  boolean hasYetToLock(long number, long sinceMillis);

  /** It has its funds, though it may have yet to pause. */
  void funded(long number);

  /** Tells it that it has something to do. */
  void wake(long number);
}
