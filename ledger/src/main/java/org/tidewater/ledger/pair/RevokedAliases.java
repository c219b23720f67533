package org.tidewater.ledger.pair;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.PartyName;

/**
 * The BICs and LEIs of counterparties whose cards are all revoked. They still mean that
 * counterparty, until a card that is added takes them.
 */
final class RevokedAliases {
  private final Map<String, Integer> numbers = new TreeMap<>();

  void add(List<PartyName> aliases, int number) {
    aliases.forEach(alias -> numbers.put(alias.key(), number));
  }

  /** A card has been added for that counterparty. */
  void replace(int number, Card card) {
    numbers.values().removeIf(held -> held == number);
    card.names().forEach(name -> numbers.remove(name.key()));
  }

  /** As {@link PartyName#key}, and without its name. */
  List<String> aliasesOf(Contact counterparty) {
    return numbers.entrySet().stream()
        .filter(held -> held.getValue() == counterparty.number)
        .map(Map.Entry::getKey)
        .filter(alias -> !alias.equals(counterparty.name.key()))
        .toList();
  }

  /** Or 0. */
  int numberOf(PartyName name) {
    return numbers.getOrDefault(name.key(), 0);
  }

  private record Stored(Map<String, Integer> numbers) {}

  Section section() {
    return Section.ofRecord(
        "revoked-aliases",
        Stored.class,
        () -> new Stored(new TreeMap<>(numbers)),
        stored -> numbers.putAll(stored.numbers()));
  }
}
