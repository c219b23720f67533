package org.tidewater.ledger.command;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.MalformedException;

/** A leg as a decoder finds it. Making its allocations costs far more, so that can be abridged. */
final class Shares {
  private final Asset asset;
  private final String[] accounts;
  private final long[] units;

  Shares(Asset asset, long count) {
    if (count < 1 || count > Split.MAX_ALLOCATIONS) {
      throw new MalformedException("impossible count: " + count);
    }
    this.asset = asset;
    this.accounts = new String[(int) count];
    this.units = new long[(int) count];
  }

  int count() {
    return accounts.length;
  }

  String account(int place) {
    return accounts[place];
  }

  void set(int place, String account, long amountUnits) {
    accounts[place] = account;
    units[place] = amountUnits;
  }

  /** An account that the {@code earlier} leg has in the same place is not checked again. */
  Split split(Abridgement abridgement, @Nullable Split earlier) {
    int whole = Math.min(count(), abridgement.allocations());
    Allocation[] shares = new Allocation[Math.min(count(), whole + 1)];
    for (int place = 0; place < whole; place++) {
      AccountPath known = earlier == null ? null : earlier.accountAt(place);
      AccountPath account =
          known != null && known.value().equals(accounts[place])
              ? known
              : new AccountPath(accounts[place]);
      shares[place] = new Allocation(account, new Amount(units[place]));
    }
    if (whole < count()) {
      shares[whole] = restFrom(whole);
    }
    return new Split(asset, List.of(shares));
  }

  /** Whatever group holds the first account and the one furthest from it holds them all. */
  private Allocation restFrom(int first) {
    int furthest = first;
    int leastDepth = Integer.MAX_VALUE;
    long sum = 0;
    for (int place = first; place < count(); place++) {
      sum += units[place];
      int depth = leastDepth == 0 ? 0 : AccountPath.sharedDepth(accounts[0], accounts[place]);
      if (depth < leastDepth) {
        leastDepth = depth;
        furthest = place;
      }
    }
    return new Allocation(new AccountPath(accounts[furthest]), new Amount(sum));
  }
}
