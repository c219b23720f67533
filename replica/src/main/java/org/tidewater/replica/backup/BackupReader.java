package org.tidewater.replica.backup;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.Snapshot;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.config.Rules;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Disk;
import org.tidewater.replica.store.DiskShelf;
import org.tidewater.replica.store.Store;

/** Reads a {@link Backup} once. It holds the live state in memory, and one page of history. */
public final class BackupReader {
  interface Pages {
    void take(Series series, long page, byte[] bytes) throws IOException;
  }

  /** Gives the pages that a backup leaves to earlier ones. */
  interface Earlier {
    void give(Pages pages) throws IOException;
  }

  private final Blocks.Reader blocks;
  private final Backup.Heading heading;
  private final Backup.Enclosures enclosures;

  /** Version 1 counted the state's chunks, and had no empty block after them. */
  private int chunksLeft;

  /** Null if it carries all its pages. */
  private @Nullable List<Extent> carried;

  private @Nullable Rules rulesOfEmptyDisks;
  private Earlier earlier = _ -> {};
  private int firstReleaseMib = Limits.NO_MEMORY_LIMIT;

  public BackupReader(InputStream in) throws IOException {
    blocks = new Blocks.Reader(in);
    ByteReader first = new ByteReader(blocks.read());
    heading = Backup.Heading.read(first);
    chunksLeft = blocks.isBefore(2) ? first.readInt() : Integer.MAX_VALUE;
    enclosures = blocks.isBefore(3) ? Backup.Enclosures.NONE : Backup.Enclosures.read(blocks);
  }

  BackupReader carrying(List<Extent> some, Earlier rest) {
    carried = some;
    earlier = rest;
    return this;
  }

  public Backup.Enclosures enclosures() {
    return enclosures;
  }

  /** Release 0.1.0 had no memory limit. If it made this backup, the ledger gets this one. */
  public void limitFirstReleaseTo(int memoryMib) {
    firstReleaseMib = blocks.isBefore(2) ? memoryMib : Limits.NO_MEMORY_LIMIT;
  }

  /** After an upgrade, an emptied replica starts under the earlier rules until it hears a Stop. */
  public void succeed(Rules ofEmptyDisks) {
    rulesOfEmptyDisks = ofEmptyDisks;
  }

  public Backup.Heading heading() {
    return heading;
  }

  /** Reads to the end, and throws unless all is there. */
  public void verify() throws IOException {
    givePages((_, _, _) -> {});
  }

  void givePages(Pages pages) throws IOException {
    List<Extent> extents = Snapshot.of(List.of(nextChunk())).extents();
    while (nextChunk().length > 0) {
      // Reading checks it.
    }
    readPages(extents, pages);
  }

  /**
   * Writes the ledger to a host's unused disk, marked so that it serves nothing until its
   * neighbours have confirmed it. The snapshot comes last, so a failure leaves the disk as good as
   * empty.
   */
  public Ledger restore(LedgerConfig config, Disk disk) throws IOException {
    return restore(config, disk, List.of(), null);
  }

  /**
   * The same, and it waits for each of these children too, though they joined after the backup.
   *
   * @param funds how many its operator says that an institution had, if that has been said
   */
  public Ledger restore(
      LedgerConfig config, Disk disk, List<Newcomer> admitted, @Nullable Integer funds)
      throws IOException {
    return seed(
        config,
        disk,
        false,
        enclosures.owner(),
        ledger -> ledger.recovery().markFromBackup(admitted, funds));
  }

  /**
   * As {@link #restore}, for a backup of the very end of a stopped group's log. Nothing has been
   * lost, so the ledger carries on as after any other stop.
   *
   * @param memoryMib its memory limit, if release 0.1.0 made this backup
   * @param doubted whether this replica's own log was missing or damaged
   * @param owner whose the group's disks said they were, which a start then checks
   */
  public Ledger carryOver(
      LedgerConfig config, Disk disk, int memoryMib, boolean doubted, String owner)
      throws IOException {
    limitFirstReleaseTo(memoryMib);
    return seed(config, disk, doubted, owner, _ -> {});
  }

  private static void limit(Ledger ledger, int memoryMib) {
    if (ledger.limits().memoryMib() == Limits.NO_MEMORY_LIMIT && memoryMib > 0) {
      ledger.limitMemory(memoryMib);
    }
  }

  private Ledger seed(
      LedgerConfig config, Disk disk, boolean doubted, String owner, Consumer<Ledger> mark)
      throws IOException {
    if (!Store.isUnused(disk, config.name())) {
      throw new IOException(
          "this host already has data, which may be newer than the backup; move its data directory aside");
    }
    List<byte[]> state = new ArrayList<>();
    for (byte[] chunk = nextChunk(); chunk.length > 0; chunk = nextChunk()) {
      state.add(chunk);
    }
    List<Extent> extents = Snapshot.of(state).extents();
    DiskShelf shelf = new DiskShelf(disk, config);
    shelf.clear(); // Of what a restore that failed, or was killed, has left.
    readPages(
        extents,
        (series, page, bytes) -> {
          if (!shelf.isSound(page, bytes)) {
            throw new IOException("limits: the backup was made with another size of page");
          }
          shelf.write(series, page, bytes);
        });
    shelf.takeUnsynced().sync(extents);
    Ledger ledger = Ledger.restore(config, state, shelf, Salt.NONE);
    // The books of an earlier release have just been given their indexes.
    shelf.takeUnsynced().sync(ledger.extents());
    shelf.closeFiles();
    limit(ledger, firstReleaseMib);
    if (rulesOfEmptyDisks != null && rulesOfEmptyDisks.stamp() != config.rules().stamp()) {
      Position end = heading.position();
      ledger.noteSwitch(
          new Command.Stop(
              rulesOfEmptyDisks.stamp(),
              config.rules().stamp(),
              end.term(),
              end.index(),
              List.of()));
    }
    mark.accept(ledger);
    Store.seed(
        disk,
        config.name(),
        new LedgerImage(ledger.freeze(), Lineage.NONE, EntryRun.emptyAfter(heading.position())),
        owner,
        doubted);
    return ledger;
  }

  /** Empty once the state has ended. */
  private byte[] nextChunk() throws IOException {
    return chunksLeft-- > 0 ? blocks.read() : new byte[0];
  }

  private void readPages(List<Extent> extents, Pages pages) throws IOException {
    earlier.give(pages);
    for (Extent extent : Objects.requireNonNullElse(carried, extents)) {
      for (long page = extent.first(); page < extent.end(); page++) {
        pages.take(extent.series(), page, blocks.read());
      }
    }
    blocks.expectEnd();
  }
}
