package org.tidewater.ledger.book;

import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Asset;

/** Every account's name, place in order, figures and trails. */
public final class Accounts {
  /** A sum starts with room for this many rows at most, since its parts may share assets. */
  private static final int ROOM_AT_FIRST = 512;

  /** Besides its name: its row, and its places in the index, the order and a page of tables. */
  private static final int ACCOUNT_BYTES = 66;

  final AccountRows rows;
  final AccountNames names;
  final PathOrder order;
  final Figures figures;
  final Holdings holdings;
  final Trails trails;

  private long heapBytes;

  /** See {@link Book#visits}. */
  long visits;

  private Accounts(
      AccountRows rows, AccountNames names, PathOrder order, Figures figures, Holdings holdings) {
    this.rows = rows;
    this.names = names;
    this.order = order;
    this.figures = figures;
    this.holdings = holdings;
    trails = new Trails(rows, order);
  }

  static Accounts none(Salt salt) {
    AccountRows rows = new AccountRows();
    AccountNames names = new AccountNames(salt, rows);
    Figures figures = new Figures(salt);
    return new Accounts(rows, names, new PathOrder(names), figures, new Holdings(figures, rows));
  }

  /** In order of path. */
  public Stream<Account> all() {
    return order.accountsWithin(null).mapToObj(account -> new Account(this, account));
  }

  /** That of the account with this {@link Account#id}. */
  public AccountPath path(int account) {
    return names.path(account);
  }

  /** It is in neither the index nor the order yet. */
  int add(AccountPath path) {
    heapBytes += ACCOUNT_BYTES + path.value().length();
    return names.add(path);
  }

  long heapBytes() {
    return heapBytes + holdings.heapBytes();
  }

  long[] table(int account) {
    return holdings.all(account);
  }

  void forEachBalance(int account, ObjLongConsumer<Asset> action) {
    long[] table = holdings.held(account);
    long[] assets = Figures.assets(table, Figure.HELD::matches);
    for (long asset : assets) {
      action.accept(new Asset(asset), figures.first(table, Figure.HELD.of(asset)));
    }
  }

  /** A new table with the sum of all that is at or under a path, or with null of everything. */
  long[] sum(@Nullable AccountPath path) {
    int from = order.startOf(path);
    int to = order.endOf(path);
    // This pass waits for nothing, so the tables' cache misses overlap.
    long size = order.accounts(from, to).limit(Totals.LARGE).mapToLong(holdings::size).sum();
    long[] sum = figures.withRoom((int) Math.min(size, ROOM_AT_FIRST));
    for (int place = from; place < to; place = order.next(place)) {
      sum = holdings.addTo(sum, order.accountAt(place));
    }
    return sum;
  }

  Accounts freeze() {
    AccountRows frozenRows = rows.freeze();
    AccountNames frozenNames = names.freeze(frozenRows);
    return new Accounts(
        frozenRows, frozenNames, order.freeze(frozenNames), figures, holdings.freeze(frozenRows));
  }

  /** It leaves the tables unshared. */
  Trails freezeTrails() {
    AccountRows frozenRows = rows.freeze();
    return new Trails(frozenRows, order.freeze(names.freeze(frozenRows)));
  }
}
