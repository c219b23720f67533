package org.tidewater.harness.check;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.json.BalancePage;

/** One figure of a ledger's books: an asset in an account, a group, or the {@link #TOTAL}. */
record BookFigure(String row, String asset) {
  static final String TOTAL = "";

  /** The row that rolls this one up. */
  static String above(String row) {
    return row.substring(0, Math.max(0, row.lastIndexOf('/')));
  }

  static int depth(String row) {
    return row.isEmpty() ? 0 : 1 + (int) row.chars().filter(c -> c == '/').count();
  }

  /** The row whose figures a read gives as its totals. */
  static String top(BalanceRequest request) {
    return Objects.requireNonNullElse(request.account(), TOTAL);
  }

  /** Every figure that a read gives. Any other that it asked for is zero. */
  static Map<BookFigure, BalancePage.Holding> of(BalanceRequest request, BalancePage page) {
    Map<BookFigure, BalancePage.Holding> cells = new HashMap<>();
    for (BalancePage.Account row : page.accounts()) {
      row.holdings().forEach(held -> cells.put(new BookFigure(row.account(), held.asset()), held));
    }
    page.totals().forEach(held -> cells.put(new BookFigure(top(request), held.asset()), held));
    return cells;
  }

  static BigDecimal balance(BalancePage.@Nullable Holding holding) {
    return holding == null ? BigDecimal.ZERO : new BigDecimal(holding.balance());
  }

  boolean isAskedFor(BalanceRequest request) {
    String top = top(request);
    return (request.asset() == null || request.asset().equals(asset))
        && (request.tree() == null || request.tree() == Posting.treeOf(asset))
        && (top.isEmpty() || row.equals(top) || row.startsWith(top + "/"))
        && depth(row) - depth(top) <= request.levels();
  }

  @Override
  public String toString() {
    return asset + " in " + (row.isEmpty() ? "total" : row);
  }
}
