package org.tidewater.ledger.matching;

import static java.util.Objects.requireNonNull;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.matching.Listing.State;
import org.tidewater.protocol.value.Deadline;

/** The listings that owe notes. In each lane of a pair, the nearest deadline goes first. */
final class NoteQueue {
  /** A limit or a backlog in one lane holds up none before it. */
  enum Lane {
    /** All but new offers and their withdrawals. */
    ANSWERS,
    TICKETS,
    /** Takers' offers, which match nothing. */
    ADVICE,
    /** Of offers that ended unmatched. A worksheet can bring tens of thousands at once. */
    WITHDRAWALS,
    /** Offers that the counterparty has no room for. */
    RETURNED;

    static Lane ofOffer(Listing own) {
      if (own.hasEndedUnmatched()) {
        return WITHDRAWALS;
      } else if (own.isReturned()) {
        return RETURNED;
      }
      return own.isIssuer() ? TICKETS : ADVICE;
    }
  }

  /** A note passes one of an earlier lane only if it is so much more pressing. */
  static final long LEAD_MILLIS = 60_000;

  /** Notes are counted by their deadlines, in spans of this length. */
  private static final long SPAN_MILLIS = 4_000;

  private static final int MOST_SPANS_COUNTED = 64;

  private record Place(int pair, Lane lane, long dueMillis, long number)
      implements Comparable<Place> {
    @Override
    public int compareTo(Place other) {
      int order = Integer.compare(pair, other.pair);
      order = order != 0 ? order : lane.compareTo(other.lane);
      order = order != 0 ? order : Long.compare(dueMillis, other.dueMillis);
      return order != 0 ? order : Long.compare(number, other.number);
    }

    static Place of(Listing listing) {
      boolean offers = listing.state() == State.OPEN || listing.hasEndedUnmatched();
      return new Place(
          listing.pair(),
          offers ? Lane.ofOffer(listing) : Lane.ANSWERS,
          listing.dueMillis(),
          listing.number());
    }

    Place span() {
      return new Place(pair, lane, dueMillis / SPAN_MILLIS * SPAN_MILLIS, 0);
    }
  }

  private final Listings listings;
  private final NavigableMap<Place, Integer> slots = new TreeMap<>();
  private final NavigableMap<Place, Integer> counts = new TreeMap<>();

  NoteQueue(Listings listings) {
    this.listings = listings;
  }

  /** After each change to what it owes, and before a change to its state. */
  void file(Listing listing) {
    boolean owes = listing.firstOwed() != null;
    if (!owes && isEmpty()) {
      return;
    }
    Place place = Place.of(listing);
    boolean owed = (owes ? slots.put(place, listing.slot()) : slots.remove(place)) != null;
    if (owes != owed) {
      counts.merge(
          place.span(), owes ? 1 : -1, (one, other) -> one + other == 0 ? null : one + other);
    }
  }

  boolean isEmpty() {
    return slots.isEmpty();
  }

  @Nullable Listing first(int pair, Lane lane) {
    var next = slots.ceilingEntry(new Place(pair, lane, 0, 0));
    return next != null && next.getKey().pair() == pair && next.getKey().lane() == lane
        ? listings.at(next.getValue())
        : null;
  }

  /** About how many would go before a ticket with this deadline. */
  long countBefore(int pair, Deadline deadline) {
    return count(pair, Lane.ANSWERS, deadline.epochMillis() + LEAD_MILLIS)
        + count(pair, Lane.TICKETS, deadline.epochMillis());
  }

  /** Every trade by name asks, so it makes no view and no stream. */
  private long count(int pair, Lane lane, long throughMillis) {
    Place last = new Place(pair, lane, throughMillis, 0);
    Place span = counts.ceilingKey(new Place(pair, lane, 0, 0));
    long total = 0;
    for (int left = MOST_SPANS_COUNTED;
        left > 0 && span != null && span.compareTo(last) <= 0;
        left--) {
      total += requireNonNull(counts.get(span));
      span = counts.higherKey(span);
    }
    return total;
  }
}
