package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * By how much the two sides' cash may differ in a trade that still matches, in minor units. Only
 * the buyer's ledger applies it, and the seller's amount settles.
 *
 * @param large in place of {@code small}, if both amounts are over {@code largeAbove}
 */
public record Tolerance(Asset currency, long small, long large, long largeAbove) {
  public Tolerance {
    if (currency.tree() != Tree.CASH || small < 0 || large < small || largeAbove < 0) {
      throw new IllegalArgumentException("a large trade's tolerance is at least a small one's");
    }
  }

  /** Of a currency for which the depository has published none. */
  public static Tolerance usual(Asset currency) {
    long whole = Math.powExact(10L, CurrencyScales.ALL.getOrDefault(currency, 0));
    return new Tolerance(currency, 2 * whole, 25 * whole, 100_000 * whole);
  }

  public boolean allows(long oneUnits, long otherUnits) {
    return Math.abs(oneUnits - otherUnits)
        <= (Math.min(oneUnits, otherUnits) > largeAbove ? large : small);
  }

  public void write(ByteWriter out) {
    currency.write(out);
    out.writeVarint(small).writeVarint(large).writeVarint(largeAbove);
  }

  public static Tolerance read(ByteReader in) {
    return new Tolerance(Asset.read(in), in.readVarint(), in.readVarint(), in.readVarint());
  }
}
