package org.tidewater.ledger.book;

import java.math.BigInteger;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.Direction;

/**
 * What open instructions are to receive and to pay in one asset. Clients choose the amounts, so the
 * sums may pass 63 bits; each is kept as the sums of the terms' two halves.
 */
final class Due {
  private long expectedHigh;
  private long expectedLow;
  private long promisedHigh;
  private long promisedLow;

  void add(Direction direction, long units, int sign) {
    long high = sign * (units >>> Integer.SIZE);
    long low = sign * Integer.toUnsignedLong((int) units);
    if (direction == Direction.IN) {
      expectedHigh += high;
      expectedLow += low;
    } else {
      promisedHigh += high;
      promisedLow += low;
    }
  }

  void add(Due other) {
    expectedHigh += other.expectedHigh;
    expectedLow += other.expectedLow;
    promisedHigh += other.promisedHigh;
    promisedLow += other.promisedLow;
  }

  boolean isZero() {
    return (expectedHigh | expectedLow | promisedHigh | promisedLow) == 0;
  }

  Balances.Holding addTo(Balances.Holding settled) {
    return new Balances.Holding(
        settled.asset(),
        settled.balance(),
        settled.locked(),
        sum(expectedHigh, expectedLow),
        sum(promisedHigh, promisedLow),
        settled.since());
  }

  private static BigInteger sum(long high, long low) {
    return BigInteger.valueOf(high).shiftLeft(Integer.SIZE).add(BigInteger.valueOf(low));
  }
}
