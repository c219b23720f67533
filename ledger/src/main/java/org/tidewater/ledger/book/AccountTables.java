package org.tidewater.ledger.book;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;

/**
 * A table of {@link Figures} for each account that needs one. A frozen copy shares the tables, and
 * each is copied when it is next changed here.
 */
@SuppressWarnings("ReferenceEquality") // It asks whether a table has been replaced.
final class AccountTables {
  private static final int PAGE_BITS = 6;
  private static final int IN_PAGE = (1 << PAGE_BITS) - 1;

  /** It is never changed. */
  private static final long[][] BLANK =
      Collections.nCopies(IN_PAGE + 1, Figures.NONE).toArray(long[][]::new);

  private final Figures figures;
  private long[][][] pages = {};
  private final BitSet unshared = new BitSet();

  /** A table of an earlier generation may be in a frozen copy. */
  private int generation = 1;

  AccountTables(Figures figures) {
    this.figures = figures;
  }

  boolean has(int account) {
    return get(account) != Figures.NONE;
  }

  long[] get(int account) {
    int page = account >>> PAGE_BITS;
    return page < pages.length ? pages[page][account & IN_PAGE] : Figures.NONE;
  }

  /** The same, as a table that no frozen copy shares. */
  long[] own(int account) {
    long[] table = get(account);
    if (Figures.generation(table) != generation && table != Figures.NONE) {
      table = table.clone();
      put(account, table);
    }
    return table;
  }

  /** Returns the account's table. */
  long[] add(int account, long key, long firstBy, long secondBy) {
    long[] before = own(account);
    long[] after = figures.add(before, key, firstBy, secondBy);
    if (after != before) {
      put(account, after);
    }
    return after;
  }

  /** Nobody else may have the table. */
  void put(int account, long[] table) {
    int page = account >>> PAGE_BITS;
    int known = pages.length;
    if (page >= known) {
      pages = Arrays.copyOf(pages, page + page / 2 + 1);
      Arrays.fill(pages, known, pages.length, BLANK);
    }
    if (pages[page] == BLANK || !unshared.get(page)) {
      unshared.set(page);
      pages[page] = pages[page].clone();
    }
    pages[page][account & IN_PAGE] = table;
    if (table != Figures.NONE) {
      Figures.setGeneration(table, generation);
    } else if (Arrays.equals(pages[page], BLANK)) {
      pages[page] = BLANK;
    }
  }

  AccountTables freeze() {
    AccountTables frozen = new AccountTables(figures);
    frozen.pages = pages.clone();
    unshared.clear();
    generation++;
    return frozen;
  }
}
