package org.tidewater.ledger;

import org.tidewater.ledger.tape.HeapShelf;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;

final class CountingShelf implements Shelf {
  private final Shelf pages = new HeapShelf();

  /** Of history. The index reads its own pages to merge them. */
  int reads;

  @Override
  public void write(Series series, long page, byte[] bytes) {
    pages.write(series, page, bytes);
  }

  @Override
  public byte[] read(Series series, long page) {
    reads += series.level() == 0 ? 1 : 0;
    return pages.read(series, page);
  }
}
