package org.tidewater.server.http.connection;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.EventExecutor;
import java.util.Arrays;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Wire;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.server.http.caller.Authenticator;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.caller.Quota;
import org.tidewater.server.loop.Errors;
import org.tidewater.server.translate.Refusals;

/**
 * The answer to one request. It waits for its turn, because replies leave in the order of requests.
 */
public final class Reply {
  private static final Logger LOG = LoggerFactory.getLogger(Reply.class);
  private static final long LEAST_CONFIRMING_MILLIS = 250;

  /** Of a client that may be holding its body back until it gets a 100. */
  private enum Expectation {
    NONE,
    UNDECIDED,
    GRANTED
  }

  private final HttpConnection connection;
  private final HttpHeaders headers = DefaultHttpHeadersFactory.headersFactory().newHeaders();
  private final HttpMethod method;
  private final boolean modern;
  private final boolean keepsAlive;
  private final boolean wantsHeartbeats;
  private final int headBytes;
  private Expectation expectation;
  private @Nullable Caller caller;
  private @Nullable HttpResponse response;
  private @Nullable OpenEndedBody stream;
  private boolean needsConfirmation;
  private final long beganNanos;

  /** How long it took to prove the books fresh, which their confirmation does not get again. */
  private long provingMillis;

  private int weight = 1;
  private int heldBytes;
  private boolean released;
  private boolean isShort;
  private boolean hasOwnRoom;
  private Runnable onRelease = () -> {};

  Reply(HttpConnection connection, HttpRequest head) {
    this.connection = connection;
    beganNanos = loop().ticker().nanoTime();
    method = head.method();
    modern = head.protocolVersion().equals(HttpVersion.HTTP_1_1);
    keepsAlive = modern && HttpUtil.isKeepAlive(head);
    wantsHeartbeats =
        modern
            && head.headers().containsValue(HttpHeaderNames.CONNECTION, Wire.HEARTBEAT_HEADER, true)
            && head.headers().contains(Wire.HEARTBEAT_HEADER);
    headBytes = BoundedDecoder.heapBytes(head);
    expectation = HttpUtil.is100ContinueExpected(head) ? Expectation.UNDECIDED : Expectation.NONE;
  }

  /**
   * Runs a step towards this reply. No exception may escape, for one in a callback halts the
   * replica.
   */
  public void guard(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error e) {
      Errors.escalate(e);
      fail(errorOf(e));
    }
  }

  private ApiError errorOf(Throwable thrown) {
    if (thrown instanceof CompletionException && thrown.getCause() != null) {
      return errorOf(thrown.getCause());
    }
    if (thrown instanceof ApiException refusal) {
      return refusal.error();
    }
    // The message is left out, as it might quote an account or a reference.
    LOG.error(
        "a request failed with {} at {}",
        thrown.getClass(),
        Arrays.toString(thrown.getStackTrace()));
    // A write may have got as far as the log.
    return ApiError.of(
        method.equals(HttpMethod.POST) ? ErrorCode.UNKNOWN_OUTCOME : ErrorCode.INTERNAL_ERROR,
        null,
        "the server failed, and its log says where");
  }

  /** Runs the request's first step. Its credential may have been revoked since its head came. */
  public void begin(Runnable step) {
    if (isRevoked()) {
      fail(Authenticator.invalidToken());
    } else {
      guard(step);
    }
  }

  /** A replica's callback that goes on to {@code next}, or reports the failure. */
  public <T> Consumer<Answer<T>> onAnswer(Consumer<T> next) {
    return answer ->
        guard(() -> {
          switch (answer) {
            case Answer.Ok<T> _ when isRevokedRead() -> fail(Authenticator.invalidToken());
            case Answer.Ok<T>(T value) -> next.accept(value);
            case Answer.Failed<T>(Failure failure) -> fail(Refusals.of(failure));
          }
        });
  }

  /** The books may have been behind when the read came. A write is judged in the log instead. */
  private boolean isRevokedRead() {
    return method.equals(HttpMethod.GET) && isRevoked();
  }

  private boolean isRevoked() {
    return caller != null && caller.isRevoked();
  }

  /** It is made from the books, so it leaves only once a majority has had the same. */
  public void awaitConfirmation() {
    needsConfirmation |= response == null;
    provingMillis = TimeUnit.NANOSECONDS.toMillis(loop().ticker().nanoTime() - beganNanos);
  }

  /** All that it is to be made from has been confirmed since. */
  public void noteConfirmed() {
    needsConfirmation &= response != null;
  }

  public void ok(Object document) {
    json(HttpResponseStatus.OK, document);
  }

  public void json(HttpResponseStatus status, Object document) {
    bytes(status, HttpHeaderValues.APPLICATION_JSON, Json.MAPPER.writeValueAsBytes(document));
  }

  /** Once the head of a flow has gone, only hanging up can tell the client. */
  public void fail(ApiError error) {
    if (stream != null) {
      hangUp();
      return;
    }
    if (caller != null && !isOver()) {
      caller.ledger().refusals().count(error);
    }
    if (error.retry()) {
      headers.setInt(HttpHeaderNames.RETRY_AFTER, Wire.RETRY_AFTER_SECONDS);
    } else if (error.code() == ErrorCode.UNAUTHENTICATED) {
      headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    json(HttpResponseStatus.valueOf(error.code().httpStatus()), new ApiError.Reply(error));
  }

  /** Answers 429 to a read that would wait too long for its turn. */
  public void putOff() {
    connection.rest();
    fail(Quota.exceeded().error());
  }

  public void bytes(HttpResponseStatus status, CharSequence contentType, byte[] body) {
    if (!isOver()) {
      expect(body.length);
      headers.setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
      ByteBuf content =
          method.equals(HttpMethod.HEAD) ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(body);
      finish(
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1, status, content, headers, EmptyHttpHeaders.INSTANCE),
          contentType);
    }
  }

  /** Gives the rest of the connection to a stream, whose end is the connection's. */
  public void stream(OpenEndedBody events) {
    // Otherwise nginx holds events back until they fill a buffer.
    headers.set("x-accel-buffering", "no");
    flow(events, HttpHeaderValues.TEXT_EVENT_STREAM);
  }

  /** The same, for a body whose end the client must be able to tell from a broken connection. */
  public void chunked(OpenEndedBody body, CharSequence contentType) {
    headers.set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
    flow(body, contentType);
  }

  /** HTTP/1.0 has no chunks, so a body that was cut short would look whole. */
  public void requireChunks() {
    if (!modern) {
      throw new ApiException(
          ErrorCode.MALFORMED_REQUEST, null, "a download needs HTTP/1.1, in any proxy too");
    }
  }

  private void flow(OpenEndedBody body, CharSequence contentType) {
    stream = body;
    headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    finish(
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, headers), contentType);
  }

  public Channel channel() {
    return connection.channel();
  }

  void admit(Caller caller, int weight) {
    this.caller = caller;
    this.weight = weight;
    caller.quota().hold(headBytes);
  }

  /** The body is wanted. A client that asked is told so once every earlier reply has left. */
  public void inviteBody() {
    if (expectation == Expectation.UNDECIDED) {
      expectation = Expectation.GRANTED;
      connection.sendFinished();
    }
  }

  /** True, once, if the client is owed a 100. */
  boolean takeContinue() {
    boolean owed = expectation == Expectation.GRANTED;
    if (owed) {
      expectation = Expectation.NONE;
    }
    return owed;
  }

  /** It has been written, or never will be. */
  void release() {
    released = true;
    onRelease.run();
    if (caller != null) {
      caller.quota().release(headBytes + heldBytes);
    }
  }

  /** False from the moment that the client is seen to have hung up, on any thread. */
  public boolean canBeSent() {
    return channel().isActive();
  }

  /** Whether nobody is waiting for it any more. */
  public boolean isReleased() {
    return released;
  }

  /** Whether anybody takes more of it. One that streams is released once its head has gone. */
  public boolean isWanted() {
    return stream() == null ? !released : canBeSent();
  }

  /** Whether its answer is known, or no longer wanted. */
  public boolean isOver() {
    return response != null || released;
  }

  /** Runs the step once this reply is released, which may be now. */
  public void whenReleased(Runnable step) {
    if (released) {
      step.run();
    } else {
      onRelease = step;
    }
  }

  /** Counts against the caller's quota a body that is still to be made. */
  public void expect(int bytes) {
    if (caller != null && !released && !hasOwnRoom) {
      caller.quota().hold(bytes - heldBytes);
      heldBytes = bytes;
    }
  }

  /** Its body is counted elsewhere, until it is released. */
  public void noteOwnRoom() {
    hasOwnRoom = true;
  }

  /** Others' long answers do not keep a credential that holds little from a short one. */
  public void setShort(boolean isShort) {
    this.isShort = isShort;
  }

  public boolean isShort() {
    return isShort;
  }

  public int heldBytes() {
    return heldBytes;
  }

  public Spelling spelling() {
    return connection.spelling();
  }

  public EventExecutor loop() {
    return connection.channel().eventLoop();
  }

  public void hangUp() {
    connection.close();
  }

  public HttpHeaders headers() {
    return headers;
  }

  /** Its share of what one connection may have in progress. */
  int weight() {
    return weight;
  }

  /** Null until the answer may leave. */
  @Nullable HttpResponse response() {
    return needsConfirmation ? null : response;
  }

  @Nullable OpenEndedBody stream() {
    return stream;
  }

  public boolean keepsAlive() {
    return keepsAlive;
  }

  boolean wantsHeartbeats() {
    return wantsHeartbeats;
  }

  /** Withheld without a leader, so that the client tries a replica that is not cut off. */
  boolean deservesHeartbeat() {
    return wantsHeartbeats && caller != null && caller.ledger().hasLeader();
  }

  private void finish(HttpResponse finished, CharSequence contentType) {
    headers
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    if (caller != null) {
      caller.ledger().addLeaderHint(headers);
    }
    if (expectation == Expectation.UNDECIDED) {
      // The body may never come, and the decoder would take the next request for it.
      connection.endAfter(this);
    }
    response = finished;
    // An answer that says only to try again tells nothing of the books.
    needsConfirmation &= !headers.contains(HttpHeaderNames.RETRY_AFTER);
    if (needsConfirmation) {
      requireNonNull(caller).replica().whenConfirmed(this::confirmed);
      if (needsConfirmation && provingMillis > LEAST_CONFIRMING_MILLIS) {
        long leftMillis = Math.max(LEAST_CONFIRMING_MILLIS, Replica.TIMEOUT_MILLIS - provingMillis);
        var _ = loop().schedule(() -> confirmed(false), leftMillis, TimeUnit.MILLISECONDS);
      }
    } else {
      connection.sendFinished();
    }
  }

  private void confirmed(boolean sound) {
    if (!needsConfirmation) {
      return;
    }
    if (sound) {
      needsConfirmation = false;
      connection.sendFinished();
    } else {
      response = null;
      needsConfirmation = false;
      headers.clear();
      fail(Refusals.of(Failure.NOT_FRESH));
    }
  }
}
