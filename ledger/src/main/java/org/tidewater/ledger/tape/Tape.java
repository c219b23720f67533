package org.tidewater.ledger.tape;

import java.util.Arrays;
import java.util.zip.CRC32C;
import org.tidewater.ledger.table.CheckedNumber;
import org.tidewater.ledger.table.Damage;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * An append-only run of records. An address counts payload bytes from the tape's beginning. A
 * record has its length before it, and runs on over several pages only if it is too long for one.
 * The rest of a page that the next record does not fit in is zeros.
 */
public final class Tape {
  /** Enough for nearly any record. */
  private static final int ROOM_TO_WRITE_IN_PLACE = 144;

  private final Series series;
  private final Shelf shelf;
  private final int pageBytes;
  private final int payloadBytes;
  private final ByteWriter length = new ByteWriter(Long.BYTES);

  /** The page that is being filled. It grows as needed, since most ledgers are quiet. */
  private byte[] tail = Page.first();

  /** Of the tail so far. A seal made from damaged bytes would pass for ever. */
  private final CRC32C tailChecksum = new CRC32C();

  /** How many of its last bytes that has yet to take in. */
  private final CheckedNumber unchecked = new CheckedNumber();

  /** Where the record that has been begun starts in its writer. */
  private int recordAt;

  private long tailPage;
  private int used;
  private final CheckedNumber start = new CheckedNumber();

  public Tape(Series series, Shelf shelf, int pageBytes) {
    this.series = series;
    this.shelf = shelf;
    this.pageBytes = pageBytes;
    this.payloadBytes = Page.payloadBytes(pageBytes);
    restartChecksum();
  }

  /** Returns the page on which the record starts. */
  public long append(ByteWriter record) {
    return appendInParts(record.array(), record.size());
  }

  /**
   * Gives a writer for the next record, which is to be passed to {@link #finish} before anything
   * else is appended. It mostly writes on the page itself.
   */
  public ByteWriter begin() {
    boolean hasRoom = tail.length - Page.HEADER_BYTES - used > ROOM_TO_WRITE_IN_PLACE;
    recordAt = hasRoom ? Page.HEADER_BYTES + used + 1 : 0;
    return new ByteWriter(hasRoom ? tail : new byte[ROOM_TO_WRITE_IN_PLACE], recordAt);
  }

  /** The record is under no checksum until {@link #checkAll}, or the next read. */
  public void finish(ByteWriter record) {
    var _ = append(record.array(), recordAt, record.size() - recordAt);
  }

  @SuppressWarnings("ReferenceEquality") // It asks whether the record is in place.
  private long append(byte[] bytes, int from, int size) {
    int at = Page.HEADER_BYTES + used;
    // Most records have a length of one byte, and leave room on the page as it is.
    if (size > Byte.MAX_VALUE || at + 1 + size + Integer.BYTES >= tail.length) {
      return appendInParts(Arrays.copyOfRange(bytes, from, from + size), size);
    }
    noteRecord();
    tail[at] = (byte) size;
    if (bytes != tail) {
      System.arraycopy(bytes, from, tail, at + 1, size);
    }
    unchecked.add(1 + size);
    used += 1 + size;
    return tailPage;
  }

  private long appendInParts(byte[] record, int size) {
    checkAll();
    length.clear();
    Compact.writeNumber(size, length);
    if (pageFor(size) != tailPage) {
      put(new byte[payloadBytes - used], payloadBytes - used);
    }
    long page = tailPage;
    noteRecord();
    put(length.array(), length.size());
    put(record, size);
    return page;
  }

  /** Only starts the loads of where so many more bytes will go. */
  public long touch(int bytes) {
    long sum = 0;
    int end = Math.min(tail.length, Page.HEADER_BYTES + used + bytes);
    for (int at = Page.HEADER_BYTES + used; at < end; at += Rows.WORDS_A_LINE * Long.BYTES) {
      sum += tail[at];
    }
    return sum;
  }

  /**
   * Puts what has been appended under the checksum. To read each record just after writing it would
   * wait for every earlier store that has missed the cache.
   */
  public void checkAll() {
    int count = unchecked.asInt();
    if (count > 0) {
      tailChecksum.update(tail, Page.HEADER_BYTES + used - count, count);
      unchecked.set(0);
    }
  }

  /** The page on which a record of this size would start. */
  public long pageFor(int size) {
    int lengthBytes =
        Math.max(1, Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(size), 7));
    return used > 0 && lengthBytes + size > payloadBytes - used ? tailPage + 1 : tailPage;
  }

  private void put(byte[] bytes, int size) {
    for (int from = 0; from < size; ) {
      int count = Math.min(size - from, payloadBytes - used);
      int needed = Page.HEADER_BYTES + used + count + Integer.BYTES;
      if (needed > tail.length) {
        tail = Arrays.copyOf(tail, Math.min(pageBytes, needed * 2));
      }
      System.arraycopy(bytes, from, tail, Page.HEADER_BYTES + used, count);
      tailChecksum.update(bytes, from, count);
      from += count;
      used += count;
      if (used == payloadBytes) {
        Page.seal(verifiedTail());
        shelf.write(series, tailPage, tail);
        Page.begin(tail, ++tailPage, Page.digest(tail));
        used = 0;
        restartChecksum();
      }
    }
  }

  private void noteRecord() {
    if (!Page.hasRecord(tail)) {
      Page.setFirstRecord(verifiedTail(), used);
      restartChecksum();
    }
  }

  private void restartChecksum() {
    tailChecksum.reset();
    tailChecksum.update(tail, 0, Page.HEADER_BYTES + used);
  }

  private byte[] verifiedTail() {
    checkAll();
    Damage.check(
        Damage.checksum(tail, 0, Page.HEADER_BYTES + used) == (int) tailChecksum.getValue(),
        "the newest page of history");
    return tail;
  }

  public int pageBytes() {
    return pageBytes;
  }

  /** The address of the first record that is kept. */
  public long start() {
    return start.get();
  }

  /** The address of the next record. */
  public long end() {
    return tailPage * payloadBytes + used;
  }

  /** Gives up all before the record at this address. */
  public void forgetBefore(long address) {
    start.set(address);
  }

  /** The first page that holds something that is kept. It reads nothing that appending changes. */
  public long firstPage() {
    return start.get() / payloadBytes;
  }

  /** The sealed pages that hold something that is kept. */
  public Extent extent() {
    return new Extent(series, firstPage(), tailPage);
  }

  /** Reads all that is kept. Nothing may be appended meanwhile. */
  public TapeReader readAll() {
    return new TapeReader(this::page, pageBytes, start.get(), end(), end());
  }

  /** Reads the kept records that start on one page. Nothing may be appended meanwhile. */
  public TapeReader readPage(long number) {
    if (number < firstPage()) {
      return new TapeReader(this::page, pageBytes, start(), start(), start());
    }
    return new FrozenTape(this::page, pageBytes, end()).readPage(number, start.get());
  }

  private byte[] page(long number) {
    return number == tailPage ? verifiedTail() : shelf.read(series, number);
  }

  /** The tape as it is now, for any thread to read while this one grows. */
  public FrozenTape freeze() {
    long last = tailPage;
    byte[] unsealed = Arrays.copyOf(verifiedTail(), Page.HEADER_BYTES + used);
    return new FrozenTape(
        new Chain(series, number -> number == last ? unsealed : shelf.read(series, number)),
        pageBytes,
        end());
  }

  public void write(ByteWriter out) {
    out.writeLong(start.get()).writeLong(tailPage).writeInt(used);
    out.writeRaw(verifiedTail(), 0, Page.HEADER_BYTES + used);
  }

  public void restore(ByteReader in) {
    start.set(in.readLong());
    tailPage = in.readLong();
    used = in.readInt();
    tail = in.readRaw(Page.HEADER_BYTES + used);
    restartChecksum();
  }
}
