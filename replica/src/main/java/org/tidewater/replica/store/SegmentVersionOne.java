package org.tidewater.replica.store;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.tidewater.protocol.wire.ByteReader;

/** Reads a segment of release 0.1, whose batches lie end to end, so that its votes are kept. */
final class SegmentVersionOne {
  static final int VERSION = 1;

  private static final int SALT_AT = 5;
  private static final int BATCH_HEADER_BYTES = 12;

  private SegmentVersionOne() {}

  /** The header has been checked already. */
  static Segment.Scan scan(byte[] file, Consumer<ByteReader> batches) {
    ByteBuffer bytes = ByteBuffer.wrap(file);
    long salt = bytes.getLong(SALT_AT);
    int end = Segment.HEAD_BYTES;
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
    return new Segment.Scan(bytes.getLong(SALT_AT + Long.BYTES), end, holed, false, false);
  }

  private static boolean isBatch(ByteBuffer bytes, int at, long salt) {
    int length = bytes.getInt(at);
    int checksum = bytes.getInt(at + 4);
    return length > 0
        && length <= bytes.limit() - at - BATCH_HEADER_BYTES
        && bytes.getInt(at + 8) == stamp(salt, at, length, checksum)
        && checksum == LogPage.checksum(bytes.slice(at + BATCH_HEADER_BYTES, length));
  }

  private static int stamp(long salt, long offset, int length, int checksum) {
    long odd = 0x9e3779b97f4a7c15L;
    long mixed = (salt + offset) * odd;
    mixed = (Long.rotateLeft(mixed, 31) + length) * odd;
    mixed = (Long.rotateLeft(mixed, 31) + checksum) * odd;
    return (int) (mixed >>> 32);
  }
}
