package org.tidewater.ledger.book;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.table.CheckedNumber;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Asset;

/**
 * Running sums for the whole ledger and for each large group, so that no roll-up reads many
 * accounts. They follow from the accounts, and are not stored. Replicas differ in which they keep,
 * so a group's cannot be counted as memory, and is kept only while it is small beside its accounts.
 *
 * <p>Only the whole ledger's balances are wanted by a trade. Other changes wait in a short list,
 * and are rolled up together when it is full or somebody reads.
 */
final class Totals {
  /** A group with fewer accounts and rows than this is summed when it is read. */
  static final int LARGE = 2_048;

  /**
   * A group is weighed about once for this much growth. Counting exactly would take a record for
   * every group, and a cache miss for every new holding. The salt picks when, so nobody can dodge.
   */
  private static final int GROWTH_PER_WEIGHING = 512;

  /** Most new rows only take the place of others, as instructions come and go. */
  private static final int REGROWTH_PER_WEIGHING = 16 * GROWTH_PER_WEIGHING;

  /** A group with this many accounts has been weighed since it became large, all but certainly. */
  static final int SURELY_KEPT = LARGE + 12 * GROWTH_PER_WEIGHING;

  /** A group's sum is kept if it saves reading this many rows for each of its own. */
  static final int ROWS_PER_SUM = 16;

  private static final int MOST_WAITING = 64;

  // The words of a change that waits.
  private static final int ACCOUNT = 0;
  private static final int KEY = 1;
  private static final int FIRST_BY = 2;
  private static final int SECOND_BY = 3;
  private static final int ROWS_BY = 4;
  private static final int WIDTH = 5;

  private final class Group {
    final AccountPath path;
    final @Nullable Group above;

    /** From 1. */
    final int number;

    /** How many rows its accounts have. */
    long rows;

    /** It is worth summing again at twice as many. */
    long rowsWhenSummed;

    long @Nullable [] kept;

    Group(AccountPath path, @Nullable Group above) {
      this.path = path;
      this.above = above;
      number = byNumber.size() + 1;
    }

    long[] sum() {
      if (kept != null) {
        return kept;
      }
      long[] sum = accounts.sum(path);
      rowsWhenSummed = Math.max(rows, (long) ROWS_PER_SUM / 2 * Figures.size(sum));
      kept = rows >= (long) ROWS_PER_SUM * Figures.size(sum) ? sum : null;
      return sum;
    }

    void follow(int at) {
      rows += waiting[at + ROWS_BY];
      if (kept != null) {
        long[] sum = add(kept, at);
        kept = 2 * rows >= (long) ROWS_PER_SUM * Figures.size(sum) ? sum : null;
        rowsWhenSummed = rows;
      } else if (rows > 2 * rowsWhenSummed) {
        outgrown.add(this);
      }
    }
  }

  private final Accounts accounts;
  private final Figures figures;
  private final Salt salt;
  private final Map<AccountPath, Group> large = new LinkedHashMap<>();

  /** Groups that may have become worth a sum, within one roll-up. */
  private final Set<Group> outgrown = new LinkedHashSet<>();

  private long[] whole = Figures.NONE;

  private final List<Group> byNumber = new ArrayList<>();

  private long[] waiting = new long[WIDTH];
  private final CheckedNumber waitingWords = new CheckedNumber();
  private long growths;

  /** How many rows have lately gone, and not been replaced. */
  private int shrunk;

  private int assets;

  /** Kept only so that the loads that feed it are not optimised away. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  Totals(Accounts accounts, Salt salt) {
    this.accounts = accounts;
    this.figures = accounts.figures;
    this.salt = salt;
  }

  long balance(Asset asset) {
    return figures.first(whole, Figure.HELD.of(asset));
  }

  /** How many the ledger holds. */
  int assets() {
    return assets;
  }

  long[] whole() {
    return whole;
  }

  private long touch(long key) {
    return figures.touch(whole, key);
  }

  /** The sum of a group, or with null of the whole ledger. The caller must not keep it. */
  long[] sum(@Nullable AccountPath path) {
    rollUp();
    Group group = large.get(path);
    return path == null ? whole : group == null ? accounts.sum(path) : group.sum();
  }

  /** Follows a change that has just been made to an account. */
  void changed(int account, long key, long firstBy, long secondBy, int rowsBy) {
    if (Figure.HELD.matches(key)) {
      if (figures.adjust(whole, key, firstBy, secondBy) == Figures.UNUSUAL) {
        int before = Figures.size(whole);
        whole = figures.add(whole, key, firstBy, secondBy);
        assets += Figures.size(whole) - before;
      }
      if (large.isEmpty()) {
        return;
      }
    }
    putOff(account, key, firstBy, secondBy, rowsBy);
  }

  private void putOff(int account, long key, long firstBy, long secondBy, int rowsBy) {
    int end = waitingWords.asInt();
    waiting[end + ACCOUNT] = account;
    waiting[end + KEY] = key;
    waiting[end + FIRST_BY] = firstBy;
    waiting[end + SECOND_BY] = secondBy;
    waiting[end + ROWS_BY] = rowsBy;
    if (waitingWords.add(WIDTH) == waiting.length) {
      rollUp();
      if (waiting.length < MOST_WAITING * WIDTH) {
        waiting = new long[2 * waiting.length];
      }
    }
  }

  private void rollUp() {
    int end = waitingWords.asInt();
    // A first pass that waits for nothing lets the cache misses overlap.
    for (int at = 0; at < end; at += WIDTH) {
      touched += touch(waiting[at + KEY]);
      for (Group group = nearestAt(at); group != null; group = group.above) {
        touched += group.kept == null ? 0 : figures.touch(group.kept, waiting[at + KEY]);
      }
    }
    for (int at = 0; at < end; at += WIDTH) {
      if (!Figure.HELD.matches(waiting[at + KEY])) {
        whole = add(whole, at);
      }
      for (Group group = nearestAt(at); group != null; group = group.above) {
        group.follow(at);
      }
    }
    waitingWords.set(0);
    if (!outgrown.isEmpty()) {
      outgrown.forEach(Group::sum);
      outgrown.clear();
    }
  }

  private long[] add(long[] sum, int at) {
    return figures.add(sum, waiting[at + KEY], waiting[at + FIRST_BY], waiting[at + SECOND_BY]);
  }

  private @Nullable Group nearestAt(int at) {
    return nearest((int) waiting[at + ACCOUNT]);
  }

  private @Nullable Group nearest(int account) {
    int number =
        account == AccountNames.NONE || byNumber.isEmpty() ? 0 : accounts.rows.group(account);
    return number == 0 ? null : byNumber.get(number - 1);
  }

  /** Ties a new and empty account to the sums above it, each of which has one of its neighbours. */
  void opened(int account, AccountPath path, int before, int after) {
    accounts.rows.setGroup(account, Math.max(sharedGroup(before, path), sharedGroup(after, path)));
    shrunk = 0;
    resized(account, 1);
  }

  /** A group's number is above those of the groups that hold it. */
  private int sharedGroup(int neighbour, AccountPath path) {
    Group group = nearest(neighbour);
    while (group != null && !group.path.contains(path)) {
      group = group.above;
    }
    return group == null ? 0 : group.number;
  }

  /** An account is new, or has a row more or less. */
  void resized(int account, int rowsBy) {
    int perWeighing = shrunk > 0 ? REGROWTH_PER_WEIGHING : GROWTH_PER_WEIGHING;
    shrunk = Math.clamp(shrunk - (long) rowsBy, 0, LARGE);
    if (rowsBy > 0 && (salt.of(++growths, 0) & (perWeighing - 1)) == 0) {
      keepIfLarge(accounts.names.path(account).parent());
    }
  }

  /** Finds every large group, of books that have just been restored. */
  void weighAll() {
    PathOrder order = accounts.order;
    long passed = 0;
    for (int place = 0; place < order.end(); place = order.next(place)) {
      passed += 1 + rowsOf(order.accountAt(place));
      if (passed >= LARGE) {
        passed = 0;
        keepIfLarge(accounts.names.path(order.accountAt(place)).parent());
      }
    }
  }

  /** Starts sums for this group and those above it, if they are large. Returns this one's. */
  private @Nullable Group keepIfLarge(@Nullable AccountPath path) {
    if (path == null || large.containsKey(path)) {
      return large.get(path);
    }
    AccountPath parent = path.parent();
    Group above = keepIfLarge(parent);
    if ((parent != null && above == null) || weight(path) < LARGE) {
      return null;
    }
    rollUp();
    Group group = new Group(path, above);
    group.rows = accounts.order.accountsWithin(path).mapToLong(this::rowsOf).sum();
    group.sum();
    accounts
        .order
        .accountsWithin(path)
        .forEach(account -> accounts.rows.setGroup(account, group.number));
    large.put(path, group);
    byNumber.add(group);
    return group;
  }

  private long weight(AccountPath path) {
    return accounts
        .order
        .accountsWithin(path)
        .limit(LARGE)
        .mapToLong(account -> 1 + rowsOf(account))
        .sum();
  }

  private int rowsOf(int account) {
    return accounts.holdings.size(account);
  }
}
