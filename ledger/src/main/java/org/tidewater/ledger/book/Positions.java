package org.tidewater.ledger.book;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Asset;

/** Positions in order of asset. Arrays, because a ledger may have millions of these. */
final class Positions {
  private static final long[] NO_ASSETS = {};
  private static final Position[] NO_POSITIONS = {};

  private long[] assets = NO_ASSETS;
  private Position[] positions = NO_POSITIONS;
  private int size;

  @Nullable Position find(Asset asset) {
    int index = Arrays.binarySearch(assets, 0, size, asset.packed());
    return index < 0 ? null : positions[index];
  }

  Position findOrAdd(Asset asset) {
    int index = Arrays.binarySearch(assets, 0, size, asset.packed());
    return index >= 0 ? positions[index] : insert(-index - 1, asset);
  }

  List<Position> all() {
    return Arrays.asList(positions).subList(0, size);
  }

  private Position insert(int index, Asset asset) {
    if (size == assets.length) {
      assets = Arrays.copyOf(assets, Math.max(2, size * 2));
      positions = Arrays.copyOf(positions, assets.length);
    }
    System.arraycopy(assets, index, assets, index + 1, size - index);
    System.arraycopy(positions, index, positions, index + 1, size - index);
    size++;
    assets[index] = asset.packed();
    positions[index] = new Position(asset);
    return positions[index];
  }
}
