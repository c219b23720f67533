package org.tidewater.api.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.ByteProcessor;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Wire;
import org.tidewater.api.rows.OutcomeRows;

/** A client's outcomes, in order, with no gap or repeat whichever replicas fail. */
public final class Subscription implements AutoCloseable {
  /** Numbers jump at a restore, to the time in microseconds. */
  private static final long LEAST_AFTER_A_RESTORE = 1_000_000_000_000_000L;

  /** By then a replica has proved its books fresh or hung up, so one with no event is idle. */
  private static final long OVERLAP_MILLIS = 5_000;

  /** One numbered item of a stream, and the call that gives it to the listener. */
  record Item(long number, Runnable telling) {}

  /**
   * A kind of stream.
   *
   * @param readers gives each connection its own reader, which is given whole lines
   */
  record Kind(String path, int maxLineBytes, Supplier<Function<String, List<Item>>> readers) {
    static Kind ofOutcomes(Consumer<Outcome> listener) {
      Function<String, List<Item>> reader =
          lines ->
              OutcomeRows.read(lines).stream()
                  .map(outcome -> new Item(outcome.event(), () -> listener.accept(outcome)))
                  .toList();
      return new Kind("events/stream?rows=true", 4 << 10, () -> reader);
    }
  }

  private final Session session;
  private final Kind kind;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile long last;
  private @Nullable Stream stream;

  /** The last stream goes on until the next has an event, which can take a busy replica seconds. */
  private @Nullable Stream former;

  private int failedAttempts;

  Subscription(Session session, long after, Kind kind) {
    this.session = session;
    this.last = after;
    this.kind = kind;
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
    FullHttpRequest request = session.request(kind.path, null);
    request.headers().add(Wire.LAST_EVENT_HEADER, last);
    stream = new Stream(session.current(), session.connectStream());
    stream.connection.send(request, stream);
  }

  /**
   * Moves with the session's calls: away from a failed replica, or to the leader, which knows
   * first.
   */
  void followSession() {
    if (stream == null || stream.replica == session.current()) {
      return;
    }
    if (former == null && stream.begun) {
      former = stream;
      stream = null;
    }
    drop();
    if (former != null && former.replica == session.current()) {
      stream = former;
      former = null;
    }
    open();
  }

  private void drop() {
    Stream dropped = stream;
    stream = null;
    hangUp(dropped);
  }

  private void dropFormer() {
    Stream dropped = former;
    former = null;
    hangUp(dropped);
  }

  private void hangUp(@Nullable Stream dropped) {
    if (dropped != null) {
      session.hangUp(dropped.replica, dropped.connection);
    }
  }

  private void release() {
    session.subscriptions().remove(this);
    drop();
    dropFormer();
  }

  private void fail(Throwable cause) {
    ended.completeExceptionally(cause);
    release();
  }

  /** One replica's stream of server-sent events. */
  private final class Stream extends StreamExchange {
    private final int replica;
    private final Connection connection;

    /** What has come of the next line. */
    private final ByteBuf unread = Unpooled.buffer();

    private final Function<String, List<Item>> reader = kind.readers.get();
    private boolean begun;
    private long seen = last;

    Stream(int replica, Connection connection) {
      this.replica = replica;
      this.connection = connection;
    }

    @Override
    void onBegun(HttpHeaders headers) {
      begun = true;
      failedAttempts = 0;
      if (former != null) {
        session.later(this::takeOver, OVERLAP_MILLIS);
      }
      session.answered(replica, headers);
    }

    private void takeOver() {
      if (this == stream) {
        dropFormer();
      }
    }

    @Override
    void onPiece(ByteBuf content) {
      unread.writeBytes(content);
      int whole = unread.forEachByteDesc(ByteProcessor.FIND_LF) + 1;
      List<Item> items = reader.apply(unread.readString(whole, UTF_8));
      unread.discardReadBytes();
      for (Item item : items) {
        if (!ended.isDone()) {
          deliver(item);
        }
      }
      if (unread.readableBytes() > kind.maxLineBytes) {
        throw new IllegalStateException("a line is too long"); // This drops the connection.
      } else if (!items.isEmpty()) {
        takeOver();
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
    void onForeign(ReplyBuffer gateway, IOException cause) {
      boolean wereAllTried = !session.hasMoreReplicasThan(failedAttempts + 1);
      lose(cause, gateway.asksToWait(wereAllTried) ? gateway.retryAfterMillis() : 0);
    }

    @Override
    public void onLost(Throwable cause, boolean sent) {
      lose(cause, 0);
    }

    private void lose(Throwable cause, long leastWaitMillis) {
      if (this == former) {
        dropFormer();
      }
      if (this != stream) {
        return;
      }
      drop();
      session.failed(replica);
      if (session.options().retries()) {
        session.later(
            Subscription.this::open,
            Math.max(leastWaitMillis, session.backoffMillis(++failedAttempts)));
      } else {
        fail(new ApiException(ErrorCode.UNAVAILABLE, null, String.valueOf(cause.getMessage())));
      }
    }

    private void deliver(Item item) {
      try {
        if (item.number != seen + 1 && item.number <= Math.max(seen, LEAST_AFTER_A_RESTORE)) {
          throw new IllegalStateException("event " + item.number + " followed event " + seen);
        }
        seen = item.number;
        if (seen > last) {
          item.telling.run();
          last = seen;
        }
      } catch (Throwable e) {
        // If it escaped, it would pass for a lost connection, and the event would come again.
        fail(e);
      }
    }
  }
}
