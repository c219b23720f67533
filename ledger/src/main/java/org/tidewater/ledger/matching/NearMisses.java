package org.tidewater.ledger.matching;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Allegement;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Tolerance;

/** Finds the allegement that an unmatched instruction was probably meant to match. */
public final class NearMisses {
  /** A wrong quantity or currency usually brings a wrong amount. */
  private static final int MOST_DIFFERENCES = 2;

  private final Fit fit;
  private final Supplier<TermsIndex> source;
  private final IntFunction<PartyName> names;
  private @Nullable TermsIndex alleged;

  NearMisses(Fit fit, Supplier<TermsIndex> source, IntFunction<PartyName> names) {
    this.fit = fit;
    this.source = source;
    this.names = names;
  }

  /**
   * Only for a viewer of the whole ledger. An allegement names no desk, so a desk could probe for
   * the terms of another's trade.
   */
  public Match.@Nullable NearMiss nearest(int pair, MatchTerms own, Subtree viewer) {
    if (!viewer.isWhole()) {
      return null;
    }
    alleged = alleged != null ? alleged : source.get();
    List<Listing> candidates = alleged.namesakes(pair, own);
    if (candidates.isEmpty()) {
      candidates = alleged.neighbours(pair, own, TermsIndex.NEIGHBOURS, sieveFor(own));
      candidates.removeIf(one -> !isNear(own, one.terms(), fit.differences(own, one.terms())));
    }
    return candidates.stream()
        .sorted(TermsIndex.closestTo(own))
        .map(one -> new Match.NearMiss(allegementOf(one, true), fit.differences(own, one.terms())))
        .filter(miss -> !miss.differences().isEmpty())
        .min(Comparator.comparingInt(miss -> miss.differences().size()))
        .orElse(null);
  }

  /** All that are near these terms have nearly their securities, or their amount. */
  private TermsIndex.Sieve sieveFor(MatchTerms terms) {
    Leg securities = terms.securities();
    Leg cash = terms.cash();
    if (securities == null || cash == null) {
      return TermsIndex.Sieve.ALL;
    }
    Tolerance tolerance = fit.rulebook().get().toleranceOf(cash.asset());
    return (isin, quantity, amount) ->
        (isin == securities.asset().packed() && isSlip(quantity, securities.amount().units()))
            || tolerance.allows(amount, terms.cashUnits());
  }

  /** Another ISIN, id or size means another trade, unless all else agrees. */
  private static boolean isNear(MatchTerms own, MatchTerms theirs, List<Field> differences) {
    boolean isOther =
        differences.contains(Field.ISIN)
            || differences.contains(Field.COMMON_ID)
            || !isSlip(own.securities(), theirs.securities());
    return differences.size() <= (isOther ? 1 : MOST_DIFFERENCES);
  }

  /** Whether two quantities are within a tenth, or differ only by zeros. */
  private static boolean isSlip(@Nullable Leg one, @Nullable Leg other) {
    return one == null || other == null || isSlip(one.amount().units(), other.amount().units());
  }

  private static boolean isSlip(long oneUnits, long otherUnits) {
    long less = Math.min(oneUnits, otherUnits);
    long more = Math.max(oneUnits, otherUnits);
    long stripped = more;
    while (stripped > less && stripped % 10 == 0) {
      stripped /= 10;
    }
    return more - less <= more / 10 || stripped == less;
  }

  Stream<Listing> candidates(int pair, MatchTerms theirs, TermsIndex own) {
    return Stream.concat(
        own.namesakes(pair, theirs).stream(),
        own.neighbours(pair, theirs, TermsIndex.NEIGHBOURS, sieveFor(theirs)).stream()
            .filter(one -> isNear(one.terms(), theirs, fit.differences(one.terms(), theirs))));
  }

  /** Whether one of these, which is no acceptance of another, may be meant as its other side. */
  boolean resemblesAny(Listing theirs, TermsIndex own, int reach) {
    MatchTerms terms = theirs.terms();
    return !own.namesakes(theirs.pair(), terms).isEmpty()
        || own.neighbours(theirs.pair(), terms, reach, sieveFor(terms)).stream()
            .anyMatch(one -> !one.isAcceptance() && mayBeOneTrade(one.terms(), terms));
  }

  /**
   * A second trade costs more than a refusal, so this is wider than a near miss. Two of an ISIN, a
   * quantity and an amount are enough, however many other terms differ, unless ids tell them apart.
   */
  private boolean mayBeOneTrade(MatchTerms own, MatchTerms theirs) {
    List<Field> differences = fit.differences(own, theirs);
    if (differences.contains(Field.COMMON_ID) || differences.contains(Field.SIDE)) {
      return isNear(own, theirs, differences);
    }
    int alike =
        (differences.contains(Field.ISIN) ? 0 : 1)
            + (differences.contains(Field.AMOUNT) ? 0 : 1)
            + (isSlip(own.securities(), theirs.securities()) ? 1 : 0);
    return (own.isTrade() && theirs.isTrade() && alike >= 2) || isNear(own, theirs, differences);
  }

  Allegement allegementOf(Listing listing, boolean resemblesOwn) {
    return new Allegement(
        listing.number(),
        names.apply(listing.pair()),
        listing.terms(),
        listing.listedMillis(),
        resemblesOwn);
  }
}
