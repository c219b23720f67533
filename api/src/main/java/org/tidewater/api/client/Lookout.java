package org.tidewater.api.client;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.KnownLeader;
import org.tidewater.api.json.Wire;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.ObjectReader;

/**
 * A question that stands at a second replica until another leads. A stream that has fallen silent
 * would show that only when its heartbeat is overdue.
 */
final class Lookout implements Exchange {
  private static final ObjectReader ANSWER = Json.MAPPER.readerFor(KnownLeader.class);
  private static final Duration PATIENCE = Duration.ofSeconds(Wire.LEADER_WAIT_SECONDS + 5);

  /** After a refusal, as from a release that has no such question. */
  private static final long REST_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Session session;
  private final Standby standby;
  private @Nullable Connection connection;
  private @Nullable ReplyBuffer reply;
  private int asked;
  private int term;
  private int left = -1;
  private long askedNanos;
  private long restUntilNanos;

  Lookout(Session session, Standby standby) {
    this.session = session;
    this.standby = standby;
    restUntilNanos = session.nanoTime();
  }

  /** Asks, unless its question is standing. */
  void post() {
    int replicas = session.profile().addresses().size();
    for (int tried = 0; tried < replicas && connection == null && !isResting(); tried++) {
      asked = (asked + 1) % replicas;
      // The spares at a leader that is paused look as good as any.
      if (asked != session.current() && asked != left && standby.idle(asked) != null) {
        Connection spare = requireNonNull(standby.take(asked));
        connection = spare;
        askedNanos = session.nanoTime();
        spare.allowSilence(PATIENCE);
        FullHttpRequest request = session.request(asked, "leader?after_term=" + term, null);
        request.headers().remove(Wire.HEARTBEAT_HEADER);
        spare.send(request, this);
      }
    }
    left = -1;
  }

  void close() {
    if (connection != null) {
      connection.close(new IOException("no longer needed"));
    }
  }

  private boolean isResting() {
    return session.nanoTime() - restUntilNanos < 0;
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
    standby.add(asked, requireNonNull(connection));
    connection = null;
    KnownLeader known = read(requireNonNull(reply));
    // A proxy's order of addresses may not be the replicas'.
    if (known == null || known.replica() != asked) {
      restUntilNanos = session.nanoTime() + REST_NANOS;
    } else if (known.leader() != null && known.term() > term) {
      term = known.term();
      left = session.current();
      session.follow(known.leader());
      post();
    } else if (known.leader() != null && session.nanoTime() - askedNanos > REST_NANOS) {
      term = known.term(); // A restore can set it back.
      post();
    }
  }

  private static @Nullable KnownLeader read(ReplyBuffer reply) {
    try {
      return reply.isSuccess() ? ANSWER.readValue(reply.bytes()) : null;
    } catch (JacksonException _) {
      return null;
    }
  }

  @Override
  public void onLost(Throwable cause, boolean sent) {
    connection = null;
  }
}
