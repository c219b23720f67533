package org.tidewater.ledger;

import java.util.ArrayDeque;
import java.util.Queue;
import org.tidewater.ledger.tape.Behind;
import org.tidewater.ledger.tape.HeapShelf;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;

/** A shelf whose ledger's postings are written as late as they may be. */
final class LaggingShelf implements Shelf, Behind {
  private final Shelf pages = new HeapShelf();
  private final Queue<Runnable> waiting = new ArrayDeque<>();

  @Override
  public void write(Series series, long page, byte[] bytes) {
    pages.write(series, page, bytes);
  }

  @Override
  public byte[] read(Series series, long page) {
    return pages.read(series, page);
  }

  @Override
  public Behind behind() {
    return this;
  }

  @Override
  public void add(Runnable work) {
    waiting.add(work);
  }

  @Override
  public void await() {
    while (!waiting.isEmpty()) {
      waiting.remove().run();
    }
  }

  @Override
  public int fewestPostings() {
    return 1;
  }

  int waiting() {
    return waiting.size();
  }
}
