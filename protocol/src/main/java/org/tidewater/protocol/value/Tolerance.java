package org.tidewater.protocol.value;

/**
 * By how much the two sides' cash may differ in a trade that still matches. Only the buyer's ledger
 * applies it, and the seller's amount settles. The whole network has the same.
 */
public final class Tolerance {
  // In whole units of the trade's currency.
  private static final long SMALL = 2;
  private static final long LARGE = 25;
  private static final long LARGE_ABOVE = 100_000;

  private Tolerance() {}

  public static boolean allows(Asset currency, long oneUnits, long otherUnits) {
    long whole = Math.powExact(10L, CurrencyScales.ALL.getOrDefault(currency, 0));
    long most = Math.min(oneUnits, otherUnits) > LARGE_ABOVE * whole ? LARGE : SMALL;
    return Math.abs(oneUnits - otherUnits) <= most * whole;
  }
}
