package org.tidewater.ledger.matching;

import static java.util.Objects.requireNonNull;

import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.matching.Listing.Owed;
import org.tidewater.ledger.matching.Listing.State;
import org.tidewater.ledger.matching.NoteQueue.Lane;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.HashLock;

/**
 * Sends the notes that listings owe, as each pair's channel has room. A note that waits is only a
 * bit of its row, so a counterparty that reads nothing makes no queue grow.
 */
final class Outgoing {
  /** More than a counterparty keeps, so that it always sees the offers that it has a use for. */
  private static final int MOST_OFFERS = 3 * Matching.MOST_ALLEGEMENTS / 2;

  /** Longer than any backlog of withdrawals takes. */
  private static final long PRESSING_MILLIS = 600_000;

  private final Context context;
  private final Counterparties counterparties;
  private final Listings listings;
  private final Counts offered = new Counts();
  private final NoteQueue owing;
  private final NoteRates rates;
  final Expiries expiries;

  private final Principals principals;
  private final IntPredicate mustWait;

  Outgoing(
      Context context,
      Counterparties counterparties,
      Listings listings,
      Principals principals,
      IntPredicate mustWait) {
    this.principals = principals;
    this.context = context;
    this.mustWait = mustWait;
    this.owing = new NoteQueue(listings);
    this.rates = new NoteRates(context, counterparties);
    this.counterparties = counterparties;
    this.listings = listings;
    this.expiries = new Expiries(context);
  }

  void owe(Listing listing, Owed note) {
    set(listing, note, true);
  }

  /** A note that may have been lost, and those that followed the match. */
  void repeat(Listing own, Owed note) {
    owe(own, note);
    repeatCancel(own);
    if (own.state() == State.MATCHED && principals.partOffer(own.holder()) != null) {
      owe(own, Owed.SPLIT);
    }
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

  void dropAll(Listing listing) {
    setOffered(listing, false);
    for (Owed note = listing.firstOwed(); note != null; note = listing.firstOwed()) {
      drop(listing, note);
    }
  }

  private void set(Listing listing, Owed note, boolean owes) {
    listing.setOwes(note, owes);
    owing.file(listing);
  }

  void setOffered(Listing listing, boolean isOffered) {
    offered.add(listing.pair(), Boolean.compare(isOffered, listing.isOffered()));
    listing.setOffered(isOffered);
  }

  /** A note about something that this ledger has no listing for. */
  void answerStray(int pair, HashLock hash, Owed note, long taker) {
    if (Room.isWithinReason(listings, pair)) {
      Listing answer = listings.blank(pair, hash);
      answer.setTaker(taker);
      listings.add(answer, State.CLOSED);
      owe(answer, note);
    }
  }

  /** An open listing owes its offer: at once, or when the counterparty has room. */
  void offer(Listing own, boolean isReturned) {
    drop(own, Owed.OFFER);
    setOffered(own, false);
    listings.refile(own, () -> own.setReturned(isReturned));
    owe(own, Owed.OFFER);
  }

  void offerReturned(int pair, long most) {
    for (long left = most; left > 0; left--) {
      Listing own = owing.first(pair, Lane.RETURNED);
      if (own == null) {
        return;
      }
      offer(own, false);
    }
  }

  /** A listing that is closed goes with its last note. */
  void send(int pair) {
    if (mustWait.test(pair)) {
      return;
    }
    Counterparty to = counterparties.get(pair);
    for (Listing listing = next(pair); listing != null; listing = next(pair)) {
      Owed note = requireNonNull(listing.firstOwed());
      // With no card the note is lost. A next card begins an epoch, which says all again.
      // So is a SPLIT before a session has shown its level. The other side's reminder repeats it.
      boolean isLost = !to.isLive() || (note == Owed.SPLIT && to.level() < Dialect.THIRD_LEVEL);
      if (!isLost && !to.send(listing.note(note, expiries, principals).toBytes(to.level()))) {
        break;
      }
      drop(listing, note);
      setOffered(listing, note == Owed.OFFER && listing.state() != State.MATCHED);
      removeIfDone(listing);
    }
    rates.measure(to);
  }

  private @Nullable Listing next(int pair) {
    if (owing.isEmpty()) {
      return null;
    }
    Listing next = morePressing(owing.first(pair, Lane.ANSWERS), nextUnasked(pair));
    // The channel keeps its order, so what has time leaves it short for what may come.
    return next == null || isPressing(next) || mayAdvise(counterparties.get(pair)) ? next : null;
  }

  private static @Nullable Listing morePressing(@Nullable Listing usual, @Nullable Listing other) {
    if (usual == null || other == null) {
      return usual != null ? usual : other;
    }
    return usual.dueMillis() - other.dueMillis() > NoteQueue.LEAD_MILLIS ? other : usual;
  }

  private @Nullable Listing nextUnasked(int pair) {
    Listing offer = offered.of(pair) < MOST_OFFERS ? nextOffer(pair) : null;
    Listing withdrawn = owing.first(pair, Lane.WITHDRAWALS);
    if (withdrawn == null || (offer != null && passes(offer, withdrawn))) {
      return offer;
    }
    // Like advice, they leave room in the channel for answers.
    return mayAdvise(counterparties.get(pair)) ? withdrawn : null;
  }

  /** An offer that has the hash of a withdrawn one has its deadline too, and so never passes it. */
  private boolean passes(Listing offer, Listing withdrawn) {
    return offer.dueMillis() < withdrawn.dueMillis() && isPressing(offer);
  }

  private boolean isPressing(Listing listing) {
    return listing.dueMillis() < context.nowMillis() + PRESSING_MILLIS;
  }

  private @Nullable Listing nextOffer(int pair) {
    Listing ticket = owing.first(pair, Lane.TICKETS);
    Listing advice = mayAdvise(counterparties.get(pair)) ? owing.first(pair, Lane.ADVICE) : null;
    return morePressing(ticket, advice);
  }

  /** Advice never fills the channel, where answers would wait behind it. */
  private static boolean mayAdvise(Counterparty to) {
    return to.queued() < to.bodiesARoundTrip();
  }

  /** How long a new instruction's first note would wait. Each that is before it will send two. */
  long waitMillis(Counterparty to, Deadline deadline, long nowMillis) {
    long before = owing.countBefore(to.number(), deadline);
    boolean isKeptShort =
        before == 0
            && Stream.of(Lane.ANSWERS, Lane.TICKETS, Lane.ADVICE)
                .map(lane -> owing.first(to.number(), lane))
                .anyMatch(first -> first != null && !isPressing(first));
    long millis = rates.millisFor(to.number(), to.queued() + 2 * before, nowMillis);
    // Notes that have time fill the channel for just one round trip, however wide it is.
    return isKeptShort ? millis * Counterparty.BODIES_A_ROUND_TRIP / to.bodiesARoundTrip() : millis;
  }

  Section section() {
    return rates.section();
  }

  private void removeIfDone(Listing listing) {
    if (listing.state() == State.CLOSED && listing.firstOwed() == null) {
      listings.remove(listing);
    }
  }

  void restored(Listing listing) {
    offered.add(listing.pair(), listing.isOffered() ? 1 : 0);
    owing.file(listing);
  }
}
