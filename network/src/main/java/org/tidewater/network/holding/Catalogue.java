package org.tidewater.network.holding;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.tidewater.protocol.value.Asset;

/**
 * Numbers accounts and assets, so that a position is one long: its <em>key</em>. Any thread may
 * call it, so the numbers have no order that could be relied on.
 */
public final class Catalogue {
  private final Numbers<LedgerAccount> accounts = new Numbers<>(new LedgerAccount[16]);
  private final Numbers<Asset> assets = new Numbers<>(new Asset[16]);

  public long key(LedgerAccount account, Asset asset) {
    return (long) accounts.of(account) << Integer.SIZE | assets.of(asset);
  }

  /** The account's number, or -1 if it has none. */
  public int find(LedgerAccount account) {
    return accounts.numbers.getOrDefault(account, -1);
  }

  public int accountCount() {
    return accounts.numbers.size();
  }

  public LedgerAccount account(long key) {
    return accountAt(accountNumber(key));
  }

  public LedgerAccount accountAt(int number) {
    return accounts.values[number];
  }

  public Asset asset(long key) {
    return assets.values[assetNumber(key)];
  }

  public static int accountNumber(long key) {
    return (int) (key >>> Integer.SIZE);
  }

  public static int assetNumber(long key) {
    return (int) key;
  }

  /** The key of one position's account with another's asset. */
  public static long cross(long accountOf, long assetOf) {
    return accountOf - assetNumber(accountOf) + assetNumber(assetOf);
  }

  private static final class Numbers<T> {
    final Map<T, Integer> numbers = new ConcurrentHashMap<>();
    volatile T[] values;

    Numbers(T[] empty) {
      values = empty;
    }

    int of(T value) {
      Integer known = numbers.get(value);
      return known == null ? add(value) : known;
    }

    private synchronized int add(T value) {
      int next = numbers.size();
      T[] room = next < values.length ? values : Arrays.copyOf(values, 2 * next);
      room[next] = value;
      values = room;
      return numbers.computeIfAbsent(value, _ -> next);
    }
  }
}
