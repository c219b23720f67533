package org.tidewater.server.http;

import java.util.EnumSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.Done;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Wire;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.ledger.view.Events;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.translate.InstructionViews;
import org.tidewater.server.translate.LedgerViews;
import org.tidewater.server.translate.Refusals;

/** The endpoints that change nothing. */
final class Reads {
  private enum Flag {
    TRUE,
    FALSE
  }

  /** Instructions and events are this ledger's alone, so a fresh read of them asks no other. */
  private static final Set<Tree> NO_TREES = Set.of();

  private Reads() {}

  static void lookUp(Request request, Reply reply) {
    Caller caller = request.caller();
    Reference reference = request.reference();
    caller
        .replica()
        .readFresh(
            NO_TREES,
            ledger ->
                caller
                    .quota()
                    .spend(() -> Optional.ofNullable(ledger.lookUp(caller.client(), reference))),
            reply.onAnswer(read -> {
              Optional<Instruction> found = read.orElseThrow(Quota::exceeded);
              if (found.isPresent()) {
                reply.ok(InstructionViews.state(found.get(), System.currentTimeMillis()));
              } else {
                reply.fail(Refusals.of(Refusal.UNKNOWN_REFERENCE, Field.REFERENCE));
              }
            }));
  }

  static void events(Request request, Reply reply) {
    long after = request.number("after", 0, Long.MAX_VALUE, 0);
    readEvents(
        request.caller(),
        "after",
        after,
        request.pageSize(),
        reply,
        events ->
            reply.ok(
                new Outcome.Page(
                    events.outcomes().stream().map(InstructionViews::outcome).toList(),
                    events.last())));
  }

  /**
   * Starts from fresh books, so a cursor from a replica that was further ahead is never refused.
   */
  static void eventStream(Request request, Reply reply) {
    Caller caller = request.caller();
    String resumed = request.headers().get(Wire.LAST_EVENT_HEADER);
    String field = resumed == null ? "after" : "Last-Event-ID";
    long after =
        resumed == null
            ? request.number(field, 0, Long.MAX_VALUE, 0)
            : Fields.required(field, resumed, text -> Request.parseNumber(text, 0, Long.MAX_VALUE));
    readEvents(
        caller,
        field,
        after,
        1,
        reply,
        _ -> {
          caller.ledger().requireRoomForStream();
          reply.stream(new EventStream(caller, after));
        });
  }

  static void balances(Request request, Reply reply) {
    BalanceQuery query = balanceQuery(request);
    Set<Tree> trees = EnumSet.allOf(Tree.class);
    trees.removeIf(tree -> !query.touches(tree));
    if (trees.isEmpty()) {
      throw Fields.invalid("tree", "the asset is in the other tree");
    }
    Consistency consistency =
        Objects.requireNonNullElse(
            request.choice("consistency", Consistency.values()), Consistency.FRESH);
    Function<Ledger, Optional<Balances>> read =
        ledger -> request.caller().quota().spend(() -> ledger.balances(query));
    Consumer<Answer<Optional<Balances>>> done =
        reply.onAnswer(balances -> {
          switch (balances.orElseThrow(Quota::exceeded)) {
            case Balances.Page page -> reply.ok(LedgerViews.balances(page, consistency));
            case Balances.Refused(Refusal reason) ->
                reply.fail(
                    Refusals.of(reason, reason == Refusal.FROZEN ? Field.NONE : Field.ACCOUNT));
          }
        });
    Replica replica = request.caller().replica();
    switch (consistency) {
      case FRESH -> replica.readFresh(trees, read, done);
      case AS_IT_STANDS -> done.accept(replica.readAsItStands(read));
    }
  }

  /** Answered even while rejoining, which is when an operator needs it most. */
  static void status(Request request, Reply reply) {
    Caller caller = request.caller();
    boolean withHash = request.choice("hash", Flag.values()) == Flag.TRUE;
    if (withHash) {
      caller.requireOperator("hash");
    }
    Replica replica = caller.replica();
    Ledger ledger = replica.inspect();
    reply.ok(
        LedgerViews.status(
            replica.status(),
            ledger.health(System.currentTimeMillis()),
            ledger.events(caller.client(), 0, 1).last(),
            withHash ? replica.stateHash() : null));
  }

  static void health(Request request, Reply reply) {
    if (request.caller().ledger().hasLeader()) {
      reply.ok(new Done(true));
    } else {
      reply.fail(Refusals.of(Failure.UNAVAILABLE));
    }
  }

  private static BalanceQuery balanceQuery(Request request) {
    return new BalanceQuery(
        request.parameter("account", AccountPath::new),
        request.choice("tree", Tree.values()),
        request.parameter("asset", AssetCodes::parse),
        (int) request.number("levels", 0, AccountPath.MAX_SEGMENTS, 1),
        request.parameter("cursor", AccountPath::new),
        request.pageSize());
  }

  private static void readEvents(
      Caller caller, String field, long after, int limit, Reply reply, Consumer<Events> next) {
    caller
        .replica()
        .readFresh(
            NO_TREES,
            ledger -> caller.quota().spend(() -> ledger.events(caller.client(), after, limit)),
            reply.onAnswer(read -> {
              Events events = read.orElseThrow(Quota::exceeded);
              if (after > events.last()) {
                throw new ApiException(
                    ErrorCode.CURSOR_AHEAD,
                    field,
                    "this client's newest event is " + events.last());
              }
              if (events.expired()) {
                throw new ApiException(
                    ErrorCode.CURSOR_EXPIRED,
                    field,
                    "some events after "
                        + after
                        + " are no longer kept; the newest is "
                        + events.last());
              }
              next.accept(events);
            }));
  }
}
