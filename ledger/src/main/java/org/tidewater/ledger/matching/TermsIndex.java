package org.tidewater.ledger.matching;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Leg;

/**
 * Unmatched listings in the order of their terms. A search reads a bounded few, however many trades
 * are equal and whatever a counterparty has offered. One with a common id stays {@link Unfiled}
 * until a search needs that order, and is found alike either way.
 */
final class TermsIndex {
  /** One that has a common id is filed under this too. Digests are odd. */
  private static final long ANY_ID = 2;

  /** And an orphan under this. */
  private static final long ORPHANS = 4;

  /** Of the pairs of dates that otherwise equal trades have. */
  private static final int MOST_DATES = 512;

  /** Of the amounts within the tolerance that turn out to have no fit. */
  private static final int MOST_VAIN_AMOUNTS = 512;

  /** From each end of those with one amount, which a near deadline can make unfit. */
  private static final int MOST_TRIES = 16;

  static final int NEIGHBOURS = 16;

  private record Key(
      int pair,
      long id,
      long isin,
      long quantity,
      long currency,
      Side side,
      long day,
      int tradeDay,
      long amount,
      long deadline,
      long number)
      implements Comparable<Key> {

    static Key of(int pair, long id, MatchTerms terms, Side side, long number) {
      Leg securities = terms.securities();
      return new Key(
          pair,
          id,
          securities == null ? 0 : securities.asset().packed(),
          securities == null ? 0 : securities.amount().units(),
          terms.cash() == null ? 0 : terms.cash().asset().packed(),
          side,
          terms.date().epochDay(),
          terms.tradeDay(),
          terms.cashUnits(),
          terms.deadline().epochMillis(),
          number);
    }

    Key at(long otherDay, long otherAmount, long otherDeadline) {
      return new Key(
          pair,
          id,
          isin,
          quantity,
          currency,
          side,
          otherDay,
          tradeDay,
          otherAmount,
          otherDeadline,
          0);
    }

    Key firstWith(long otherAmount) {
      return at(day, otherAmount, 0);
    }

    Key lastOfItsAmount() {
      return at(day, amount, Long.MAX_VALUE);
    }

    Key lastOfItsDates() {
      return at(day, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    /** One moment may be written as either of two days. */
    boolean mayHaveDatesOf(Key other) {
      return !Fit.differ(tradeDay, other.tradeDay)
          && (!Fit.differ(day, other.day) || Math.abs(day - other.day) == 1);
    }

    int compareGoods(Key other) {
      int order = Long.compare(id, other.id);
      order = order != 0 ? order : Long.compare(isin, other.isin);
      order = order != 0 ? order : Long.compare(quantity, other.quantity);
      order = order != 0 ? order : Long.compare(currency, other.currency);
      return order != 0 ? order : side.compareTo(other.side);
    }

    @Override
    public int compareTo(Key other) {
      int order = compareGoods(other);
      order = order != 0 ? order : Long.compare(day, other.day);
      order = order != 0 ? order : Integer.compare(tradeDay, other.tradeDay);
      order = order != 0 ? order : Long.compare(amount, other.amount);
      order = order != 0 ? order : Long.compare(deadline, other.deadline);
      return order != 0 ? order : Long.compare(number, other.number);
    }
  }

  /** What a search can tell of a listing without reading its row. A missing leg has zeros. */
  interface Sieve {
    Sieve ALL = (_, _, _) -> true;

    boolean passes(long isin, long quantity, long amount);
  }

  private final Rows<?> rows;

  /** A tree for each counterparty that has any, so most are tiny, and a flood slows no other. */
  private final List<@Nullable NavigableMap<Key, Integer>> trees = new ArrayList<>();

  /** Of those pairs. */
  private final BitSet occupied = new BitSet();

  private final Fit fit;

  private final Unfiled unfiled;

  /** It hears of those that are filed. */
  private final @Nullable Likenesses likenesses;

  TermsIndex(Rows<?> rows, Fit fit, Salt salt, @Nullable Likenesses likenesses) {
    this.fit = fit;
    this.rows = rows;
    this.unfiled = new Unfiled(salt);
    this.likenesses = likenesses;
  }

  void add(Listing listing) {
    if (!unfiled.add(listing)) {
      file(listing);
    }
  }

  void fileAll(int pair) {
    unfiled.drain(pair, slot -> fileNow(new Listing(rows, slot)));
  }

  private void fileNow(Listing listing) {
    var _ = unfiled.remove(listing);
    file(listing);
  }

  private void file(Listing listing) {
    if (likenesses != null) {
      likenesses.add(listing);
    }
    int pair = listing.pair();
    if (!occupied.get(pair)) {
      while (trees.size() <= pair) {
        trees.add(null);
      }
      trees.set(pair, new TreeMap<>());
      occupied.set(pair);
    }
    for (Key key : keysOf(listing)) {
      slotsOf(pair).put(key, listing.slot());
    }
  }

  void remove(Listing listing) {
    if (unfiled.remove(listing)) {
      return;
    } else if (likenesses != null) {
      likenesses.remove(listing);
    }
    int pair = listing.pair();
    for (Key key : keysOf(listing)) {
      slotsOf(pair).remove(key);
    }
    if (slotsOf(pair).isEmpty()) {
      trees.set(pair, null);
      occupied.clear(pair);
    }
  }

  private NavigableMap<Key, Integer> slotsOf(int pair) {
    return occupied.get(pair) ? requireNonNull(trees.get(pair)) : Collections.emptyNavigableMap();
  }

  long touch(Digests ids) {
    return unfiled.touch(ids);
  }

  boolean hasAny(int pair) {
    return unfiled.hasAny(pair) || occupied.get(pair);
  }

  /** The only one with this id, if it is unfiled. Otherwise all with this id are now filed. */
  private @Nullable Listing lone(int pair, long id, MatchTerms terms) {
    int slot = unfiled.namesake(pair, id);
    Listing found = slot == Rows.NONE ? null : new Listing(rows, slot);
    if (found == null || found.pair() != pair || found.commonId() != id) {
      return null;
    } else if (hasFiled(pair, id, terms)) {
      fileNow(found);
      return null;
    }
    return found;
  }

  /** Whether any has the common id of these terms, or like them has none. */
  boolean hasNamesake(int pair, MatchTerms terms) {
    return lone(pair, terms.commonId(), terms) != null || hasFiled(pair, terms.commonId(), terms);
  }

  private boolean hasFiled(int pair, long id, MatchTerms terms) {
    if (!occupied.get(pair)) {
      return false;
    }
    Key middle = mirror(pair, id, terms);
    Key above = slotsOf(pair).ceilingKey(middle);
    Key below = slotsOf(pair).lowerKey(middle);
    return (above != null && above.id == middle.id) || (below != null && below.id == middle.id);
  }

  private static List<Key> keysOf(Listing listing) {
    MatchTerms terms = listing.terms();
    LongFunction<Key> under = id -> Key.of(listing.pair(), id, terms, terms.side(), listing.age());
    Key own = under.apply(terms.commonId());
    if (listing.isOrphan()) {
      return List.of(own, under.apply(ANY_ID), under.apply(ORPHANS));
    }
    return listing.hasCommonId() ? List.of(own, under.apply(ANY_ID)) : List.of(own);
  }

  private static Key mirror(int pair, long id, MatchTerms terms) {
    return Key.of(pair, id, terms, terms.side().opposite(), 0);
  }

  /**
   * The best that fits: one of its own kind, then the closest amount, then the same deadline or
   * else the earliest, then the oldest.
   */
  @Nullable Listing best(int pair, MatchTerms terms, Predicate<Listing> fits) {
    Listing kindred = bestOfItsKind(pair, terms, fits);
    long strangersId = terms.commonId() == CommonId.NONE ? ANY_ID : CommonId.NONE;
    return kindred != null ? kindred : bestUnder(pair, strangersId, terms, fits);
  }

  /** Among those that have the common id of these terms, or like them have none. */
  @Nullable Listing bestOfItsKind(int pair, MatchTerms terms, Predicate<Listing> fits) {
    return bestUnder(pair, terms.commonId(), terms, fits);
  }

  @Nullable Listing bestOrphan(int pair, MatchTerms terms, Predicate<Listing> fits) {
    return bestUnder(pair, ORPHANS, terms, fits);
  }

  private @Nullable Listing bestUnder(
      int pair, long id, MatchTerms terms, Predicate<Listing> fits) {
    if (id == ANY_ID) {
      fileAll(pair);
    }
    Key wanted = mirror(pair, id, terms);
    Listing lone = lone(pair, id, terms);
    if (lone != null) {
      MatchTerms its = lone.terms();
      Key key = Key.of(pair, id, its, its.side(), 0);
      boolean isInReach =
          key.compareGoods(wanted) == 0
              && key.mayHaveDatesOf(wanted)
              && fit.tolerates(terms, key.amount);
      return isInReach && fits.test(lone) ? lone : null;
    } else if (!occupied.get(pair)) {
      return null;
    }
    List<Listing> found = new ArrayList<>();
    collect(wanted, amount -> fit.tolerates(terms, amount), fits, found);
    if (found.size() > 1) {
      found.sort(closestTo(terms));
    }
    return found.isEmpty() ? null : found.getFirst();
  }

  static Comparator<Listing> closestTo(MatchTerms terms) {
    return Comparator.<Listing>comparingLong(
            one -> Math.abs(one.terms().cashUnits() - terms.cashUnits()))
        .thenComparingLong(one ->
            one.terms().deadline().equals(terms.deadline())
                ? 0
                : one.terms().deadline().epochMillis())
        .thenComparingLong(Listing::age);
  }

  /** For each pair of dates, the closest amount that has a fit, from above and from below. */
  private void collect(
      Key wanted, LongPredicate tolerates, Predicate<Listing> fits, List<Listing> found) {
    NavigableMap<Key, Integer> slots = slotsOf(wanted.pair);
    int vainLeft = MOST_VAIN_AMOUNTS;
    for (Key first : firstOfEachDates(wanted)) {
      Key last = first.lastOfItsDates();
      if (first.mayHaveDatesOf(wanted)) {
        Key middle = first.firstWith(wanted.amount);
        for (Key next : new Key[] {slots.ceilingKey(middle), slots.lowerKey(middle)}) {
          while (next != null
              && next.lastOfItsDates().compareTo(last) == 0
              && tolerates.test(next.amount)
              && !collectWithAmountOf(next, wanted.deadline, fits, found)
              && vainLeft-- > 0) {
            next =
                next.amount < wanted.amount
                    ? slots.lowerKey(next.firstWith(next.amount))
                    : slots.higherKey(next.lastOfItsAmount());
          }
        }
      }
    }
  }

  private boolean collectWithAmountOf(
      Key key, long deadline, Predicate<Listing> fits, List<Listing> found) {
    NavigableMap<Key, Integer> alike =
        slotsOf(key.pair).subMap(key.firstWith(key.amount), true, key.lastOfItsAmount(), true);
    boolean hasEarly = collectFirst(alike, fits, found);
    return collectFirst(alike.tailMap(key.at(key.day, key.amount, deadline)), fits, found)
        || hasEarly
        || collectFirst(alike.reversed(), fits, found);
  }

  private boolean collectFirst(
      Map<Key, Integer> slots, Predicate<Listing> fits, List<Listing> found) {
    Iterator<Integer> candidates = slots.values().iterator();
    for (int left = MOST_TRIES; left > 0 && candidates.hasNext(); left--) {
      Listing candidate = new Listing(rows, candidates.next());
      if (!found.isEmpty() && found.getLast().slot() == candidate.slot()) {
        return true;
      } else if (fits.test(candidate)) {
        return found.add(candidate);
      }
    }
    return false;
  }

  /** Some of those with the same common id, whatever their other terms. */
  List<Listing> namesakes(int pair, MatchTerms terms) {
    List<Listing> found = new ArrayList<>();
    Listing lone = lone(pair, terms.commonId(), terms);
    if (lone != null) {
      found.add(lone);
    } else if (terms.commonId() != CommonId.NONE && occupied.get(pair)) {
      around(mirror(pair, terms.commonId(), terms), NEIGHBOURS, Sieve.ALL, found);
    }
    return found;
  }

  /** Those that lie nearest to where the other side of these terms would. */
  List<Listing> neighbours(int pair, MatchTerms terms, int reach, Sieve sieve) {
    fileAll(pair);
    List<Listing> found = new ArrayList<>();
    for (long id : new long[] {CommonId.NONE, ANY_ID}) {
      Key wanted = mirror(pair, id, terms);
      around(wanted, reach, sieve, found);
      // Dates sort before amounts, so one with a wrong date may lie anywhere among that date's.
      firstOfEachDates(wanted)
          .forEach(first -> around(first.firstWith(wanted.amount), 1, sieve, found));
    }
    return found;
  }

  /** Of those with these goods, the first with each pair of dates. */
  private List<Key> firstOfEachDates(Key wanted) {
    NavigableMap<Key, Integer> slots = slotsOf(wanted.pair);
    List<Key> firsts = new ArrayList<>();
    for (Key first = slots.ceilingKey(wanted.at(Long.MIN_VALUE, 0, 0));
        first != null && first.compareGoods(wanted) == 0 && firsts.size() < MOST_DATES;
        first = slots.higherKey(first.lastOfItsDates())) {
      firsts.add(first);
    }
    return firsts;
  }

  private void around(Key middle, int reach, Sieve sieve, List<Listing> found) {
    NavigableMap<Key, Integer> slots = slotsOf(middle.pair);
    for (var half : List.of(slots.tailMap(middle, true), slots.headMap(middle, false).reversed())) {
      int left = reach;
      for (Map.Entry<Key, Integer> next : half.entrySet()) {
        if (left-- == 0 || next.getKey().id != middle.id) {
          break;
        }
        Key key = next.getKey();
        if (sieve.passes(key.isin, key.quantity, key.amount)) {
          found.add(new Listing(rows, next.getValue()));
        }
      }
    }
  }
}
