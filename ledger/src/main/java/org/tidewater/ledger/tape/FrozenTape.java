package org.tidewater.ledger.tape;

import java.util.function.LongFunction;

/**
 * A tape up to some moment.
 *
 * @param pages gives a page by its number; the last is unsealed, and ends with its last record
 * @param end the address after the last record
 */
public record FrozenTape(LongFunction<byte[]> pages, int pageBytes, long end) {
  public long pageOf(long address) {
    return address / Page.payloadBytes(pageBytes);
  }

  /** Stands for all before this address, whose page must be kept. */
  public byte[] digestAt(long address) {
    return Page.digestThrough(
        pages.apply(pageOf(address)), (int) (address % Page.payloadBytes(pageBytes)));
  }

  /** Reads from the record at this address on. Each page is asked for once, in order. */
  public TapeReader readFrom(long address) {
    return new TapeReader(pages, pageBytes, address, end, end);
  }

  /** Reads the records that start on one page, and not before the one at {@code start}. */
  public TapeReader readPage(long number, long start) {
    byte[] page = pages.apply(number);
    int payloadBytes = Page.payloadBytes(pageBytes);
    long base = number * payloadBytes;
    return new TapeReader(
        wanted -> wanted == number ? page : pages.apply(wanted),
        pageBytes,
        Math.max(start, base + Page.firstRecord(page)),
        Math.min(end, base + payloadBytes),
        end);
  }
}
