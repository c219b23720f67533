package org.tidewater.ledger.book;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Invariant;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Positions by asset. A ledger may have millions of these, and each is cold when it is wanted. So
 * the figures lie in the rows of one array, with linear probing.
 */
final class Positions {
  // The cells of a row. One that is free is all zeros.
  private static final int ASSET = 0;
  private static final int BALANCE = 1;
  private static final int LOCKED = 2;
  private static final int SINCE = 3;
  private static final int WIDTH = 4;

  private static final long FREE = 0;
  private static final long[] NONE = new long[WIDTH];
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private long[] cells = NONE;
  private int size;

  /** Null while no open instruction names any of this. */
  private @Nullable Map<Asset, Due> dues;

  /** The nearest running total that includes this. */
  private @Nullable Positions above;

  void rollInto(Positions total) {
    above = total;
  }

  long balance(Asset asset) {
    return cells[rowOf(asset.packed()) + BALANCE];
  }

  long available(Asset asset) {
    int row = rowOf(asset.packed());
    return cells[row + BALANCE] - cells[row + LOCKED];
  }

  void setSince(Asset asset, long linkPosition) {
    int row = findOrAdd(asset.packed());
    cells[row + SINCE] = linkPosition;
  }

  /** Changes a position here, and in every total above. */
  void change(Asset asset, long balanceBy, long lockedBy) {
    for (Positions level = this; level != null; level = level.above) {
      level.changeHere(asset.packed(), balanceBy, lockedBy);
    }
  }

  /** Locks are checked when made, so booking one cannot fail. */
  private void changeHere(long asset, long balanceBy, long lockedBy) {
    int row = findOrAdd(asset);
    long balance = Math.addExact(cells[row + BALANCE], balanceBy);
    long locked = Math.addExact(cells[row + LOCKED], lockedBy);
    Invariant.check(locked >= 0 && locked <= balance, "a position is overdrawn");
    cells[row + BALANCE] = balance;
    cells[row + LOCKED] = locked;
  }

  /** Changes what is due here, and in every total above. */
  void changeDue(Asset asset, Direction direction, long units, int sign) {
    for (Positions level = this; level != null; level = level.above) {
      Map<Asset, Due> all = level.dues();
      Due due = all.computeIfAbsent(asset, _ -> new Due());
      due.add(direction, units, sign);
      if (due.isZero()) {
        all.remove(asset);
        if (all.isEmpty()) {
          level.dues = null;
        }
      }
    }
  }

  private Map<Asset, Due> dues() {
    if (dues == null) {
      dues = LinkedHashMap.newLinkedHashMap(2);
    }
    return dues;
  }

  /** Adds another's figures to these alone, and to no total above. */
  void absorb(Positions other, Predicate<Asset> wanted) {
    long[] its = other.cells;
    for (int row = 0; row < its.length; row += WIDTH) {
      if (its[row + ASSET] != FREE && wanted.test(new Asset(its[row + ASSET]))) {
        changeHere(its[row + ASSET], its[row + BALANCE], its[row + LOCKED]);
      }
    }
    if (other.dues != null) {
      other.dues.forEach((asset, due) -> dues().computeIfAbsent(asset, _ -> new Due()).add(due));
    }
  }

  /** In order of asset. */
  List<Balances.Holding> holdings(Predicate<Asset> wanted) {
    Map<Asset, Balances.Holding> holdings = new TreeMap<>();
    for (int row = 0; row < cells.length; row += WIDTH) {
      if (cells[row + BALANCE] != 0 || cells[row + SINCE] != 0) {
        Asset asset = new Asset(cells[row + ASSET]);
        if (wanted.test(asset)) {
          holdings.put(asset, holding(asset, row));
        }
      }
    }
    if (dues != null) {
      dues.forEach((asset, due) -> {
        if (wanted.test(asset)) {
          holdings.put(asset, due.addTo(holding(asset, rowOf(asset.packed()))));
        }
      });
    }
    return List.copyOf(holdings.values());
  }

  private Balances.Holding holding(Asset asset, int row) {
    return new Balances.Holding(
        asset,
        new Amount(cells[row + BALANCE]),
        new Amount(cells[row + LOCKED]),
        cells[row + SINCE]);
  }

  void forEachLocked(ObjLongConsumer<Asset> action) {
    for (int row = 0; row < cells.length; row += WIDTH) {
      if (cells[row + ASSET] != FREE) {
        action.accept(new Asset(cells[row + ASSET]), cells[row + LOCKED]);
      }
    }
  }

  /** Gives each balance but those of zero, in order of asset. */
  void forEachBalance(ObjLongConsumer<Asset> action) {
    for (long asset : sortedAssets()) {
      long balance = cells[rowOf(asset) + BALANCE];
      if (balance != 0) {
        action.accept(new Asset(asset), balance);
      }
    }
  }

  void write(ByteWriter out) {
    out.writeInt(size);
    for (long asset : sortedAssets()) {
      int row = rowOf(asset);
      out.writeLong(asset).writeLong(cells[row + BALANCE]);
      out.writeLong(cells[row + LOCKED]).writeLong(cells[row + SINCE]);
    }
  }

  private long[] sortedAssets() {
    long[] assets = new long[size];
    for (int row = 0, found = 0; found < size; row += WIDTH) {
      if (cells[row + ASSET] != FREE) {
        assets[found++] = cells[row + ASSET];
      }
    }
    Arrays.sort(assets);
    return assets;
  }

  private int findOrAdd(long asset) {
    int row = rowOf(asset);
    if (cells[row + ASSET] == FREE) {
      if (++size > 3L * cells.length / WIDTH / 4) {
        grow();
        row = rowOf(asset);
      }
      cells[row + ASSET] = asset;
    }
    return row;
  }

  /** Where this asset's row starts, or else the free one where it belongs. */
  private int rowOf(long asset) {
    int mask = cells.length - 1;
    int row = ((int) ((asset * GOLDEN_RATIO) >>> 32) * WIDTH) & mask;
    while (cells[row + ASSET] != asset && cells[row + ASSET] != FREE) {
      row = (row + WIDTH) & mask;
    }
    return row;
  }

  private void grow() {
    long[] old = cells;
    cells = new long[2 * old.length];
    for (int row = 0; row < old.length; row += WIDTH) {
      if (old[row + ASSET] != FREE) {
        System.arraycopy(old, row, cells, rowOf(old[row + ASSET]), WIDTH);
      }
    }
  }
}
