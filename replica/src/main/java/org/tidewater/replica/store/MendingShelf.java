package org.tidewater.replica.store;

import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;

/** Fills a shelf's gaps. A snapshot may name any other page, and a crash could tear a write. */
public record MendingShelf(DiskShelf shelf) implements Shelf {
  @Override
  public void write(Series series, long page, byte[] bytes) {
    if (shelf.find(series, page) == null) {
      shelf.write(series, page, bytes);
    }
  }

  @Override
  public byte[] read(Series series, long page) {
    return shelf.read(series, page);
  }

  @Override
  public byte[] readUnchecked(Series series, long page, int offset, int length) {
    return shelf.readUnchecked(series, page, offset, length);
  }
}
