package org.tidewater.server.http.read;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.handler.codec.http.HttpHeaderValues;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Statement;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.archive.FinishedListing;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.posting.AccountHistory;
import org.tidewater.ledger.posting.StatementQuery;
import org.tidewater.ledger.posting.StatementReader;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Failure;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.side.DownloadReply;
import org.tidewater.server.statement.Period;
import org.tidewater.server.statement.StatementCsv;
import org.tidewater.server.statement.StatementJson;
import org.tidewater.server.statement.StatementViews;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.translate.InstructionViews;
import org.tidewater.server.translate.Refusals;

/**
 * Statements, finished instructions and audit exports. The loop only notes where a tape ends, and a
 * thread reads it.
 */
public final class HistoryEndpoints {
  static final String CSV = "text/csv; charset=utf-8";
  private static final String JSON_LINES = "application/x-ndjson";
  static final String JSON = "application/json";

  /** The agreed time trails a sound clock, by which a client may have chosen its period's start. */
  private static final long AGREED_LAG_MILLIS = 1_000;

  /** One look at the books: the account, and the journal up to that moment. */
  private record Look(
      Balances account,
      AccountHistory postings,
      long logMillis,
      @Nullable Long linkPosition,
      boolean mayHaveParts) {}

  private record Finished(Balances account, FinishedListing listing) {}

  private HistoryEndpoints() {}

  public static void statement(Request request, Reply reply) {
    statement(request, reply, null);
  }

  /** {@code limit} is the timer that ends a second reading, or null in the first. */
  private static void statement(Request request, Reply reply, @Nullable Future<?> limit) {
    Caller caller = request.caller();
    long lateNanos = System.nanoTime() + MILLISECONDS.toNanos(Replica.TIMEOUT_MILLIS);
    BookRead read = new BookRead(request);
    Period period = periodOf(request);
    Statement.Format format =
        requireNonNullElse(
            request.choice("format", Statement.Format.values()), Statement.Format.JSON);
    read.run(
        ledger ->
            new Look(
                whetherReadable(ledger, read),
                ledger.historyOf(read.account()),
                ledger.nowMillis(),
                linkPosition(ledger, read.account()),
                ledger.partialPolicies().wereEverAllowed()),
        reply,
        look -> {
          if (reply.isOver()) {
            return;
          } else if (limit != null) {
            limit.cancel(false);
          }
          requireReadable(look.account(), read);
          long nowMillis = nowMillis(read, look.logMillis());
          StatementQuery query =
              period.within(
                  look.postings().keptFromMillis(), nowMillis, read.account(), read.asset());
          if (limit == null
              && query.toMillis() > look.logMillis()
              && StatementViews.isOver(query, nowMillis, read.consistency())) {
            tickAndRepeat(request, reply, lateNanos);
            return;
          }
          LedgerName ledger = caller.replica().name();
          long wholeUntilMillis = look.postings().isInDoubt(query) ? 0 : look.logMillis();
          Statement.Heading heading =
              StatementViews.heading(
                  ledger,
                  query,
                  nowMillis,
                  wholeUntilMillis,
                  read.consistency(),
                  look.linkPosition());
          send(
              caller,
              reply,
              format,
              heading,
              look.mayHaveParts(),
              () -> look.postings().statement(query));
        });
  }

  private static void send(
      Caller caller,
      Reply reply,
      Statement.Format format,
      Statement.Heading heading,
      boolean mayHaveParts,
      Supplier<StatementReader> reader) {
    StatementViews views = new StatementViews(caller.subtree());
    String name = "statement-" + heading.ledger();
    Instant now = Instant.ofEpochMilli(caller.replica().agreedMillis());
    switch (format) {
      case JSON ->
          new DownloadReply(caller, reply, JSON, name + ".json")
              .sendFromDisk(out -> views.write(heading, reader.get(), new StatementJson(out)));
      case CSV ->
          new DownloadReply(caller, reply, CSV, name + ".csv")
              .sendFromDisk(
                  out -> views.write(heading, reader.get(), new StatementCsv(out, mayHaveParts)));
      case SEMT017, CAMT054 -> {
        IsoStatements iso = new IsoStatements(caller, reply);
        // Its pages, and a count for each holding, take room as a frozen ledger does.
        new DownloadReply(caller, reply, HttpHeaderValues.APPLICATION_XML.toString(), name + ".xml")
            .send(out -> iso.writeBooked(format, heading, reader, now, out));
      }
    }
  }

  /**
   * An idle ledger logs nothing, so its log has yet to pass the period's end. The write and the
   * second read have only the time that the first left over.
   */
  private static void tickAndRepeat(Request request, Reply reply, long lateNanos) {
    Runnable giveUp =
        () -> {
          if (!reply.isOver()) {
            reply.fail(Refusals.of(Failure.NOT_FRESH));
          }
        };
    Future<?> limit = reply.loop().schedule(giveUp, lateNanos - System.nanoTime(), NANOSECONDS);
    request
        .caller()
        .replica()
        .tick(_ -> {
          if (!reply.isOver()) {
            reply.guard(() -> statement(request, reply, limit));
          }
        });
  }

  /** This machine's clock may be the one wrong one, so it counts only close to the majority's. */
  private static long nowMillis(BookRead read, long logMillis) {
    long leastMillis = Math.max(read.caller().replica().agreedMillis(), logMillis + 1);

    return Math.clamp(System.currentTimeMillis(), leastMillis, leastMillis + AGREED_LAG_MILLIS);
  }

  private static @Nullable Long linkPosition(LedgerReader ledger, @Nullable AccountPath account) {
    Link link =
        account != null && account.isOmnibus() ? ledger.links().find(account.child()) : null;
    return link == null ? null : link.sent();
  }

  /** A desk that has opened no account yet has an empty statement. */
  private static void requireReadable(Balances account, BookRead read) {
    if (account instanceof Balances.Refused(Refusal reason)) {
      if (reason != Refusal.UNKNOWN_ACCOUNT) {
        throw new ApiException(Refusals.of(reason, Field.NONE));
      }
      if (!Objects.equals(read.account(), read.caller().subtree().top())) {
        throw new ApiException(Refusals.of(reason, Field.ACCOUNT));
      }
    }
  }

  public static void finished(Request request, Reply reply) {
    Caller caller = request.caller();
    BookRead read = new BookRead(request);
    StatementQuery period = periodOf(request).within(0, Long.MAX_VALUE, null, null);
    var query = new FinishedListing.Query(read.account(), period.fromMillis(), period.toMillis());
    Shelf shelf = caller.replica().inspect().shelf();
    String fileName = "finished-" + caller.replica().name() + ".jsonl";
    read.run(
        ledger -> new Finished(whetherReadable(ledger, read), ledger.finished(query)),
        reply,
        look -> {
          requireReadable(look.account(), read);
          FinishedListing listing = look.listing();
          new DownloadReply(caller, reply, JSON_LINES, fileName)
              .sendFromDisk(out -> {
                Runnable release = shelf.hold(List.of(listing.extent()));
                try {
                  write(listing, read, out);
                } finally {
                  release.run();
                }
              });
        });
  }

  private static void write(FinishedListing listing, BookRead read, OutputStream out)
      throws IOException {
    Subtree viewer = read.caller().subtree();
    for (FinishedListing.Row row = listing.next(); row != null; row = listing.next()) {
      if (viewer.covers(row.instruction().order())) {
        boolean numbered = viewer.isWhole() || row.client().equals(read.caller().client());
        out.write(
            Json.MAPPER.writeValueAsBytes(
                InstructionViews.state(
                    row.client(), row.instruction(), 0, read.consistency(), numbered)));
        out.write('\n');
      }
    }
  }

  /** Only a refusal matters, so it sums only the tree that has few assets. */
  private static Balances whetherReadable(LedgerReader ledger, BookRead read) {
    Refusal doubt =
        ledger.whyUnreadable(
            read.withConsistency(
                new BalanceQuery(read.account(), read.tree(), read.asset(), 0, null, 1)));
    return doubt != null
        ? new Balances.Refused(doubt)
        : ledger.balances(
            new BalanceQuery(read.account(), Tree.CASH, null, 0, null, 1).asItStands());
  }

  private static Period periodOf(Request request) {
    Period day =
        request.parameter(
            "day", text -> Period.ofDay(text, request.caller().rulebook().calendar()));
    Period stated =
        new Period(request.parameter("from", Period::start), request.parameter("to", Period::end));
    if (day != null && (stated.from() != null || stated.to() != null)) {
      throw Fields.invalid("day", "give either a day, or from and to");
    }
    return day != null ? day : stated;
  }

  /** A frozen ledger answers too, since it needs an audit most. */
  public static void auditExport(Request request, Reply reply) {
    Caller caller = request.caller();
    String fileName = "audit-" + caller.replica().name() + ".twa";
    new BookRead(request)
        .run(
            LedgerReader::export,
            reply,
            export ->
                new DownloadReply(caller, reply, DownloadReply.BINARY, fileName)
                    .send(export::writeTo));
  }
}
