package org.tidewater.ledger.matching;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.matching.Listing.State;
import org.tidewater.protocol.value.Deadline;

/** The listings that owe notes, in the order in which each pair's go. */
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

  /** Tickets are counted by their deadlines, in spans of this length. */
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
      return listing.state() == State.OPEN || listing.hasEndedUnmatched()
          ? new Place(
              listing.pair(),
              Lane.ofOffer(listing),
              listing.deadline().epochMillis(),
              listing.number())
          : new Place(listing.pair(), Lane.ANSWERS, 0, listing.number());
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
    return counts
        .subMap(
            new Place(pair, Lane.ANSWERS, 0, 0), true,
            new Place(pair, Lane.TICKETS, deadline.epochMillis(), 0), true)
        .values()
        .stream()
        .limit(MOST_SPANS_COUNTED)
        .mapToLong(Integer::longValue)
        .sum();
  }
}
