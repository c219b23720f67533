package org.tidewater.replica.store;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The format of one file of the write-ahead log: a header, then checksummed batches. Files are
 * reused, so each use has a new salt, under which the batches of earlier uses do not check.
 */
final class Segment {
  static final int BATCH_HEADER_BYTES = 12;

  private static final int MAGIC = 0x5457414c; // "TWAL"
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 25;

  /**
   * What could be read.
   *
   * @param previousLength where the segment before it ended when this one was begun
   * @param length where its last good batch ends
   * @param holed whether good batches follow a bad one, which no crash can cause
   */
  record Scan(long previousLength, long length, boolean holed) {}

  private Segment() {}

  static ByteBuffer header(long salt, long previousLength) {
    ByteWriter out = new ByteWriter(HEADER_BYTES);
    out.writeInt(MAGIC).writeByte(VERSION).writeLong(salt).writeLong(previousLength);
    return out.writeInt(checksum(out.view())).view();
  }

  /** Empties a buffer, leaving room for the header that {@link #seal} fills in. */
  static void beginBatch(ByteWriter batch) {
    batch.clear();
    batch.writeInt(0).writeInt(0).writeInt(0);
  }

  static ByteBuffer seal(ByteWriter batch, long salt, long offset) {
    int length = batch.size() - BATCH_HEADER_BYTES;
    int checksum = checksum(batch.view().position(BATCH_HEADER_BYTES));
    batch.setInt(0, length);
    batch.setInt(4, checksum);
    batch.setInt(8, stamp(salt, offset, length, checksum));
    return batch.view();
  }

  /** Passes on each good batch. Returns null if the header is damaged. */
  static @Nullable Scan scan(byte[] file, Consumer<ByteReader> batches) {
    ByteBuffer bytes = ByteBuffer.wrap(file);
    if (file.length < HEADER_BYTES
        || bytes.getInt(0) != MAGIC
        || bytes.getInt(HEADER_BYTES - 4) != checksum(bytes.slice(0, HEADER_BYTES - 4))) {
      return null;
    }
    ByteReader header = new ByteReader(file, 4, HEADER_BYTES - 4);
    header.expectVersion(VERSION, "the write-ahead log");
    long salt = header.readLong();
    int end = HEADER_BYTES;
    boolean holed = false;
    int at = end;
    while (at + BATCH_HEADER_BYTES < file.length) {
      if (isBatch(bytes, at, salt)) {
        holed |= at != end;
        int length = bytes.getInt(at);
        batches.accept(new ByteReader(file, at + BATCH_HEADER_BYTES, length));
        end = at + BATCH_HEADER_BYTES + length;
        at = end;
      } else {
        at++;
      }
    }
    return new Scan(header.readLong(), end, holed);
  }

  private static boolean isBatch(ByteBuffer bytes, int at, long salt) {
    int length = bytes.getInt(at);
    int checksum = bytes.getInt(at + 4);
    return length > 0
        && length <= bytes.limit() - at - BATCH_HEADER_BYTES
        && bytes.getInt(at + 8) == stamp(salt, at, length, checksum)
        && checksum == checksum(bytes.slice(at + BATCH_HEADER_BYTES, length));
  }

  /** Ties a batch to one place in one use of a file, cheaply enough to try at every offset. */
  private static int stamp(long salt, long offset, int length, int checksum) {
    long odd = 0x9e3779b97f4a7c15L;
    long mixed = (salt + offset) * odd;
    mixed = (Long.rotateLeft(mixed, 31) + length) * odd;
    mixed = (Long.rotateLeft(mixed, 31) + checksum) * odd;
    return (int) (mixed >>> 32);
  }

  private static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
