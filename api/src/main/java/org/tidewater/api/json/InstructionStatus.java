package org.tidewater.api.json;

/** Where an instruction stands. The last six are outcomes, and never change. */
public enum InstructionStatus {
  /** On hold. Nothing is locked. */
  HELD,
  /** Waiting for its settlement date. Nothing is locked. */
  SCHEDULED,
  /** This party cannot pay its side yet. Nothing is locked. */
  SHORT,
  /** Funded, and waiting for the other party or the next attempt. Nothing is locked. */
  PENDING,
  LOCKED,
  /** Still locked past this ledger's rung, or settled with its second leg over a second behind. */
  OVERDUE,
  SETTLED,
  /** No attempt can start any more, and this party has paid nothing. */
  EXPIRED,
  CANCELLED,
  /** One leg was booked and the other refunded. It takes a party that broke the protocol. */
  IRREGULAR,
  /** It was open in books that then lost work, and nothing proves that it settled. */
  LOST,
  /** Some of its parts have settled, and the rest never will. */
  PARTLY_SETTLED;

  public boolean isFinal() {
    return this == SETTLED
        || this == EXPIRED
        || this == CANCELLED
        || this == IRREGULAR
        || this == LOST
        || this == PARTLY_SETTLED;
  }
}
