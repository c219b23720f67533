package org.tidewater.harness.workload;

import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.tidewater.network.holding.AssetPosition;
import org.tidewater.network.holding.LedgerAccount;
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
    LedgerAccount seller,
    LedgerAccount buyer,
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

  Trade withBuyerAt(long millis) {
    return new Trade(
        id,
        sellerAtMillis,
        millis,
        seller,
        buyer,
        isin,
        quantity,
        currency,
        amount,
        deadlineMillis);
  }

  /** Applies both legs to a table of balances. */
  public void book(Map<AssetPosition, Long> balances) {
    book((position, change) -> balances.merge(position, change, Long::sum));
  }

  /** Gives each of the four changes that settling it makes. */
  public void book(ObjLongConsumer<AssetPosition> change) {
    change.accept(sellerShares(), -quantity);
    change.accept(buyerShares(), quantity);
    change.accept(buyerCash(), -amount);
    change.accept(sellerCash(), amount);
  }

  public AssetPosition sellerShares() {
    return new AssetPosition(seller, isin);
  }

  public AssetPosition sellerCash() {
    return new AssetPosition(seller, currency);
  }

  public AssetPosition buyerShares() {
    return new AssetPosition(buyer, isin);
  }

  public AssetPosition buyerCash() {
    return new AssetPosition(buyer, currency);
  }
}
