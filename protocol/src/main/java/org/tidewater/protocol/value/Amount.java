package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Whole shares, or whole minor units of a currency. Never negative. */
public record Amount(long units) {
  public static final Amount ZERO = new Amount(0);

  public Amount {
    if (units < 0) {
      throw new IllegalArgumentException("an amount is from 0 to " + Long.MAX_VALUE + " units");
    }
  }

  /** Refuses a sum past 63 bits, which wraps to a negative number. */
  public Amount plus(Amount other) {
    return new Amount(units + other.units);
  }

  public void write(ByteWriter out) {
    out.writeLong(units);
  }

  public static Amount read(ByteReader in) {
    return new Amount(in.readLong());
  }

  @Override
  public String toString() {
    return Long.toString(units);
  }
}
