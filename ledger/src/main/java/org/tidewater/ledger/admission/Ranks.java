package org.tidewater.ledger.admission;

import static java.util.Objects.requireNonNull;

import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.Kind;

/**
 * Two ledgers that each refused half of their trades by name would leave a quarter whole. So a
 * trade has a rank, from terms that both sides have, and each ledger refuses the highest first.
 */
public final class Ranks {
  /** Ranks are spread evenly below this. */
  static final long LIMIT = 1 << 20;

  private Ranks() {}

  /** It is 0 for any order but a trade by name. */
  public static long of(Order.Settle trade) {
    ByName byName = trade.byName();
    if (byName == null || trade.kind() != Kind.TRADE) {
      return 0;
    }
    CommonId id = byName.commonId();
    long terms = digitsOf(requireNonNull(trade.securities()));
    terms += id == null ? 0 : id.value().hashCode();
    return Math.unsignedMultiplyHigh(terms * 0x9e3779b97f4a7c15L, LIMIT);
  }

  /** Without the zeros that listing its ISIN may add, since a rank is no part of a snapshot. */
  private static long digitsOf(Split quantity) {
    long digits = quantity.units();
    for (int left = quantity.asset().decimals(); left > 0 && digits % 10 == 0; left--) {
      digits /= 10;
    }
    return digits;
  }
}
