package org.tidewater.ledger.trade;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.MatchTerms;

/**
 * The instructions by name that matching does not know of yet, most of which are guessing. They
 * have no index, which every trade would pay for, and are found only when an allegement is read or
 * accepted.
 */
final class Unlisted {
  private record Found(int slot, long number, MatchTerms terms) {}

  private final PartyTable table;

  /** By counterparty. Some may have been listed or have ended since. */
  private @Nullable Map<Integer, List<Found>> found;

  Unlisted(PartyTable table) {
    this.table = table;
  }

  void oneBegins() {
    found = null;
  }

  boolean hasAny(int pair, Predicate<MatchTerms> wanted) {
    found = found != null ? found : new TreeMap<>();
    return found.computeIfAbsent(pair, this::search).stream()
        .anyMatch(one -> wanted.test(one.terms()) && isSoStill(one));
  }

  private List<Found> search(int pair) {
    return table
        .rows()
        .slots()
        .mapToObj(table::at)
        .filter(row -> row.pair() == pair && isUnlisted(row))
        .map(row -> new Found(row.slot(), row.number(), MatchTerms.of(row.order())))
        .toList();
  }

  private boolean isSoStill(Found one) {
    PartyRow row = table.rows().has(one.slot()) ? table.at(one.slot()) : null;
    return row != null && row.number() == one.number() && isUnlisted(row);
  }

  private static boolean isUnlisted(PartyRow row) {
    return !row.isFinished() && !row.hasListing();
  }
}
