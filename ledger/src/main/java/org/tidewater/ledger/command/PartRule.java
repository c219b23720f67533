package org.tidewater.ledger.command;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.CurrencyScales;
import org.tidewater.protocol.value.Leg;

/**
 * What a trade by name says about settling in parts.
 *
 * @param least the smallest part that its client will take, or null to leave that to the rule
 * @param stance no checksum of an order covers it, since 0.5.0 took NPAR and kept nothing of it
 */
public record PartRule(@Nullable Leg least, Stance stance) {
  /** One that is unstated allows parts, unless an earlier version refused them. */
  public enum Stance {
    UNSTATED,
    ALLOWS,
    WHOLE
  }

  public static final PartRule USUAL = new PartRule(null, Stance.UNSTATED);
  public static final int MOST_PARTS = 16;

  /** In units of its currency. A smaller part would free less than it costs. */
  private static final long LEAST_VALUE = 100_000;

  public PartRule {
    least = least == null ? null : least.simplified();
  }

  public PartRule(@Nullable Leg least, boolean isWhole) {
    this(least, isWhole ? Stance.WHOLE : Stance.UNSTATED);
  }

  public boolean isWhole() {
    return stance == Stance.WHOLE;
  }

  /** Whether a later request for the same version says the opposite about parts. */
  public boolean isContradictedBy(PartRule later) {
    return later.stance != Stance.UNSTATED && later.isWhole() != isWhole();
  }

  /** The smallest that may be stated for so many units. */
  public static long leastOf(long quantity) {
    return Math.ceilDiv(quantity, MOST_PARTS);
  }

  /**
   * In the units of a trade's securities. If it is less than the quantity, then it is so under any
   * decimals.
   */
  public long leastPart(Leg securities, Leg cash) {
    long quantity = securities.amount().units();
    if (least != null) {
      Leg stated = least.rescaled(securities.asset());
      return stated.asset().equals(securities.asset())
          ? Math.clamp(stated.amount().units(), leastOf(quantity), quantity)
          : quantity;
    }
    BigInteger worth =
        ceilDiv(
            BigInteger.TEN
                .pow(CurrencyScales.ALL.getOrDefault(cash.asset(), 0))
                .multiply(BigInteger.valueOf(LEAST_VALUE))
                .multiply(BigInteger.valueOf(quantity)),
            BigInteger.valueOf(cash.amount().units()));
    BigInteger lot = BigInteger.TEN.pow(securities.asset().decimals());
    return ceilDiv(worth.max(BigInteger.valueOf(leastOf(quantity))), lot)
        .multiply(lot)
        .min(BigInteger.valueOf(quantity))
        .longValueExact();
  }

  private static BigInteger ceilDiv(BigInteger dividend, BigInteger divisor) {
    return dividend.add(divisor).subtract(BigInteger.ONE).divide(divisor);
  }

  /** The units of which this is the {@link #shareOf share}, or 0 unless there is just one such. */
  public static long onlyUnitsWorth(long share, long amount, long quantity) {
    if (share >= amount) {
      return 0;
    }
    long units =
        ceilDiv(
                BigInteger.valueOf(share).multiply(BigInteger.valueOf(quantity)),
                BigInteger.valueOf(amount))
            .longValueExact();
    return shareOf(amount, units, quantity) == share && shareOf(amount, units + 1, quantity) > share
        ? units
        : 0;
  }

  /** The share of an amount that goes with the first so many units of a quantity, rounded down. */
  public static long shareOf(long amount, long units, long quantity) {
    return BigInteger.valueOf(amount)
        .multiply(BigInteger.valueOf(units))
        .divide(BigInteger.valueOf(quantity))
        .longValueExact();
  }
}
