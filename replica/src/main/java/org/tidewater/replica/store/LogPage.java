package org.tidewater.replica.store;

import static org.tidewater.replica.port.Disk.PAGE_BYTES;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The unit in which the write-ahead log is written. A batch fills whole pages, so a torn write can
 * harm no earlier batch. Every page has a checksum, even a blank one, so a page that was damaged is
 * never taken for one that was not written yet.
 */
public final class LogPage {
  static final int CONTENT_BYTES = PAGE_BYTES - 20;

  private static final int MARK_AT = CONTENT_BYTES;
  private static final int LENGTH_AT = MARK_AT + Long.BYTES;
  private static final int PART_AT = LENGTH_AT + Integer.BYTES;
  private static final int CHECKSUM_AT = PART_AT + Integer.BYTES;

  private final ByteBuffer bytes;

  private LogPage(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  static LogPage of(byte[] file, int number) {
    return new LogPage(ByteBuffer.wrap(file).slice(number * PAGE_BYTES, PAGE_BYTES));
  }

  /** How many pages a batch of this length takes. */
  static int countFor(int length) {
    return Math.ceilDiv(length, CONTENT_BYTES);
  }

  /** Spreads a batch over the first pages of {@code out}, marked from {@code firstMark} up. */
  static ByteBuffer spread(ByteBuffer batch, long firstMark, byte[] out) {
    int length = batch.remaining();
    int count = countFor(length);
    for (int part = 0; part < count; part++) {
      int start = part * PAGE_BYTES;
      int used = Math.min(CONTENT_BYTES, batch.remaining());
      batch.get(out, start, used);
      Arrays.fill(out, start + used, start + CONTENT_BYTES, (byte) 0);
      of(out, part).seal(firstMark + part, length, part);
    }
    return ByteBuffer.wrap(out, 0, count * PAGE_BYTES);
  }

  /** Pages that are sound, and part of no batch. */
  static byte[] blanks(int count) {
    byte[] pages = new byte[count * PAGE_BYTES];
    for (int number = 0; number < count; number++) {
      of(pages, number).seal(0, 0, 0);
    }
    return pages;
  }

  /** Whether a file is nothing but sound pages, as a segment must be before it is used. */
  static boolean areAllSound(byte[] file) {
    for (int number = 0; number < file.length / PAGE_BYTES; number++) {
      if (!of(file, number).isSound()) {
        return false;
      }
    }
    return file.length % PAGE_BYTES == 0;
  }

  /** Any of a host's files, without the trailers that could cut through what a search looks for. */
  public static byte[] searchable(String name, byte[] file) {
    if (!name.startsWith(WriteAheadLog.PREFIX) && !SpareSegments.isSpare(name)) {
      return file;
    }
    ByteArrayOutputStream out = new ByteArrayOutputStream(file.length);
    for (int start = 0; start < file.length; start += PAGE_BYTES) {
      out.write(file, start, Math.min(CONTENT_BYTES, file.length - start));
    }
    return out.toByteArray();
  }

  private void seal(long mark, int length, int part) {
    bytes.putLong(MARK_AT, mark).putInt(LENGTH_AT, length).putInt(PART_AT, part);
    bytes.putInt(CHECKSUM_AT, checksum(bytes.slice(0, CHECKSUM_AT)));
  }

  boolean isSound() {
    return bytes.getInt(CHECKSUM_AT) == checksum(bytes.slice(0, CHECKSUM_AT));
  }

  /** Whether it is part of a batch, and was written with this mark. */
  boolean bears(long mark) {
    return batchLength() > 0 && bytes.getLong(MARK_AT) == mark;
  }

  /** Whether it was written with one of so many marks, from {@code first} up. */
  boolean isMarkedWithin(long first, int count) {
    return batchLength() > 0 && Long.compareUnsigned(bytes.getLong(MARK_AT) - first, count) < 0;
  }

  int batchLength() {
    return bytes.getInt(LENGTH_AT);
  }

  /** Its place in its batch, from 0. */
  int part() {
    return bytes.getInt(PART_AT);
  }

  void copyInto(byte[] batch) {
    int start = part() * CONTENT_BYTES;
    bytes.get(0, batch, start, Math.min(CONTENT_BYTES, batch.length - start));
  }

  static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
