package org.tidewater.simulator.client;

/** A trade or a transfer. In a trade, the seller delivers and the buyer receives. */
public record Deal(SimulatedParty deliverer, SimulatedParty receiver) {
  /** The party that draws the secret, and so instructs first. */
  public SimulatedParty maker() {
    return deliverer.needsTicket() ? receiver : deliverer;
  }

  /** The party that instructs with the maker's ticket. */
  public SimulatedParty taker() {
    return deliverer.needsTicket() ? deliverer : receiver;
  }

  /** Whether both parties have been told so. */
  public boolean isSettled() {
    return deliverer.isSettled() && receiver.isSettled();
  }

  public boolean isOver() {
    return deliverer.isOver() && receiver.isOver();
  }
}
