package org.tidewater.harness.workload;

import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.tidewater.network.holding.Account;
import org.tidewater.network.holding.Position;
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

  public Trade withDeadline(long millis) {
    return new Trade(
        id, sellerAtMillis, buyerAtMillis, seller, buyer, isin, quantity, currency, amount, millis);
  }

  /** Applies both legs to a table of balances. */
  public void book(Map<Position, Long> balances) {
    book((position, change) -> balances.merge(position, change, Long::sum));
  }

  /** Gives each of the four changes that settling it makes. */
  public void book(ObjLongConsumer<Position> change) {
    change.accept(sellerShares(), -quantity);
    change.accept(buyerShares(), quantity);
    change.accept(buyerCash(), -amount);
    change.accept(sellerCash(), amount);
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
