package org.tidewater.ledger.match;

/** Where a trade's attempt stands at the cash root. Stored by position. */
enum Stage {
  /** A lock of which no receiver has been told. */
  WAITING,
  /** The seller has been sent READY or LOCKED. It settles on both of the next two. */
  TAKEN,
  CLAIMED,
  /** The securities root has matched the shares. */
  VOUCHED,
  /** A bid whose seller has been let go, and whose refund is not due yet. */
  DECLINED;

  static final Stage[] ALL = values();

  boolean hasSeller() {
    return this != WAITING && this != DECLINED;
  }
}
