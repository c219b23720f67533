package org.tidewater.api.client;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponse;

/** One request on a connection, which ends with either {@link #onEnd} or {@link #onLost}. */
interface Exchange {
  void onHead(HttpResponse head);

  /** The bytes are lent for this call only. */
  void onContent(ByteBuf content);

  void onEnd();

  /** If {@code sent} is false, the replica certainly never saw the request. */
  void onLost(Throwable cause, boolean sent);

  /** How many times its request has failed before. */
  default int failedAttempts() {
    return 0;
  }

  /** How much longer it would wait after so long a silence, whatever its connection's patience. */
  default long overtimeNanos(long silentNanos) {
    return 0;
  }
}
