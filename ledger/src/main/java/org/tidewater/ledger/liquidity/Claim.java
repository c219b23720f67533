package org.tidewater.ledger.liquidity;

/** What an instruction has from the allocator. None of these locks anything. */
public enum Claim {
  NONE,
  /** A place in the line of one of its accounts. */
  WAITING,
  /** A reservation, while it sits out its pause. */
  PAUSED,
  /** A reservation: neither an equal nor a lower priority is given these funds. */
  RESERVED,
  /** Only lower priorities are kept from its funds. */
  KEPT;

  public boolean isReservation() {
    return this == PAUSED || this == RESERVED;
  }
}
