package org.tidewater.ledger.matching;

import static java.util.Objects.requireNonNull;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.tidewater.ledger.matching.Listing.Owed;
import org.tidewater.ledger.matching.Listing.State;
import org.tidewater.ledger.pair.Counterparties;

/**
 * Sends the notes that listings owe, as each pair's channel has room. A note that waits is only a
 * bit of its row, so a counterparty that reads nothing makes no queue grow.
 */
final class Outgoing {
  /** A new offer goes after all other notes, so that the limit on offers holds up no answer. */
  private record Place(int pair, boolean isNewOffer, long number) implements Comparable<Place> {
    @Override
    public int compareTo(Place other) {
      int order = Integer.compare(pair, other.pair);
      order = order != 0 ? order : Boolean.compare(isNewOffer, other.isNewOffer);
      return order != 0 ? order : Long.compare(number, other.number);
    }
  }

  private final Counterparties counterparties;
  private final Listings listings;
  private final Counts offered = new Counts();
  private final NavigableMap<Place, Integer> owing = new TreeMap<>();

  Outgoing(Counterparties counterparties, Listings listings) {
    this.counterparties = counterparties;
    this.listings = listings;
  }

  void owe(Listing listing, Owed note) {
    set(listing, note, true);
  }

  /** A note that may have been lost, and the cancel that followed it. */
  void repeat(Listing own, Owed note) {
    owe(own, note);
    repeatCancel(own);
  }

  void repeatCancel(Listing own) {
    if (own.cancels() && own.state() == State.MATCHED) {
      owe(own, Owed.CANCEL);
    }
  }

  /** Call it before the listing's state changes. */
  void drop(Listing listing, Owed note) {
    set(listing, note, false);
  }

  private void set(Listing listing, Owed note, boolean owes) {
    listing.setOwes(note, owes);
    file(listing);
  }

  private void file(Listing listing) {
    Place place = new Place(listing.pair(), listing.state() == State.OPEN, listing.number());
    if (listing.firstOwed() == null) {
      owing.remove(place);
    } else {
      owing.put(place, listing.slot());
    }
  }

  void setOffered(Listing listing, boolean isOffered) {
    offered.add(listing.pair(), Boolean.compare(isOffered, listing.isOffered()));
    listing.setOffered(isOffered);
  }

  /** A listing that is closed goes with its last note. */
  void send(int pair) {

    Place start = new Place(pair, false, 0);
    for (var next = owing.ceilingEntry(start);
        next != null && next.getKey().pair() == pair;
        next = owing.ceilingEntry(start)) {
      Listing listing = listings.at(next.getValue());
      Owed note = requireNonNull(listing.firstOwed());
      boolean isNewOffer = next.getKey().isNewOffer();
      if ((isNewOffer && offered.of(pair) >= Matching.MOST_ALLEGEMENTS)
          || !counterparties.get(pair).send(listing.note(note).toBytes())) {
        return;
      }
      drop(listing, note);
      setOffered(listing, note == Owed.OFFER && listing.state() != State.MATCHED);
      removeIfDone(listing);
    }
  }

  private void removeIfDone(Listing listing) {
    if (listing.state() == State.CLOSED && listing.firstOwed() == null) {
      listings.remove(listing);
    }
  }

  void restored(Listing listing) {
    offered.add(listing.pair(), listing.isOffered() ? 1 : 0);
    file(listing);
  }
}
