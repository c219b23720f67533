package org.tidewater.ledger.command;

/** Where an instruction stands. The last six are outcomes, and never change. */
public enum Status {
  /** On hold. Nothing is locked. */
  HELD,
  /** Waiting for its settlement date. Nothing is locked. */
  SCHEDULED,
  /** This party cannot pay its side yet. Nothing is locked. */
  SHORT,
  /** Funded, and waiting for the other party or the next attempt. Nothing is locked. */
  PENDING,
  /** An attempt holds a lock. */
  LOCKED,
  SETTLED,
  /** No attempt can start any more, and this party has paid nothing. */
  EXPIRED,
  CANCELLED,
  /** One leg was booked and the other refunded. It takes a party that broke the protocol. */
  IRREGULAR,
  /** It was open in books that went back, and nothing proves that it settled. Nothing moved. */
  LOST,
  /** Some of its parts have settled, and the rest has expired, been cancelled or been lost. */
  PARTLY_SETTLED;

  public boolean isFinal() {
    return compareTo(SETTLED) >= 0;
  }
}
