package org.tidewater.ledger.tape;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a ledger's sealed pages are. What a page holds depends only on the log, so reading one is
 * as deterministic as reading a field. Its keeper makes the pages that a snapshot names durable
 * before that snapshot, and may then discard earlier ones.
 */
public interface Shelf {
  /** Stores a page, and does not keep the array. Replaying a log writes the same pages again. */
  void write(Series series, long page, byte[] bytes);

  /**
   * Reads a sealed page, on any thread. The caller must not change it.
   *
   * @throws PageLostException if it is damaged, or has been discarded
   */
  byte[] read(Series series, long page);

  /**
   * Reads a few bytes of a sealed page, on the thread that writes. They may be damaged, or all
   * zeros if the page is gone, so they must carry their own checksum.
   */
  default byte[] readUnchecked(Series series, long page, int offset, int length) {
    return Arrays.copyOfRange(read(series, page), offset, offset + length);
  }

  /** Null unless pages of postings may be made and written there. */
  default @Nullable Behind behind() {
    return null;
  }

  /** Reads postings that have moved to the object store. It may wait long, and on one thread. */
  interface Afar {
    /** Throws {@link PageLostException} unless the store gives that very page. */
    byte[] read(long tag, long page);
  }

  default Afar afar() {
    return (_, page) -> read(Series.POSTINGS, page);
  }

  /** Keeps these pages, which a later snapshot may let go, until any thread runs the result. */
  default Runnable hold(List<Extent> pages) {
    return () -> {};
  }
}
