package org.tidewater.api.client;

import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Tells a replica that is searching for a download's next row from one that has gone, by asking it
 * on a second connection. Any answer will do, a refusal too.
 */
final class LifeProbe extends Probe {
  private final Session session;
  private final int replica;
  private final Consumer<Throwable> onGone;
  private final Connection connection;
  private boolean closed;

  LifeProbe(Session session, int replica, Consumer<Throwable> onGone) {
    this.session = session;
    this.replica = replica;
    this.onGone = onGone;
    this.connection = session.connect(replica, false);
    connection.allowSilence(session.options().timeout());
  }

  void ask() {
    if (connection.isClosed()) {
      onGone.accept(new IOException("the replica closed the connection"));
    } else if (!asking) {
      asking = true;
      connection.send(session.request(replica, "health", null), this);
    }
  }

  void close() {
    closed = true;
    connection.close(new IOException("no longer needed"));
  }

  @Override
  public void onHead(HttpResponse head) {}

  @Override
  public void onLost(Throwable cause, boolean sent) {
    if (!closed) {
      onGone.accept(cause);
    }
  }
}
