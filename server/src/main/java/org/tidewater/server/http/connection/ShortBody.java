package org.tidewater.server.http.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tidewater.server.http.caller.Quota;

/** A body that is gathered whole. It counts against its credential's quota until it is closed. */
public final class ShortBody implements Body {
  private static final int SHORT_BYTES = 8 << 10;

  private final Quota quota;

  /** Not from a pool, since a loop that stops may never get to close it. */
  private final ByteBuf bytes = Unpooled.buffer(0);

  private final Function<ByteBuf, CompletableFuture<Runnable>> reader;

  public ShortBody(Quota quota, Function<ByteBuf, CompletableFuture<Runnable>> reader) {
    this.quota = quota;
    this.reader = reader;
  }

  @Override
  public int size() {
    return bytes.writerIndex();
  }

  @Override
  public boolean add(ByteBuf piece) {
    if (size() + piece.readableBytes() <= SHORT_BYTES
        ? quota.isFullForShort()
        : quota.isFullBesides(size())) {
      return false;
    }
    quota.hold(piece.readableBytes());
    bytes.writeBytes(piece);
    return true;
  }

  @Override
  public CompletableFuture<Runnable> read() {
    return reader.apply(bytes);
  }

  @Override
  public void close() {
    quota.release(size());
    bytes.release();
  }
}
