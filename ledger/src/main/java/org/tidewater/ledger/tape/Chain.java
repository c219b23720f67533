package org.tidewater.ledger.tape;

import java.util.Arrays;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives one reader its pages, and refuses one that does not follow from the page that it read just
 * before. A checksum alone would pass a page of a course that the books never took.
 */
public final class Chain implements LongFunction<byte[]> {
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Read(long number, byte[] page) {}

  private final Series series;
  private final LongFunction<byte[]> pages;
  private volatile @Nullable Read last;

  Chain(Series series, LongFunction<byte[]> pages) {
    this.series = series;
    this.pages = pages;
  }

  /** The pages of an index have no links, and pass as they are. */
  public static LongFunction<byte[]> on(Shelf shelf, Series series) {
    LongFunction<byte[]> pages = page -> shelf.read(series, page);
    return series.level() == 0 ? new Chain(series, pages) : pages;
  }

  public static boolean follows(byte[] before, byte[] page) {
    return Arrays.equals(Page.link(page), Page.digest(before));
  }

  @Override
  public byte[] apply(long number) {
    byte[] page = pages.apply(number);
    Read before = last;
    if (before != null && before.number == number - 1 && !follows(before.page, page)) {
      throw new PageLostException(series, before.number);
    }
    last = new Read(number, page);
    return page;
  }
}
