package org.tidewater.replica.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.tidewater.replica.port.Disk;

/**
 * Files that are ready to become segments. Their blocks are already written, so syncing them does
 * not wait for the file system's own journal.
 */
final class Spares {
  private static final String PREFIX = "spare-";
  private static final int BLOCK_BYTES = 256 << 10;

  private final Disk disk;
  private final Chores chores;
  private final int segmentBytes;
  private final ArrayDeque<String> ready = new ArrayDeque<>();
  private long nextNumber;
  private boolean preparing;

  Spares(Disk disk, Chores chores, int segmentBytes) throws IOException {
    this.disk = disk;
    this.chores = chores;
    this.segmentBytes = segmentBytes;
    for (long number : FileNames.numbers(disk, PREFIX)) {
      ready.add(FileNames.numbered(PREFIX, number));
      nextNumber = number + 1;
    }
    if (ready.isEmpty()) {
      ready.add(fill(nextName()));
    }
  }

  int count() {
    return ready.size();
  }

  String take() {
    return ready.remove();
  }

  void recycle(String file) throws IOException {
    String name = nextName();
    disk.rename(file, name);
    ready.add(name);
  }

  /** Makes one in the background, unless one is ready or on its way. */
  void prepare() {
    if (ready.isEmpty() && !preparing) {
      preparing = true;
      String name = nextName();
      chores.run(
          () -> fill(name),
          filled -> {
            preparing = false;
            ready.add(filled);
          });
    }
  }

  private String nextName() {
    return FileNames.numbered(PREFIX, nextNumber++);
  }

  private String fill(String name) throws IOException {
    byte[] zeros = new byte[Math.min(BLOCK_BYTES, segmentBytes)];
    try (Disk.File file = disk.open(name)) {
      for (long offset = 0; offset < segmentBytes; offset += zeros.length) {
        file.write(offset, ByteBuffer.wrap(zeros));
      }
      file.sync();
    }
    return name;
  }
}
