package org.tidewater.ledger.command;

import org.tidewater.protocol.value.Amount;

/** One account's share of a leg. */
public record Allocation(AccountPath account, Amount amount) {
  public Allocation {
    if (amount.units() == 0) {
      throw new IllegalArgumentException("an amount must be more than zero");
    }
  }
}
