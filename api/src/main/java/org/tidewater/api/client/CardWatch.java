package org.tidewater.api.client;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Wire;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.PublicFiles;
import tools.jackson.core.JacksonException;

/**
 * Keeps a session's {@link Revocations} up to date. A thief would not tell of its own revocation,
 * so before a new connection carries a token, the other replicas are asked for their card.
 */
final class CardWatch {
  /** How long a replica's answer, or its failure, stands for further connections. */
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Silence looks like an outage, which must not keep a client from the replica that is left. */
  private static final long GRACE_MILLIS = 500;

  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final int MAX_CARD_BYTES = 8 << 20;

  private record Waiter(int replica, Runnable go) {}

  private final Session session;
  private final Standby standby;
  private final EventLoop loop;
  private final SslContext tls;
  private final List<String> addresses;
  private final Revocations revocations;
  private final Map<Integer, Connection> asking = new HashMap<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private final long[] endedNanos;
  private final boolean[] answered;
  private final int[] editions;

  CardWatch(Session session, SslContext tls, Revocations revocations, Standby standby) {
    this.session = session;
    this.standby = standby;
    this.loop = session.loop();
    this.tls = tls;
    this.addresses = session.profile().addresses();
    this.revocations = revocations;
    endedNanos = new long[addresses.size()];
    Arrays.fill(endedNanos, loop.ticker().nanoTime() - FRESH_NANOS);
    answered = new boolean[addresses.size()];
    editions = new int[addresses.size()];
  }

  /** The screen for one connection to that replica. */
  Connection.Screen screen(int replica) {
    return new Connection.Screen() {
      @Override
      public void connected() {
        others(replica).filter(CardWatch.this::isStale).forEach(CardWatch.this::askIfNew);
      }

      @Override
      public void whenInformed(Runnable go) {
        Waiter waiter = new Waiter(replica, go);
        waiters.add(waiter);
        wake();
        var _ = loop.schedule(() -> release(waiter), GRACE_MILLIS, TimeUnit.MILLISECONDS);
      }

      @Override
      public void replied(HttpHeaders headers) {
        if (headers.getInt(Wire.EDITION_HEADER, 0) > editions[replica] && isStale(replica)) {
          ask(replica);
        }
      }
    };
  }

  void close() {
    List.copyOf(asking.values()).forEach(open -> open.close(new IOException("no longer needed")));
  }

  private IntStream others(int replica) {
    return IntStream.range(0, addresses.size()).filter(other -> other != replica);
  }

  private boolean isStale(int replica) {
    return !asking.containsKey(replica)
        && loop.ticker().nanoTime() - endedNanos[replica] >= FRESH_NANOS;
  }

  /** Every reply names its replica's edition, so a standing connection saves a handshake. */
  private void askIfNew(int replica) {
    Connection spare = standby.idle(replica);
    if (spare == null) {
      ask(replica);
      return;
    }
    answered[replica] = false;
    asking.put(replica, spare);
    spare.send(
        session.request(replica, "health", null),
        new Probe() {
          private boolean hasHeard;

          @Override
          public void onHead(HttpResponse head) {
            answered[replica] =
                head.status().equals(HttpResponseStatus.OK)
                    && head.headers().getInt(Wire.EDITION_HEADER, 0) == editions[replica];
            if (answered[replica]) {
              end(replica);
            } else {
              ask(replica);
            }
            hasHeard = true;
          }

          @Override
          public void onLost(Throwable cause, boolean sent) {
            if (!hasHeard && !session.isClosed()) {
              ask(replica);
            }
          }
        });
  }

  private void end(int replica) {
    asking.remove(replica);
    endedNanos[replica] = loop.ticker().nanoTime();
    wake();
  }

  private void ask(int replica) {
    Connection connection = new Connection(loop, revocations, Connection.Screen.NONE);
    connection.allowSilence(PATIENCE);
    answered[replica] = false;
    asking.put(replica, connection);
    connection.connect(tls, ClientProfile.socketAddress(addresses.get(replica)));
    FullHttpRequest request =
        new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, Wire.CARD_PATH);
    request.headers().add(HttpHeaderNames.HOST, addresses.get(replica));
    connection.send(request, new Question(replica, connection));
  }

  /** Lets each go on for whom the others that make a majority have answered, or none will. */
  private void wake() {
    for (Waiter waiter : List.copyOf(waiters)) {
      if (others(waiter.replica).filter(other -> answered[other]).count() >= addresses.size() / 2
          || others(waiter.replica).noneMatch(asking::containsKey)) {
        release(waiter);
      }
    }
  }

  private void release(Waiter waiter) {
    if (waiters.remove(waiter)) {
      waiter.go.run();
    }
  }

  private final class Question implements Exchange {
    private final int replica;
    private final Connection connection;
    private @Nullable ReplyBuffer reply;
    private long size;

    Question(int replica, Connection connection) {
      this.replica = replica;
      this.connection = connection;
    }

    @Override
    public void onHead(HttpResponse head) {
      reply = new ReplyBuffer(head);
    }

    @Override
    public void onContent(ByteBuf content) {
      size += content.readableBytes();
      requireNonNull(reply).add(content);
      if (size > MAX_CARD_BYTES) {
        connection.close(new IOException("no card is so long"));
      }
    }

    @Override
    public void onEnd() {
      try {
        Card card = PublicFiles.readerFor(Card.class).readValue(requireNonNull(reply).bytes());
        if (card != null) {
          revocations.learn(card);
          editions[replica] = card.number();
          answered[replica] = true;
        }
      } catch (JacksonException | IllegalArgumentException _) {
        // Whatever answered there has no card to show, and counts as silent.
      }
      connection.close(new IOException("no longer needed"));
      end(replica);
    }

    @Override
    public void onLost(Throwable cause, boolean sent) {
      end(replica);
    }
  }
}
