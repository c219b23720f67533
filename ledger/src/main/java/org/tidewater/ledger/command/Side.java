package org.tidewater.ledger.command;

/** In a trade, the side that the securities go: the seller delivers. In a transfer, its one leg. */
public enum Side {
  DELIVER,
  RECEIVE;

  public Side opposite() {
    return this == DELIVER ? RECEIVE : DELIVER;
  }
}
