package org.tidewater.ledger.book;

import static java.util.Objects.requireNonNull;

import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.view.AssetBand;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/** Answers one {@link BalanceQuery}. A page's cost is bounded, however large the ledger. */
public final class BalanceSheet {
  /**
   * Where the links stand.
   *
   * @param parents for each tree with a parent, how many of its messages are applied
   * @param children how many messages a child has been sent
   */
  public record Positions(Map<Tree, Long> parents, ToLongFunction<LedgerName> children) {}

  /** A read ends early once its rows may have read this many accounts and figures. */
  private static final int MOST_WORK = 250_000;

  private interface Visitor {
    /** Takes a row and the first account within it, and says whether it did. */
    boolean take(AccountPath row, int firstAccount);
  }

  private final Accounts accounts;
  private final PathOrder order;
  private final Function<@Nullable AccountPath, long[]> sums;
  private BalanceQuery query;
  private long pageSize;
  private long pageWork;

  BalanceSheet(
      Accounts accounts, Function<@Nullable AccountPath, long[]> sums, BalanceQuery query) {
    this.accounts = accounts;
    this.order = accounts.order;
    this.sums = sums;
    this.query = query;
  }

  public Balances page(Positions positions) {
    long[] total = total();
    if (total != null && query.band().through() == 0) {
      long[] assets =
          Figures.size(total) <= AssetBand.MOST_ASSETS
              ? new long[0]
              : Figures.assets(total, key -> query.covers(new Asset(Figure.packedAsset(key))));
      query = query.within(query.band().closedOver(assets));
    }
    List<Balances.Row> rows = new ArrayList<>();
    AccountPath next =
        walk((path, first) -> {
          if (pageSize >= Math.max(1, query.limit())
              || pageWork > MOST_WORK / query.pagesAtOnce()) {
            return false;
          }
          long[] table = tableOf(path, first);
          rows.add(row(path, first, table, positions));
          pageSize += 1 + rows.getLast().holdings().size();
          pageWork += Figures.size(table) + (rows.getLast().leaf() ? 0 : summing(path, table));
          return true;
        });
    return answer(total, rows, positions, next);
  }

  /** What summing a group may cost. It follows from the books, so all replicas end a page alike. */
  private long summing(AccountPath group, long[] sum) {
    long unkeptRows = (long) Totals.ROWS_PER_SUM * Figures.size(sum);
    int from = order.startOf(group);
    int to = order.endOf(group);
    if (order.count(from, to) >= Totals.SURELY_KEPT) {
      return unkeptRows;
    }
    long most = Math.max(Totals.LARGE, unkeptRows);
    long work = 0;
    for (int place = from; place < to && work < most; place = order.next(place)) {
      work += 1 + accounts.holdings.size(order.accountAt(place));
    }
    return work;
  }

  /** Every row. There may be millions, so each is worked out when it is asked for. */
  public Balances all(Positions positions) {
    LongStream.Builder found = LongStream.builder();
    walk((path, first) -> {
      found.add((long) path.value().length() << Integer.SIZE | first);
      return true;
    });
    long[] marks = found.build().toArray();
    List<Balances.Row> rows =
        new AbstractList<>() {
          @Override
          public Balances.Row get(int index) {
            int first = (int) marks[index];
            int length = (int) (marks[index] >>> Integer.SIZE);
            var path = new AccountPath(accounts.names.path(first).value().substring(0, length));
            return row(path, first, tableOf(path, first), positions);
          }

          @Override
          public int size() {
            return marks.length;
          }
        };
    return answer(total(), rows, positions, null);
  }

  /** Null if there is no such account. */
  private long @Nullable [] total() {
    AccountPath top = query.account();
    if (top == null) {
      return sums.apply(null);
    }
    return order.hasAnyWithin(top) ? tableOf(top, order.accountAt(order.startOf(top))) : null;
  }

  private Balances answer(
      long @Nullable [] total,
      List<Balances.Row> rows,
      Positions positions,
      @Nullable AccountPath next) {
    return total == null
        ? new Balances.Refused(Refusal.UNKNOWN_ACCOUNT)
        : new Balances.Page(
            accounts.figures.holdings(total, query::covers),
            rows,
            positions.parents(),
            next,
            query.band());
  }

  /** Offers the rows in order of path. If one is not taken, returns the one before. */
  private @Nullable AccountPath walk(Visitor visitor) {
    AccountPath top = query.account();
    AccountPath last = query.after();
    if (last == null || (top != null && top.compareTo(last) > 0)) {
      last = top;
    }
    int deepest = (top == null ? 0 : top.depth()) + query.levels();
    int end = query.levels() == 0 ? 0 : order.endOf(top);
    for (int place = end == 0 ? 0 : placeAfter(last, deepest); place < end; ) {
      int account = order.accountAt(place);
      AccountPath leaf = accounts.names.path(account);
      for (AccountPath path : levelsAfter(leaf, last, deepest)) {
        if (!visitor.take(path, account)) {
          return last;
        }
        last = path;
      }
      place = leaf.equals(last) ? order.next(place) : placeAfter(last, deepest);
    }
    return null;
  }

  /**
   * The first leaf past a row, and past all that the row rolls up if nothing below it is listed.
   */
  private int placeAfter(@Nullable AccountPath row, int deepest) {
    if (row == null || row.depth() < deepest) {
      return order.after(row);
    }
    AccountPath listed = row;
    while (listed.depth() > deepest) {
      listed = requireNonNull(listed.parent());
    }
    return order.endOf(listed);
  }

  /** The groups above a leaf, and the leaf, that are still to be listed, outermost first. */
  private static Deque<AccountPath> levelsAfter(
      AccountPath leaf, @Nullable AccountPath last, int deepest) {
    Deque<AccountPath> levels = new ArrayDeque<>(AccountPath.MAX_SEGMENTS);
    for (AccountPath path = leaf;
        path != null && (last == null || path.compareTo(last) > 0);
        path = path.parent()) {
      if (path.depth() <= deepest) {
        levels.addFirst(path);
      }
    }
    return levels;
  }

  private long[] tableOf(AccountPath path, int first) {
    return accounts.names.is(first, path) ? accounts.table(first) : sums.apply(path);
  }

  private Balances.Row row(AccountPath path, int first, long[] table, Positions positions) {
    return new Balances.Row(
        path,
        accounts.names.is(first, path),
        accounts.figures.holdings(table, query::covers),
        path.isOmnibus() ? positions.children().applyAsLong(path.child()) : 0);
  }
}
