package org.tidewater.ledger.book;

import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.value.Asset;

/** Loads the holdings that a stretch of inputs is about to read or change. */
public final class HoldingLookahead {
  private final Accounts accounts;
  private final Totals totals;
  private final Digests names;
  private final long[] namedKeys;
  private final int[] ids;
  private final long[] keys;
  private final int[] homes;
  private final int[] totalHomes;
  private int size;

  HoldingLookahead(Accounts accounts, Totals totals, int most) {
    this.accounts = accounts;
    this.totals = totals;
    names = new Digests(most);
    namedKeys = new long[most];
    ids = new int[most];
    keys = new long[most];
    homes = new int[most];
    totalHomes = new int[most];
  }

  public void note(int account, Asset asset) {
    ids[size] = account;
    keys[size++] = Figure.HELD.of(asset);
  }

  /** By a name, which may be no account's. */
  public void note(AccountPath path, Asset asset) {
    namedKeys[names.size()] = Figure.HELD.of(asset);
    names.add(accounts.names.digestOf(path));
  }

  /** Each loop waits only for what the one before it loaded. */
  public long run() {
    long sum = findNamed();
    for (int i = 0; i < size; i++) {
      sum += accounts.table(ids[i]).length + accounts.names.touchName(ids[i]);
    }
    long[] whole = totals.whole();
    for (int i = 0; i < size; i++) {
      homes[i] = accounts.figures.home(accounts.table(ids[i]), keys[i]);
      totalHomes[i] = accounts.figures.home(whole, keys[i]);
    }
    for (int i = 0; i < size; i++) {
      sum +=
          Figures.touchAt(accounts.table(ids[i]), homes[i]) + Figures.touchAt(whole, totalHomes[i]);
    }
    size = 0;
    return sum;
  }

  private long findNamed() {
    long sum = 0;
    for (int i = 0; i < names.size(); i++) {
      sum += accounts.names.indexOf(names.get(i)).touch(names.get(i));
    }
    for (int i = 0; i < names.size(); i++) {
      homes[i] = accounts.names.indexOf(names.get(i)).guess(names.get(i));
    }
    for (int i = 0; i < names.size(); i++) {
      if (homes[i] != Rows.NONE) {
        ids[size] = accounts.names.accountAt(homes[i]);
        keys[size++] = namedKeys[i];
      }
    }
    names.clear();
    return sum;
  }
}
