package org.tidewater.ledger.matching;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Allegement;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.SettlementDate;

/** What clients see of counterparties' unmatched instructions, and whether they may accept one. */
public final class Allegements {
  /** A wrong ISIN puts a trade's two halves far apart in the index. */
  private static final int NEIGHBOURS_OF_AN_ACCEPTANCE = 1_000;

  private static final int MOST_ALIKE = 16;

  /** An allegement that {@code comes}, or else goes. */
  public record Stir(long id, int pair, MatchTerms terms, long listedMillis, boolean comes) {}

  private final Counterparties counterparties;
  private final Listings listings;
  private final Fit fit;
  private final Epochs epochs;
  private final Predicate<Deadline> hasLapsed;
  private final NearMisses nearMisses;

  Allegements(
      Counterparties counterparties,
      Listings listings,
      Fit fit,
      Epochs epochs,
      Predicate<Deadline> hasLapsed) {
    this.hasLapsed = hasLapsed;
    this.counterparties = counterparties;
    this.listings = listings;
    this.fit = fit;
    this.epochs = epochs;
    nearMisses = new NearMisses(fit, listings::alleged, pair -> counterparties.get(pair).name());
  }

  /**
   * What keeps these terms from one of that counterparty's allegements, or null if it has gone.
   *
   * @param party the one that asks, or that the asker amends; or 0
   */
  public @Nullable List<Field> differences(
      int pair, long allegement, MatchTerms terms, long party) {
    Listing theirs = allegement(pair, allegement);
    return theirs == null || (theirs.acceptor() != party && listings.seeksAMatch(theirs.acceptor()))
        ? null
        : fit.differences(terms, theirs.terms());
  }

  /** An acceptance may wait long for its turn, and a second one must be refused meanwhile. */
  public void keepFor(long party, int pair, long allegement, MatchTerms terms) {
    if (List.of().equals(differences(pair, allegement, terms, party))) {
      requireNonNull(allegement(pair, allegement)).setAcceptor(party);
    }
  }

  /** Whether an unmatched instruction here may be meant as that allegement's other side. */
  public boolean isDisputed(int pair, long allegement) {
    Listing theirs = allegement(pair, allegement);
    return theirs != null && resemblesOwn(theirs, NEIGHBOURS_OF_AN_ACCEPTANCE);
  }

  public SettlementDate dateOf(int pair, long allegement) {
    Listing theirs = allegement(pair, allegement);
    return theirs == null ? SettlementDate.NONE : theirs.terms().date();
  }

  @Nullable Listing allegement(int pair, long number) {
    return epochs.isChanging(pair) ? null : listings.allegement(pair, number);
  }

  private boolean resemblesOwn(Listing theirs, int reach) {
    return listings.likenesses(theirs.pair()).hasAnyLike(theirs)
        || listings.unmatched().stream()
            .anyMatch(own -> nearMisses.resemblesAny(theirs, own, reach));
  }

  public List<Allegement> page(long after, int limit) {
    return listings
        .allegementsAfter(after)
        // One that was held up on its way may have lapsed already, and its timer has yet to run.
        .filter(one -> !epochs.isChanging(one.pair()) && !hasLapsed.test(one.deadline()))
        .limit(limit)
        .map(one -> nearMisses.allegementOf(one, resemblesOwn(one, TermsIndex.NEIGHBOURS)))
        .toList();
  }

  /** With null, nobody is told any more. */
  public void listen(@Nullable Consumer<Stir> listener) {
    listings.listen(listener);
  }

  public @Nullable Allegement find(int pair, long id) {
    Listing one = listings.allegement(pair, id);
    return one == null
        ? null
        : nearMisses.allegementOf(one, resemblesOwn(one, TermsIndex.NEIGHBOURS));
  }

  public Allegement viewOf(Stir gone) {
    return new Allegement(
        gone.id(),
        counterparties.get(gone.pair()).name(),
        gone.terms(),
        gone.listedMillis(),
        false);
  }

  /**
   * The slots of the oldest unmatched instructions here of which it may be, or have been, the near
   * miss.
   */
  public IntStream partiesLike(Stir theirs) {
    return listings.unmatched().stream()
        .flatMap(own -> nearMisses.candidates(theirs.pair(), theirs.terms(), own))
        .sorted(Comparator.comparingLong(Listing::party))
        .mapToInt(Listing::holder)
        .distinct()
        .limit(MOST_ALIKE);
  }

  public NearMisses nearMisses() {
    return nearMisses;
  }

  /** As things are now, for any one thread to ask later. */
  public NearMisses frozenNearMisses() {
    List<Directory.Entry> entries = counterparties.directory().entries();
    return new NearMisses(fit, listings.freezeAlleged(), pair -> entries.get(pair - 1).name());
  }
}
