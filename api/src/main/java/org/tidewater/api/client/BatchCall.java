package org.tidewater.api.client;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.json.Wire;

/** Sends a list of any length as batches within the server's limits, one after another. */
final class BatchCall<I, T> {
  /** What becomes of an item that a full ledger puts off. */
  enum Overload {
    RETURN,
    /** After the rest of the list, which does not wait for it. */
    RESEND,
    /** Before the rest of the list, which the ledger would put off until then. */
    RESEND_IN_ORDER
  }

  private static final long RETRY_MILLIS = 1_000L * Wire.RETRY_AFTER_SECONDS;
  private static final ApiError HELD_BACK =
      ApiError.of(ErrorCode.OVERLOADED, null, "not sent, because an earlier item was put off");

  private final Session session;
  private final String path;
  private final List<I> items;
  private final Function<List<I>, BatchBody<T>> encoder;
  private final Overload overload;
  private final List<ItemResult<T>> results;
  private final CompletableFuture<List<ItemResult<T>>> done = new CompletableFuture<>();
  private final long startedNanos;
  private final List<Integer> overloaded = new ArrayList<>();
  private boolean answered;

  /** Whether some item of this round has been put off. */
  private boolean unanswered;

  /** In an ordered list, the reference that the next batch follows. */
  private @Nullable String after;

  BatchCall(
      Session session,
      String path,
      List<I> items,
      Function<List<I>, BatchBody<T>> encoder,
      Overload overload) {
    this.session = session;
    this.path = path;
    this.items = List.copyOf(items);
    this.encoder = encoder;
    this.startedNanos = session.nanoTime();
    ItemResult<T> unsent =
        ItemResult.failed(
            ApiError.of(ErrorCode.UNAVAILABLE, null, "not sent, because an earlier batch failed"));
    this.overload = overload;
    this.results = new ArrayList<>(Collections.nCopies(items.size(), unsent));
  }

  CompletableFuture<List<ItemResult<T>>> start() {
    send(IntStream.range(0, items.size()).boxed().toList(), 0);
    return done;
  }

  private void send(List<Integer> places, int from) {
    if (from == places.size()) {
      finishRound();
      return;
    }
    int count = Math.min(places.size() - from, Wire.MAX_BATCH_ITEMS);
    BatchBody<T> body = encode(places.subList(from, from + count));
    // Half the limit on bytes also keeps a batch of blocks within the limit on JSON tokens.
    while (count > 1 && body.bytes().length > Wire.MAX_BODY_BYTES / 2) {
      count /= 2;
      body = encode(places.subList(from, from + count));
    }
    int to = from + count;
    String target = new Query(path).with(Wire.AFTER, after).toString();
    Call<List<ItemResult<T>>> call =
        new Call<>(session, Session.Lane.WRITES, target, body.bytes(), body.results())
            .sending(body.type());
    if (overload == Overload.RETURN) {
      call.failOnOverload();
    }
    var _ =
        call.start()
            .thenAccept(reply -> {
              for (int i = from; i < to; i++) {
                keep(places.get(i), reply.get(i - from), call);
              }
              goOn(places, to);
            })
            .exceptionally(failure -> {
              ApiError error = ApiException.errorOf(failure);
              if (overload == Overload.RETURN
                  && error != null
                  && error.code() == ErrorCode.OVERLOADED) {
                places
                    .subList(from, to)
                    .forEach(place -> keep(place, ItemResult.failed(error), call));
                send(places, to);
              } else {
                abandon(places.subList(from, to), failure);
              }
              return null;
            });
  }

  private void goOn(List<Integer> places, int from) {
    if (overload != Overload.RESEND_IN_ORDER || !unanswered) {
      send(places, from);
      return;
    }
    List<Integer> rest = places.subList(from, places.size());
    rest.forEach(place -> refuse(place, HELD_BACK));
    // A ledger that is frozen or draining is not waited for.
    if (!overloaded.isEmpty()) {
      overloaded.addAll(rest);
    }
    finishRound();
  }

  private void keep(int place, ItemResult<T> result, Call<?> call) {
    answered = true;
    ApiError error = result.error();
    if (error == null) {
      results.set(place, result);
    } else {
      refuse(place, call.qualified(error));
    }
    unanswered |= error != null && error.retry();
    if (error != null && error.code() == ErrorCode.OVERLOADED) {
      overloaded.add(place);
    } else if (overload == Overload.RESEND_IN_ORDER
        && !unanswered
        && (error == null || error.code() == ErrorCode.AWAITING_APPROVAL)) {
      after =
          switch (items.get(place)) {
            case MoveRequest move -> move.reference();
            case SupplyRequest supply -> supply.reference();
            default -> null;
          };
    }
  }

  /** An item that is in doubt stays so until a refusal binds the copy that went unanswered. */
  private void refuse(int place, ApiError error) {
    if (error.code().isLasting() || !requireNonNull(results.get(place).error()).isInDoubt()) {
      results.set(place, ItemResult.failed(error));
    }
  }

  /** Once some items have results, failing the whole call would hide what they changed. */
  private void abandon(List<Integer> places, Throwable failure) {
    ApiError error = ApiException.errorOf(failure);
    if (answered && error != null) {
      places.forEach(place -> refuse(place, error));
      done.complete(Collections.unmodifiableList(results));
    } else {
      done.completeExceptionally(failure);
    }
  }

  private void finishRound() {
    Duration spent = Duration.ofNanos(session.nanoTime() - startedNanos).plusMillis(RETRY_MILLIS);
    if (overloaded.isEmpty()
        || overload == Overload.RETURN
        || !session.options().retries()
        || spent.compareTo(session.options().timeout()) > 0) {
      done.complete(Collections.unmodifiableList(results));
      return;
    }
    List<Integer> again = List.copyOf(overloaded);
    overloaded.clear();
    unanswered = false;
    session.later(() -> send(again, 0), RETRY_MILLIS);
  }

  private BatchBody<T> encode(List<Integer> places) {
    return encoder.apply(places.stream().map(items::get).toList());
  }
}
