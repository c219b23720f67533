package org.tidewater.ledger.matching;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Sweep;
import org.tidewater.ledger.context.Sweeps;
import org.tidewater.ledger.matching.Listing.State;
import org.tidewater.ledger.table.Damage;
import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;

/** The listings' rows. Every index follows from them, and is built again on a restore. */
final class Listings {
  /** A row, and its place in each index. */
  static final int LISTING_BYTES = 820;

  private static final long MOST_A_MILLISECOND = 1_000;

  private final Context context;
  private final Fit fit;
  private final Rows<Void> rows = new Rows<>(Listing.WIDTH, Listing.SIDE_WIDTH);
  private final Index byHash = new Index();
  private final LongToIntFunction slotOfParty;
  private final TermsIndex guessing;

  private final TermsIndex waiting;
  private final TermsIndex open;
  private final TermsIndex returnedTickets;
  private final List<TermsIndex> unmatched;
  private final TermsIndex alleged;
  private final NavigableMap<Long, Integer> allegedByNumber = new TreeMap<>();
  private final Likenesses likenesses = new Likenesses(this::at);
  private final Timers timers = new Timers();
  private final Sweeps sweeps = new Sweeps(slot -> at(slot).number());
  private final Sweep sweep = sweeps.newSweep();
  private final Sweep epochSweep = sweeps.newSweep();

  /** Of the listings that are each counterparty's doing. */
  private final Counts theirs = new Counts();

  /** By the slot of each instruction here: that of its listing plus one, unless that is closed. */
  private int[] byParty = {};

  private @Nullable Consumer<Allegements.Stir> listener;

  private long lastNumber;

  /** Of those that are this ledger's. */
  private int unmatchedCount;

  Listings(Context context, Fit fit, LongToIntFunction slotOfParty) {
    this.slotOfParty = slotOfParty;
    this.context = context;
    this.fit = fit;
    guessing = new TermsIndex(rows, fit, context.salt(), likenesses);

    waiting = new TermsIndex(rows, fit, context.salt(), likenesses);
    open = new TermsIndex(rows, fit, context.salt(), likenesses);
    returnedTickets = new TermsIndex(rows, fit, context.salt(), likenesses);
    alleged = new TermsIndex(rows, fit, context.salt(), null);
    unmatched = List.of(open, returnedTickets, waiting, guessing);
  }

  Listing at(int slot) {
    return new Listing(rows, slot);
  }

  /** It is found by nothing until it has been {@link #add}ed. */
  Listing blank(int pair, HashLock offer) {
    Listing listing = at(rows.add());
    listing.fill(++lastNumber, pair, offer, context.nowMillis());
    return listing;
  }

  /** An id that a desk read before a loss must not come to mean another allegement. */
  void skipLostNumbers() {
    lastNumber = Math.max(lastNumber, MOST_A_MILLISECOND * context.nowMillis());
  }

  void add(Listing listing, State state) {
    listing.setState(state, listing.hash());
    file(listing);
  }

  void change(Listing listing, State state, HashLock hash) {
    unfileByState(listing);
    listing.setState(state, hash);
    listing.setSecondLook(0);
    listing.setPassedOver(false);
    listing.setReturned(false);
    listing.setMet(0);
    fileByState(listing);
  }

  /** Makes a change that its place in the indexes follows from. */
  void refile(Listing listing, Runnable change) {
    unfileByState(listing);
    change.run();
    fileByState(listing);
  }

  void remove(Listing listing) {
    unfile(listing);
    rows.remove(listing.slot());
  }

  private void file(Listing listing) {
    sweeps.add(listing.slot());
    if (listing.party() == 0) {
      theirs.add(listing.pair(), 1);
    }
    fileByState(listing);
  }

  private void fileByState(Listing listing) {
    fileByParty(listing, listing.slot());
    TermsIndex index = indexOf(listing);
    if (index != null) {
      unmatchedCount += listing.party() == 0 ? 0 : 1;
      index.add(listing);
    }
    if (listing.state().hasHash()) {
      byHash.add(digestOf(listing), listing.slot());
      setTimer(listing);
    }
    if (listing.state() == State.ALLEGED) {
      allegedByNumber.put(listing.number(), listing.slot());
      stir(listing, true);
    }
  }

  private void fileByParty(Listing listing, int slot) {
    if (listing.party() != 0 && listing.state() != State.CLOSED) {
      if (listing.holder() >= byParty.length) {
        byParty = Arrays.copyOf(byParty, 2 * listing.holder() + 1);
      }
      byParty[listing.holder()] = slot + 1;
    }
  }

  private @Nullable TermsIndex indexOf(Listing listing) {
    return switch (listing.state()) {
      case GUESSING -> guessing;
      case WAITING -> waiting;
      case OPEN -> listing.isReturned() && listing.isIssuer() ? returnedTickets : open;
      case ALLEGED -> alleged;
      case TAKING, CONFIRMING, MATCHED, CLOSED -> null;
    };
  }

  void setSecondLook(Listing listing, long millis) {
    listing.setSecondLook(millis);
    setTimer(listing);
  }

  private void setTimer(Listing listing) {
    long millis =
        listing.state() == State.ALLEGED
            ? context.ladder().expiryMillis(listing.deadline())
            : Timers.NEVER;
    timers.set(
        listing.slot(),
        listing.secondLookMillis() == 0 ? millis : listing.secondLookMillis(),
        listing.number());
  }

  private void unfile(Listing listing) {
    if (listing.party() == 0) {
      theirs.add(listing.pair(), -1);
    }
    sweeps.remove(listing.slot());
    unfileByState(listing);
  }

  private void unfileByState(Listing listing) {
    fileByParty(listing, Rows.NONE);
    TermsIndex index = indexOf(listing);
    if (index != null) {
      unmatchedCount -= listing.party() == 0 ? 0 : 1;
      index.remove(listing);
    }
    if (listing.state().hasHash()) {
      byHash.remove(digestOf(listing), listing.slot());
      timers.clear(listing.slot());
    }
    if (listing.state() == State.ALLEGED) {
      allegedByNumber.remove(listing.number());
      stir(listing, false);
    }
  }

  /** No note names an open taker, except by the first word of its hash. */
  void listen(@Nullable Consumer<Allegements.Stir> next) {
    listener = next;
  }

  private void stir(Listing one, boolean comes) {
    if (listener != null) {
      listener.accept(
          new Allegements.Stir(one.number(), one.pair(), one.terms(), one.listedMillis(), comes));
    }
  }

  static boolean isOpenTaker(Listing listing) {
    return listing.state() == State.OPEN && !listing.isIssuer();
  }

  Sweeps sweeps() {
    return sweeps;
  }

  Sweep epochSweep() {
    return epochSweep;
  }

  Sweep sweep() {
    return sweep;
  }

  private long digestOf(Listing listing) {
    return isOpenTaker(listing)
        ? digestOfTaker(listing.pair(), listing.hash().word0())
        : context.salt().of(listing.hash(), listing.pair());
  }

  private long digestOfTaker(int pair, long firstWord) {
    return context.salt().of(firstWord, pair);
  }

  /** The one that a note with this hash is about. */
  @Nullable Listing find(int pair, HashLock hash) {
    return youngest(
        context.salt().of(hash, pair),
        one ->
            one.pair() == pair
                && one.has(hash)
                && one.state().hasHash()
                && one.state() != State.CLOSED
                && !isOpenTaker(one));
  }

  @Nullable Listing findOpenTaker(int pair, long firstWord) {
    return youngest(
        digestOfTaker(pair, firstWord),
        one -> one.pair() == pair && one.hash().word0() == firstWord && isOpenTaker(one));
  }

  /** Whether it is open, or waits for its turn to be. */
  boolean seeksAMatch(long number) {
    int party = number == 0 ? Rows.NONE : slotOfParty.applyAsInt(number);
    Listing own = party == Rows.NONE ? null : findOfParty(party);
    return own != null && (own.state() == State.OPEN || own.state() == State.WAITING);
  }

  Listing ofParty(int party) {
    return requireNonNull(findOfParty(party), "not listed");
  }

  @Nullable Listing findOfParty(int party) {
    int slot = slotOfListing(party);
    Listing found = slot == Rows.NONE ? null : at(slot);
    Damage.check(found == null || found.holder() == party, "the index of listings");
    return found;
  }

  private int slotOfListing(int party) {
    return party < byParty.length ? byParty[party] - 1 : Rows.NONE;
  }

  long touch(int party) {
    int slot = slotOfListing(party);
    return slot == Rows.NONE ? 0 : rows.touch(slot) + sweeps.touch(slot);
  }

  void noteId(int party, Digests ids) {
    int slot = slotOfListing(party);
    if (slot != Rows.NONE) {
      ids.add(
          Unfiled.digestOf(context.salt(), Listing.pair(rows, slot), Listing.commonId(rows, slot)));
    }
  }

  long touchFree(int count) {
    return rows.touchFree(count);
  }

  /** An index's order differs between replicas, and a counterparty may reuse a hash. */
  private @Nullable Listing youngest(long digest, Predicate<Listing> wanted) {
    Listing found = null;
    for (int place = byHash.first(digest); place != Index.END; place = byHash.next(digest, place)) {
      Listing one = at(byHash.slot(place));
      found = wanted.test(one) && (found == null || one.number() > found.number()) ? one : found;
    }
    return found;
  }

  Likenesses likenesses(int pair) {
    unmatched.forEach(index -> index.fileAll(pair));
    return likenesses;
  }

  TermsIndex open() {
    return open;
  }

  TermsIndex returnedTickets() {
    return returnedTickets;
  }

  TermsIndex guessing() {
    return guessing;
  }

  /** Between them they have every instruction here that has no partner. */
  List<TermsIndex> unmatched() {
    return unmatched;
  }

  TermsIndex alleged() {
    return alleged;
  }

  @Nullable Listing allegement(int pair, long number) {
    Integer slot = allegedByNumber.get(number);
    return slot == null || at(slot).pair() != pair ? null : at(slot);
  }

  Stream<Listing> allegementsAfter(long number) {
    return Stream.iterate(
            allegedByNumber.higherEntry(number),
            Objects::nonNull,
            last -> allegedByNumber.higherEntry(last.getKey()))
        .map(entry -> at(entry.getValue()));
  }

  /** It visits every listing. */
  Stream<Listing> inState(State state) {
    return rows.slots().mapToObj(this::at).filter(one -> one.state() == state);
  }

  int countOfAllegements() {
    return allegedByNumber.size();
  }

  int countOfTheirs(int pair) {
    return theirs.of(pair);
  }

  /** For each second look, and for when an allegement has no time left to settle. */
  Timers timers() {
    return timers;
  }

  long heapBytes() {
    return (long) LISTING_BYTES * rows.size() + (long) Likenesses.MOST_BYTES * unmatchedCount;
  }

  /** The allegements as they are now, for any one thread to index later. */
  Supplier<TermsIndex> freezeAlleged() {
    Rows<Void> frozen = rows.freeze();
    return () -> {
      TermsIndex index = new TermsIndex(frozen, fit, context.salt(), null);
      frozen
          .slots()
          .mapToObj(slot -> new Listing(frozen, slot))
          .filter(one -> one.state() == State.ALLEGED)
          .forEach(index::add);
      return index;
    };
  }

  Frozen freeze() {
    Rows<Void> frozen = rows.freeze();
    long last = lastNumber;
    return out -> {
      out.writeLong(last).writeInt(frozen.size());
      for (int slot : frozen.sortedBy(one -> new Listing(frozen, one).number())) {
        new Listing(frozen, slot).write(out);
      }
    };
  }

  void restore(ByteReader in, Consumer<Listing> restored) {
    lastNumber = in.readLong();
    for (int left = in.readCount(); left > 0; left--) {
      Listing listing = at(rows.add());
      listing.read(in);
      listing.setHolder(slotOfParty.applyAsInt(listing.party()));
      file(listing);
      restored.accept(listing);
    }
  }
}
