package org.tidewater.harness.workload;

import java.util.Map;
import org.tidewater.protocol.value.Asset;

/**
 * One row of trades.csv. Times are from the start of the replay.
 *
 * @param buyerAtMillis never before {@code sellerAtMillis}, or {@link #ABSENT}
 */
public record Trade(
    String id,
    long sellerAtMillis,
    long buyerAtMillis,
    Account seller,
    Account buyer,
    Asset isin,
    long quantity,
    Asset currency,
    long amount,
    long deadlineMillis) {
  /** The time of a buyer who never instructs. */
  public static final long ABSENT = -1;

  public boolean hasBuyer() {
    return buyerAtMillis != ABSENT;
  }

  /** Applies both legs to a table of balances. */
  public void book(Map<Position, Long> balances) {
    balances.merge(sellerShares(), -quantity, Long::sum);
    balances.merge(buyerShares(), quantity, Long::sum);
    balances.merge(buyerCash(), -amount, Long::sum);
    balances.merge(sellerCash(), amount, Long::sum);
  }

  public Position sellerShares() {
    return new Position(seller, isin);
  }

  public Position sellerCash() {
    return new Position(seller, currency);
  }

  public Position buyerShares() {
    return new Position(buyer, isin);
  }

  public Position buyerCash() {
    return new Position(buyer, currency);
  }
}
