package org.tidewater.api.client;

import java.io.InputStream;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.Statement;

/**
 * Statements and audit exports. Each is a stream that blocks, so read it on a thread of your own,
 * and close it. One that is cut short throws an {@link java.io.IOException}.
 */
public final class HistoryClient {
  private final Session session;

  HistoryClient(Session session) {
    this.session = session;
  }

  public CompletableFuture<InputStream> statement(StatementRequest request) {
    Query query =
        new Query("statement")
            .with("account", request.account())
            .with("asset", request.asset())
            .with("from", request.from())
            .with("to", request.to())
            .with("day", request.day())
            .with("format", request.format())
            .with("consistency", request.consistency());
    return Download.start(session, query.toString());
  }

  /**
   * The kept instructions on an account or a group, newest first, as one {@link
   * org.tidewater.api.json.InstructionState} in JSON to a line. The arguments are as in a {@link
   * StatementRequest}.
   */
  public CompletableFuture<InputStream> finished(
      @Nullable String account,
      @Nullable String from,
      @Nullable String to,
      Consistency consistency) {
    Query query =
        new Query("finished")
            .with("account", account)
            .with("from", from)
            .with("to", to)
            .with("consistency", consistency);
    return Download.start(session, query.toString());
  }

  /**
   * Who did what, as a {@code RecordedAction.Listing} or as CSV. {@code options} are the endpoint's
   * parameters, such as {@code from}, {@code actor} and {@code format}.
   */
  public CompletableFuture<InputStream> actions(Map<String, String> options) {
    Query query = new Query("actions");
    options.forEach(query::with);
    return Download.start(session, query.toString());
  }

  /**
   * The fails of the business days from one date to another, as a {@code SettlementFail.Listing} or
   * as CSV.
   */
  public CompletableFuture<InputStream> fails(
      @Nullable String from, @Nullable String to, Statement.Format format) {
    return Download.start(
        session,
        new Query("fails").with("from", from).with("to", to).with("format", format).toString());
  }

  /** Needs an operator's token. */
  public CompletableFuture<InputStream> auditExport(Consistency consistency) {
    return Download.start(session, new Query("audit").with("consistency", consistency).toString());
  }
}
