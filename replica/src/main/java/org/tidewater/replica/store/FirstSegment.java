package org.tidewater.replica.store;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.tidewater.protocol.wire.ByteReader;

/** A segment as release 0.1.0 wrote it: a header, then batches with no pages. */
final class FirstSegment {
  private static final int SALT_AT = 5;
  private static final int HEADER_BYTES = 25;
  private static final int BATCH_HEADER_BYTES = 12;

  private FirstSegment() {}

  static boolean isOne(byte[] file) {
    return Segment.hasSoundHead(file) && file[Integer.BYTES] == 1;
  }

  /** Passes on each good batch, and returns whether there was a bad one. */
  static boolean scan(byte[] file, Consumer<ByteReader> batches) {
    ByteBuffer bytes = ByteBuffer.wrap(file);
    long salt = bytes.getLong(SALT_AT);
    boolean damaged = false;
    int at = HEADER_BYTES;
    while (at + BATCH_HEADER_BYTES < file.length) {
      int start = at + BATCH_HEADER_BYTES;
      int length = bytes.getInt(at);
      int checksum = bytes.getInt(at + 4);
      boolean stamped = length > 0 && bytes.getInt(at + 8) == stamp(salt, at, length, checksum);
      if (stamped
          && length <= file.length - start
          && checksum == LogPage.checksum(bytes.slice(start, length))) {
        batches.accept(new ByteReader(file, start, length));
        at = start + length;
      } else {
        damaged |= stamped;
        at++;
      }
    }
    return damaged;
  }

  private static int stamp(long salt, long offset, int length, int checksum) {
    long odd = 0x9e3779b97f4a7c15L;
    long mixed = (salt + offset) * odd;
    mixed = (Long.rotateLeft(mixed, 31) + length) * odd;
    mixed = (Long.rotateLeft(mixed, 31) + checksum) * odd;
    return (int) (mixed >>> 32);
  }
}
