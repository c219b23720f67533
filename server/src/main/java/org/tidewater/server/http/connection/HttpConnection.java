package org.tidewater.server.http.connection;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufInputStream;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpChunkedInput;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.stream.ChunkedStream;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.Wire;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.caller.Quota;
import org.tidewater.server.loop.Errors;

/** One connection's replies: in order, within a budget, and with heartbeats while they wait. */
public final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final int BUDGET = 4_096;
  private static final int STRANGER_BUDGET = 16;
  private static final int BULKY_WEIGHT = 32;
  private static final int LONG_BODY_BYTES = 4 << 20;
  private static final int PIECE_BYTES = 64 << 10;
  private static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(Wire.HEARTBEAT_MILLIS);
  private static final long REST_MILLIS = 100;
  private static final long STRANGER_SECONDS = 30;
  private static final long IDLE_SECONDS = 3_600;

  /** Closing with input unread resets the connection, which could lose the last reply. */
  private static final long LINGER_MILLIS = 1_000;

  /**
   * TCP does not say whether a client has closed only its own side. One that has does so at once,
   * and one that gives up has first waited.
   */
  private static final long HALF_CLOSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Channel channel;
  private final ConnectionRoom room;
  private final Spelling spelling;
  private final RequestOrder order;
  private final Deque<Reply> waiting = new ArrayDeque<>();
  private final HeldGoodbye goodbye = new HeldGoodbye(this);
  private @Nullable OpenEndedBody stream;
  private ScheduledFuture<?> idleCheck;
  private int load;
  private int untaken;

  /** The quota's count when the oldest untaken reply was written. */
  private long refusalsBefore;

  private @Nullable Quota quota;
  private boolean known;
  private boolean ending;
  private boolean beating;
  private boolean resting;
  private boolean halfClosed;
  private boolean amidRequest;
  private long askedNanos;
  private long sentNanos = System.nanoTime();

  public HttpConnection(Channel channel, ConnectionRoom room, Spelling spelling) {
    this.spelling = spelling;
    this.room = room;
    this.channel = channel;
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    channel.pipeline().addFirst(goodbye);
    this.order = new RequestOrder(channel.eventLoop());
    this.idleCheck =
        channel.eventLoop().schedule(this::checkIdle, STRANGER_SECONDS, TimeUnit.SECONDS);
  }

  /** Whether further requests are to be ignored. */
  public boolean isEnding() {
    return ending;
  }

  public Reply enqueue(HttpRequest head) {
    if (waiting.isEmpty()) {
      sentNanos = System.nanoTime();
    }
    Reply reply = new Reply(this, head);
    waiting.add(reply);
    addLoad(reply.weight());
    if (!beating) {
      scheduleHeartbeat(HEARTBEAT_NANOS);
    }
    return reply;
  }

  /** Counts an authenticated request against the budget, or refuses it. */
  public void admit(Reply reply, Caller caller, boolean bulky) {
    if (!known) {
      known = true;
      room.identify(channel, caller.quota());
    }
    quota = caller.quota();
    int weight = bulky ? BULKY_WEIGHT : 1;
    // Reading stops at the budget, so only what had already arrived can reach twice that.
    if (load + weight > 2 * BUDGET || caller.quota().isFullForShort()) {
      throw Quota.exceeded();
    }
    addLoad(weight - reply.weight());
    reply.admit(caller, weight);
  }

  /**
   * Whether they take room that is short. The kernel's buffer hides a slow reader's progress, so
   * one that is in nobody's way is left alone. A stream or a download has limits of its own.
   */
  public boolean hasUntakenReplies() {
    return untaken > 0 && stream == null && quota != null && quota.isInTheWaySince(refusalsBefore);
  }

  Spelling spelling() {
    return spelling;
  }

  public RequestOrder order() {
    return order;
  }

  /** Refuses a request after which the connection's bytes can no longer be trusted. */
  public void failAndEnd(Reply reply, ApiError error) {
    endAfter(reply);
    reply.fail(error);
  }

  /** Makes this reply the last. Call it before the reply is finished. */
  public void endAfter(Reply reply) {
    ending = true;
    reply.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
  }

  /** Takes no request after the one that has just been read. */
  public void readNoMore() {
    ending = true;
  }

  /** A part of a request has come. */
  public void onHeard(boolean isItsLast) {
    amidRequest = !isItsLast;
    askedNanos = System.nanoTime();
  }

  /** The client will send no more. */
  public void onInputEnded() {
    ending = true;
    halfClosed = true;
    if (!mayBeHalfClose()) {
      close();
    }
  }

  /** A client that asks for heartbeats would not close its side but to hang up. */
  boolean mayBeHalfClose() {
    return (ending || !amidRequest)
        && System.nanoTime() - askedNanos <= HALF_CLOSE_NANOS
        && (!waiting.isEmpty() || untaken > 0 || stream != null)
        && waiting.stream().noneMatch(Reply::wantsHeartbeats);
  }

  /** A client that has gone resets the connection at the first probe, and so fails the second. */
  void ifStillListening(Runnable next) {
    sendInterim(HttpResponseStatus.CONTINUE);
    Runnable again =
        () -> {
          var _ =
              send(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE))
                  .addListener(sent -> {
                    if (sent.isSuccess()) {
                      next.run();
                    } else {
                      close();
                    }
                  });
        };
    var _ = channel.eventLoop().schedule(again, HALF_CLOSE_NANOS / 2, TimeUnit.NANOSECONDS);
  }

  private void onAllAnswered() {
    if (halfClosed) {
      close();
    } else {
      goodbye.passOn();
    }
  }

  /** No quota covers a caller with no valid token yet, so it may leave few replies untaken. */
  public boolean isStrangerAhead() {
    return !known && load > STRANGER_BUDGET;
  }

  private void sendInterim(HttpResponseStatus status) {
    var _ = send(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status));
  }

  public ChannelFuture send(HttpObject message) {
    sentNanos = System.nanoTime();
    return channel.writeAndFlush(message);
  }

  public Channel channel() {
    return channel;
  }

  /** Sends every reply that is finished and has no unfinished one ahead of it. */
  void sendFinished() {
    while (!waiting.isEmpty() && waiting.getFirst().response() != null) {
      Reply reply = waiting.removeFirst();
      if (untaken++ == 0 && quota != null) {
        refusalsBefore = quota.refusals();
      }
      ChannelFuture written =
          sendResponse(requireNonNull(reply.response()))
              .addListener(_ -> {
                untaken--;
                reply.release();
                addLoad(-reply.weight());
                if (untaken == 0 && waiting.isEmpty() && reply.stream() == null) {
                  onAllAnswered();
                }
              });
      if (reply.stream() != null) {
        ending = true;
        dropWaiting();
        stream = reply.stream();
        stream.start(this);
      } else if (!reply.keepsAlive()) {
        var _ = written.addListener(ChannelFutureListener.CLOSE);
      } else if (ending && waiting.isEmpty()) {
        var _ = written.addListener(_ -> linger());
      }
    }
    // A client would take a 100 for part of the answer to an earlier request.
    if (!waiting.isEmpty() && waiting.getFirst().takeContinue()) {
      sendInterim(HttpResponseStatus.CONTINUE);
    }
    order.advanceLater();
  }

  /** Reads nothing for a moment, or refusing a client that never waits would fill the loop. */
  void rest() {
    if (!resting) {
      setResting(true);
      var _ =
          channel.eventLoop().schedule(() -> setResting(false), REST_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void setResting(boolean now) {
    resting = now;
    addLoad(0);
  }

  private void linger() {
    var _ = channel.eventLoop().schedule(this::close, LINGER_MILLIS, TimeUnit.MILLISECONDS);
  }

  public void close() {
    var _ = channel.close();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    addLoad(0);
    if (stream != null) {
      stream.pumpLater();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    idleCheck.cancel(false);
    dropWaiting();
  }

  /** A failed handshake or a reset is the client's affair, and not worth a log line. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Errors.escalate(cause);
    close();
  }

  /** A long body leaves as the client takes it, or encrypting it would hold up the loop. */
  private ChannelFuture sendResponse(HttpResponse response) {
    if (!(response instanceof FullHttpResponse full)
        || full.content().readableBytes() <= LONG_BODY_BYTES) {
      return send(response);
    }
    if (channel.pipeline().get(ChunkedWriteHandler.class) == null) {
      // Before this handler, which does not pass on the events that it needs.
      channel
          .pipeline()
          .addBefore(channel.pipeline().context(this).name(), null, new ChunkedWriteHandler());
    }
    var _ = send(new DefaultHttpResponse(full.protocolVersion(), full.status(), full.headers()));
    return channel.writeAndFlush(
        new HttpChunkedInput(
            new ChunkedStream(new ByteBufInputStream(full.content(), true), PIECE_BYTES)));
  }

  private void dropWaiting() {
    waiting.forEach(Reply::release);
    waiting.clear();
    order.advanceLater();
  }

  private void addLoad(int change) {
    load += change;
    channel.config().setAutoRead(!resting && load < BUDGET && channel.isWritable());
  }

  private void scheduleHeartbeat(long delayNanos) {
    beating = true;
    var _ = channel.eventLoop().schedule(this::heartbeat, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void heartbeat() {
    beating = false;
    if (!channel.isActive() || (stream == null && waiting.isEmpty())) {
      return;
    }
    long leftNanos = sentNanos + HEARTBEAT_NANOS - System.nanoTime();
    if (leftNanos <= 0 && channel.isWritable()) {
      if (stream != null) {
        stream.heartbeat();
      } else if (waiting.getFirst().deservesHeartbeat()) {
        sendInterim(HttpResponseStatus.PROCESSING);
      }
    }
    scheduleHeartbeat(leftNanos > 0 ? leftNanos : HEARTBEAT_NANOS);
  }

  private void checkIdle() {
    if (!known || System.nanoTime() - sentNanos > TimeUnit.SECONDS.toNanos(IDLE_SECONDS)) {
      close();
    } else {
      idleCheck = channel.eventLoop().schedule(this::checkIdle, STRANGER_SECONDS, TimeUnit.SECONDS);
    }
  }
}
