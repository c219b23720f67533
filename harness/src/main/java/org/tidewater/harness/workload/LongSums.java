package org.tidewater.harness.workload;

/** A sum for each key that is not negative, with no object for either. An absent sum is zero. */
public final class LongSums {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** In pairs: a key's complement, which is never zero, and its sum. */
  private long[] cells = new long[32];

  private int size;

  public long get(long key) {
    return cells[find(cells, ~key) + 1];
  }

  public void add(long key, long change) {
    int at = find(cells, ~key);
    cells[at + 1] += change;
    if (cells[at] == 0) {
      cells[at] = ~key;
      if (++size > cells.length / 3) {
        grow();
      }
    }
  }

  private void grow() {
    long[] larger = new long[2 * cells.length];
    for (int from = 0; from < cells.length; from += 2) {
      if (cells[from] != 0) {
        System.arraycopy(cells, from, larger, find(larger, cells[from]), 2);
      }
    }
    cells = larger;
  }

  private static int find(long[] cells, long stored) {
    int mask = cells.length - 2;
    int at = (int) ((stored * GOLDEN_RATIO) >>> Long.numberOfLeadingZeros(mask)) & mask;
    while (cells[at] != 0 && cells[at] != stored) {
      at = (at + 2) & mask;
    }
    return at;
  }
}
