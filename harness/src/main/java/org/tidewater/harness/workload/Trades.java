package org.tidewater.harness.workload;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.tidewater.network.holding.Catalogue;
import org.tidewater.network.holding.LongTable;
import org.tidewater.protocol.value.LedgerName;

/**
 * A list of trades that takes about 75 bytes for each, and makes the object only when asked.
 * Positions are {@link Catalogue} keys.
 */
public final class Trades extends AbstractList<Trade> implements RandomAccess {
  private static final int SELLER_AT = 0;
  private static final int BUYER_AT = 1;
  private static final int DEADLINE = 2;
  private static final int SELLER_SHARES = 3;
  private static final int BUYER_CASH = 4;
  private static final int QUANTITY = 5;
  private static final int AMOUNT = 6;

  /** A time of up to 31 days fits above an index. */
  private static final int TIME_SHIFT = 31;

  private final Catalogue catalogue;
  private final LongTable rows = new LongTable(AMOUNT + 1);
  private final Texts ids = new Texts();

  public Trades(Catalogue catalogue) {
    this.catalogue = catalogue;
  }

  /** The same list if it is one of these, and otherwise a copy. */
  public static Trades of(List<Trade> trades) {
    return trades instanceof Trades flat ? flat : copyOf(trades, new Catalogue());
  }

  public static Trades copyOf(List<Trade> trades, Catalogue catalogue) {
    Trades copy = new Trades(catalogue);
    copy.addAll(trades);
    return copy;
  }

  /** The indexes in order of their times, and those of one time in their own order. */
  public static int[] inOrder(IntStream indexes, IntToLongFunction millis) {
    long[] sorted =
        indexes.mapToLong(index -> millis.applyAsLong(index) << TIME_SHIFT | index).toArray();
    Arrays.parallelSort(sorted);
    return Arrays.stream(sorted).mapToInt(entry -> (int) (entry & Integer.MAX_VALUE)).toArray();
  }

  /** As if no buyer instructed before this time, which is what a settlement date comes to. */
  public Trades fallingDueAt(long millis) {
    Trades later = new Trades(catalogue);
    for (Trade trade : this) {
      later.add(
          trade.hasBuyer() ? trade.withBuyerAt(Math.max(millis, trade.buyerAtMillis())) : trade);
    }
    return later;
  }

  /** The latest time that any of them names. */
  public long lastMillis() {
    long last = 0;
    for (int index = 0; index < size(); index++) {
      long instructedMillis = Math.max(sellerAtMillis(index), buyerAtMillis(index));
      last = Math.max(last, Math.max(instructedMillis, deadlineMillis(index)));
    }
    return last;
  }

  public LedgerName sellerLedger(int index) {
    return catalogue.account(sellerShares(index)).ledger();
  }

  public LedgerName buyerLedger(int index) {
    return catalogue.account(buyerCash(index)).ledger();
  }

  public Catalogue catalogue() {
    return catalogue;
  }

  @Override
  public boolean add(Trade trade) {
    add(
        trade,
        catalogue.key(trade.seller(), trade.isin()),
        catalogue.key(trade.buyer(), trade.currency()));
    return true;
  }

  /** For a caller that has found the keys already. */
  void add(Trade trade, long sellerShares, long buyerCash) {
    ids.add(trade.id());
    rows.add(
        trade.sellerAtMillis(),
        trade.buyerAtMillis(),
        trade.deadlineMillis(),
        sellerShares,
        buyerCash,
        trade.quantity(),
        trade.amount());
  }

  @Override
  public Trade get(int index) {
    long shares = sellerShares(index);
    long cash = buyerCash(index);
    return new Trade(
        id(index),
        sellerAtMillis(index),
        buyerAtMillis(index),
        catalogue.account(shares),
        catalogue.account(cash),
        catalogue.asset(shares),
        quantity(index),
        catalogue.asset(cash),
        amount(index),
        deadlineMillis(index));
  }

  @Override
  public int size() {
    return rows.size();
  }

  public String id(int index) {
    return ids.get(index);
  }

  public long sellerAtMillis(int index) {
    return rows.get(index, SELLER_AT);
  }

  public long buyerAtMillis(int index) {
    return rows.get(index, BUYER_AT);
  }

  public long deadlineMillis(int index) {
    return rows.get(index, DEADLINE);
  }

  public long quantity(int index) {
    return rows.get(index, QUANTITY);
  }

  public long amount(int index) {
    return rows.get(index, AMOUNT);
  }

  public long sellerShares(int index) {
    return rows.get(index, SELLER_SHARES);
  }

  public long buyerCash(int index) {
    return rows.get(index, BUYER_CASH);
  }

  public long sellerCash(int index) {
    return Catalogue.cross(sellerShares(index), buyerCash(index));
  }

  public long buyerShares(int index) {
    return Catalogue.cross(buyerCash(index), sellerShares(index));
  }
}
