package org.tidewater.ledger.book;

import static org.tidewater.ledger.book.AccountRows.KEY;
import static org.tidewater.ledger.book.AccountRows.NUMBERS;

import org.tidewater.protocol.value.Asset;

/**
 * Every account's figures. Most of a large ledger's accounts hold a little of one asset, and that
 * is kept in the account's own row. The others have a table, and what is due has tables of its own.
 */
@SuppressWarnings("ReferenceEquality") // One array stands for no table.
final class Holdings {
  /** A row in a table that has just doubled. */
  static final int ROW_BYTES = 56;

  private static final int TABLE_BYTES = 24;

  private final Figures figures;
  private final AccountRows rows;
  private final AccountTables tables;
  private final AccountTables dues;

  /** Dues are counted at moments that differ between replicas, so their instructions pay. */
  private long heapBytes;

  Holdings(Figures figures, AccountRows rows) {
    this(figures, rows, new AccountTables(figures), new AccountTables(figures));
  }

  private Holdings(Figures figures, AccountRows rows, AccountTables tables, AccountTables dues) {
    this.figures = figures;
    this.rows = rows;
    this.tables = tables;
    this.dues = dues;
  }

  long heapBytes() {
    return heapBytes;
  }

  /** Not of a due. */
  long first(int account, long key) {
    long[] table = tables.get(account);
    return table != Figures.NONE ? figures.first(table, key) : firstOf(numbers(account, key));
  }

  long available(int account, Asset asset) {
    long[] table = tables.get(account);
    if (table != Figures.NONE) {
      return figures.available(table, asset);
    }
    long numbers = numbers(account, Figure.HELD.of(asset));
    return firstOf(numbers) - secondOf(numbers);
  }

  /** Whether at least so much is due under this key. The sum may pass 63 bits. */
  boolean isDue(int account, long key, long units) {
    long[] table = dues.get(account);
    long high = figures.first(table, key);
    return high > units >>> Integer.SIZE
        || figures.second(table, key) >= units - (high << Integer.SIZE);
  }

  /** Or 0, if it has a table or nothing. */
  long keyInRow(int account) {
    return rows.get(account, KEY);
  }

  long secondInRow(int account) {
    return secondOf(rows.get(account, NUMBERS));
  }

  private long numbers(int account, long key) {
    return rows.get(account, KEY) == key ? rows.get(account, NUMBERS) : 0;
  }

  /** As {@link Figures#adjust}. A lone row is unusual, since it may have to leave its table. */
  long adjust(int account, long key, long firstBy, long secondBy) {
    long[] table = tables.own(account);
    return Figures.size(table) > 1
        ? figures.adjust(table, key, firstBy, secondBy)
        : Figures.UNUSUAL;
  }

  void setSince(int account, Asset asset, long position) {
    long key = Figure.SINCE.of(asset);
    long[] table = tables.own(account);
    if (Figures.size(table) <= 1 || !figures.replace(table, key, position)) {
      var _ = change(account, key, position - first(account, key), 0);
    }
  }

  /** Returns how many more rows of figures the account now has. */
  int change(int account, long key, long firstBy, long secondBy) {
    if (Figure.isDue(key)) {
      int before = Figures.size(dues.get(account));
      return Figures.size(dues.add(account, key, firstBy, secondBy)) - before;
    }
    if (!tables.has(account)) {
      long held = rows.get(account, KEY);
      long numbers = rows.get(account, NUMBERS);
      long first = firstOf(numbers) + firstBy;
      long second = secondOf(numbers) + secondBy;
      // Whatever would be overdrawn goes on to a table, which refuses it.
      if ((held == key || held == 0) && isSmall(first, second) && second <= first) {
        keepInRow(account, first == 0 ? 0 : key, first, second);
        return Long.signum(first) - Long.signum(firstOf(numbers));
      }
      tables.put(account, held(account));
      keepInRow(account, 0, 0, 0);
      heapBytes += bytesOf(Figures.size(tables.get(account)));
    }
    return changeTable(account, key, firstBy, secondBy);
  }

  private int changeTable(int account, long key, long firstBy, long secondBy) {
    int before = Figures.size(tables.get(account));
    long[] table = tables.add(account, key, firstBy, secondBy);
    int after = Figures.size(table);
    heapBytes += bytesOf(after) - bytesOf(before);
    if (after == 1) {
      long only = before == 1 && (firstBy | secondBy) != 0 ? key : Figures.anyKey(table);
      long first = figures.first(table, only);
      if (isSmall(first, 0)) {
        Figures.verify(table);
        keepInRow(account, only, first, figures.second(table, only));
        tables.put(account, Figures.NONE);
        heapBytes -= bytesOf(1);
      }
    }
    return after - before;
  }

  private void keepInRow(int account, long key, long first, long second) {
    rows.set(account, KEY, key);
    rows.set(account, NUMBERS, first << Integer.SIZE | second);
  }

  private static boolean isSmall(long first, long second) {
    return (first | second) >>> Integer.SIZE == 0;
  }

  private static long firstOf(long numbers) {
    return numbers >>> Integer.SIZE;
  }

  private static long secondOf(long numbers) {
    return Integer.toUnsignedLong((int) numbers);
  }

  private static long bytesOf(int tableRows) {
    return tableRows == 0 ? 0 : TABLE_BYTES + (long) ROW_BYTES * tableRows;
  }

  int size(int account) {
    int held =
        tables.has(account)
            ? Figures.size(tables.get(account))
            : rows.get(account, KEY) == 0 ? 0 : 1;
    return held + Figures.size(dues.get(account));
  }

  /** As a table, without what is due. The caller must not change it. */
  long[] held(int account) {
    return tables.has(account) ? tables.get(account) : addRow(Figures.NONE, account);
  }

  /** The same, with what is due. */
  long[] all(int account) {
    return dues.has(account)
        ? figures.addAll(held(account).clone(), dues.get(account))
        : held(account);
  }

  /** As {@link Figures#addAll} does. */
  long[] addTo(long[] before, int account) {
    long[] sum = before;
    if (tables.has(account)) {
      sum = figures.addAll(sum, tables.get(account));
    } else if (Figure.HELD.matches(rows.get(account, KEY))) {
      sum = addRow(sum, account);
    }
    return dues.has(account) ? figures.addAll(sum, dues.get(account)) : sum;
  }

  private long[] addRow(long[] table, int account) {
    long numbers = rows.get(account, NUMBERS);
    return numbers == 0
        ? table
        : figures.add(table, rows.get(account, KEY), firstOf(numbers), secondOf(numbers));
  }

  /** Or {@link Figures#NONE}. The caller must not change it. */
  long[] table(int account) {
    return tables.get(account);
  }

  Holdings freeze(AccountRows frozenRows) {
    return new Holdings(figures, frozenRows, tables.freeze(), dues.freeze());
  }
}
