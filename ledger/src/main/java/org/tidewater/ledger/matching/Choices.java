package org.tidewater.ledger.matching;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Which ticket goes with which taker, and when. It changes nothing.
 *
 * <p>Two instructions are <em>strangers</em> if only one has a common id. They match last, since
 * either may be the other side of an instruction of its own kind.
 */
record Choices(Context context, Listings listings, Fit fit, Crossings crossings) {
  /** Two sides of one execution seldom instruct further apart. */
  private static final long MARGINS_OF_PATIENCE = 20;

  boolean mayTake(Listing taker, Listing ticket) {
    return (isOrphan(taker) && isOrphan(ticket))
        ? fitButForIds(taker, ticket)
        : fit.matches(ticket.terms(), taker.terms(), context.nowMillis());
  }

  /** It is enough for a ticket that names its taker, since the two may have matched as orphans. */
  boolean fitButForIds(Listing taker, Listing ticket) {
    return fit.matches(ticket.terms().withoutCommonId(), taker.terms(), context.nowMillis());
  }

  private boolean isOrphan(Listing listing) {
    return listing.isOrphan() && crossings.isOrphan(listing);
  }

  /** An open taker's best ticket, or an alleged ticket's best taker. */
  @Nullable Listing bestFor(Listing seeker) {
    return best(seeker, (taker, ticket) -> mayTake(taker, ticket) && areFree(taker, ticket));
  }

  /** Whether it would have one, if nothing had to be left for another. */
  boolean hasAnyFit(Listing seeker) {
    return best(seeker, this::mayTake) != null;
  }

  private @Nullable Listing best(Listing seeker, BiPredicate<Listing, Listing> takes) {
    TermsIndex others = seeker.isIssuer() ? listings.open() : listings.alleged();
    Predicate<Listing> fits =
        one -> seeker.isIssuer() ? takes.test(one, seeker) : takes.test(seeker, one);
    Listing found = others.best(seeker.pair(), seeker.terms(), fits);
    return found == null && seeker.isOrphan()
        ? others.bestOrphan(seeker.pair(), seeker.terms(), fits)
        : found;
  }

  private boolean areFree(Listing taker, Listing ticket) {
    return !taker.isStrangerTo(ticket)
        || !(hasKin(listings.alleged(), taker)
            || hasKinHere(ticket)
            || crossings.mustWait(taker, ticket));
  }

  /** Whether an unmatched instruction here has a better right to an allegement than a stranger. */
  boolean hasKinHere(Listing theirs) {
    return listings.unmatched().stream().anyMatch(own -> hasKin(own, theirs));
  }

  private boolean hasKin(TermsIndex index, Listing listing) {
    MatchTerms terms = listing.terms();
    return terms.commonId() == CommonId.NONE
        ? index.bestOfItsKind(listing.pair(), terms, fits(terms)) != null
        : index.namesakes(listing.pair(), terms).stream()
            .anyMatch(one -> mayBeAmendedToFit(one.terms(), terms));
  }

  /** A repo's two legs, or a basket's trades, can share an id and are no mismatch. */
  private boolean mayBeAmendedToFit(MatchTerms namesake, MatchTerms terms) {
    return !Fit.isAnotherTrade(fit.differences(namesake, terms));
  }

  /** Whether any of these fits those terms, or has their common id. */
  boolean concerns(TermsIndex index, int pair, MatchTerms terms) {
    return (terms.commonId() != CommonId.NONE && index.hasNamesake(pair, terms))
        || index.best(pair, terms, fits(terms)) != null;
  }

  Predicate<Listing> fits(MatchTerms terms) {
    return one -> fit.matches(one.terms(), terms, context.nowMillis());
  }

  /** From when two strangers may match. They give their own kind time to be instructed. */
  long ripeMillis(Listing one, Listing other, long metMillis) {
    return metMillis
        + Math.min(
            patienceMillis(one.deadline(), metMillis), patienceMillis(other.deadline(), metMillis));
  }

  /** It comes out of the time that an attempt does not need. */
  long patienceMillis(Deadline deadline, long fromMillis) {
    return Math.min(
        spareMillis(deadline, fromMillis) / 2, MARGINS_OF_PATIENCE * context.ladder().hopMillis());
  }

  long spareMillis(Deadline deadline, long fromMillis) {
    Ladder ladder = context.ladder();
    return Math.max(0, ladder.expiryMillis(deadline) - fromMillis - ladder.longestAttemptMillis());
  }

  /**
   * Whether the other side of a guess seems to have been offered, and so is not guessing.
   *
   * @param isNew if so, a stranger counts only where there is no time to try the guess first
   */
  boolean isInVain(int pair, MatchTerms guessed, boolean isNew) {
    TermsIndex alleged = listings.alleged();
    return alleged.hasAny(pair)
        && (alleged.hasNamesake(pair, guessed)
            || (!(isNew && patienceMillis(guessed.deadline(), context.nowMillis()) > 0)
                && alleged.best(pair, guessed, fits(guessed)) != null));
  }

  /** The guesses that a new allegement shows to be in vain. */
  List<Listing> guessesEndedBy(Listing theirs) {
    int pair = theirs.pair();
    MatchTerms terms = theirs.terms();
    TermsIndex guessing = listings.guessing();
    if (!guessing.hasAny(pair) || listings.open().bestOfItsKind(pair, terms, fits(terms)) != null) {
      return List.of();
    }
    Listing best = guessing.best(pair, terms, fits(terms));
    if (best == null) {
      return guessing.namesakes(pair, terms);
    }
    return best.isStrangerTo(theirs) && hasKinHere(theirs) ? List.of() : List.of(best);
  }

  /** The namesakes of a counterparty's guess, unless one of them has the same terms. */
  List<Listing> guessesThatMiss(int pair, MatchTerms theirs) {
    List<Listing> namesakes = listings.guessing().namesakes(pair, theirs);
    return namesakes.stream().anyMatch(one -> Arrays.equals(shared(one.terms()), shared(theirs)))
        ? List.of()
        : namesakes;
  }

  private static byte[] shared(MatchTerms terms) {
    ByteWriter out = new ByteWriter();
    terms.writeShared(out);
    return out.toArray();
  }
}
