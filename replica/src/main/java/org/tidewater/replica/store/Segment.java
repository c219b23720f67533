package org.tidewater.replica.store;

import static org.tidewater.replica.port.Disk.PAGE_BYTES;

import java.nio.ByteBuffer;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The format of one file of the write-ahead log: a page of header, then batches. Files are reused,
 * so each use has a new salt, and a page counts only if its mark is the salt plus its number.
 */
final class Segment {
  /** The part of the header that every version has. */
  private static final int HEAD_BYTES = 25;

  private static final int MAGIC = 0x5457414c; // "TWAL"
  private static final int VERSION = 2;
  private static final int MOST_PAGES = Integer.MAX_VALUE / PAGE_BYTES;

  /**
   * What could be read.
   *
   * @param previousLength where the segment before it ended when this one was begun
   * @param length where its last good batch ends
   * @param holed whether it has lost something in a way that no crash can cause
   * @param badTail whether damage follows the last good batch: a torn write, or a synced batch
   * @param reusable whether it may become a spare
   */
  record Scan(long previousLength, long length, boolean holed, boolean badTail, boolean reusable) {}

  private Segment() {}

  static ByteBuffer header(long salt, long previousLength, long fileBytes) {
    ByteWriter out = new ByteWriter();
    out.writeInt(MAGIC).writeByte(VERSION).writeLong(salt).writeLong(previousLength);
    out.writeInt(LogPage.checksum(out.view())).writeLong(fileBytes);
    return LogPage.spread(out.view(), salt, new byte[PAGE_BYTES]);
  }

  /** The pages to write at this offset. They are in {@code scratch}. */
  static ByteBuffer seal(ByteWriter batch, long salt, long offset, byte[] scratch) {
    return LogPage.spread(batch.view(), salt + offset / PAGE_BYTES, scratch);
  }

  /**
   * Passes on each good batch. Returns null if the header is damaged.
   *
   * @param salts those of the earlier segments, to which it adds this one's
   */
  static @Nullable Scan scan(byte[] file, Set<Long> salts, Consumer<ByteReader> batches) {
    ByteBuffer bytes = ByteBuffer.wrap(file);
    if (!hasSoundHead(file)) {
      return null;
    }
    ByteReader header = new ByteReader(file, Integer.BYTES, file.length - Integer.BYTES);
    header.expectVersion(VERSION, "the write-ahead log");
    if (file.length < PAGE_BYTES || !LogPage.of(file, 0).isSound()) {
      return null;
    }
    long salt = header.readLong();
    salts.add(salt);
    long previousLength = header.readLong();
    boolean cutShort = file.length < bytes.getLong(HEAD_BYTES);
    int end = 1;
    boolean holed = false;
    int at = end;
    while (at < file.length / PAGE_BYTES) {
      byte[] batch = batchAt(file, at, salt);
      if (batch == null) {
        at++;
      } else {
        holed |= at != end;
        batches.accept(new ByteReader(batch));
        end = at + LogPage.countFor(batch.length);
        at = end;
      }
    }
    return new Scan(
        previousLength,
        (long) end * PAGE_BYTES,
        holed,
        isBadTail(file, end, salt, salts, cutShort),
        !cutShort && LogPage.areAllSound(file));
  }

  static boolean hasSoundHead(byte[] file) {
    ByteBuffer bytes = ByteBuffer.wrap(file);
    return file.length >= HEAD_BYTES
        && bytes.getInt(0) == MAGIC
        && bytes.getInt(HEAD_BYTES - 4) == LogPage.checksum(bytes.slice(0, HEAD_BYTES - 4));
  }

  private static byte @Nullable [] batchAt(byte[] file, int first, long salt) {
    LogPage head = LogPage.of(file, first);
    if (!isOwn(file, first, salt) || head.part() != 0) {
      return null;
    }
    byte[] batch = new byte[head.batchLength()];
    head.copyInto(batch);
    for (int number = first + 1; number < first + LogPage.countFor(batch.length); number++) {
      if (!isOwn(file, number, salt)) {
        return null;
      }
      LogPage.of(file, number).copyInto(batch);
    }
    return batch;
  }

  /** A sound page from before this use shows that the write never ended, so nobody relied on it. */
  private static boolean isBadTail(
      byte[] file, int end, long salt, Set<Long> salts, boolean cutShort) {
    int number = end;
    while (isOwn(file, number, salt)) {
      number++;
    }
    return number < file.length / PAGE_BYTES
        ? !LogPage.of(file, number).isSound() || isMisplaced(file, number, salts)
        : cutShort || file.length > (long) end * PAGE_BYTES;
  }

  /** No earlier use of this file can have left a page of a segment that is still in use. */
  private static boolean isMisplaced(byte[] file, int number, Set<Long> salts) {
    LogPage page = LogPage.of(file, number);
    return salts.stream().anyMatch(salt -> page.isMarkedWithin(salt, MOST_PAGES));
  }

  private static boolean isOwn(byte[] file, int number, long salt) {
    if (number >= file.length / PAGE_BYTES) {
      return false;
    }
    LogPage page = LogPage.of(file, number);
    return page.bears(salt + number) && page.isSound();
  }
}
