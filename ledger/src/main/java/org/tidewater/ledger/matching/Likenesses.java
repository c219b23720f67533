package org.tidewater.ledger.matching;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Side;
import org.tidewater.protocol.value.Leg;

/**
 * Counts this ledger's unmatched instructions by ISIN, by quantity and by amount. One that shares
 * any of those with an allegement may be its mistyped other side, however many others there are.
 */
final class Likenesses {
  /** For one instruction, if it shares no count with another. */
  static final int MOST_BYTES = 3 * 96;

  private record Trait(int pair, Side side, boolean hasCommonId, Field term, long value) {}

  private final Map<Trait, Integer> counts = new LinkedHashMap<>();

  private final IntFunction<Listing> listings;

  /** Only a desk that reads or accepts allegements asks. */
  private final Deferred uncounted = new Deferred();

  Likenesses(IntFunction<Listing> listings) {
    this.listings = listings;
  }

  void add(Listing listing) {
    if (isCounted(listing) && !uncounted.add(listing)) {
      count(listing, 1);
    }
  }

  void remove(Listing listing) {
    if (isCounted(listing) && !uncounted.remove(listing)) {
      count(listing, -1);
    }
  }

  /** An acceptance is the other side of its own allegement, and of no other. */
  private static boolean isCounted(Listing listing) {
    return !listing.isAcceptance();
  }

  private void countNow(int slot) {
    Listing listing = listings.apply(slot);
    var _ = uncounted.remove(listing);
    count(listing, 1);
  }

  private void count(Listing listing, int change) {
    MatchTerms terms = listing.terms();
    for (Trait trait : traitsOf(listing.pair(), terms.side(), listing.hasCommonId(), terms)) {
      counts.merge(trait, change, (one, other) -> one + other == 0 ? null : one + other);
    }
  }

  /** Two that both have common ids are known by those. */
  boolean hasAnyLike(Listing theirs) {
    uncounted.drain(theirs.pair(), this::countNow);
    return hasAnyLike(theirs, false) || (!theirs.hasCommonId() && hasAnyLike(theirs, true));
  }

  private boolean hasAnyLike(Listing theirs, boolean withCommonId) {
    MatchTerms terms = theirs.terms();
    return traitsOf(theirs.pair(), terms.side().opposite(), withCommonId, terms).stream()
        .anyMatch(counts::containsKey);
  }

  private static List<Trait> traitsOf(int pair, Side side, boolean hasCommonId, MatchTerms terms) {
    List<Trait> traits = new ArrayList<>(3);
    if (terms.securities() != null) {
      Leg securities = terms.securities().simplified();
      traits.add(
          new Trait(
              pair, side, hasCommonId, Field.ISIN, securities.asset().inWholeUnits().packed()));
      traits.add(new Trait(pair, side, hasCommonId, Field.QUANTITY, securities.amount().units()));
    }
    if (terms.cash() != null) {
      traits.add(new Trait(pair, side, hasCommonId, Field.AMOUNT, terms.cashUnits()));
    }
    return traits;
  }
}
