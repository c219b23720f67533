package org.tidewater.simulator.client;

import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.PartyNames;

/** A trade or a transfer. In a trade, the seller delivers and the buyer receives. */
public record Deal(SimulatedParty deliverer, SimulatedParty receiver) {
  /** The party that draws the secret, and so instructs first. */
  public SimulatedParty maker() {
    return deliverer.lacksSecret() ? receiver : deliverer;
  }

  /** The party that instructs with the maker's ticket. */
  public SimulatedParty taker() {
    return deliverer.lacksSecret() ? deliverer : receiver;
  }

  /** Has each party name the other in place of a ticket. Call it before they are instructed. */
  public Deal byName(ByName terms) {
    deliverer.name(new PartyNames(null, Introductions.nameOf(receiver.ledger()), terms));
    receiver.name(new PartyNames(null, Introductions.aliasOf(deliverer.ledger()), terms));
    return this;
  }

  /** Whether both parties have been told so. */
  public boolean isSettled() {
    return deliverer.isSettled() && receiver.isSettled();
  }

  public boolean isOver() {
    return deliverer.isOver() && receiver.isOver();
  }
}
