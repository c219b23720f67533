package org.tidewater.api.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Wire;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.ObjectReader;

/** A client's outcomes, in order, with no gap or repeat whichever replicas fail. */
public final class Subscription implements AutoCloseable {
  private static final ByteBuf DATA =
      Unpooled.unreleasableBuffer(Unpooled.copiedBuffer("data: ", UTF_8));

  /** Numbers jump at a restore, to the time in microseconds. */
  private static final long LEAST_AFTER_A_RESTORE = 1_000_000_000_000_000L;

  private static final int MAX_LINE_BYTES = 4 << 10;
  private static final ObjectReader OUTCOME = Json.MAPPER.readerFor(Outcome.class);

  private final Session session;
  private final Consumer<Outcome> listener;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile long last;
  private @Nullable Stream stream;
  private int failedAttempts;

  Subscription(Session session, long after, Consumer<Outcome> listener) {
    this.session = session;
    this.last = after;
    this.listener = listener;
  }

  /** The number of the last event that the listener took. */
  public long last() {
    return last;
  }

  /**
   * Completes on {@link #close}. Fails if the cursor or token is refused, or the listener throws.
   */
  public CompletableFuture<Void> ended() {
    return ended;
  }

  @Override
  public void close() {
    if (ended.complete(null)) {
      session.loop().execute(this::release);
    }
  }

  void open() {
    if (session.isClosed()) {
      ended.complete(null);
    }
    if (ended.isDone() || stream != null) {
      return;
    }
    session.subscriptions().add(this);
    FullHttpRequest request = session.request("events/stream", null);
    request.headers().add(Wire.LAST_EVENT_HEADER, last);
    stream = new Stream(session.current(), session.connectStream());
    stream.connection.send(request, stream);
  }

  /**
   * Moves with the session's calls: away from a failed replica, or to the leader, which knows
   * first.
   */
  void followSession() {
    if (stream != null && stream.replica != session.current()) {
      drop();
      open();
    }
  }

  private void drop() {
    Stream dropped = stream;
    stream = null;
    if (dropped != null) {
      dropped.connection.close(new IOException("no longer needed"));
    }
  }

  private void release() {
    session.subscriptions().remove(this);
    drop();
  }

  private void fail(Throwable cause) {
    ended.completeExceptionally(cause);
    release();
  }

  /** One replica's stream of server-sent events. */
  private final class Stream extends StreamExchange {
    private final int replica;
    private final Connection connection;
    private final ByteBuf line = Unpooled.wrappedBuffer(new byte[MAX_LINE_BYTES]).clear();

    /** The events of one piece, which share a parser. */
    private final ByteBuf documents = Unpooled.buffer();

    Stream(int replica, Connection connection) {
      this.replica = replica;
      this.connection = connection;
    }

    @Override
    void onBegun(HttpHeaders headers) {
      failedAttempts = 0;
      session.answered(replica, headers);
    }

    @Override
    void onPiece(ByteBuf content) {
      while (content.isReadable() && !ended.isDone()) {
        int length = content.bytesBefore((byte) '\n');
        // A line too long for the buffer throws, which drops the connection.
        line.writeBytes(content, length < 0 ? content.readableBytes() : length + 1);
        if (length >= 0) {
          if (line.readableBytes() > DATA.readableBytes()
              && ByteBufUtil.equals(line, 0, DATA, 0, DATA.readableBytes())) {
            documents.writeBytes(line.skipBytes(DATA.readableBytes()));
          }
          line.clear();
        }
      }
      if (documents.isReadable()) {
        try (MappingIterator<Outcome> outcomes =
            OUTCOME.readValues(
                documents.array(), documents.arrayOffset(), documents.readableBytes())) {
          while (!ended.isDone() && outcomes.hasNextValue()) {
            deliver(outcomes.nextValue());
          }
        }
        documents.clear();
      }
    }

    @Override
    void onFinished() {
      onLost(new IOException("the stream ended"), true);
    }

    @Override
    void onRefused(ApiError error) {
      if (error.retry()) {
        onLost(new IOException(error.message()), true);
      } else {
        fail(new ApiException(error));
      }
    }

    @Override
    public void onLost(Throwable cause, boolean sent) {
      if (this != stream) {
        return;
      }
      drop();
      session.failed(replica);
      if (session.options().retries()) {
        session.later(Subscription.this::open, session.backoffMillis(++failedAttempts));
      } else {
        fail(new ApiException(ErrorCode.UNAVAILABLE, null, String.valueOf(cause.getMessage())));
      }
    }

    private void deliver(Outcome outcome) {
      try {
        if (outcome.event() != last + 1
            && outcome.event() <= Math.max(last, LEAST_AFTER_A_RESTORE)) {
          throw new IllegalStateException("event " + outcome.event() + " followed event " + last);
        }
        listener.accept(outcome);
        last = outcome.event();
      } catch (RuntimeException e) {
        fail(e);
      }
    }
  }
}
