package org.tidewater.replica.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.port.Disk;

/** Makes batches durable in the newest segment. Any thread may call it, one at a time. */
final class SegmentWriter implements Closeable {
  private final Disk disk;
  private byte[] pages = new byte[0];
  private Disk.@Nullable File file;
  private long salt;

  SegmentWriter(Disk disk) {
    this.disk = disk;
  }

  /** Begins a segment with a batch. It gets its name only once both are durable. */
  void begin(String spare, String name, long newSalt, long previousLength, ByteWriter batch)
      throws IOException {
    close();
    salt = newSalt;
    try (Disk.File next = disk.open(spare)) {
      next.write(0, Segment.header(salt, previousLength, next.size()));
      write(next, Disk.PAGE_BYTES, batch);
      next.sync();
    }
    disk.rename(spare, name);
    file = disk.open(name);
  }

  /**
   * Linux reports a failed write-back once, and then serves the lost bytes from its cache as if
   * they were durable. So that a restart does not count on such a batch, its first page is blanked.
   */
  void add(long offset, ByteWriter batch) throws IOException {
    Disk.File current = Objects.requireNonNull(file);
    write(current, offset, batch);
    try {
      current.sync();
    } catch (IOException failure) {
      try {
        current.write(offset, ByteBuffer.wrap(LogPage.blanks(1)));
      } catch (IOException again) {
        failure.addSuppressed(again);
      }
      throw failure;
    }
  }

  static int bytesFor(ByteWriter batch) {
    return LogPage.countFor(batch.size()) * Disk.PAGE_BYTES;
  }

  private void write(Disk.File segment, long offset, ByteWriter batch) throws IOException {
    if (pages.length < bytesFor(batch)) {
      pages = new byte[bytesFor(batch)];
    }
    segment.write(offset, Segment.seal(batch, salt, offset, pages));
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
