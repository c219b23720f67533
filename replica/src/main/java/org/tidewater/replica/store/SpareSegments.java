package org.tidewater.replica.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import org.tidewater.replica.port.Disk;

/**
 * Files that are ready to become segments. Their blocks are already written, so syncing them does
 * not wait for the file system's own journal. All their pages are sound.
 */
final class SpareSegments {
  private static final String PREFIX = "spare-";
  private static final int BLOCK_BYTES = 256 << 10;

  private final Disk disk;
  private final BackgroundDiskWork diskWork;
  private final Syncs syncs;
  private final int segmentBytes;
  private final ArrayDeque<String> ready = new ArrayDeque<>();
  private long nextNumber;
  private boolean preparing;
  private boolean retiring;

  SpareSegments(Disk disk, BackgroundDiskWork diskWork, Syncs syncs, int segmentBytes) {
    this.syncs = syncs;
    this.disk = disk;
    this.diskWork = diskWork;
    this.segmentBytes = segmentBytes;
  }

  /** Takes stock of those on the disk, and sees that there is one. */
  void begin() throws IOException {
    for (long number : FileNames.numbers(disk, PREFIX)) {
      String name = FileNames.numbered(PREFIX, number);
      byte[] found = disk.readWhole(name);
      if (found.length >= segmentBytes && LogPage.areAllSound(found)) {
        ready.add(name);
      } else {
        disk.delete(name);
      }
      nextNumber = number + 1;
    }
    if (ready.isEmpty()) {
      ready.add(fill(nextName(), Disk.PAGE_BYTES));
    }
  }

  static boolean isSpare(String file) {
    return file.startsWith(PREFIX);
  }

  int count() {
    return ready.size();
  }

  String take() {
    return ready.remove();
  }

  /**
   * Keeps a used segment as a spare, or deletes it, once the records that replace it are durable.
   */
  void retire(String file, boolean keep) {
    retiring = true;
    syncs.afterSync(() -> renameOrDelete(file, keep));
  }

  private void renameOrDelete(String file, boolean keep) {
    String name = nextName();
    diskWork.run(
        () -> {
          if (keep) {
            disk.rename(file, name);
          } else {
            disk.delete(file);
          }
          return keep ? List.of(name) : List.<String>of();
        },
        kept -> {
          retiring = false;
          ready.addAll(kept);
        });
  }

  /** Segments go one at a time, so that a crash leaves no gap among those that remain. */
  boolean isRetiring() {
    return retiring;
  }

  /**
   * Makes one in the background, unless one is ready or on its way. It is written in pieces of
   * about a batch's size: Linux caches a file in the pieces that wrote it, and a sync walks a whole
   * piece.
   */
  void prepare(long batchBytes) {
    if (ready.isEmpty() && !preparing) {
      preparing = true;
      int blockBytes = Integer.highestOneBit(Math.clamp(batchBytes, Disk.PAGE_BYTES, BLOCK_BYTES));
      String name = nextName();
      diskWork.run(
          () -> fill(name, blockBytes),
          filled -> {
            preparing = false;
            ready.add(filled);
          });
    }
  }

  private String nextName() {
    return FileNames.numbered(PREFIX, nextNumber++);
  }

  private String fill(String name, int blockBytes) throws IOException {
    byte[] blanks =
        LogPage.blanks(Math.ceilDiv(Math.min(blockBytes, segmentBytes), Disk.PAGE_BYTES));
    try (Disk.File file = disk.open(name)) {
      for (long offset = 0; offset < segmentBytes; offset += blanks.length) {
        file.write(offset, ByteBuffer.wrap(blanks));
      }
      file.sync();
    }
    return name;
  }
}
