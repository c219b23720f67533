package org.tidewater.api.client;

import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a replica that is searching for a download's next row from one that has gone, by asking it
 * on a second connection. Any answer will do, a refusal too. Each question has a connection of its
 * own, since a proxy may close one after any answer.
 */
final class LifeProbe extends Probe {
  private final Session session;
  private final int replica;
  private final Consumer<Throwable> onGone;
  private @Nullable Connection connection;
  private boolean answered;
  private boolean closed;

  LifeProbe(Session session, int replica, Consumer<Throwable> onGone) {
    this.session = session;
    this.replica = replica;
    this.onGone = onGone;
  }

  void ask() {
    if (!asking) {
      hangUp();
      asking = true;
      answered = false;
      connection = session.connect(replica, false);
      connection.allowSilence(session.options().timeout());
      connection.send(session.request(replica, "health", null), this);
    }
  }

  void close() {
    closed = true;
    hangUp();
  }

  private void hangUp() {
    if (connection != null) {
      connection.close(new IOException("no longer needed"));
    }
  }

  @Override
  public void onHead(HttpResponse head) {
    answered = true;
  }

  @Override
  public void onLost(Throwable cause, boolean sent) {
    asking = false;
    if (!closed && !answered) {
      onGone.accept(cause);
    }
  }
}
