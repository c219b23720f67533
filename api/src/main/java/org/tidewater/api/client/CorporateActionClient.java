package org.tidewater.api.client;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.CorporateAction;
import org.tidewater.api.json.CorporateAction.Claims;
import org.tidewater.api.json.CorporateAction.Entitlements;
import org.tidewater.api.json.CorporateAction.Page;
import org.tidewater.api.json.Done;
import org.tidewater.api.json.Json;
import tools.jackson.databind.ObjectReader;

/**
 * Dividends and coupons. Any ledger of the securities tree shows them, and the depository's
 * operator announces and pays them. Each write is a new try, and is safe to make again.
 */
public final class CorporateActionClient {
  private static final String PATH = "corporate-actions";
  private static final ObjectReader PAGE = Json.MAPPER.readerFor(Page.class);
  private static final ObjectReader ENTITLEMENTS = Json.MAPPER.readerFor(Entitlements.class);
  private static final ObjectReader CLAIMS = Json.MAPPER.readerFor(Claims.class);
  private static final ObjectReader DONE = Json.MAPPER.readerFor(Done.class);

  private final LedgerClient ledger;

  CorporateActionClient(LedgerClient ledger) {
    this.ledger = ledger;
  }

  public CompletableFuture<Page> list(@Nullable String cursor, Consistency consistency) {
    return get(new Query(PATH).with("cursor", cursor), consistency, PAGE);
  }

  /** Fails with {@code unknown_action} if the ledger has not heard of it. */
  public CompletableFuture<CorporateAction> find(String id, Consistency consistency) {
    return this.<Page>get(new Query(PATH).with("id", id), consistency, PAGE)
        .thenApply(page -> page.actions().getFirst());
  }

  /** {@code account} is an account or a group, or null for all that the credential may see. */
  public CompletableFuture<Entitlements> entitlements(
      String id, @Nullable String account, @Nullable String cursor, Consistency consistency) {
    Query query = new Query(PATH + "/entitlements").with("id", id).with("account", account);
    return get(query.with("cursor", cursor), consistency, ENTITLEMENTS);
  }

  public CompletableFuture<Claims> claims(
      String id, @Nullable String cursor, Consistency consistency) {
    return get(
        new Query(PATH + "/claims").with("id", id).with("cursor", cursor), consistency, CLAIMS);
  }

  public CompletableFuture<Done> announce(CorporateAction.Terms terms) {
    return ledger.postAfresh(PATH, terms, DONE);
  }

  public CompletableFuture<Done> withdraw(String id) {
    return ledger.postAfresh(PATH + "/withdraw", new CorporateAction.Id(id), DONE);
  }

  /** It is paid at its payment time, or at once if that has passed. */
  public CompletableFuture<Done> pay(String id, String total) {
    return ledger.postAfresh(PATH + "/pay", new CorporateAction.Payment(id, total), DONE);
  }

  /** Only while the ledger's payout is held. {@code revision} is the action's, as it was read. */
  public CompletableFuture<Done> correct(CorporateAction.Correction correction, long revision) {
    return at(revision, "/correct", correction);
  }

  /** Has a payout that is held go on, by the positions as they stand at this revision. */
  public CompletableFuture<Done> confirm(String id, long revision) {
    return at(revision, "/confirm", new CorporateAction.Id(id));
  }

  private CompletableFuture<Done> at(long revision, String step, Object word) {
    return ledger.afresh(
        new Query(PATH + step).with("action_revision", revision),
        newTry -> ledger.post(newTry, word, DONE));
  }

  private <T> CompletableFuture<T> get(Query query, Consistency consistency, ObjectReader reader) {
    return ledger.get(
        Session.Lane.BALANCES, query.with("consistency", consistency).toString(), reader);
  }
}
