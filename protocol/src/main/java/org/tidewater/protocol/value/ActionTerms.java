package org.tidewater.protocol.value;

import java.math.BigInteger;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A corporate action: whoever holds a security at the record time is paid for each unit.
 *
 * @param numerator so many minor units of the currency, for {@code denominator} of the units in
 *     which the books count the security
 * @param recordMillis a settlement counts if its cut-off is no later, and a move if it is earlier
 * @param paymentMillis the depository pays no earlier
 * @param exDay the first trade date that carries no entitlement, in days since 1970, or 0
 */
public record ActionTerms(
    ActionId id,
    Type type,
    Asset security,
    Asset currency,
    long numerator,
    long denominator,
    long recordMillis,
    long paymentMillis,
    int exDay) {
  /** Sent by position, so constants are only ever appended. */
  public enum Type {
    DIVIDEND,
    COUPON
  }

  public ActionTerms {
    Deadline.checkMoment(recordMillis);
    Deadline.checkMoment(paymentMillis);
    if (security.tree() != Tree.SECURITIES || Vouchers.isOne(security)) {
      throw new IllegalArgumentException("a corporate action is on an ISIN that is no voucher");
    } else if (currency.tree() != Tree.CASH) {
      throw new IllegalArgumentException("a dividend or a coupon is paid in a currency");
    } else if (numerator <= 0 || denominator <= 0) {
      throw new IllegalArgumentException("a rate is more than zero");
    } else if (paymentMillis < recordMillis) {
      throw new IllegalArgumentException("the payment time is not before the record time");
    } else if (exDay < 0) {
      throw new IllegalArgumentException("an ex-date is after 1970");
    }
  }

  /** What a position earns, rounded down. It is the largest long if 63 bits cannot say that. */
  public long proceedsOf(long position) {
    if (position <= 0) {
      return 0;
    } else if (Math.multiplyHigh(position, numerator) == 0 && position * numerator > 0) {
      return position * numerator / denominator;
    }
    BigInteger exact = timesRate(position)[0];
    return exact.bitLength() < Long.SIZE ? exact.longValue() : Long.MAX_VALUE;
  }

  /** What rounding takes from that: this many parts of a minor unit, out of the denominator. */
  public long fractionOf(long position) {
    return position <= 0 ? 0 : timesRate(position)[1].longValue();
  }

  private BigInteger[] timesRate(long position) {
    return BigInteger.valueOf(position)
        .multiply(BigInteger.valueOf(numerator))
        .divideAndRemainder(BigInteger.valueOf(denominator));
  }

  public void write(ByteWriter out) {
    id.write(out);
    security.write(out.writeEnum(type));
    currency.write(out);
    out.writeLongs(numerator, denominator, recordMillis, paymentMillis).writeInt(exDay);
  }

  public static ActionTerms read(ByteReader in) {
    return new ActionTerms(
        ActionId.read(in),
        in.readEnum(Type.values()),
        Asset.read(in),
        Asset.read(in),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readInt());
  }
}
