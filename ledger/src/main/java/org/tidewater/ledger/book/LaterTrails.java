package org.tidewater.ledger.book;

import java.util.Arrays;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Salt;

/**
 * Where {@linkplain DetachedAccount detached} accounts have last appeared among the postings, until
 * the book is told. It belongs to whichever thread is writing the journal.
 */
public final class LaterTrails {
  /** So many rows are loaded at once. */
  private static final int RUN = 64;

  private final Accounts accounts;
  private final Salt salt;
  private Index index = new Index();

  /** An account and then its stretch, for each. */
  private int[] ends = {};

  private int size;

  @SuppressWarnings("UnusedVariable") // Unless something keeps it, the compiler drops the loads.
  private long loaded;

  LaterTrails(Accounts accounts, Salt salt) {
    this.accounts = accounts;
    this.salt = salt;
  }

  /** Returns where the account appeared before, which is {@code inTheBook} the first time. */
  int extend(int account, int stretch, int inTheBook) {
    long digest = salt.of(account);
    for (int at = index.first(digest); at != Index.END; at = index.next(digest, at)) {
      int place = 2 * index.slot(at);
      if (ends[place] == account) {
        int before = ends[place + 1];
        ends[place + 1] = stretch;
        return before;
      }
    }
    if (2 * size == ends.length) {
      ends = Arrays.copyOf(ends, 2 * ends.length + 2);
    }
    ends[2 * size] = account;
    ends[2 * size + 1] = stretch;
    index.add(digest, size++);
    return inTheBook;
  }

  /** On the book's thread, once every detached account has been written. It forgets them. */
  public void tellTheBook() {
    for (int from = 0; from < size; from += RUN) {
      int to = Math.min(size, from + RUN);
      long sum = 0;
      for (int i = from; i < to; i++) {
        sum += accounts.rows.touch(ends[2 * i]);
      }
      loaded += sum;
      for (int i = from; i < to; i++) {
        var _ = accounts.trails.advance(ends[2 * i], Trails.Kind.POSTINGS, ends[2 * i + 1]);
      }
    }
    index = size == 0 ? index : new Index();
    size = 0;
  }
}
