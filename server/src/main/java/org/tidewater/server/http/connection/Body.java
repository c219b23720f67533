package org.tidewater.server.http.connection;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/** What has arrived of a request's body. */
public interface Body {
  int size();

  /** False if there is no room for it just now. The piece is lent for this call only. */
  boolean add(ByteBuf piece);

  /**
   * All of it is here. Gives the step that carries the request out, and takes no effect itself. It
   * may go on reading on another thread, and refuses only through the future or the step.
   */
  CompletableFuture<Runnable> read();

  /** Called once, after that step or in its place, when nothing is reading any more. */
  void close();
}
