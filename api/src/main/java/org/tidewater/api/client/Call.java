package org.tidewater.api.client;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import tools.jackson.databind.ObjectReader;

/** One request, sent again until it is answered or out of time. Every write is idempotent. */
final class Call<T> implements Exchange {
  /** Refusals that say nothing of an earlier copy of the write, which may have fared better. */
  private static final Set<ErrorCode> PASSING =
      EnumSet.of(
          ErrorCode.INSUFFICIENT_BALANCE,
          ErrorCode.UNKNOWN_ACCOUNT,
          ErrorCode.UNKNOWN_REFERENCE,
          ErrorCode.UNKNOWN_CREDENTIAL,
          ErrorCode.NOT_A_CHILD,
          ErrorCode.TOO_MANY_CREDENTIALS,
          ErrorCode.AMOUNT_TOO_LARGE,
          ErrorCode.TICKET_IN_USE,
          ErrorCode.DEADLINE_TOO_FAR,
          ErrorCode.UNAUTHENTICATED);

  private final Session session;
  private final Session.Lane lane;
  private final String path;
  private final byte @Nullable [] body;
  private final Function<byte[], T> reader;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private @Nullable ScheduledFuture<?> timer;
  private @Nullable ReplyBuffer reply;
  private @Nullable ApiError lastError;
  private int replica;
  private int failedAttempts;
  private boolean inFlight;
  private boolean inDoubt;

  Call(Session session, Session.Lane lane, String path, byte @Nullable [] body, ObjectReader json) {
    this(session, lane, path, body, bytes -> json.<T>readValue(bytes));
  }

  Call(
      Session session,
      Session.Lane lane,
      String path,
      byte @Nullable [] body,
      Function<byte[], T> reader) {
    this.session = session;
    this.lane = lane;
    this.path = path;
    this.body = body;
    this.reader = reader;
  }

  CompletableFuture<T> start() {
    return start(Duration.ZERO);
  }

  /** For a call that takes longer by its nature than the client's timeout allows for. */
  CompletableFuture<T> start(Duration allowance) {
    Duration timeout = session.options().timeout().plus(allowance);
    session
        .loop()
        .execute(() -> {
          timer =
              session
                  .loop()
                  .schedule(() -> timeOut(timeout), timeout.toNanos(), TimeUnit.NANOSECONDS);
          send();
        });
    return result;
  }

  /** Of the reply with which the call completed. */
  HttpHeaders replyHeaders() {
    return requireNonNull(reply).headers();
  }

  /** Turns a refusal into "unknown" if an unanswered copy of this write might yet succeed. */
  ApiError qualified(ApiError error) {
    if (inDoubt
        && error.code() != ErrorCode.UNKNOWN_OUTCOME
        && (error.retry() || PASSING.contains(error.code()))) {
      return ApiError.of(
          ErrorCode.UNKNOWN_OUTCOME,
          error.field(),
          error.message()
              + "; an unanswered attempt may still take effect, and sending again is safe");
    }
    return error;
  }

  @Override
  public void onHead(HttpResponse head) {
    reply = new ReplyBuffer(head);
  }

  @Override
  public void onContent(ByteBuf content) {
    requireNonNull(reply).add(content);
  }

  @Override
  public void onEnd() {
    ReplyBuffer answer = requireNonNull(reply);
    inFlight = false;
    try {
      if (answer.isSuccess()) {
        T value = reader.apply(answer.bytes());
        session.answered(replica, answer.headers());
        stopTimer();
        result.complete(value);
      } else {
        refused(answer.error(), answer.retryAfterMillis());
      }
    } catch (RuntimeException e) {
      onLost(new IOException("the reply is not from a Tidewater ledger", e), true);
    }
  }

  @Override
  public void onLost(Throwable cause, boolean sent) {
    inFlight = false;
    inDoubt |= sent && body != null;
    String reason =
        session.profile().addresses().get(replica)
            + ": "
            + Objects.requireNonNullElse(cause.getMessage(), cause);
    failOver(ApiError.of(ErrorCode.UNAVAILABLE, null, reason));
  }

  private void send() {
    if (result.isDone()) {
      return;
    }
    if (session.isClosed()) {
      fail(ApiError.of(ErrorCode.UNAVAILABLE, null, "the client was closed"));
      return;
    }
    replica = session.current();
    inFlight = true;
    session.connection(lane).send(session.request(path, body), this);
  }

  private void refused(ApiError error, long retryAfterMillis) {
    inDoubt |= error.code() == ErrorCode.UNKNOWN_OUTCOME;
    if (error.code() == ErrorCode.OVERLOADED) {
      retry(error, retryAfterMillis);
    } else if (error.retry()
        && error.code() != ErrorCode.FROZEN
        && error.code() != ErrorCode.DRAINING) {
      failOver(error);
    } else {
      fail(error);
    }
  }

  private void failOver(ApiError error) {
    session.failed(replica);
    retry(error, session.backoffMillis(++failedAttempts));
  }

  private void retry(ApiError error, long delayMillis) {
    lastError = error;
    if (session.options().retries() && !session.isClosed()) {
      session.later(this::send, delayMillis);
    } else {
      fail(error);
    }
  }

  private void timeOut(Duration timeout) {
    String gaveUp =
        "gave up on " + session.profile().ledger() + " after " + timeout.toMillis() + " ms";
    inDoubt |= inFlight && body != null;
    fail(
        lastError == null
            ? ApiError.of(ErrorCode.UNAVAILABLE, null, gaveUp + " without an answer")
            : ApiError.of(
                lastError.code(),
                lastError.field(),
                gaveUp + "; at the last try, " + lastError.message()));
  }

  private void fail(ApiError error) {
    stopTimer();
    result.completeExceptionally(new ApiException(qualified(error)));
  }

  private void stopTimer() {
    requireNonNull(timer).cancel(false);
  }
}
