package org.tidewater.api.client;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.WhoAmI;
import org.tidewater.api.json.Wire;
import tools.jackson.databind.ObjectReader;

/** One request, sent again until it is answered or out of time. Every write is idempotent. */
final class Call<T> implements Exchange {
  private final Session session;
  private final Session.Lane lane;
  private final String path;
  private byte @Nullable [] body;
  private CharSequence bodyType = HttpHeaderValues.APPLICATION_JSON;
  private @Nullable Supplier<byte[]> rewrite;
  private @Nullable String began;

  /** What it said in tries that may have taken effect, if it has been rewritten since. */
  private final Queue<byte[]> earlierBodies = new ArrayDeque<>();

  private final Function<byte[], T> reader;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private @Nullable ScheduledFuture<?> timer;
  private @Nullable Overtime overtime;
  private @Nullable ReplyBuffer reply;
  private @Nullable ApiError lastError;
  private long reachedNanos;

  /** Replicas not reached since the timeout passed. One that is silent may have used all of it. */
  private int lateMisses;

  private int replica;
  private int failedAttempts;
  private int frozenAnswers;
  private int proxyRefusals;
  private int gatewayDelays;
  private boolean inFlight;
  private boolean inDoubt;
  private boolean replied;
  private boolean waitsOutOverload = true;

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
    this.reachedNanos = session.nanoTime();
  }

  /** Adds to a path the proof that its instructions are sent after every refusal so far. */
  static CompletableFuture<String> newTry(
      Session session, Session.Lane lane, Query path, Duration allowance) {
    return whoAmI(session, lane).start(allowance).thenApply(me -> newTry(path, me));
  }

  static String newTry(Query path, WhoAmI me) {
    return path.with(Wire.AFTER_REFUSAL, me.lastRefusal()).toString();
  }

  static Call<WhoAmI> whoAmI(Session session, Session.Lane lane) {
    return new Call<>(session, lane, "whoami", null, CredentialClient.CALLER);
  }

  Call<T> sending(CharSequence type) {
    bodyType = type;
    return this;
  }

  /** Each try that follows an unanswered one bears this as {@link Wire#BEGAN_HEADER}. */
  Call<T> begunAt(@Nullable String start) {
    began = start;
    return this;
  }

  /** Each later try gets its body afresh. */
  Call<T> rewriting(Supplier<byte[]> rewrite) {
    this.rewrite = rewrite;
    return this;
  }

  /** Fails at the first 429, unless only another copy can tell what became of an earlier one. */
  void failOnOverload() {
    waitsOutOverload = false;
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
          overtime =
              new Overtime(
                  session.longestPatience(lane == Session.Lane.FILES),
                  session.nanoTime() + timeout.toNanos());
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
    return inDoubt ? error.afterDoubt() : error;
  }

  /** Whether some copy of this write went unanswered. */
  boolean isInDoubt() {
    return inDoubt;
  }

  @Override
  public void onHead(HttpResponse head) {
    reply = new ReplyBuffer(head);
  }

  @Override
  public int failedAttempts() {
    return failedAttempts;
  }

  @Override
  public long overtimeNanos(long silentNanos) {
    return requireNonNull(overtime).leftNanos(silentNanos, session.nanoTime());
  }

  @Override
  public void onContent(ByteBuf content) {
    try {
      if (reply != null) {
        reply.add(content);
      }
    } catch (OutOfMemoryError e) {
      failForHeap();
    }
  }

  @Override
  public void onEnd() {
    if (reply == null) {
      return; // It was too long.
    }
    ReplyBuffer answer = reply;
    inFlight = false;
    reachedNanos = session.nanoTime();
    try {
      if (answer.isSuccess() || answersForEachRow(answer)) {
        T value = reader.apply(answer.bytes());
        session.answered(replica, answer.headers());
        stopTimer();
        result.complete(value);
      } else {
        refused(answer.error(), answer.retryAfterMillis());
      }
    } catch (RuntimeException e) {
      onForeignReply(answer, e);
    } catch (OutOfMemoryError e) {
      failForHeap();
    }
  }

  /** Each address may have a proxy of its own, so all get one try before a refusal stands. */
  private void onForeignReply(ReplyBuffer answer, RuntimeException cause) {
    IOException foreign = answer.foreign(cause);
    if (!isTooLarge()
        && answer.isLastingRefusal()
        && ++proxyRefusals >= session.profile().addresses().size()) {
      inDoubt |= body != null;
      fail(ApiError.of(ErrorCode.UNAVAILABLE, null, address() + ": " + foreign.getMessage()));
    } else {
      onLost(foreign, true, waitAskedBy(answer));
    }
  }

  private long waitAskedBy(ReplyBuffer gateway) {
    if (gateway.headers().contains(HttpHeaderNames.RETRY_AFTER)) {
      gatewayDelays++;
    }
    if (!gateway.asksToWait(!session.hasMoreReplicasThan(gatewayDelays))) {
      return 0;
    }
    gatewayDelays = 0;
    return gateway.retryAfterMillis();
  }

  /** The ledger's own 413 has ended the call by now, unless it was cut short. */
  private boolean isTooLarge() {
    return reply != null && reply.status().equals(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE);
  }

  private String address() {
    return session.profile().addresses().get(replica);
  }

  /** Another try would fare no better, and the write has probably been carried out. */
  private void failForHeap() {
    reply = null;
    inDoubt |= body != null;
    fail(
        ApiError.of(
            ErrorCode.REQUEST_TOO_LARGE,
            null,
            "the reply does not fit in this program's heap; raise -Xmx, or ask for less at once"));
  }

  /**
   * A file with rows in doubt gets 504, and yet the tickets of its other rows. A malformed one gets
   * 400.
   */
  private static boolean answersForEachRow(ReplyBuffer answer) {
    return answer.headers().contains(Wire.IN_DOUBT_HEADER)
        || answer.headers().contains(Wire.PROBLEMS_HEADER);
  }

  @Override
  public void onLost(Throwable cause, boolean sent) {
    onLost(cause, sent, 0);
  }

  private void onLost(Throwable cause, boolean sent, long leastWaitMillis) {
    inFlight = false;
    if (isTooLarge()) {
      fail(
          ApiError.of(
              ErrorCode.REQUEST_TOO_LARGE,
              null,
              "a proxy at "
                  + address()
                  + " refused the request as too large (413); send less at once, or raise its limit"));
      return;
    }
    inDoubt |= sent && body != null;
    requireNonNull(overtime).lost(cause, sent);
    String reason = address() + ": " + Objects.requireNonNullElse(cause.getMessage(), cause);
    failOver(ApiError.of(ErrorCode.UNAVAILABLE, null, reason), leastWaitMillis);
    // An allowance is for the work of a replica, and not for finding one.
    if (sent) {
      reachedNanos = session.nanoTime();
      lateMisses = 0;
    } else if (!result.isDone()
        && session.nanoTime() - reachedNanos > session.options().timeout().toNanos()
        && ++lateMisses > session.profile().addresses().size()) {
      timeOut(session.options().timeout());
    }
  }

  private void send() {
    if (result.isDone()) {
      return;
    }
    if (session.isClosed()) {
      fail(ApiError.of(ErrorCode.UNAVAILABLE, null, "the client was closed"));
      return;
    }
    if (rewrite != null && lastError != null) {
      if (inDoubt) {
        earlierBodies.add(requireNonNull(body));
      }
      body = rewrite.get();
    }
    replica = session.current();
    inFlight = true;
    replied = false;
    FullHttpRequest request = session.request(path, body);
    if (body != null) {
      request.headers().add(HttpHeaderNames.CONTENT_TYPE, bodyType);
    }
    if (inDoubt && began != null) {
      request.headers().add(Wire.BEGAN_HEADER, began);
    }
    session.connection(lane).send(request, this);
  }

  private void refused(ApiError error, long retryAfterMillis) {
    replied = true;
    inDoubt |= error.code() == ErrorCode.UNKNOWN_OUTCOME;
    if (error.code() == ErrorCode.REFERENCE_CONFLICT && !earlierBodies.isEmpty()) {
      // The reference is taken, so this can only show whether that was by an earlier try.
      rewrite = null;
      body = earlierBodies.remove();
      session.later(this::send, 0);
    } else if (error.code() == ErrorCode.OVERLOADED && !waitsOutOverload && !inDoubt) {
      fail(error);
    } else if (error.code() == ErrorCode.OVERLOADED) {
      // Room for reads and files is each replica's own, and the others may be idle.
      if ((body == null || lane == Session.Lane.FILES)
          && lastError != null
          && lastError.code() == ErrorCode.OVERLOADED) {
        session.failed(replica);
      }
      retry(error, retryAfterMillis);
    } else if (error.retry()
        && (error.code() != ErrorCode.FROZEN || session.hasMoreReplicasThan(++frozenAnswers))
        && error.code() != ErrorCode.DRAINING
        && error.code() != ErrorCode.TOO_MANY_ACCOUNTS) {
      failOver(error, 0);
    } else {
      fail(error);
    }
  }

  private void failOver(ApiError error, long leastWaitMillis) {
    session.failed(replica);
    retry(error, Math.max(leastWaitMillis, session.backoffMillis(++failedAttempts)));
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
    result.completeExceptionally(new ApiException(qualified(error), replied));
  }

  private void stopTimer() {
    requireNonNull(timer).cancel(false);
  }
}
