package org.tidewater.ledger.matching;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.value.Leg;

/**
 * Unmatched listings in the order of their terms. A search reads a bounded few, however many trades
 * are equal and whatever a counterparty has offered.
 */
final class TermsIndex {
  /** One that has a common id is filed under this too. Digests are odd. */
  private static final long ANY_ID = 2;

  /** Of the pairs of dates that otherwise equal trades have. */
  private static final int MOST_DATES = 512;

  /** Of those with the best amount, which only a near deadline can make unfit. */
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
    private static final Comparator<Key> GOODS =
        Comparator.comparingInt(Key::pair)
            .thenComparingLong(Key::id)
            .thenComparingLong(Key::isin)
            .thenComparingLong(Key::quantity)
            .thenComparingLong(Key::currency)
            .thenComparing(Key::side);
    private static final Comparator<Key> ALL =
        GOODS
            .thenComparingLong(Key::day)
            .thenComparingInt(Key::tradeDay)
            .thenComparingLong(Key::amount)
            .thenComparingLong(Key::deadline)
            .thenComparingLong(Key::number);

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

    Key lastOfItsDates() {
      return at(day, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    /** One moment may be written as either of two days. */
    boolean mayHaveDatesOf(Key other) {
      return !Fit.differ(tradeDay, other.tradeDay)
          && (!Fit.differ(day, other.day) || Math.abs(day - other.day) == 1);
    }

    @Override
    public int compareTo(Key other) {
      return ALL.compare(this, other);
    }
  }

  /** It is ordered so that a map stays quick if a counterparty makes ids collide. */
  private record Id(int pair, long digest) implements Comparable<Id> {
    @Override
    public int compareTo(Id other) {
      return pair != other.pair
          ? Integer.compare(pair, other.pair)
          : Long.compare(digest, other.digest);
    }
  }

  private final Rows<?> rows;
  private final NavigableMap<Key, Integer> slots = new TreeMap<>();

  /** So that most searches need not descend the tree. */
  private final Map<Id, Integer> counts = new LinkedHashMap<>();

  TermsIndex(Rows<?> rows) {
    this.rows = rows;
  }

  void add(Listing listing) {
    for (Key key : keysOf(listing)) {
      slots.put(key, listing.slot());
      counts.merge(new Id(key.pair, key.id), 1, Integer::sum);
    }
  }

  void remove(Listing listing) {
    for (Key key : keysOf(listing)) {
      slots.remove(key);
      counts.computeIfPresent(
          new Id(key.pair, key.id), (_, count) -> count == 1 ? null : count - 1);
    }
  }

  boolean hasAny(int pair, long commonId) {
    return counts.containsKey(new Id(pair, commonId));
  }

  private static List<Key> keysOf(Listing listing) {
    MatchTerms terms = listing.terms();
    Key key = Key.of(listing.pair(), terms.commonId(), terms, terms.side(), listing.number());
    return terms.commonId() == CommonId.NONE
        ? List.of(key)
        : List.of(key, Key.of(listing.pair(), ANY_ID, terms, terms.side(), listing.number()));
  }

  private static Key mirror(int pair, long id, MatchTerms terms) {
    return Key.of(pair, id, terms, terms.side().opposite(), 0);
  }

  /**
   * The best that fits: one with the same id, then the closest amount, then the same deadline or
   * else the earliest, then the oldest.
   */
  @Nullable Listing best(int pair, MatchTerms terms, Predicate<Listing> fits) {
    List<Listing> found = new ArrayList<>();
    collect(mirror(pair, terms.commonId(), terms), fits, found);
    if (terms.commonId() == CommonId.NONE) {
      collect(mirror(pair, ANY_ID, terms), fits, found);
    } else if (found.isEmpty()) {
      collect(mirror(pair, CommonId.NONE, terms), fits, found);
    }
    return found.isEmpty() ? null : Collections.min(found, closestTo(terms));
  }

  static Comparator<Listing> closestTo(MatchTerms terms) {
    return Comparator.<Listing>comparingLong(
            one -> Math.abs(one.terms().cashUnits() - terms.cashUnits()))
        .thenComparingLong(one ->
            one.terms().deadline().equals(terms.deadline())
                ? 0
                : one.terms().deadline().epochMillis())
        .thenComparingLong(Listing::number);
  }

  /** For each pair of dates, the closest amount from above and from below. */
  private void collect(Key wanted, Predicate<Listing> fits, List<Listing> found) {
    Key first =
        hasAny(wanted.pair, wanted.id) ? slots.ceilingKey(wanted.at(Long.MIN_VALUE, 0, 0)) : null;
    for (int left = MOST_DATES;
        left > 0 && first != null && Key.GOODS.compare(first, wanted) == 0;
        left--) {
      if (first.mayHaveDatesOf(wanted)) {
        Key middle = first.firstWith(wanted.amount);
        Key last = first.lastOfItsDates();
        for (Key closest : Arrays.asList(slots.ceilingKey(middle), slots.lowerKey(middle))) {
          if (closest != null && closest.lastOfItsDates().equals(last)) {
            collect(closest.firstWith(closest.amount), last, fits, found);
            collect(closest.at(closest.day, closest.amount, wanted.deadline), last, fits, found);
          }
        }
      }
      first = slots.higherKey(first.lastOfItsDates());
    }
  }

  private void collect(Key from, Key until, Predicate<Listing> fits, List<Listing> found) {
    Iterator<Integer> candidates = slots.subMap(from, until).values().iterator();
    for (int left = MOST_TRIES; left > 0 && candidates.hasNext(); left--) {
      Listing candidate = new Listing(rows, candidates.next());
      if (fits.test(candidate)) {
        found.add(candidate);
        return;
      }
    }
  }

  /** Some of those with the same common id, whatever their other terms. */
  List<Listing> namesakes(int pair, MatchTerms terms) {
    List<Listing> found = new ArrayList<>();
    if (terms.commonId() != CommonId.NONE) {
      around(mirror(pair, terms.commonId(), terms), NEIGHBOURS, found);
    }
    return found;
  }

  /** Those that lie nearest to where the other side of these terms would. */
  List<Listing> neighbours(int pair, MatchTerms terms, int reach) {
    List<Listing> found = new ArrayList<>();
    around(mirror(pair, CommonId.NONE, terms), reach, found);
    around(mirror(pair, ANY_ID, terms), reach, found);
    return found;
  }

  private void around(Key middle, int reach, List<Listing> found) {
    for (var half : List.of(slots.tailMap(middle, true), slots.headMap(middle, false).reversed())) {
      int left = reach;
      for (Map.Entry<Key, Integer> next : half.entrySet()) {
        if (left-- == 0 || next.getKey().pair != middle.pair || next.getKey().id != middle.id) {
          break;
        }
        found.add(new Listing(rows, next.getValue()));
      }
    }
  }
}
