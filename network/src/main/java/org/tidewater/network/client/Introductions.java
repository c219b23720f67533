package org.tidewater.network.client;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.json.CounterpartyCard;
import org.tidewater.api.json.ItemResult;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.LedgerName;

/** Gives ledgers each other's cards, so that they can trade by name. */
public final class Introductions {
  private static final int LEDGERS_AT_ONCE = 32;

  private Introductions() {}

  /** The institutions, but for funds: a card would show a fund to its counterparties. */
  public static List<LedgerName> traders(Topology topology) {
    return topology.names(LedgerKind.INSTITUTION).stream()
        .filter(name -> !topology.member(name).isFund())
        .toList();
  }

  /** Introduces each of these to all the others, over connections of its own. */
  public static void exchange(
      Collection<LedgerName> ledgers, Function<LedgerName, ClientProfile> profiles) {
    try (Connector connector = new Connector(2);
        Clients clients = new Clients(ledger -> connector.client(profiles.apply(ledger)))) {
      exchange(clients, ledgers);
    }
  }

  /** Introduces each of these to all the others. */
  public static void exchange(Clients clients, Collection<LedgerName> ledgers) {
    exchange(clients, ledgers.stream().collect(Collectors.toMap(name -> name, _ -> ledgers)));
  }

  /** Introduces each ledger to those listed for it, and those to it. */
  public static void exchange(
      Clients clients, Map<LedgerName, ? extends Collection<LedgerName>> pairs) {
    Map<LedgerName, Set<LedgerName>> both = new HashMap<>();
    pairs.forEach((one, others) ->
        others.stream()
            .filter(other -> !other.equals(one))
            .forEach(other -> {
              both.computeIfAbsent(one, _ -> new LinkedHashSet<>()).add(other);
              both.computeIfAbsent(other, _ -> new LinkedHashSet<>()).add(one);
            }));
    Map<LedgerName, CounterpartyCard> cards = new ConcurrentHashMap<>();
    Parallel.forEach(
        both.keySet(),
        LEDGERS_AT_ONCE,
        name -> cards.put(name, clients.call(name, ledger -> ledger.counterparties().card())));
    Parallel.forEach(
        both.entrySet(),
        LEDGERS_AT_ONCE,
        each -> {
          Map<String, CounterpartyCard> known =
              clients
                  .call(each.getKey(), ledger -> ledger.counterparties().list())
                  .counterparties()
                  .stream()
                  .flatMap(one -> Stream.ofNullable(one.card()))
                  .collect(Collectors.toMap(CounterpartyCard::publicKey, card -> card));
          List<CounterpartyCard> theirs =
              each.getValue().stream()
                  .map(name -> requireNonNull(cards.get(name)))
                  .flatMap(card -> news(card, known.get(card.publicKey())))
                  .toList();
          clients.call(
              each.getKey(),
              ledger ->
                  ledger
                      .counterparties()
                      .add(theirs)
                      .thenAccept(all -> all.forEach(ItemResult::orThrow)));
        });
  }

  /** A known card keeps the aliases that it was given, and gets its owner if it has none. */
  private static Stream<CounterpartyCard> news(
      CounterpartyCard card, @Nullable CounterpartyCard known) {
    if (known == null) {
      return Stream.of(card);
    } else if (known.aliases().stream().anyMatch(Card::isInstitution)
        || !known.name().equals(card.name())) {
      return Stream.empty();
    }
    List<String> aliases =
        Stream.concat(known.aliases().stream(), card.aliases().stream()).toList();
    return Stream.of(
        new CounterpartyCard(
            card.version(), card.name(), aliases, card.generation(), card.publicKey()));
  }
}
