package org.tidewater.server.http.write;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Batch;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.Done;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.OpenAccount;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.json.Wire;
import org.tidewater.api.rows.InstructionRows;
import org.tidewater.api.rows.ReceiptRows;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.log.Requests;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.translate.Documents;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.translate.InstructionViews;
import org.tidewater.server.translate.Orders;
import org.tidewater.server.translate.Refusals;
import tools.jackson.databind.ObjectReader;

/**
 * One kind of write, sent alone or in a batch.
 *
 * @param <T> the request's document
 */
public final class Write<T> {
  /** Not a 429, which would say that nothing has changed. */
  private static final ApiError NO_ROOM_TO_ANSWER =
      ApiError.of(
          ErrorCode.UNKNOWN_OUTCOME,
          null,
          "this credential has too much in progress here to be sent the answer; send it again");

  private static final ApiError NO_TERMS_TO_ANSWER =
      ApiError.of(
          ErrorCode.UNKNOWN_OUTCOME,
          null,
          "this replica cannot read the block's terms; send it again");

  /** About 30 instructions. Fewer are read sooner than they could be handed over. */
  private static final int LONG_BATCH_BYTES = 8 << 10;

  /** One that is {@code logged} has a result too, which counts only if it puts the item off. */
  private record InvalidItem(int place, ApiError error, boolean logged) {}

  private final Class<T> type;
  private final Function<Request, Function<T, Command.Request>> toCommands;
  private final ObjectReader reader;
  private final ObjectReader batchReader;
  private final Executor longBatches;

  Write(
      Class<T> type,
      Executor longBatches,
      Function<Request, Function<T, Command.Request>> toCommands) {
    this.longBatches = longBatches;
    this.type = type;
    this.toCommands = toCommands;
    this.reader = Documents.readerFor(type);
    this.batchReader = Documents.batchReaderFor(type);
  }

  public static void submit(Caller caller, Command.Request command, Reply reply) {
    caller.submit(
        List.of(command),
        reply::canBeSent,
        reply.onAnswer(results -> {
          Result result = results.getFirst();
          if (!(command instanceof Control control
              && result instanceof Result.Accepted accepted
              && (accepted.instruction().order().weight() > 1
                  || caller.quota().isFullForShort()))) {
            answer(caller, command, result, reply);
          } else if (!caller.quota().allow(() -> answerInFull(caller, control, accepted, reply))) {
            reply.fail(NO_ROOM_TO_ANSWER);
          }
        }));
  }

  /** A control is answered with the whole instruction, which for a block can be megabytes. */
  private static void answerInFull(
      Caller caller, Control control, Result.Accepted brief, Reply reply) {
    if (caller.read(
                books ->
                    Optional.ofNullable(
                        books.inFull(control.client(), brief.instruction(), caller.subtree())))
            instanceof Answer.Ok<Optional<Instruction>>(var whole)
        && whole.isPresent()) {
      answer(caller, control, new Result.Accepted(whole.get(), false), reply);
    } else {
      reply.fail(NO_TERMS_TO_ANSWER);
    }
  }

  private static void answer(Caller caller, Command.Request command, Result result, Reply reply) {
    Object document = describe(caller, command, result, caller.replica().agreedMillis()).orThrow();
    boolean created = document instanceof Receipt receipt && receipt.created();
    reply.json(created ? HttpResponseStatus.CREATED : HttpResponseStatus.OK, document);
  }

  /** Reads the request's parameters. Any thread may use the result. */
  public Function<T, Command.Request> commands(Request request) {
    return toCommands.apply(request);
  }

  public void one(Request request, ByteBuf body, Reply reply) {
    submit(
        request.caller(), commands(request).apply(type.cast(Documents.read(reader, body))), reply);
  }

  /**
   * A long batch is read and encoded beside the loop. Under overload most of what arrives is
   * refused, and reading it would take the time of the busiest loop, on which every trade waits.
   */
  public CompletableFuture<Runnable> batch(Request request, ByteBuf body, Reply reply) {
    return CompletableFuture.supplyAsync(
        () -> prepare(request, body, reply),
        body.readableBytes() < LONG_BATCH_BYTES ? Runnable::run : longBatches);
  }

  /** Reads a batch on any thread, and gives the step that submits it on the loop. */
  private Runnable prepare(Request request, ByteBuf body, Reply reply) {
    Caller caller = request.caller();
    Function<T, Command.Request> toCommand = commands(request);
    Reference after = request.parameter(Wire.AFTER, Reference::new);
    boolean inRows =
        type == InstructionRequest.class
            && request
                .headers()
                .get(HttpHeaderNames.CONTENT_TYPE, "")
                .regionMatches(true, 0, Wire.ROWS_TYPE, 0, Wire.ROWS_TYPE.length());
    List<?> items =
        inRows ? InstructionRows.read(body.nioBuffer()) : Documents.items(batchReader, body);
    List<Command.Request> commands = new ArrayList<>(items.size());
    boolean inOrder = request.endpoint().parameters().contains(Wire.AFTER);
    List<InvalidItem> invalid = new ArrayList<>();
    for (int i = 0; i < items.size(); i++) {
      try {
        commands.add(toCommand.apply(Fields.required("items", items.get(i), type::cast)));
      } catch (ApiException e) {
        Reference reference = inOrder ? referenceOf(items.get(i)) : null;
        if (reference != null) {
          commands.add(new Command.Invalid(caller.client(), reference));
        }
        invalid.add(new InvalidItem(i, e.error(), reference != null));
      }
    }
    Consumer<List<Result>> answer =
        results -> {
          long nowMillis = caller.replica().agreedMillis();
          Supplier<Spelt> spell =
              () -> Spelt.of(merge(caller, commands, results, invalid, nowMillis), inRows);
          if (reply.spelling().takes(results.size())) {
            reply.spelling().spell(reply, spell, spelt -> spelt.send(caller, reply));
          } else {
            spell.get().send(caller, reply);
          }
        };
    if (commands.isEmpty()) {
      return () -> answer.accept(List.of());
    }
    List<Command.Request> sent = new ArrayList<>(caller.signed(commands));
    if (inOrder) {
      sent.addFirst(new Command.InOrder(commands.size(), caller.client(), after));
    }
    int first = sent.size() - commands.size();
    List<Command.Request> encoded = Requests.encodeAhead(sent);
    return () ->
        caller
            .replica()
            .submit(
                encoded,
                reply::canBeSent,
                reply.onAnswer(results -> answer.accept(results.subList(first, results.size()))));
  }

  /** A batch's answer, and the refusals in it. */
  @SuppressWarnings("ArrayRecordComponent") // Never changed or compared.
  private record Spelt(CharSequence type, byte[] body, List<ApiError> errors) {
    static Spelt of(List<ItemResult<Object>> results, boolean inRows) {
      List<ApiError> errors =
          results.stream().map(ItemResult::error).filter(Objects::nonNull).toList();
      return inRows
          ? new Spelt(Wire.ROWS_TYPE + "; charset=utf-8", ReceiptRows.write(results), errors)
          : new Spelt(
              HttpHeaderValues.APPLICATION_JSON,
              Json.MAPPER.writeValueAsBytes(new Batch.Reply<>(results)),
              errors);
    }

    void send(Caller caller, Reply reply) {
      errors.forEach(caller.ledger().refusals()::count);
      reply.bytes(HttpResponseStatus.OK, type, body);
    }
  }

  /** Null if it has none that a later batch could name. */
  private static @Nullable Reference referenceOf(@Nullable Object item) {
    try {
      return switch (item) {
        case MoveRequest move -> Orders.reference(move.reference());
        case SupplyRequest supply -> Orders.reference(supply.reference());
        case null, default -> null;
      };
    } catch (ApiException e) {
      return null;
    }
  }

  private static List<ItemResult<Object>> merge(
      Caller caller,
      List<Command.Request> commands,
      List<Result> results,
      List<InvalidItem> invalid,
      long nowMillis) {
    List<ItemResult<Object>> merged = new ArrayList<>(commands.size() + invalid.size());
    for (int i = 0; i < commands.size(); i++) {
      merged.add(describe(caller, commands.get(i), results.get(i), nowMillis));
    }
    for (InvalidItem item : invalid) {
      if (!item.logged()) {
        merged.add(item.place(), ItemResult.failed(item.error()));
      } else if (!requireNonNull(merged.get(item.place()).error()).retry()) {
        merged.set(item.place(), ItemResult.failed(item.error()));
      }
    }
    return merged;
  }

  /** Any thread may call it, except for a control. No batch has one. */
  private static ItemResult<Object> describe(
      Caller caller, Command.Request command, Result result, long nowMillis) {
    return switch (result) {
      case Result.Refused refused
          when refused.reason() == Refusal.UNKNOWN_REFERENCE
              && command instanceof Control control ->
          ItemResult.failed(
              Refusals.ofUnknownControl(
                  caller.issued() == null || control.client().equals(caller.client())));
      case Result.Refused refused -> ItemResult.failed(caller.explain(refused));
      case Result.Accepted accepted ->
          ItemResult.of(
              command instanceof Control control
                  ? caller.view(control.client(), accepted.instruction(), Consistency.AS_IT_STANDS)
                  : InstructionViews.receipt(accepted, nowMillis));
      case Result.Done _ ->
          ItemResult.of(
              command instanceof Command.Open(var account)
                  ? new OpenAccount(account.value())
                  : new Done(true));
    };
  }
}
