package org.tidewater.ledger.book;

import java.util.stream.IntStream;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Where each account last appears on a tape. Each appearance there names the one before, so its
 * whole history can be found without an index.
 */
public final class Trails {
  /** Places are counted from 1, and 0 stands for none. */
  public enum Kind {
    /** A stretch of the postings. */
    POSTINGS(0),
    /** A page of the outcomes. */
    OUTCOMES(PLACE_BITS);

    private final int shift;

    Kind(int shift) {
      this.shift = shift;
    }
  }

  private static final int PLACE_BITS = 31;
  public static final int LAST_PLACE = (int) ((1L << PLACE_BITS) - 1);

  private final AccountRows rows;
  private final PathOrder order;

  Trails(AccountRows rows, PathOrder order) {
    this.rows = rows;
    this.order = order;
  }

  /** Returns where the account appeared before. */
  int advance(int account, Kind kind, int place) {
    long both = rows.get(account, AccountRows.TRAILS);
    int before = (int) (both >>> kind.shift) & LAST_PLACE;
    if (before != place) {
      rows.set(account, AccountRows.TRAILS, both ^ ((long) (before ^ place) << kind.shift));
    }
    return before;
  }

  int last(int account, Kind kind) {
    return (int) (rows.get(account, AccountRows.TRAILS) >>> kind.shift) & LAST_PLACE;
  }

  /** Where each account at or under a path last appears, if it does. */
  public IntStream ends(AccountPath top, Kind kind) {
    return order
        .accountsWithin(top)
        .map(account -> last(account, kind))
        .filter(place -> place != 0);
  }

  /** In order of path, and each as it differs from the account before. */
  void write(ByteWriter out) {
    for (Kind kind : Kind.values()) {
      int before = 0;
      for (int place = 0; place < order.end(); place = order.next(place)) {
        int end = last(order.accountAt(place), kind);
        Compact.writeNear(end, before, out);
        before = end;
      }
    }
  }

  void restore(ByteReader in) {
    for (Kind kind : Kind.values()) {
      int end = 0;
      for (int place = 0; place < order.end(); place = order.next(place)) {
        end = (int) Compact.readNear(in, end);
        var _ = advance(order.accountAt(place), kind, end);
      }
    }
  }
}
