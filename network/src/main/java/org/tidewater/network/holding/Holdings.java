package org.tidewater.network.holding;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.RandomAccess;

/** A list of holdings that takes 16 bytes for each, and makes the object only when asked. */
public final class Holdings extends AbstractList<Holding> implements RandomAccess {
  private static final int KEY = 0;
  private static final int AMOUNT = 1;

  private final Catalogue catalogue;
  private final LongTable rows = new LongTable(2);

  public Holdings(Catalogue catalogue) {
    this.catalogue = catalogue;
  }

  /** The same list if it is one of these, and otherwise a copy. */
  public static Holdings of(List<Holding> holdings) {
    return holdings instanceof Holdings flat ? flat : copyOf(holdings, new Catalogue());
  }

  public static Holdings copyOf(List<Holding> holdings, Catalogue catalogue) {
    Holdings copy = new Holdings(catalogue);
    copy.addAll(holdings);
    return copy;
  }

  public Catalogue catalogue() {
    return catalogue;
  }

  @Override
  public boolean add(Holding holding) {
    add(catalogue.key(holding.account(), holding.asset()), holding.amount());
    return true;
  }

  public void add(long key, long amount) {
    rows.add(key, amount);
  }

  public void increase(int index, long amount) {
    rows.set(index, AMOUNT, Math.addExact(amount(index), amount));
  }

  public long key(int index) {
    return rows.get(index, KEY);
  }

  public long amount(int index) {
    return rows.get(index, AMOUNT);
  }

  /** Each account that is named, once, in the order of its first row. */
  public List<LedgerAccount> accounts() {
    List<LedgerAccount> accounts = new ArrayList<>();
    BitSet seen = new BitSet();
    for (int index = 0; index < size(); index++) {
      int number = Catalogue.accountNumber(key(index));
      if (!seen.get(number)) {
        seen.set(number);
        accounts.add(catalogue.account(key(index)));
      }
    }
    return accounts;
  }

  @Override
  public Holding get(int index) {
    return new Holding(catalogue.account(key(index)), catalogue.asset(key(index)), amount(index));
  }

  @Override
  public int size() {
    return rows.size();
  }
}
