package org.tidewater.ledger.command;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;

/** A leg as its owner sees it: shared among accounts. Only the sum ever leaves the ledger. */
public record Split(Asset asset, List<Allocation> allocations) {
  public static final int MAX_ALLOCATIONS = 1_000;

  public Split {
    allocations = List.copyOf(allocations);
    if (allocations.isEmpty() || allocations.size() > MAX_ALLOCATIONS) {
      throw new IllegalArgumentException("a leg has 1 to " + MAX_ALLOCATIONS + " allocations");
    }
    if (allocations.size() > 1
        && allocations.stream().map(Allocation::account).distinct().count() < allocations.size()) {
      throw new IllegalArgumentException("a leg names each account once");
    }
    var _ = sum(allocations); // Refuses a sum past 63 bits.
  }

  public static Split of(Asset asset, Amount amount, AccountPath account) {
    return new Split(asset, List.of(new Allocation(account, amount)));
  }

  @Nullable AccountPath accountAt(int place) {
    return place < allocations.size() ? allocations.get(place).account() : null;
  }

  public long units() {
    return sum(allocations).units();
  }

  public Leg leg() {
    return new Leg(asset, sum(allocations));
  }

  /** As {@link Leg#rescaled}, for all of its allocations or for none. */
  Split rescaled(Asset other) {
    if (other.equals(asset) || !leg().rescaled(other).asset().equals(other)) {
      return this;
    }
    List<Allocation> shares = new ArrayList<>();
    for (Allocation one : allocations) {
      Leg share = new Leg(asset, one.amount()).rescaled(other);
      if (!share.asset().equals(other)) {
        return this;
      }
      shares.add(new Allocation(one.account(), share.amount()));
    }
    return new Split(other, shares);
  }

  /**
   * With another sum. The first of its largest allocations absorbs the difference, or else all do.
   * Any sum will do, or a counterparty could tell the split from the sums that match.
   */
  public Split totalling(long units) {
    long change = units - units();
    if (change == 0) {
      return this;
    }
    Allocation largest = largest();
    if (largest.amount().units() + change <= 0) {
      return proRata(units);
    }
    List<Allocation> changed = new ArrayList<>(allocations);
    changed.set(
        changed.indexOf(largest),
        new Allocation(largest.account(), new Amount(largest.amount().units() + change)));
    return new Split(asset, changed);
  }

  /** An account whose share rounds to nothing is left out. */
  private Split proRata(long units) {
    List<Allocation> shares = new ArrayList<>();
    long toShare = units;
    long among = units();
    for (Allocation one : allocations) {
      long share =
          BigInteger.valueOf(toShare)
              .multiply(BigInteger.valueOf(one.amount().units()))
              .divide(BigInteger.valueOf(among))
              .longValueExact();
      if (share > 0) {
        shares.add(new Allocation(one.account(), new Amount(share)));
      }
      toShare -= share;
      among -= one.amount().units();
    }
    return new Split(asset, shares);
  }

  private Allocation largest() {
    return allocations.stream()
        .reduce((first, next) -> next.amount().units() > first.amount().units() ? next : first)
        .orElseThrow();
  }

  private static Amount sum(List<Allocation> allocations) {
    Amount sum = allocations.getFirst().amount();
    for (int share = 1; share < allocations.size(); share++) {
      sum = sum.plus(allocations.get(share).amount());
    }
    return sum;
  }
}
