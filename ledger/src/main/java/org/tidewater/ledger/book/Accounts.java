package org.tidewater.ledger.book;

import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Asset;

/**
 * Every account's name, place in order, and figures. A frozen copy shares the accounts' tables, and
 * each is copied when it is next changed here.
 */
public final class Accounts {
  /** A sum starts with room for this many rows at most, since its parts may share assets. */
  private static final int ROOM_AT_FIRST = 512;

  /** Besides its name: its places in the indexes, and the least that a table takes. */
  private static final int ACCOUNT_BYTES = 96;

  /** A row in a table that has just doubled. */
  static final int ROW_BYTES = 56;

  final AccountNames names;
  final PathOrder order;
  final Figures figures;
  final Trails trails;

  /** By account. */
  private final Rows<long[]> tables;

  /** A table of an earlier generation may be in a frozen copy. */
  private int generation = 1;

  private long heapBytes;

  /** See {@link Book#visits}. */
  long visits;

  private Accounts(AccountNames names, PathOrder order, Figures figures, Rows<long[]> tables) {
    this.names = names;
    this.order = order;
    this.figures = figures;
    this.tables = tables;
    trails = new Trails(order);
  }

  static Accounts none(Salt salt) {
    AccountNames names = new AccountNames(salt);
    return new Accounts(names, new PathOrder(names), new Figures(salt), new Rows<>(0));
  }

  /** In order of path. */
  public Stream<Account> all() {
    return order.accountsWithin(null).mapToObj(account -> new Account(this, account));
  }

  /** That of the account with this {@link Account#id}. */
  public AccountPath path(int account) {
    return names.path(account);
  }

  int add(AccountPath path, int place) {
    int account = names.add(path);
    order.insert(place, account);
    trails.opened(account);
    heapBytes += ACCOUNT_BYTES + path.value().length();
    tables.attach(tables.add(), Figures.NONE);
    return account;
  }

  long heapBytes() {
    return heapBytes;
  }

  long[] table(int account) {
    return tables.attached(account);
  }

  /** Returns for how many more rows the account now has room. */
  @SuppressWarnings("ReferenceEquality") // It asks whether the table has been replaced.
  int change(int account, long key, long firstBy, long secondBy) {
    long[] before = table(account);
    long[] own =
        Figures.generation(before) == generation ? before : Figures.copy(before, generation);
    int rows = Figures.size(own);
    long[] after = figures.add(own, key, firstBy, secondBy);
    // Dues are counted at moments that differ between replicas, so their instructions pay for them.
    heapBytes += Figure.isDue(key) ? 0 : (long) ROW_BYTES * (Figures.size(after) - rows);
    if (after == before) {
      return 0;
    }
    tables.attach(account, after);
    return Figures.capacity(after) - Figures.capacity(before);
  }

  void forEachBalance(int account, ObjLongConsumer<Asset> action) {
    long[] table = table(account);
    for (long asset : Figures.assets(table, Figure.HELD::matches)) {
      action.accept(new Asset(asset), figures.first(table, Figure.HELD.of(asset)));
    }
  }

  /** A new table with the sum of all that is at or under a path, or with null of everything. */
  long[] sum(@Nullable AccountPath path) {
    List<long[]> parts = order.accountsWithin(path).mapToObj(this::table).toList();
    // This pass waits for nothing, so the tables' cache misses overlap.
    long rows = parts.stream().mapToLong(Figures::size).sum();
    long[] sum = figures.withRoom((int) Math.min(rows, ROOM_AT_FIRST));
    for (long[] part : parts) {
      sum = figures.addAll(sum, part);
    }
    return sum;
  }

  Accounts freeze() {
    generation++;
    AccountNames frozenNames = names.freeze();
    return new Accounts(frozenNames, order.freeze(frozenNames), figures, tables.freeze());
  }
}
