package org.tidewater.replica.store;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.tape.Chain;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.replica.port.Disk;

/**
 * Proves the postings on a disk from the books backwards. After a failed restore, 0.4.0 could keep
 * pages of another history, whose numbers and checksums are right.
 */
public final class PostingsAudit {
  private PostingsAudit() {}

  /**
   * The newest page that the next does not follow from. A damaged one is passed over, since the
   * replica mends those by itself. A host may be running on the disk.
   */
  public static OptionalLong lastFalsePage(LedgerReader books, Disk disk) {
    DiskShelf shelf = new DiskShelf(disk, books.config());
    Extent sealed = Extent.of(Series.POSTINGS, books.extents());
    byte @Nullable [] next = books.postings().tape().pages().apply(sealed.end());
    for (long number = sealed.end() - 1; number >= sealed.first(); number--) {
      byte[] page = shelf.find(Series.POSTINGS, number);
      if (page != null && next != null && !Chain.follows(page, next)) {
        return OptionalLong.of(number);
      }
      next = page;
    }
    return OptionalLong.empty();
  }
}
