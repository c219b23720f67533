package org.tidewater.api.client;

import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionPage;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.LockPage;
import tools.jackson.core.exc.JacksonIOException;

/**
 * Whole listings, each from one moment however long it is. A request's cursor and limit play no
 * part. These calls block, so make them on a thread of your own. An answer that is cut short throws
 * an {@link IOException}.
 */
public final class SnapshotClient {
  private final Session session;

  SnapshotClient(Session session) {
    this.session = session;
  }

  public BalancePage balances(BalanceRequest request) throws IOException {
    return all(request.unpaged("balances").with("levels", request.levels()), BalancePage.class);
  }

  public LockPage locks(BalanceRequest request) throws IOException {
    return all(request.unpaged("locks"), LockPage.class);
  }

  public InstructionPage instructions(InstructionFilter filter) throws IOException {
    return instructions(filter, Consistency.FRESH);
  }

  public InstructionPage instructions(InstructionFilter filter, Consistency consistency)
      throws IOException {
    return all(filter.query().with("consistency", consistency), InstructionPage.class);
  }

  /** {@link #balances} as JSON in a stream to be closed, for a listing too large to hold. */
  public CompletableFuture<InputStream> balancesDocument(BalanceRequest request) {
    return whole(request.unpaged("balances").with("levels", request.levels()));
  }

  /** A semt.002, as a stream to be closed. */
  public CompletableFuture<InputStream> holdings(@Nullable String account) {
    return Download.start(session, new Query("holdings").with("account", account).toString());
  }

  /** The open instructions for securities as a semt.018, in a stream to be closed. */
  public CompletableFuture<InputStream> pending(@Nullable String account, Consistency consistency) {
    return Download.start(
        session,
        new Query("pending").with("account", account).with("consistency", consistency).toString());
  }

  private CompletableFuture<InputStream> whole(Query query) {
    return Download.start(session, query.with("all", true).toString());
  }

  private <T> T all(Query query, Class<T> type) throws IOException {
    try (InputStream body = whole(query).join()) {
      return Json.MAPPER.readValue(body, type);
    } catch (JacksonIOException e) {
      throw e.getCause();
    }
  }
}
