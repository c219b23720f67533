package org.tidewater.server.http.read;

import static java.util.Objects.requireNonNullElse;

import java.time.Instant;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.RecordedAction;
import org.tidewater.api.json.SettlementFail;
import org.tidewater.api.json.Statement;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.fail.Fail;
import org.tidewater.ledger.posting.Action;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.posting.StatementQuery;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.side.DownloadReply;
import org.tidewater.server.http.side.Searches;
import org.tidewater.server.statement.ActionWriter;
import org.tidewater.server.statement.Period;
import org.tidewater.server.translate.CalendarViews;
import org.tidewater.server.translate.FailViews;
import org.tidewater.server.translate.Fields;

/**
 * Who did what, and what failed. The loop only notes where the journal ends, and a thread reads it.
 */
public final class ActionEndpoint {
  private static final int USUAL_DAYS_OF_FAILS = 8;

  private ActionEndpoint() {}

  public static void list(Request request, Reply reply) {
    Caller caller = request.caller();
    Period period =
        new Period(request.parameter("from", Period::start), request.parameter("to", Period::end));
    boolean asCsv = request.choice("format", Statement.Format.ofListings()) == Statement.Format.CSV;
    Predicate<RecordedAction> asked =
        filter(request, "actor", RecordedAction::actor)
            .and(filter(request, "client", RecordedAction::client))
            .and(filter(request, "subject", RecordedAction::subject));
    ReadEndpoints.fresh(
        caller,
        Function.identity(),
        reply,
        books -> {
          Postings journal = Searches.withRests(books.postings());
          StatementQuery span = period.within(journal.keptFromMillis(), Long.MAX_VALUE, null, null);
          Predicate<Action> visible = visibleTo(caller, books.credentials());
          Consumer<Consumer<JournalLine.Acted>> source =
              each ->
                  journal
                      .actions(span.fromMillis(), span.toMillis())
                      .filter(acted ->
                          !Fail.isIn(acted.action())
                              && visible.test(acted.action())
                              && asked.test(ActionWriter.view(acted)))
                      .forEach(each);
          String name = "actions-" + caller.replica().name();
          if (asCsv) {
            new DownloadReply(caller, reply, HistoryEndpoints.CSV, name + ".csv")
                .sendFromDisk(out -> ActionWriter.writeCsv(source, out));
          } else {
            new DownloadReply(caller, reply, HistoryEndpoints.JSON, name + ".json")
                .sendFromDisk(
                    out -> ActionWriter.writeJson("actions", source, ActionWriter::view, out));
          }
        });
  }

  /**
   * A fail is recorded at its day's cut-off, or later if the ledger was out or it was instructed
   * late.
   */
  public static void fails(Request request, Reply reply) {
    Caller caller = request.caller();
    int tomorrow = (int) (caller.replica().agreedMillis() / SettlementDate.DAY_MILLIS) + 1;
    int last = requireNonNullElse(request.parameter("to", CalendarViews::day), Integer.MAX_VALUE);
    Integer from = request.parameter("from", CalendarViews::day);
    int first = from != null ? from : Math.min(last, tomorrow) - USUAL_DAYS_OF_FAILS;
    if (last < first) {
      throw Fields.invalid("to", "the last day is before the first");
    }
    boolean asCsv = request.choice("format", Statement.Format.ofListings()) == Statement.Format.CSV;
    ReadEndpoints.fresh(
        caller,
        Function.identity(),
        reply,
        books -> {
          Postings journal = Searches.withRests(books.postings());
          // East of Greenwich, a day may end while the UTC day before it is still open.
          long fromMillis = Math.max(0, (first - 1) * SettlementDate.DAY_MILLIS);
          if (from != null && fromMillis < journal.keptFromMillis()) {
            throw new ApiException(
                ErrorCode.PERIOD_NOT_KEPT,
                "from",
                "fails are kept from " + Instant.ofEpochMilli(journal.keptFromMillis()) + " on");
          }
          Predicate<Action> visible = visibleTo(caller, books.credentials());
          Subtree desk = caller.subtree();
          Consumer<Consumer<SettlementFail>> source =
              each ->
                  Fail.standing(() ->
                          journal
                              .actions(
                                  Math.max(fromMillis, journal.keptFromMillis()), Long.MAX_VALUE)
                              .map(JournalLine.Acted::action))
                      .filter(visible.or(fail -> desk.covers(Fail.of(fail).accounts())))
                      .map(Fail::of)
                      .filter(fail -> fail.day() >= first && fail.day() <= last)
                      .map(FailViews::of)
                      .forEach(each);
          String name = "fails-" + caller.replica().name();
          if (asCsv) {
            new DownloadReply(caller, reply, HistoryEndpoints.CSV, name + ".csv")
                .sendFromDisk(out -> ActionWriter.writeFailsCsv(source, out));
          } else {
            new DownloadReply(caller, reply, HistoryEndpoints.JSON, name + ".json")
                .sendFromDisk(
                    out -> ActionWriter.writeJson("fails", source, Function.identity(), out));
          }
        });
  }

  /**
   * An operator sees all. Others see what was done to the instructions of clients that they may
   * follow.
   */
  private static Predicate<Action> visibleTo(Caller caller, Credentials credentials) {
    Set<ClientId> followed = Set.copyOf(credentials.clientsWithin(caller.subtree()));
    return action ->
        action.client() != null
            ? caller.subtree().isWhole() || followed.contains(action.client())
            : caller.rights() == Rights.OPERATOR;
  }

  private static Predicate<RecordedAction> filter(
      Request request, String parameter, Function<RecordedAction, @Nullable String> field) {
    String wanted = request.parameter(parameter, Function.identity());
    return action -> wanted == null || wanted.equals(field.apply(action));
  }
}
