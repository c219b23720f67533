package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Secret;

/** Cards for a {@link TestNetwork}, whose keys follow from names and generations. */
final class Cards {
  private Cards() {}

  /** With no owner, as 0.4.0 printed them. {@link #add} gives it one. */
  static Card of(String ledger, int generation, String... aliases) {
    return new Card(
        new PartyName(ledger),
        Stream.of(aliases).map(PartyName::new).toList(),
        generation,
        new CardKey(ledger.hashCode(), generation, 0, 0));
  }

  static TestNetwork withInstitutionKeys(TestNetwork net) {
    for (String name : net.ledgers.keySet()) {
      net.apply(name, new Command.SealKey(new Secret(name.hashCode(), 1, 2, 3)));
    }
    net.pass(1);
    return net;
  }

  static void exchange(TestNetwork net, String one, String other) {
    assertThat(add(net, one, newest(net, other))).isEqualTo(Result.DONE);
    assertThat(add(net, other, newest(net, one))).isEqualTo(Result.DONE);
  }

  static Card newest(TestNetwork net, String ledger, String... aliases) {
    return owned(net, of(ledger, net.ledgers.get(ledger).directory().generation(), aliases));
  }

  /** A card of no ledger here is of an institution that never answers. */
  static Card owned(TestNetwork net, Card card) {
    if (net.ledgers.values().stream().noneMatch(one -> one.recovery().hasSealKey())) {
      withInstitutionKeys(net);
    }
    if (card.owner().isPresent()) {
      return card;
    }
    return net.ledgers.entrySet().stream()
        .filter(one -> one.getKey().hashCode() == card.key().word0())
        .flatMap(one ->
            Stream.ofNullable(one.getValue().directory().institution())
                .map(key -> card.within(key, one.getKey())))
        .findAny()
        .orElseGet(() -> card.within(new CardKey(card.key().word0(), 9, 9, 9)));
  }

  static Result add(TestNetwork net, String ledger, Card card) {
    return add(net, ledger, card, net.ledgers.get(ledger).directory().generation());
  }

  private static Result add(TestNetwork net, String ledger, Card card, int upToGeneration) {
    return net.apply(ledger, adding(net, ledger, card, upToGeneration));
  }

  static Carding.Add adding(TestNetwork net, String ledger, Card card, int upToGeneration) {
    List<PairKey> keys =
        IntStream.rangeClosed(1, upToGeneration)
            .mapToObj(own -> of(ledger, own))
            .map(own -> new PairKey(own.generation(), oneWay(own, card), oneWay(card, own)))
            .toList();
    return new Carding.Add(owned(net, card), keys, net.drawSecret());
  }

  static void rotate(TestNetwork net, String ledger) {
    Directory directory = net.ledgers.get(ledger).directory();
    int next = directory.generation() + 1;
    directory.entries().forEach(entry -> entry.cards().forEach(c -> add(net, ledger, c, next)));
    assertThat(net.apply(ledger, new Carding.Rotate(next))).isEqualTo(Result.DONE);
  }

  private static Secret oneWay(Card from, Card to) {
    return new Secret(from.key().word0(), from.key().word1(), to.key().word0(), to.key().word1());
  }
}
