package org.tidewater.ledger.book;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.tidewater.ledger.context.Invariant;
import org.tidewater.ledger.table.Damage;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;

/**
 * Works on the tables that hold an account's or a group's figures. A ledger may have millions, and
 * each is cold when it is wanted, so a table is one bare array with linear probing. A row is a
 * {@link Figure}'s key and two numbers. One asset's rows lie together, and a row of zeros is
 * removed.
 */
final class Figures {
  // The first word is the number of rows, below the generation that may change the table.
  private static final int HEADER = 2;

  /** The second is a checksum. */
  private static final int CHECK = 1;

  private static final long ODD = 0x9e3779b97f4a7c15L;

  private static final String TABLE = "a table of figures";

  private static final int FIRST = 1;
  private static final int SECOND = 2;
  private static final int WIDTH = 3;
  private static final long FREE = 0;
  private static final int FEWEST_ROWS = 4;

  static final long UNUSUAL = -1;

  /** It has no room, so adding to it gives a new table. */
  static final long[] NONE = new long[HEADER + WIDTH];

  private final Salt salt;

  Figures(Salt salt) {
    this.salt = salt;
  }

  static int size(long[] table) {
    return (int) table[0];
  }

  static int capacity(long[] table) {
    return (table.length - HEADER) / WIDTH;
  }

  static int generation(long[] table) {
    return (int) (table[0] >>> Integer.SIZE);
  }

  static void setGeneration(long[] table, int generation) {
    table[0] = (long) generation << Integer.SIZE | size(table);
  }

  /** Of a table that has a row. */
  static long anyKey(long[] table) {
    int row = HEADER;
    while (table[row] == FREE) {
      row += WIDTH;
    }
    return table[row];
  }

  long[] withRoom(int rows) {
    return resize(NONE, Math.max(FEWEST_ROWS, 2 * rows));
  }

  long first(long[] table, long key) {
    return table[find(table, key) + FIRST];
  }

  long second(long[] table, long key) {
    return table[find(table, key) + SECOND];
  }

  long available(long[] table, Asset asset) {
    int row = find(table, Figure.HELD.of(asset));
    return table[row + FIRST] - table[row + SECOND];
  }

  long touch(long[] table, long key) {
    return table[home(table, key)];
  }

  /** One asset's rows lie together, so this takes in the row after their home too. */
  static long touchRows(long[] table, int row) {
    return table[row] + table[Math.min(row + 2 * WIDTH, table.length) - 1];
  }

  /**
   * The usual case of {@link #add}, in which no row comes or goes. Returns the row's first number,
   * or {@link #UNUSUAL} with nothing changed.
   */
  long adjust(long[] table, long key, long firstBy, long secondBy) {
    int row = find(table, key);
    long first = table[row + FIRST] + firstBy;
    long second = table[row + SECOND] + secondBy;
    if (table[row] == FREE || first <= 0 || second < 0 || second > first) {
      return UNUSUAL;
    }
    table[row + FIRST] = first;
    table[row + SECOND] = second;
    table[CHECK] += weigh(key, firstBy, secondBy);
    return first;
  }

  /** Sets the first number of a row. False, with nothing changed, if that row would come or go. */
  boolean replace(long[] table, long key, long first) {
    int row = find(table, key);
    if (table[row] == FREE || first <= 0) {
      return false;
    }
    table[CHECK] += weigh(key, first - table[row + FIRST], 0);
    table[row + FIRST] = first;
    return true;
  }

  /** Adds to a row's numbers. Returns the table, or the one that now takes its place. */
  long[] add(long[] before, long key, long firstBy, long secondBy) {
    long[] table = before;
    int row = find(table, key);
    long first = table[row + FIRST] + firstBy;
    long second = table[row + SECOND] + secondBy;
    // Locks are checked when made, so booking one cannot fail. An overflow is negative.
    Invariant.check(
        (first | second) >= 0 && (second <= first || !Figure.HELD.matches(key)),
        "a position is overdrawn");
    if ((first | second) == 0 && table[row] == FREE) {
      return table;
    }
    if ((first | second) == 0) {
      table[CHECK] += weigh(key, firstBy, secondBy);
      return remove(table, row);
    }
    if (table[row] == FREE) {
      if (4L * (size(table) + 1) > 3L * capacity(table)) {
        table = resize(table, 2 * capacity(table));
        row = find(table, key);
      }
      table[0]++;
      table[row] = key;
    }
    table[row + FIRST] = first;
    table[row + SECOND] = second;
    table[CHECK] += weigh(key, firstBy, secondBy);
    return table;
  }

  /** Linear, so that a change moves the checksum without reading it from damaged numbers. */
  private static long weigh(long key, long first, long second) {
    return (2 * (key ^ (key >>> Integer.SIZE)) + 1) * (first + ODD * second);
  }

  static void verify(long[] table) {
    long sum = 0;
    int rows = 0;
    for (int row = HEADER; row < table.length; row += WIDTH) {
      rows += table[row] == FREE ? 0 : 1;
      sum += weigh(table[row], table[row + FIRST], table[row + SECOND]);
    }
    Damage.check(sum == table[CHECK] && rows == size(table), TABLE);
  }

  /** Adds an account's figures to a sum, as {@link #add} does. */
  long[] addAll(long[] before, long[] part) {
    verify(part);
    // The rows come in the order of their homes, and would pile up in a smaller table.
    long[] sum = capacity(before) < capacity(part) ? resize(before, capacity(part)) : before;
    for (int row = HEADER; row < part.length; row += WIDTH) {
      if (part[row] != FREE && !Figure.SINCE.matches(part[row])) {
        sum = add(sum, part[row], part[row + FIRST], part[row + SECOND]);
      }
    }
    return sum;
  }

  private long[] remove(long[] table, int row) {
    if (size(table) == 1) {
      // The checksum goes with the table, and would take the only sign of damage with it.
      Damage.check(table[CHECK] == 0, TABLE);
      return NONE;
    }
    // Moves back those that probed past the gap, so that no search stops short of them.
    int gap = row;
    for (int at = next(table, gap); table[at] != FREE; at = next(table, at)) {
      int home = home(table, table[at]);
      if (gap < at ? home <= gap || home > at : home <= gap && home > at) {
        setRow(table, gap, table[at], table[at + FIRST], table[at + SECOND]);
        gap = at;
      }
    }
    setRow(table, gap, FREE, 0, 0);
    table[0]--;
    return size(table) < capacity(table) / 8 ? resize(table, capacity(table) / 2) : table;
  }

  private long[] resize(long[] old, int capacity) {
    long[] table = new long[HEADER + WIDTH * capacity];
    table[0] = old[0];
    table[CHECK] = old[CHECK];
    for (int row = HEADER; row < old.length; row += WIDTH) {
      if (old[row] != FREE) {
        setRow(table, find(table, old[row]), old[row], old[row + FIRST], old[row + SECOND]);
      }
    }
    return table;
  }

  private static void setRow(long[] table, int row, long key, long first, long second) {
    table[row] = key;
    table[row + FIRST] = first;
    table[row + SECOND] = second;
  }

  /** Where this key's row starts, or else the free one where it belongs. */
  private int find(long[] table, long key) {
    int home = home(table, key);
    int row = home;
    while (table[row] != key && table[row] != FREE) {
      row = next(table, row);
      Damage.check(row != home, TABLE);
    }
    return row;
  }

  int home(long[] table, long key) {
    long spread = salt.of(Figure.stem(key)) >>> Integer.SIZE;
    return HEADER + WIDTH * (int) ((spread * capacity(table)) >>> Integer.SIZE);
  }

  private static int next(long[] table, int row) {
    return row + WIDTH == table.length ? HEADER : row + WIDTH;
  }

  /** The packed assets of the wanted keys, in order and each once. */
  static long[] assets(long[] table, LongPredicate wanted) {
    verify(table);
    long[] assets = new long[size(table)];
    int count = 0;
    for (int row = HEADER; row < table.length; row += WIDTH) {
      if (table[row] != FREE && wanted.test(table[row])) {
        assets[count++] = Figure.packedAsset(table[row]);
      }
    }
    Arrays.sort(assets, 0, count);
    int distinct = 0;
    for (int i = 0; i < count; i++) {
      if (i == 0 || assets[i] != assets[i - 1]) {
        assets[distinct++] = assets[i];
      }
    }
    return distinct == assets.length ? assets : Arrays.copyOf(assets, distinct);
  }

  /** In order of asset. */
  List<Balances.Holding> holdings(long[] table, Predicate<Asset> wanted) {
    long[] assets = assets(table, key -> wanted.test(new Asset(Figure.packedAsset(key))));
    List<Balances.Holding> holdings = new ArrayList<>(assets.length);
    for (long asset : assets) {
      int held = find(table, Figure.HELD.of(asset));
      holdings.add(
          new Balances.Holding(
              new Asset(asset),
              new Amount(table[held + FIRST]),
              new Amount(table[held + SECOND]),
              due(table, Figure.EXPECTED.of(asset)),
              due(table, Figure.PROMISED.of(asset)),
              first(table, Figure.SINCE.of(asset))));
    }
    return holdings;
  }

  private BigInteger due(long[] table, long key) {
    int row = find(table, key);
    return BigInteger.valueOf(table[row + FIRST])
        .shiftLeft(Integer.SIZE)
        .add(BigInteger.valueOf(table[row + SECOND]));
  }
}
