package org.tidewater.ledger.admission;

import static java.util.Objects.requireNonNull;

import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Two ledgers that each refused half of their trades by name would leave a quarter whole. So a
 * trade has a rank, from terms that both sides have, and each ledger refuses the highest first. The
 * ranks of what settles then show a ledger which trades its counterparties are refusing.
 */
public final class Ranks {
  /** Ranks are spread evenly below this. */
  static final long LIMIT = 1 << 20;

  private static final long SMOOTHING = 48;
  private static final long FADING_MILLIS = 3_000;

  private long mean = LIMIT / 2;

  public static long of(Order.Settle trade) {
    CommonId id = requireNonNull(trade.byName()).commonId();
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

  void settled(long rank) {
    mean += (rank - mean) / SMOOTHING;
  }

  /** It allows a fifth more than has lately settled, to find out when there is room again. */
  boolean maySettle(long rank) {
    return rank < 2 * (mean + mean / 5);
  }

  /** More than chance would. */
  boolean cutsMany() {
    return !maySettle(LIMIT * 7 / 8);
  }

  /** The route has had room to spare for so long. */
  void fade(long millis) {
    mean += (LIMIT / 2 - mean) * Math.min(millis, FADING_MILLIS) / FADING_MILLIS;
  }

  void write(ByteWriter out) {
    out.writeVarint(mean);
  }

  void restore(ByteReader in) {
    mean = in.readVarint();
  }
}
