package org.tidewater.ledger.pair;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.PartyName;

/**
 * The counterparties whose cards have another name than their ledgers, by the ledger's. Ledgers of
 * two institutions may share one, so it never says whom to trade with.
 */
final class LedgerNames {
  private final Map<String, Set<Integer>> numbers = new TreeMap<>();

  void add(Card card, int number) {
    keyOf(card).ifPresent(key -> numbers.computeIfAbsent(key, _ -> new TreeSet<>()).add(number));
  }

  void remove(Card card, int number) {
    keyOf(card)
        .ifPresent(key ->
            numbers.computeIfPresent(
                key, (_, all) -> all.remove(number) && all.isEmpty() ? null : all));
  }

  Set<Integer> numbersOf(PartyName ledger) {
    return numbers.getOrDefault(ledger.key(), Set.of());
  }

  private static Optional<String> keyOf(Card card) {
    return card.ledger().map(PartyName::key).filter(key -> !key.equals(card.name().key()));
  }
}
