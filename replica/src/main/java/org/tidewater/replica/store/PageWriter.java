package org.tidewater.replica.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.replica.port.Disk;

/** The files that one thread at a time keeps open, and the pages that it has yet to sync. */
final class PageWriter {
  private static final int MOST_OPEN_FILES = 256;

  private record FileId(Series series, long number) {}

  private final Disk disk;

  /** The longest unused first. */
  private final SequencedMap<FileId, Disk.File> openFiles = new LinkedHashMap<>(16, 0.75f, true);

  private final List<Extent> unsynced = new ArrayList<>();
  private final AtomicLong unsyncedPages = new AtomicLong();

  PageWriter(Disk disk) {
    this.disk = disk;
  }

  Disk.File keptOpen(Series series, long number, Supplier<String> name) throws IOException {
    FileId id = new FileId(series, number);
    Disk.File file = openFiles.get(id);
    if (file == null) {
      if (openFiles.size() == MOST_OPEN_FILES) {
        openFiles.pollFirstEntry().getValue().close();
      }
      file = disk.open(name.get());
      openFiles.put(id, file);
    }
    return file;
  }

  void closeFiles() {
    try {
      while (!openFiles.isEmpty()) {
        openFiles.pollFirstEntry().getValue().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Pages are mostly written in order, so each tape's make one run. */
  void noteUnsynced(Series series, long page) {
    unsyncedPages.incrementAndGet();
    for (int i = unsynced.size() - 1; i >= 0; i--) {
      Extent run = unsynced.get(i);
      if (run.series() == series && run.end() == page) {
        unsynced.set(i, new Extent(series, run.first(), page + 1));
        return;
      }
    }
    unsynced.add(new Extent(series, page, page + 1));
  }

  /** Any thread may ask. */
  long unsyncedPages() {
    return unsyncedPages.get();
  }

  void moveUnsyncedTo(List<Extent> all) {
    all.addAll(unsynced);
    unsynced.clear();
    unsyncedPages.set(0);
  }
}
