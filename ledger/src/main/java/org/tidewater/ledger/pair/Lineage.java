package org.tidewater.ledger.pair;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.PartyName;

/**
 * Whether a card with a new key follows from those that came before it. A counterparty's next card
 * gets its open trades, and a name alone does not show whose a card is.
 */
final class Lineage {
  private static final String UNKNOWN = "";

  /** The last generation that is revoked, by the counterparty's number and the cards' owner. */
  private final NavigableMap<String, Integer> revoked = new TreeMap<>();

  /**
   * @param known the counterparty that has the card's name
   * @param others those that may be the same ledger under another name
   * @param wereKnown the aliases of those whose cards are all revoked
   */
  @Nullable Refusal whyNot(
      Card card, @Nullable Contact known, Stream<Contact> others, RevokedAliases wereKnown) {
    if (known != null && isRevoked(known, card, wereKnown)) {
      return Refusal.CARD_REVOKED;
    } else if (known != null && !known.keys.isEmpty()) {
      return isAnothers(card, known) ? Refusal.CARD_OF_ANOTHER : null;
    }
    // Two keys of one generation are two ledgers', since cousins may share a name.
    boolean isRenamed =
        card.owner().isPresent()
            && others
                .flatMap(other -> Stream.ofNullable(newestOf(other)))
                .anyMatch(last ->
                    last.owner().equals(card.owner()) && last.generation() != card.generation());
    return isRenamed ? Refusal.CARD_RENAMED : null;
  }

  /** The counterparties under whose names cards of this one's owner have been revoked. */
  IntStream revokedUnder(Card card) {
    return revoked.keySet().stream()
        .map(key -> key.split(" ", 2))
        .filter(parts -> card.owner().filter(parts[1]::equals).isPresent())
        .mapToInt(parts -> Integer.parseInt(parts[0]));
  }

  private static @Nullable Card newestOf(Contact contact) {
    return contact.keys.isEmpty() ? null : contact.keys.cards().getLast();
  }

  private static boolean isAnothers(Card card, Contact known) {
    Card last = known.keys.cards().getLast();
    if (card.owner().isPresent() && last.owner().isPresent()) {
      return !card.owner().equals(last.owner());
    }
    // A card of 0.4.0 names no institution, though its ledger may have told one since.
    Optional<CardKey> told = Optional.ofNullable(known.circuit).map(circuit -> circuit.institution);
    if (told.isPresent() && card.institution().isPresent()) {
      return !told.equals(card.institution());
    }
    return sharesNoAlias(card, last.otherNames().map(PartyName::key).toList());
  }

  private static boolean sharesNoAlias(Card card, List<String> before) {
    List<String> now = card.otherNames().map(PartyName::key).toList();
    return !before.isEmpty() && !now.isEmpty() && Collections.disjoint(before, now);
  }

  /** Before its cards are dropped. It also covers those that were never added, or have lapsed. */
  void revoke(Contact counterparty, int asked) {
    Card last = newestOf(counterparty);
    // No rotation could pass the greatest number, which programs give for "all that are here".
    int upToGeneration = asked < Integer.MAX_VALUE ? asked : last == null ? 0 : last.generation();
    Map<String, Integer> earlier = of(counterparty.number);
    if (last == null && !earlier.isEmpty()) {
      earlier.replaceAll((_, generation) -> Math.max(generation, upToGeneration));
    } else {
      String owner = last == null ? UNKNOWN : last.owner().orElse(UNKNOWN);
      revoked.merge(keyOf(counterparty.number, owner), upToGeneration, Math::max);
    }
  }

  /** A ledger that is plainly another may take over the name, and counts its own generations. */
  private boolean isRevoked(Contact known, Card card, RevokedAliases wereKnown) {
    Card last = newestOf(known);
    // A card of 0.4.0 has only its aliases to show whose it was.
    boolean isNewcomer =
        last == null
            ? sharesNoAlias(card, wereKnown.aliasesOf(known))
            : last.owner().equals(card.owner());
    Stream<Integer> generations =
        card.owner().isEmpty()
            ? of(known.number).values().stream()
            : Stream.concat(card.owner().stream(), isNewcomer ? Stream.of() : Stream.of(UNKNOWN))
                .map(owner -> revoked.getOrDefault(keyOf(known.number, owner), 0));
    return generations.anyMatch(upTo -> card.generation() <= upTo);
  }

  private Map<String, Integer> of(int number) {
    return revoked.subMap(keyOf(number, UNKNOWN), keyOf(number, "~"));
  }

  private static String keyOf(int number, String owner) {
    return number + " " + owner;
  }

  private record Stored(Map<String, Integer> revoked) {}

  Section section() {
    return Section.ofRecord(
        "revoked-generations",
        Stored.class,
        () -> new Stored(new TreeMap<>(revoked)),
        stored -> revoked.putAll(stored.revoked()));
  }
}
