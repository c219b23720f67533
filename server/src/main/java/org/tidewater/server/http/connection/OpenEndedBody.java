package org.tidewater.server.http.connection;

/** A reply's body that takes the rest of its connection. Its methods are called on the loop. */
public interface OpenEndedBody {
  /** The reply's head has been sent. */
  void start(HttpConnection opened);

  /** The socket has filled, or has room again. */
  default void pumpLater() {}

  /** Nothing has been sent for a while. */
  default void heartbeat() {}
}
