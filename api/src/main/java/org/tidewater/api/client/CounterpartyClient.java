package org.tidewater.api.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Counterparty;
import org.tidewater.api.json.CounterpartyCard;
import org.tidewater.api.json.Done;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Json;
import tools.jackson.databind.ObjectReader;

/** One ledger's card, and the cards of those that it trades with by name. */
public final class CounterpartyClient {
  private static final ObjectReader CARD = Json.MAPPER.readerFor(CounterpartyCard.class);
  private static final ObjectReader ALL = Json.MAPPER.readerFor(Counterparty.Listing.class);
  private static final ObjectReader DONE = Json.MAPPER.readerFor(Done.class);
  private static final ObjectReader EACH_DONE = LedgerClient.batchReader(Done.class);

  private final LedgerClient ledger;

  CounterpartyClient(LedgerClient ledger) {
    this.ledger = ledger;
  }

  /** This ledger's own. */
  public CompletableFuture<CounterpartyCard> card() {
    return card(null, List.of());
  }

  /** The same under another name than the ledger's, if one is given, and with BICs or an LEI. */
  public CompletableFuture<CounterpartyCard> card(@Nullable String name, List<String> aliases) {
    Query query =
        new Query("counterparties/card")
            .with("name", name)
            .with("aliases", aliases.isEmpty() ? null : String.join(",", aliases));
    return ledger.get(Session.Lane.LOOKUPS, query.toString(), CARD);
  }

  public CompletableFuture<Counterparty.Listing> list() {
    return ledger.get(Session.Lane.LOOKUPS, "counterparties", ALL);
  }

  /** A card that is here already, or is this ledger's own, changes nothing. */
  public CompletableFuture<Done> add(CounterpartyCard card) {
    return ledger.postAfresh("counterparties", card, DONE);
  }

  public CompletableFuture<List<ItemResult<Done>>> add(List<CounterpartyCard> cards) {
    return ledger.afresh("counterparties/batch", path -> ledger.batch(path, cards, EACH_DONE));
  }

  /** Stops trusting the cards, up to this generation, of whoever has the name when it arrives. */
  public CompletableFuture<Done> revoke(String name, int generation) {
    return revoke(new Counterparty.Revocation(name, generation));
  }

  /** The same for this card's owner, and for no other that is given its name. */
  public CompletableFuture<Done> revoke(CounterpartyCard card, int generation) {
    return revoke(new Counterparty.Revocation(card.name(), generation, card.publicKey()));
  }

  private CompletableFuture<Done> revoke(Counterparty.Revocation revocation) {
    return ledger.postAfresh("counterparties/revoke", revocation, DONE);
  }

  /** Gives this ledger its next key, if its card is still of this generation. */
  public CompletableFuture<Done> rotate(int generation) {
    return ledger.postAfresh(
        "counterparties/rotate", new CounterpartyCard.Generation(generation), DONE);
  }

  /** Stops answering to this ledger's own cards up to this generation. */
  public CompletableFuture<Done> retire(int generation) {
    return ledger.postAfresh(
        "counterparties/retire", new CounterpartyCard.Generation(generation), DONE);
  }
}
