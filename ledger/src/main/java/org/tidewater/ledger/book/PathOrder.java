package org.tidewater.ledger.book;

import java.util.Arrays;
import java.util.PrimitiveIterator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.table.CheckedNumber;
import org.tidewater.ledger.table.Damage;

/**
 * The accounts in order of path, in runs that are replaced and never changed. A place is a run's
 * number above an offset. Places rise with the order, and are good until an account is added.
 */
final class PathOrder {
  private static final int OFFSET_BITS = 8;
  private static final int LONGEST_RUN = 1 << OFFSET_BITS;
  private static final int PARITY = Integer.MIN_VALUE;

  private final AccountNames names;
  private int[][] runs = {};
  private final CheckedNumber runCount = new CheckedNumber();

  /** What the last search found. Checkpoints, and most who open accounts, go on from there. */
  private int lastFound;

  PathOrder(AccountNames names) {
    this.names = names;
  }

  /** The place after the last. */
  int end() {
    return runCount.asInt() << OFFSET_BITS;
  }

  int accountAt(int place) {
    return accountAt(place >>> OFFSET_BITS, offset(place));
  }

  private int accountAt(int run, int offset) {
    return (int) Damage.checkParity(runs[run][offset], "the order of accounts") & ~PARITY;
  }

  int next(int place) {
    return placeOf(place >>> OFFSET_BITS, offset(place) + 1);
  }

  /** The first place at, under or after a path. Null stands for the whole ledger. */
  int startOf(@Nullable AccountPath path) {
    return path == null ? 0 : first(account -> names.compare(account, path) >= 0);
  }

  /** The first place after all that is at or under a path. */
  int endOf(@Nullable AccountPath path) {
    return path == null ? end() : first(account -> names.compare(account, path) > 0);
  }

  /** The first place under or after a path, or with null the very first. */
  int after(@Nullable AccountPath path) {
    int place = startOf(path);
    return path != null && place < end() && names.is(accountAt(place), path) ? next(place) : place;
  }

  /** Or {@link AccountNames#NONE}, as is the next. */
  int accountBefore(int place) {
    int run = place >>> OFFSET_BITS;
    if (offset(place) > 0) {
      return accountAt(run, offset(place) - 1);
    }
    return run == 0 ? AccountNames.NONE : accountAt(run - 1, runs[run - 1].length - 1);
  }

  int accountFrom(int place) {
    return place == end() ? AccountNames.NONE : accountAt(place);
  }

  boolean hasAnyWithin(AccountPath path) {
    int place = startOf(path);
    return place < end() && names.compare(accountAt(place), path) == 0;
  }

  IntStream accounts(int from, int to) {
    return IntStream.iterate(from, place -> place < to, this::next).map(this::accountAt);
  }

  IntStream accountsWithin(@Nullable AccountPath path) {
    return accounts(startOf(path), endOf(path));
  }

  /** How many accounts lie between two places. */
  int count(int from, int to) {
    int count = offset(to) - offset(from);
    for (int run = from >>> OFFSET_BITS; run < to >>> OFFSET_BITS; run++) {
      count += runs[run].length;
    }
    return count;
  }

  /** The first place whose account passes a test that all later ones pass too. */
  private int first(IntPredicate test) {
    int last = lastFound;
    boolean goesOn =
        last < end()
            && offset(last) < runs[last >>> OFFSET_BITS].length
            && !test.test(accountAt(last))
            && (next(last) == end() || test.test(accountAt(next(last))));
    int found = goesOn ? next(last) : search(test);
    lastFound = found;
    return found;
  }

  private int search(IntPredicate test) {
    int run = least(runCount.asInt(), at -> test.test(accountAt(at, 0))) - 1;
    return run < 0 ? 0 : placeOf(run, least(runs[run].length, at -> test.test(accountAt(run, at))));
  }

  private static int least(int count, IntPredicate test) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  void insert(int place, int account) {
    int word = (int) Damage.withParity(account, PARITY);
    if (place == end()
        && (runCount.asInt() == 0 || runs[runCount.asInt() - 1].length == LONGEST_RUN)) {
      insertRun(runCount.asInt(), new int[] {word});
      return;
    }
    int run = Math.min(place >>> OFFSET_BITS, runCount.asInt() - 1);
    int[] old = runs[run];
    int offset = place == end() ? old.length : offset(place);
    lastFound = run << OFFSET_BITS | offset;
    int[] longer = Arrays.copyOf(old, old.length + 1);
    System.arraycopy(old, offset, longer, offset + 1, old.length - offset);
    longer[offset] = word;
    if (longer.length <= LONGEST_RUN) {
      runs[run] = longer;
    } else {
      runs[run] = Arrays.copyOf(longer, LONGEST_RUN / 2);
      insertRun(run + 1, Arrays.copyOfRange(longer, LONGEST_RUN / 2, longer.length));
    }
  }

  /** Starts afresh, with these accounts in this order. */
  void refill(PrimitiveIterator.OfInt accounts) {
    runCount.set(0);
    while (accounts.hasNext()) {
      int[] run = new int[LONGEST_RUN];
      int length = 0;
      while (length < LONGEST_RUN && accounts.hasNext()) {
        run[length++] = (int) Damage.withParity(accounts.nextInt(), PARITY);
      }
      insertRun(runCount.asInt(), length < LONGEST_RUN ? Arrays.copyOf(run, length) : run);
    }
  }

  private void insertRun(int at, int[] run) {
    if (runCount.asInt() == runs.length) {
      runs = Arrays.copyOf(runs, 2 * runCount.asInt() + 1);
    }
    System.arraycopy(runs, at, runs, at + 1, runCount.asInt() - at);
    runCount.add(1);
    runs[at] = run;
  }

  private int placeOf(int run, int offset) {
    return offset < runs[run].length ? run << OFFSET_BITS | offset : (run + 1) << OFFSET_BITS;
  }

  private static int offset(int place) {
    return place & (LONGEST_RUN - 1);
  }

  PathOrder freeze(AccountNames frozenNames) {
    PathOrder frozen = new PathOrder(frozenNames);
    frozen.runs = Arrays.copyOf(runs, runCount.asInt());
    frozen.runCount.set(runCount.asInt());
    return frozen;
  }
}
