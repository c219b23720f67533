package org.tidewater.ledger.book;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.ToLongFunction;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.Tree;

/** Answers one {@link BalanceQuery}, rolling groups up from their leaves. */
public final class Statement {
  private final Book book;
  private final BalanceQuery query;
  private final ToLongFunction<AccountPath> linkPositionOf;

  /** {@code linkPositionOf} gives the position of the link behind a child's omnibus. */
  public Statement(Book book, BalanceQuery query, ToLongFunction<AccountPath> linkPositionOf) {
    this.book = book;
    this.query = query;
    this.linkPositionOf = linkPositionOf;
  }

  public Balances read(Map<Tree, Long> parentPositions) {
    AccountPath top = query.account();
    if (top != null && !leavesUnder(top, top).hasNext()) {
      return new Balances.Refused(Refusal.UNKNOWN_ACCOUNT);
    }
    List<Balances.Holding> totals = top == null ? holdings(book.totals()) : row(top).holdings();
    List<Balances.Row> rows = new ArrayList<>();
    AccountPath next = query.levels() == 0 ? null : list(rows);
    return new Balances.Page(totals, rows, parentPositions, next);
  }

  /** Adds rows in order of path, and returns the cursor if the page fills first. */
  private @Nullable AccountPath list(List<Balances.Row> rows) {
    AccountPath top = query.account();
    AccountPath last = query.after();
    if (last == null || (top != null && top.compareTo(last) > 0)) {
      last = top;
    }
    int deepest = (top == null ? 0 : top.depth()) + query.levels();
    long size = 0;
    for (Iterator<Account> leaves = leavesUnder(top, last); leaves.hasNext(); ) {
      AccountPath leaf = leaves.next().path();
      if (last != null && last.contains(leaf) && last.depth() == deepest) {
        continue; // Rolled up in the last row.
      }
      for (AccountPath path : levelsAfter(leaf, last, deepest)) {
        if (size >= Math.max(1, query.limit())) {
          return last;
        }
        rows.add(row(path));
        size += 1 + rows.getLast().holdings().size();
        last = path;
      }
    }
    return null;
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

  private Balances.Row row(AccountPath path) {
    Account leaf = book.accounts().get(path);
    if (leaf != null) {
      long linkPosition = path.isOmnibus() ? linkPositionOf.applyAsLong(path) : 0;
      return new Balances.Row(path, true, holdings(leaf.positions()), linkPosition);
    }
    Positions sum = new Positions();
    leavesUnder(path, path).forEachRemaining(account -> addTo(sum, account));
    return new Balances.Row(path, false, holdings(sum), 0);
  }

  private void addTo(Positions sum, Account account) {
    for (Position position : account.positions().all()) {
      if (query.covers(position.asset())) {
        sum.findOrAdd(position.asset()).change(position.balance(), position.locked());
      }
    }
  }

  private List<Balances.Holding> holdings(Positions positions) {
    List<Balances.Holding> holdings = new ArrayList<>();
    for (Position position : positions.all()) {
      if (!position.isBlank() && query.covers(position.asset())) {
        holdings.add(position.toHolding());
      }
    }
    return holdings;
  }

  private Iterator<Account> leavesUnder(@Nullable AccountPath group, @Nullable AccountPath from) {
    Collection<Account> tail =
        (from == null ? book.accounts() : book.accounts().tailMap(from, true)).values();
    // tail.stream() would first count the whole tail.
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(tail.iterator(), Spliterator.ORDERED), false)
        .takeWhile(account -> group == null || group.contains(account.path()))
        .iterator();
  }
}
