package org.tidewater.ledger.book;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.protocol.value.Asset;

/** Loads the holdings that a stretch of inputs is about to read or change. */
public final class HoldingLookahead {
  /** Starts the loads of those who may be waiting on a holding. */
  public interface Waiters {
    long touch(int account, long packedAsset);
  }

  private final Accounts accounts;
  private final Totals totals;
  private final int[] ids;
  private final long[] keys;
  private final boolean[] waitedOn;

  /** Of each holding in its account's table, and in the ledger's. */
  private final int[] homes;

  /** Of the holdings that are known by name. Those fill the other arrays from their ends. */
  private final long[] nameDigests;

  private @Nullable Waiters waiters;
  private int named;
  private int size;

  HoldingLookahead(Accounts accounts, Totals totals, int most) {
    this.accounts = accounts;
    this.totals = totals;
    ids = new int[most];
    keys = new long[most];
    waitedOn = new boolean[most];
    homes = new int[2 * most];
    nameDigests = new long[most];
  }

  int most() {
    return ids.length;
  }

  public void alsoLoad(Waiters waiters) {
    this.waiters = waiters;
  }

  public void note(int account, Asset asset, boolean mayBeWaitedOn) {
    note(account, Figure.HELD.of(asset), mayBeWaitedOn);
  }

  private void note(int account, long key, boolean mayBeWaitedOn) {
    ids[size] = account;
    waitedOn[size] = mayBeWaitedOn;
    keys[size++] = key;
  }

  /** By a name, which may be no account's. */
  public void note(AccountPath path, Asset asset) {
    nameDigests[named] = accounts.names.digestOf(path);
    keys[keys.length - ++named] = Figure.HELD.of(asset);
  }

  public long loadKeys() {
    long sum = 0;
    for (int i = 0; i < named; i++) {
      sum += accounts.names.index.touch(nameDigests[i]);
    }
    return sum;
  }

  /** Finds the accounts that were named. */
  public long loadNames() {
    long sum = 0;
    for (int i = 0; i < named; i++) {
      int account = accounts.names.index.find(nameDigests[i], _ -> true);
      nameDigests[i] = account;
      sum += account == AccountNames.NONE ? 0 : accounts.rows.touch(account);
    }
    while (named > 0) {
      long key = keys[keys.length - named];
      int account = (int) nameDigests[--named];
      if (account != AccountNames.NONE) {
        note(account, key, true);
      }
    }
    return sum;
  }

  /** Only an institution has waiters. Elsewhere a few omnibuses' rows and names stay warm. */
  public long loadTables() {
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum += accounts.holdings.table(ids[i]).length;
    }
    for (int i = 0; waiters != null && i < size; i++) {
      sum += accounts.rows.touch(ids[i]);
      sum += waitedOn[i] ? waiters.touch(ids[i], Figure.packedAsset(keys[i])) : 0;
    }
    return sum;
  }

  /** It forgets them too. The places are found first, so that nothing lies between the loads. */
  public long loadRows() {
    long[] whole = totals.whole();
    for (int i = 0; i < size; i++) {
      homes[2 * i] = accounts.figures.home(accounts.holdings.table(ids[i]), keys[i]);
      homes[2 * i + 1] = accounts.figures.home(whole, keys[i]);
    }
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum += Figures.touchRows(accounts.holdings.table(ids[i]), homes[2 * i]);
      sum += Figures.touchRows(whole, homes[2 * i + 1]);
    }
    for (int i = 0; waiters != null && i < size; i++) {
      sum += accounts.names.touchName(ids[i]);
    }
    size = 0;
    return sum;
  }
}
