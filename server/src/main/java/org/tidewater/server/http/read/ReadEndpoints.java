package org.tidewater.server.http.read;

import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.KnownLeader;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Wire;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.Snapshot;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.caller.DownloadRoom;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.HealthChecks;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.side.SideJob;
import org.tidewater.server.translate.Alarms;
import org.tidewater.server.translate.BalanceCursor;
import org.tidewater.server.translate.ConvertedList;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.translate.InstructionViews;
import org.tidewater.server.translate.LedgerViews;

/** The endpoints that change nothing. */
public final class ReadEndpoints {

  private ReadEndpoints() {}

  /** Runs a query on fresh books of this ledger alone, in the caller's turn. */
  public static <T> void fresh(
      Caller caller, Function<LedgerReader, T> query, Reply reply, Consumer<T> next) {
    fresh(caller, Set.of(), query, reply, next);
  }

  /** The same, once all that these trees have settled is booked here. */
  public static <T> void fresh(
      Caller caller,
      Set<Tree> trees,
      Function<LedgerReader, T> query,
      Reply reply,
      Consumer<T> next) {
    once(done -> caller.replica().awaitFresh(trees, done), caller, query, reply, next);
  }

  /** The same, once all that the depository has said of corporate actions has been heard here. */
  public static <T> void withNotices(
      Caller caller, Function<LedgerReader, T> query, Reply reply, Consumer<T> next) {
    once(caller.replica()::awaitNotices, caller, query, reply, next);
  }

  private static <T> void once(
      Consumer<Consumer<Answer<Boolean>>> fresh,
      Caller caller,
      Function<LedgerReader, T> query,
      Reply reply,
      Consumer<T> next) {
    if (!caller.ledger().turns().hasRoom(caller.quota().requests())) {
      reply.putOff();
      return;
    }
    // Books only move on, so they are still fresh when the read's turn comes.
    fresh.accept(
        reply.onAnswer(_ -> {
          reply.awaitConfirmation();
          asItStands(caller, query, reply, next);
        }));
  }

  /** Runs the query and {@code next} in one turn, since making the answer often costs the most. */
  public static <T> void asItStands(
      Caller caller, Function<LedgerReader, T> query, Reply reply, Consumer<T> next) {
    ReadSteps.take(caller, reply, () -> ReadSteps.read(caller, query, reply, next));
  }

  public static void events(Request request, Reply reply) {
    long after = request.number("after", 0, Long.MAX_VALUE, 0);
    new EventPage(request, "after", after, request.pageSize(), reply)
        .read(events ->
            WholeListing.sendPage(
                request,
                reply,
                events.outcomes().stream().mapToLong(one -> one.order().weight()).sum(),
                new Outcome.Page(
                    new ConvertedList<>(events.outcomes(), InstructionViews::outcome),
                    events.last())));
  }

  /**
   * Starts from fresh books, so a cursor from a replica that was further ahead is never refused.
   */
  public static void eventStream(Request request, Reply reply) {
    long after = cursorOf(request);
    ClientId client = request.client();
    EventStream<?> stream =
        new EventStream<>(
            request.caller(),
            client,
            after,
            new OutcomeSource(client, request.flag("rows")),
            reply);
    new EventPage(request, cursorField(request), after, 1, reply).read(_ -> stream.confirm());
    stream.beginEarlyIfSlow();
  }

  /** Of a stream. */
  static long cursorOf(Request request) {
    String resumed = request.headers().get(Wire.LAST_EVENT_HEADER);
    return resumed == null
        ? request.number("after", 0, Long.MAX_VALUE, 0)
        : Fields.required(
            cursorField(request), resumed, text -> Request.parseNumber(text, 0, Long.MAX_VALUE));
  }

  static String cursorField(Request request) {
    return request.headers().contains(Wire.LAST_EVENT_HEADER) ? "Last-Event-ID" : "after";
  }

  public static void balances(Request request, Reply reply) {
    BookRead read = new BookRead(request);
    int levels = (int) request.number("levels", 0, AccountPath.MAX_SEGMENTS, 1);
    if (WholeListing.isAskedFor(request)) {
      read.all(levels, reply, all -> WholeListing.send(request, reply, () -> whole(all.get())));
      return;
    }
    BalanceCursor cursor =
        Objects.requireNonNullElse(
            request.parameter("cursor", BalanceCursor::parse), BalanceCursor.START);
    BalanceQuery query =
        new BalanceQuery(
                read.account(),
                read.tree(),
                read.asset(),
                levels,
                cursor.after(),
                request.pageSize())
            .within(cursor.band());
    read.run(
        ledger -> ledger.balances(read.withConsistency(query)),
        reply,
        found ->
            WholeListing.sendPage(
                request, reply, WholeListing.rowsOf(found), read.page(query, found)));
  }

  private static WholeListing whole(BalancePage balances) {
    return WholeListing.json(WholeListing.rowsOf(balances), "balances", balances);
  }

  /** Answered even while rejoining, which is when an operator needs it most. */
  public static void status(Request request, Reply reply) {
    Caller caller = request.caller();
    caller.requireWholeLedger();
    boolean withHash = request.flag("hash");
    if (withHash) {
      caller.requireOperator("hash");
    }
    Replica replica = caller.replica();
    replica.keepUp();
    LedgerReader ledger = replica.inspect();
    ReplicaStatus status = replica.status();
    Health health = ledger.health(replica.agreedMillis());
    Map<String, Long> alarms = Alarms.raised(replica, health);
    KeeperStatus keeper = replica.keeper();
    long lastEvent = ledger.events(caller.client(), 0, 0).last();
    if (!withHash) {
      reply.ok(LedgerViews.status(status, health, alarms, keeper, lastEvent, null));
      return;
    }
    Snapshot state = ledger.freeze();
    DownloadRoom room = caller.ledger().downloads();
    // No reader can slow it, so it ends before much has changed.
    DownloadRoom.Place place = room.enter(caller, 0, () -> {});
    var _ =
        new SideJob(caller, reply)
            .start(() -> {
              LedgerStatus hashed =
                  LedgerViews.status(status, health, alarms, keeper, lastEvent, state.hash());
              return () -> reply.ok(hashed);
            })
            .thenRunAsync(() -> room.leave(place), reply.loop());
  }

  public static void health(Request request, Reply reply) {
    ApiError trouble = request.caller().ledger().whyNotReady();
    HealthChecks.answer(trouble != null ? trouble : HealthChecks.whyHeapIsTooSmall(), reply);
  }

  public static void leader(Request request, Reply reply) {
    long afterTerm = request.number("after_term", 0, Integer.MAX_VALUE, -1);
    Replica replica = request.caller().replica();
    Runnable answer =
        () -> {
          ReplicaStatus status = replica.status();
          Integer leader = status.leader().isPresent() ? status.leader().getAsInt() : null;
          reply.guard(() -> reply.ok(new KnownLeader(status.replica(), status.term(), leader)));
        };
    Runnable review =
        () -> {
          ReplicaStatus status = replica.status();
          if (status.leader().isPresent() && status.term() > afterTerm) {
            answer.run();
          }
        };
    Future<?> timer = reply.loop().schedule(answer, Wire.LEADER_WAIT_SECONDS, TimeUnit.SECONDS);
    Runnable leave = request.caller().ledger().watchLeader(review);
    reply.whenReleased(() -> {
      timer.cancel(false);
      leave.run();
    });
    review.run();
  }
}
