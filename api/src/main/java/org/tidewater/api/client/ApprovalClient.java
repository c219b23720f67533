package org.tidewater.api.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Approval;
import org.tidewater.api.json.Done;
import org.tidewater.api.json.FourEyes;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Json;
import tools.jackson.databind.ObjectReader;

/** What waits for a second person on one ledger, and the rule that says what must. */
public final class ApprovalClient {
  private static final ObjectReader RULE = Json.MAPPER.readerFor(FourEyes.Current.class);
  private static final ObjectReader PAGE = Json.MAPPER.readerFor(Approval.Page.class);
  private static final ObjectReader DONE = Json.MAPPER.readerFor(Done.class);
  private static final ObjectReader EACH_DONE = LedgerClient.batchReader(Done.class);

  private final LedgerClient ledger;

  ApprovalClient(LedgerClient ledger) {
    this.ledger = ledger;
  }

  public CompletableFuture<FourEyes.Current> rule() {
    return ledger.get(Session.Lane.LOOKUPS, "approvals/rule", RULE);
  }

  /**
   * While a rule is on, this fails with {@code awaiting_approval} until another operator agrees.
   */
  public CompletableFuture<Done> setRule(FourEyes rule) {
    return rule()
        .thenCompose(found ->
            ledger.post(
                new Query("approvals/rule").with("rule_revision", found.ruleRevision()).toString(),
                rule,
                DONE));
  }

  public CompletableFuture<Approval.Page> waiting(@Nullable String cursor) {
    return ledger.get(
        Session.Lane.LOOKUPS, new Query("approvals").with("cursor", cursor).toString(), PAGE);
  }

  public CompletableFuture<Done> decide(Approval.Decision decision) {
    return ledger.post("approvals", decision, DONE);
  }

  public CompletableFuture<List<ItemResult<Done>>> decide(List<Approval.Decision> decisions) {
    return ledger.batch("approvals/batch", decisions, EACH_DONE);
  }
}
