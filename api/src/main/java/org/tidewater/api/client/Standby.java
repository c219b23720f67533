package org.tidewater.api.client;

import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Connections that stand ready at every replica, for as long as a session follows events. When a
 * leader fails, all its clients move at once, and their handshakes would stall its successor. See
 * journal/client-connections.md.
 */
final class Standby {
  /** For the writes and the stream. */
  private static final int EACH = 2;

  /** On average. Clients draw it, so that a replica that returns is not dialled by all at once. */
  private static final int TENDING_MILLIS = 800;

  /** Proxies and firewalls drop a connection that is idle for long, some without a word. */
  private static final long GREET_AFTER_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** A new leader has a backlog, and is not dialled meanwhile. */
  private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Nobody is waiting for a spare, and another would only join the same queue. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Session session;
  private final List<List<Connection>> ready = new ArrayList<>();
  private final Lookout lookout;
  private boolean tending;
  private long settledNanos;

  Standby(Session session, int replicas) {
    this.session = session;
    lookout = new Lookout(session, this);
    settledNanos = session.nanoTime();
    for (int replica = 0; replica < replicas; replica++) {
      ready.add(new ArrayList<>());
    }
  }

  /** They are closed again when the session's last subscription has ended. */
  void keep() {
    if (!tending && ready.size() > 1) {
      tendLater();
    }
  }

  void noteMove() {
    settledNanos = session.nanoTime() + SETTLING_NANOS;
  }

  /** An idle one, or else one that is on its way. The caller sets its patience. */
  @Nullable Connection take(int replica) {
    List<Connection> some = openAt(replica);
    Connection best = some.stream().max(Comparator.comparing(Connection::isIdle)).orElse(null);
    some.remove(best);
    return best;
  }

  /** For one short question. It stays a spare. */
  @Nullable Connection idle(int replica) {
    return openAt(replica).stream().filter(Connection::isIdle).findFirst().orElse(null);
  }

  /** Takes one on which nobody waits any more. */
  void add(int replica, Connection connection) {
    if (tending && !session.isClosed() && openAt(replica).size() <= EACH) {
      connection.allowSilence(PATIENCE);
      connection.onQuiet(PATIENCE, () -> {});
      ready.get(replica).add(connection);
    } else {
      connection.close(new IOException("no longer needed"));
    }
  }

  void close() {
    tending = false;
    lookout.close();
    for (List<Connection> some : ready) {
      List.copyOf(some).forEach(spare -> spare.close(new IOException("no longer needed")));
    }
  }

  private List<Connection> openAt(int replica) {
    ready.get(replica).removeIf(Connection::isClosed);
    return ready.get(replica);
  }

  private void tendLater() {
    tending = true;
    session.later(
        this::tend, TENDING_MILLIS / 2 + ThreadLocalRandom.current().nextInt(TENDING_MILLIS));
  }

  private void tend() {
    if (session.isClosed() || session.subscriptions().isEmpty()) {
      close();
      return;
    }
    lookout.post();
    for (int replica = 0; replica < ready.size(); replica++) {
      List<Connection> some = openAt(replica);
      for (Connection spare : List.copyOf(some)) {
        if (spare.isIdle() && spare.silentNanos() > GREET_AFTER_NANOS) {
          greet(replica, spare);
        }
      }
      boolean isBusy = replica == session.current() && session.nanoTime() - settledNanos < 0;
      if (some.size() < EACH && some.stream().allMatch(Connection::isIdle) && !isBusy) {
        Connection spare = session.dial(replica);
        add(replica, spare);
        greet(replica, spare);
      }
    }
    tendLater();
  }

  /** A replica soon closes a connection that has shown no token. */
  private void greet(int replica, Connection spare) {
    spare.send(
        session.request(replica, "health", null),
        new Probe() {
          @Override
          public void onHead(HttpResponse head) {
            session.reached(replica);
          }

          @Override
          public void onLost(Throwable cause, boolean sent) {}
        });
  }
}
