package org.tidewater.ledger.book;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.table.Damage;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Where each account last appears on a tape. Each appearance there names the one before, so its
 * whole history can be found without an index. A frozen copy shares the pages, and each is copied
 * when it is next changed here.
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

  private static final int PAGE_BITS = 8;
  private static final int IN_PAGE = (1 << PAGE_BITS) - 1;

  /** Of accounts that have no trail yet. It is never changed. */
  private static final long[] BLANK = new long[1 << PAGE_BITS];

  private final PathOrder order;
  private long[][] pages = {};
  private final BitSet unshared = new BitSet();

  Trails(PathOrder order) {
    this.order = order;
  }

  void opened(int account) {
    int before = pages.length;
    if (account >>> PAGE_BITS == before) {
      pages = Arrays.copyOf(pages, before + before / 2 + 1);
      Arrays.fill(pages, before, pages.length, BLANK);
    }
  }

  /** Returns where the account appeared before. */
  int advance(int account, Kind kind, int place) {
    int before = last(account, kind);
    if (before != place) {
      int page = account >>> PAGE_BITS;
      if (!unshared.get(page)) {
        unshared.set(page);
        pages[page] = pages[page].clone();
      }
      pages[page][account & IN_PAGE] ^=
          Damage.withParity((long) (before ^ place) << kind.shift, Long.MIN_VALUE);
    }
    return before;
  }

  int last(int account, Kind kind) {
    return (int) (Damage.checkParity(touch(account), "an account's trail") >>> kind.shift)
        & LAST_PLACE;
  }

  long touch(int account) {
    return pages[account >>> PAGE_BITS][account & IN_PAGE];
  }

  /** Where each account at or under a path last appears, if it does. */
  public IntStream ends(AccountPath top, Kind kind) {
    return order
        .accountsWithin(top)
        .map(account -> last(account, kind))
        .filter(place -> place != 0);
  }

  Trails freeze(PathOrder frozenOrder) {
    Trails frozen = new Trails(frozenOrder);
    frozen.pages = pages.clone();
    unshared.clear();
    return frozen;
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
