package org.tidewater.server.translate;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Counterparty;
import org.tidewater.api.json.CounterpartyCard;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.PartyName;

/** Counterparties' cards, to and from the API's documents. */
public final class CardViews {
  private CardViews() {}

  public static Card card(CounterpartyCard given) {
    if (!Fields.required("version", given.version(), version -> version == PublicFiles.VERSION)) {
      throw Fields.invalid("version", "this release reads version " + PublicFiles.VERSION);
    }
    return card(
        given.name(),
        given.aliases(),
        generation(given.generation()),
        Fields.required("public_key", given.publicKey(), CardKey::parse));
  }

  public static Card card(
      String name, @Nullable List<String> aliases, int generation, CardKey key) {
    PartyName own = name("name", name);
    return Fields.required(
        "aliases",
        Objects.requireNonNullElse(aliases, List.<String>of()),
        all ->
            new Card(
                own, all.stream().map(alias -> name("aliases", alias)).toList(), generation, key));
  }

  public static int generation(@Nullable Integer given) {
    if (Fields.required("generation", given, number -> number < 1)) {
      throw Fields.invalid("generation", "generations count from 1");
    }
    return requireNonNull(given);
  }

  public static PartyName name(String field, @Nullable String text) {
    PartyName name = Fields.required(field, text, given -> new PartyName(given.strip()));
    if (name.isPlaceholder()) {
      throw Fields.invalid(field, "this names nobody");
    }
    return name;
  }

  public static CounterpartyCard view(Card card) {
    return new CounterpartyCard(
        PublicFiles.VERSION,
        card.name().value(),
        card.aliases().stream().map(PartyName::value).toList(),
        card.generation(),
        card.key().toString());
  }

  public static Counterparty.Listing view(Directory directory, Subtree viewer) {
    return new Counterparty.Listing(
        directory.entries().stream()
            .map(entry -> view(entry, viewer))
            .sorted(Comparator.comparing(Counterparty::name))
            .toList());
  }

  /** A circuit carries every desk's notes, so no desk is told how it stands. */
  private static Counterparty view(Directory.Entry entry, Subtree viewer) {
    boolean isShown =
        viewer.isWhole()
            || entry.state() == Directory.State.REVOKED
            || entry.state() == Directory.State.NEEDS_NEW_CARD;
    return new Counterparty(
        entry.name().value(),
        entry.cards().isEmpty() ? null : view(entry.cards().getLast()),
        isShown ? Counterparty.State.valueOf(entry.state().name()) : Counterparty.State.IDLE,
        viewer.isWhole() ? entry.unacknowledged() : 0);
  }
}
