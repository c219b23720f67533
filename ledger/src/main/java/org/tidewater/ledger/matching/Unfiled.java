package org.tidewater.ledger.matching;

import java.util.function.IntConsumer;
import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;

/**
 * The listings of a {@link TermsIndex} that it knows only by their common ids. Nearly every id is
 * on one listing alone, and a search by id needs no other.
 */
final class Unfiled {
  private final Salt salt;
  private final Deferred all = new Deferred();

  /** By pair and common id. */
  private final Index byId = new Index();

  Unfiled(Salt salt) {
    this.salt = salt;
  }

  /** False if it must be filed now. Many with one id would crowd the index. */
  boolean add(Listing listing) {
    long digest = digestOf(salt, listing.pair(), listing.commonId());
    if (!listing.hasCommonId()
        || listing.isOrphan()
        || byId.first(digest) != Index.END
        || !all.add(listing)) {
      return false;
    }
    byId.add(digest, listing.slot());
    return true;
  }

  /** False if it was not here. */
  boolean remove(Listing listing) {
    boolean wasHere = all.remove(listing);
    if (wasHere) {
      byId.remove(digestOf(salt, listing.pair(), listing.commonId()), listing.slot());
    }
    return wasHere;
  }

  static long digestOf(Salt salt, int pair, long commonId) {
    return salt.of(commonId, pair);
  }

  long touch(Digests ids) {
    return ids.touch(byId);
  }

  boolean hasAny(int pair) {
    return all.hasAny(pair);
  }

  /** The slot of the one with this id, or {@link Rows#NONE}. It is very seldom another's. */
  int namesake(int pair, long commonId) {
    return byId.guess(digestOf(salt, pair, commonId));
  }

  /** As {@link Deferred#drain}. */
  void drain(int pair, IntConsumer action) {
    all.drain(pair, action);
  }
}
