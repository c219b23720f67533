package org.tidewater.network.holding;

import java.util.Arrays;
import java.util.Objects;

/** A growing table of longs, in pages, which costs the collector nothing however long it is. */
public final class LongTable {
  private static final int PAGE_BITS = 12;
  private static final int PAGE_ROWS = 1 << PAGE_BITS;

  private final int width;
  private long[][] pages = new long[1][];
  private int size;

  public LongTable(int width) {
    this.width = width;
  }

  /** Returns the new row's number. */
  public int add(long... row) {
    int page = size >>> PAGE_BITS;
    if (size % PAGE_ROWS == 0) {
      pages = page < pages.length ? pages : Arrays.copyOf(pages, 2 * page);
      pages[page] = new long[PAGE_ROWS * width];
    }
    System.arraycopy(row, 0, pages[page], size % PAGE_ROWS * width, width);
    return size++;
  }

  public long get(int row, int column) {
    return pages[Objects.checkIndex(row, size) >>> PAGE_BITS][row % PAGE_ROWS * width + column];
  }

  public void set(int row, int column, long value) {
    pages[row >>> PAGE_BITS][row % PAGE_ROWS * width + column] = value;
  }

  public int size() {
    return size;
  }
}
