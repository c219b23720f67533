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

  Scope scope(long number);

  int priority(long number);

  /** How many plain instructions' work it is to look at all its accounts. */
  int weight(long number);

  /** Its lien is due to lapse. Returns how much longer it keeps it, to wait out a stall, or 0. */
  long renewLien(long number);

  /** Whether it keeps a lien that is due, as long as that costs nobody a deadline. */
  boolean isPatient(long number);

  /** Tells it that it has something to do. */
  void wake(long number);
}
