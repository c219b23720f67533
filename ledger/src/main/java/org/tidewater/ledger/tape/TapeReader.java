package org.tidewater.ledger.tape;

import java.util.function.LongFunction;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.MalformedException;

/** Reads a tape's records in order, holding one page at a time. */
public final class TapeReader {
  /** Far more than the largest block takes. */
  private static final int MAX_RECORD_BYTES = 16 << 20;

  private final LongFunction<byte[]> pages;
  private final int payloadBytes;
  private final long stop;
  private final long end;
  private long address;
  private byte[] page = {};

  /** Where {@code address} is in the page, and how much of the payload follows. */
  private int at;

  private int left;

  /** Reads the records that start before {@code stop}. None runs past {@code end}. */
  TapeReader(LongFunction<byte[]> pages, int pageBytes, long address, long stop, long end) {
    this.pages = pages;
    this.payloadBytes = Page.payloadBytes(pageBytes);
    this.address = address;
    this.stop = stop;
    this.end = end;
  }

  public boolean hasNext() {
    if (address < stop) {
      turnPageIfSpent();
      if (page[at] == 0) {
        take(left);
      }
    }
    return address < stop;
  }

  /** The next record, once {@link #hasNext} has found that there is one. */
  public ByteReader next() {
    int length = readLength();
    if (length <= left) {
      int from = take(length);
      return new ByteReader(page, from, length);
    }
    byte[] whole = new byte[length];
    for (int done = 0; done < length; ) {
      turnPageIfSpent();
      int count = Math.min(left, length - done);
      System.arraycopy(page, take(count), whole, done, count);
      done += count;
    }
    return new ByteReader(whole);
  }

  /** How far it has read. */
  public long address() {
    return address;
  }

  /** The page on which the next record starts. */
  public long nextPage() {
    return address / payloadBytes;
  }

  private int readLength() {
    long length = 0;
    for (int shift = 0; shift < Integer.SIZE && address < end; shift += 7) {
      turnPageIfSpent();
      byte next = page[take(1)];
      length |= (next & 0x7FL) << shift;
      if (next >= 0) {
        if (length > Math.min(MAX_RECORD_BYTES, end - address)) {
          break;
        }
        return (int) length;
      }
    }
    throw new MalformedException("a record of impossible length on page " + nextPage());
  }

  private void turnPageIfSpent() {
    if (left == 0) {
      int offset = (int) (address % payloadBytes);
      page = pages.apply(nextPage());
      at = Page.HEADER_BYTES + offset;
      left = payloadBytes - offset;
    }
  }

  private int take(int count) {
    address += count;
    left -= count;
    at += count;
    return at - count;
  }
}
