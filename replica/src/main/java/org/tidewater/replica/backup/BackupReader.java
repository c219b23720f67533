package org.tidewater.replica.backup;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.replica.log.Image;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.log.Run;
import org.tidewater.replica.port.Disk;
import org.tidewater.replica.store.DiskShelf;
import org.tidewater.replica.store.Store;

/** Reads a {@link Backup} once. It holds the live state in memory, and one page of history. */
public final class BackupReader {
  private interface Pages {
    void take(Series series, long page, byte[] bytes) throws IOException;
  }

  private final Blocks.Reader blocks;
  private final Backup.Heading heading;

  public BackupReader(InputStream in) throws IOException {
    blocks = new Blocks.Reader(in);
    heading = Backup.Heading.of(blocks.read());
  }

  public Backup.Heading heading() {
    return heading;
  }

  /** Reads to the end, and throws unless all is there. */
  public void verify() throws IOException {
    List<Extent> extents = Ledger.extents(List.of(blocks.read()));
    for (int chunk = 1; chunk < heading.chunks(); chunk++) {
      blocks.read();
    }
    readPages(extents, (_, _, _) -> {});
  }

  /**
   * Writes the ledger to a host's unused disk, marked so that it serves nothing until its
   * neighbours have confirmed it. The snapshot comes last, so a failure leaves the disk as good as
   * empty.
   */
  public Ledger restore(LedgerConfig config, Disk disk) throws IOException {
    return seed(config, disk, ledger -> ledger.recovery().markFromBackup());
  }

  /**
   * As {@link #restore}, for a backup of the very end of a stopped group's log. Nothing has been
   * lost, so the ledger carries on as after any other stop.
   */
  public Ledger carryOver(LedgerConfig config, Disk disk) throws IOException {
    return seed(config, disk, _ -> {});
  }

  private Ledger seed(LedgerConfig config, Disk disk, Consumer<Ledger> mark) throws IOException {
    if (!Store.isUnused(disk, config.name())) {
      throw new IOException(
          "this host already has data, which may be newer than the backup; move its data directory aside");
    }
    List<byte[]> state = new ArrayList<>();
    while (state.size() < heading.chunks()) {
      state.add(blocks.read());
    }
    DiskShelf shelf = new DiskShelf(disk, config);
    readPages(
        Ledger.extents(state),
        (series, page, bytes) -> {
          if (!shelf.isSound(page, bytes)) {
            throw new IOException("limits: the backup was made with another size of page");
          }
          shelf.write(series, page, bytes);
        });
    shelf.takeUnsynced().sync(Ledger.extents(state));
    Ledger ledger = Ledger.restore(config, state, shelf, Salt.NONE);
    mark.accept(ledger);
    Store.seed(
        disk,
        config.name(),
        new Image(ledger.snapshot(), Lineage.NONE, Run.emptyAfter(heading.position())));
    return ledger;
  }

  private void readPages(List<Extent> extents, Pages pages) throws IOException {
    for (Extent extent : extents) {
      for (long page = extent.first(); page < extent.end(); page++) {
        pages.take(extent.series(), page, blocks.read());
      }
    }
    blocks.expectEnd();
  }
}
