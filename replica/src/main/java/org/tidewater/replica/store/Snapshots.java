package org.tidewater.replica.store;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.port.Disk;

/** Writes snapshots in the background, one at a time and in order. Each replica has at most two. */
final class Snapshots {
  private record Written<T>(T prepared, long bytes) {}

  private final Disk disk;
  private final BackgroundDiskWork diskWork;
  private final Syncs syncs;

  /** The first has been started. */
  private final ArrayDeque<Runnable> queue = new ArrayDeque<>();

  private long written;

  Snapshots(Disk disk, BackgroundDiskWork diskWork, Syncs syncs) {
    this.syncs = syncs;
    this.disk = disk;
    this.diskWork = diskWork;
  }

  /**
   * Runs {@code prepare} in the background before writing, and gives its result and the file's size
   * to {@code done} once the file is durable.
   */
  <T> void write(
      LedgerName ledger,
      LedgerImage image,
      DiskShelf shelf,
      Supplier<T> prepare,
      BiConsumer<T, Long> done) {
    DiskShelf.Unsynced pages = shelf.takeUnsynced();
    enqueue(() ->
        diskWork.run(
            () -> {
              T prepared = prepare.get();
              List<Extent> named = image.state().extents();
              // At every moment, the snapshot that a restart would find has all its pages.
              pages.sync(named);
              long bytes = SnapshotFile.write(disk, ledger, image);
              shelf.discardBefore(named);
              return new Written<>(prepared, bytes);
            },
            result -> {
              written++;
              done.accept(result.prepared(), result.bytes());
              startNext();
            }));
  }

  /** In the same line as the snapshots, since a later one relies on these pages being durable. */
  void syncAhead(List<DiskShelf.Unsynced> shelves) {
    enqueue(() ->
        diskWork.run(
            () -> {
              for (DiskShelf.Unsynced pages : shelves) {
                pages.syncAll();
              }
              return shelves;
            },
            _ -> startNext()));
  }

  /**
   * For work that reads the snapshots, of which none is replaced until it says that it has ended.
   */
  void meanwhile(Consumer<Runnable> work) {
    enqueue(() -> work.accept(this::startNext));
  }

  /** None runs ahead of the log, or a restart could find entries that it does not continue. */
  private void enqueue(Runnable start) {
    queue.add(() -> syncs.afterSync(start));
    if (queue.size() == 1) {
      queue.element().run();
    }
  }

  private void startNext() {
    queue.remove();
    if (!queue.isEmpty()) {
      queue.element().run();
    }
  }

  boolean isIdle() {
    return queue.isEmpty();
  }

  long written() {
    return written;
  }
}
