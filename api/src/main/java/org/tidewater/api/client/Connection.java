package org.tidewater.api.client;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Wire;
import org.tidewater.api.operator.Card;

/** One TLS connection to one replica. Requests are pipelined, so load needs no more handshakes. */
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(Wire.HEARTBEAT_MILLIS);

  /**
   * Finds out what has been revoked, before the first request leaves and whenever there is news.
   */
  interface Screen {
    /** For a connection that carries no token. */
    Screen NONE = Runnable::run;

    default void connected() {}

    void whenInformed(Runnable go);

    default void replied(HttpHeaders headers) {}
  }

  private final EventLoop loop;
  private final Revocations revocations;
  private final Screen screen;
  private List<X509Certificate> chain = List.of();
  private Map<String, Card> judgedBy = Map.of();
  private final Deque<Exchange> waiting = new ArrayDeque<>();
  private final Deque<Integer> waitingSizes = new ArrayDeque<>();
  private final List<FullHttpRequest> unsent = new ArrayList<>();
  private IntFunction<Duration> patience = _ -> Duration.ZERO;
  private @Nullable Channel channel;
  private long quietNanos = Long.MAX_VALUE;
  private Runnable onQuiet = () -> {};
  private boolean secured;
  private boolean closed;
  private @Nullable ScheduledFuture<?> watching;
  private boolean inHeartbeat;
  private boolean hasHeartbeats;
  private long heardNanos;

  /** How long the silences before its replies have lately been. */
  private long usualNanos;

  /** A busy replica answers many requests at once, and only the first of those ends a silence. */
  private boolean inBurst;

  private long unansweredBytes;

  Connection(EventLoop loop, Revocations revocations, Screen screen) {
    this.revocations = revocations;
    this.screen = screen;
    this.loop = loop;
  }

  void connect(SslContext tls, InetSocketAddress address) {
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .resolver(NameLookup.GROUP)
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel opened) {
                    install(
                        opened,
                        tls.newHandler(opened.alloc(), address.getHostString(), address.getPort()));
                  }
                })
            .connect(address);
    channel = connecting.channel();
    var _ =
        connecting.addListener(result -> {
          if (!result.isSuccess()) {
            // Later, so that the request that asked for this connection is waiting on it.
            loop.execute(() -> close(result.cause()));
          } else if (!closed) {
            screen.connected();
          }
        });
  }

  void allowSilence(Duration allowed) {
    setPatience(_ -> allowed);
  }

  /** Says how long a request that has failed so often may wait in silence. */
  void setPatience(IntFunction<Duration> allowed) {
    patience = allowed;
    if (watching != null) {
      watching.cancel(false);
      watching = waiting.isEmpty() ? null : loop.schedule(this::watch, 0, TimeUnit.NANOSECONDS);
    }
  }

  /**
   * Tells {@code listener} now and then, for as long as a request waits in so long a silence, and
   * in a longer one than usual.
   */
  void onQuiet(Duration quiet, Runnable listener) {
    quietNanos = quiet.toNanos();
    onQuiet = listener;
  }

  boolean isQuietFor(Duration quiet) {
    return !waiting.isEmpty() && silentNanos() >= quiet.toNanos();
  }

  long silentNanos() {
    return loop.ticker().nanoTime() - heardNanos;
  }

  /** Whether a request would leave at once, with none ahead of it. */
  boolean isIdle() {
    return secured && !closed && waiting.isEmpty();
  }

  /** Whether its handshake is under way, and nobody waits for it. */
  boolean isOpening() {
    return !secured && !closed && waiting.isEmpty();
  }

  /** Back-pressure: what is not read stays with the sender. */
  void setReading(boolean reading) {
    requireNonNull(channel).config().setAutoRead(reading);
  }

  /** Of the bodies of the requests that are waiting. */
  long unansweredBytes() {
    return unansweredBytes;
  }

  boolean isClosed() {
    return closed;
  }

  void send(FullHttpRequest request, Exchange exchange) {
    if (secured && isShutOut()) {
      request.release();
      loop.execute(() -> {
        close(revoked());
        exchange.onLost(revoked(), false);
      });
      return;
    }
    if (waiting.isEmpty()) {
      heardNanos = loop.ticker().nanoTime();
    }
    waiting.add(exchange);
    waitingSizes.add(request.content().readableBytes());
    unansweredBytes += waitingSizes.getLast();
    if (secured) {
      var _ = requireNonNull(channel).writeAndFlush(request);
    } else {
      unsent.add(request);
    }
    if (watching == null) {
      watch();
    }
  }

  /** Loses every request that is waiting. */
  void close(Throwable cause) {
    if (closed) {
      return;
    }
    closed = true;
    var _ = requireNonNull(channel).close();
    loseWaiting(cause);
  }

  private void loseWaiting(Throwable cause) {
    List<Exchange> lost = List.copyOf(waiting);
    unsent.forEach(FullHttpRequest::release);
    unsent.clear();
    waiting.clear();
    waitingSizes.clear();
    unansweredBytes = 0;
    lost.forEach(exchange -> exchange.onLost(explained(cause), secured));
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    inBurst = false;
    context.fireChannelReadComplete();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (part instanceof HttpResponse && !inBurst) {
      inBurst = true;
      usualNanos += (Math.min(silentNanos(), HEARTBEAT_NANOS) - usualNanos) / 8;
    }
    heardNanos = loop.ticker().nanoTime();
    Exchange exchange = waiting.peek();
    if (exchange == null || part.decoderResult().isFailure()) {
      close(new IOException("the reply is cut short, or is not HTTP"));
      return;
    }
    if (isShutOut()) {
      close(revoked());
      return;
    }
    if (part instanceof HttpResponse head) {
      screen.replied(head.headers());
      inHeartbeat = head.status().codeClass() == HttpStatusClass.INFORMATIONAL;
      hasHeartbeats |= inHeartbeat;
      if (!inHeartbeat) {
        exchange.onHead(head);
      }
    }
    if (part instanceof HttpContent content && !inHeartbeat && !closed) {
      exchange.onContent(content.content());
      if (part instanceof LastHttpContent && !closed) {
        unansweredBytes -= waitingSizes.remove();
        waiting.remove().onEnd();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close(new IOException("the replica closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(cause);
  }

  private void install(Channel opened, SslHandler tls) {
    // A paused replica will never take the goodbye, and must not get queued requests with it.
    tls.setCloseNotifyFlushTimeoutMillis(1);
    opened
        .pipeline()
        .addLast(
            tls,
            new FlushConsolidationHandler(
                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true),
            new HttpRequestEncoder(),
            new HttpResponseDecoder(new HttpDecoderConfig().setMaxChunkSize(MAX_CHUNK_BYTES)),
            this);
    var _ =
        tls.handshakeFuture()
            .addListener(handshake -> {
              if (!handshake.isSuccess()) {
                loop.execute(() -> close(handshake.cause()));
              } else if (!closed) {
                heardNanos = loop.ticker().nanoTime();
                chain =
                    Stream.of(tls.engine().getSession().getPeerCertificates())
                        .map(X509Certificate.class::cast)
                        .toList();
                screen.whenInformed(() -> begin(opened));
              }
            });
  }

  private void begin(Channel opened) {
    if (isShutOut()) {
      loop.execute(() -> close(revoked()));
    } else if (!closed) {
      secured = true;
      heardNanos = loop.ticker().nanoTime();
      for (FullHttpRequest request : unsent) {
        var _ = opened.writeAndFlush(request);
      }
      unsent.clear();
    }
  }

  private boolean isShutOut() {
    Map<String, Card> cards = revocations.cards();
    if (chain.isEmpty() || cards.equals(judgedBy)) {
      return false;
    } else if (revocations.shutsOut(chain)) {
      return true;
    }
    judgedBy = cards;
    return false;
  }

  private static IOException revoked() {
    return new IOException("its certificate has been revoked, or its authority retired");
  }

  private static Throwable explained(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException) {
        return new IOException(
            "its certificate is not one that ca_file vouches for at this address: "
                + cause.getMessage(),
            failure);
      }
    }
    return failure;
  }

  private void watch() {
    watching = null;
    if (closed || waiting.isEmpty()) {
      return;
    }
    Duration allowed = patience.apply(waiting.getFirst().failedAttempts());
    long silentNanos = silentNanos();
    long leftNanos = allowed.toNanos() - silentNanos;
    // Slowness explains neither a missing handshake nor heartbeats that have stopped.
    if (secured && !hasHeartbeats) {
      leftNanos = Math.max(leftNanos, waiting.getFirst().overtimeNanos(silentNanos));
    }
    if (leftNanos > 0) {
      long overdueNanos = Math.max(quietNanos, 2 * usualNanos);
      long nextNanos = Math.min(leftNanos, overdueNanos - silentNanos % overdueNanos);
      watching = loop.schedule(this::watch, nextNanos, TimeUnit.NANOSECONDS);
      if (silentNanos >= overdueNanos) {
        onQuiet.run();
      }
    } else if (!secured && requireNonNull(channel).isActive()) {
      // It keeps its place in the replica's queue of handshakes, which TLS gives ten seconds.
      loseWaiting(new Overtime.Silence(Duration.ofNanos(silentNanos)));
    } else {
      close(new Overtime.Silence(Duration.ofNanos(silentNanos)));
    }
  }
}
