package org.tidewater.ledger.book;

import java.util.Arrays;
import java.util.BitSet;
import org.tidewater.ledger.table.CheckedNumber;
import org.tidewater.ledger.table.Damage;

/**
 * One row of five words for each account, so that a posting finds all that it needs in one place. A
 * frozen copy shares the pages, and each is copied when it is next changed here.
 */
final class AccountRows {
  /** Its name's hash code, above its name's address. */
  static final int NAME = 0;

  static final int TRAILS = 1;

  /** Of its only figures, if {@link Holdings} keeps them here. */
  static final int KEY = 2;

  static final int NUMBERS = 3;

  /** Its nearest large group, above the row's checksum. */
  private static final int GUARD = 4;

  private static final int WIDTH = 5;
  private static final int PAGE_BITS = 6;
  private static final int IN_PAGE = (1 << PAGE_BITS) - 1;
  private static final int TWIST = 7;
  private static final int ODD = 0x9e3779b9;

  private long[][] pages = {};
  private final BitSet unshared = new BitSet();
  private final CheckedNumber size = new CheckedNumber();

  int size() {
    return size.asInt();
  }

  int add() {
    int row = size();
    int page = row >>> PAGE_BITS;
    if ((row & IN_PAGE) == 0) {
      pages = page < pages.length ? pages : Arrays.copyOf(pages, page + page / 2 + 1);
      pages[page] = new long[WIDTH << PAGE_BITS];
      unshared.set(page);
    }
    own(row)[start(row) + GUARD] = Integer.toUnsignedLong(checksumOfZeros(row));
    size.add(1);
    return row;
  }

  long get(int account, int word) {
    long[] page = pages[account >>> PAGE_BITS];
    int at = start(account);
    long sum = 0;
    for (int each = 0; each < WIDTH; each++) {
      sum ^= twist(each, page[at + each]);
    }
    Damage.check(Long.hashCode(sum) == checksumOfZeros(account), "an account");
    return page[at + word];
  }

  /** The checksum moves by the difference, so a write mends no earlier damage. */
  void set(int account, int word, long value) {
    long[] page = own(account);
    int at = start(account);
    long difference = page[at + word] ^ value;
    page[at + word] = value;
    page[at + GUARD] ^= Integer.toUnsignedLong(Long.hashCode(twist(word, difference)));
  }

  int group(int account) {
    return (int) (get(account, GUARD) >>> Integer.SIZE);
  }

  void setGroup(int account, int group) {
    set(
        account,
        GUARD,
        (long) group << Integer.SIZE | Integer.toUnsignedLong((int) get(account, GUARD)));
  }

  /** Only starts the loads of its row. */
  long touch(int account) {
    long[] page = pages[account >>> PAGE_BITS];
    return page[start(account)] + page[start(account) + GUARD];
  }

  private static long twist(int word, long value) {
    return Long.rotateLeft(value, TWIST * (GUARD - word));
  }

  /** Not zero, and not another account's, so that a wiped or misplaced row fails too. */
  private static int checksumOfZeros(int account) {
    return (account + 1) * ODD;
  }

  private static int start(int account) {
    return (account & IN_PAGE) * WIDTH;
  }

  private long[] own(int account) {
    int page = account >>> PAGE_BITS;
    if (!unshared.get(page)) {
      unshared.set(page);
      pages[page] = pages[page].clone();
    }
    return pages[page];
  }

  AccountRows freeze() {
    AccountRows frozen = new AccountRows();
    frozen.pages = pages.clone();
    frozen.size.set(size.asInt());
    unshared.clear();
    return frozen;
  }
}
