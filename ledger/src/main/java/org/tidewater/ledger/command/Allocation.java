package org.tidewater.ledger.command;

import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** One account's share of a leg. */
public record Allocation(AccountPath account, Amount amount) {
  public Allocation {
    if (amount.units() == 0) {
      throw new IllegalArgumentException("an amount must be more than zero");
    }
  }

  public void write(ByteWriter out) {
    account.write(out);
    amount.write(out);
  }

  public static Allocation read(ByteReader in) {
    return new Allocation(AccountPath.read(in), Amount.read(in));
  }
}
