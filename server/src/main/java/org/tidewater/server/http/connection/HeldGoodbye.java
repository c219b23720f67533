package org.tidewater.server.http.connection;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client's TLS {@code close_notify} from the engine until its requests are answered, since
 * the engine sends nothing after one. Only its length shows through the encryption. A few bytes of
 * a next request look the same, and merely wait for the answers before them, or for more bytes.
 */
final class HeldGoodbye extends ChannelInboundHandlerAdapter {
  private static final int HEADER_BYTES = 5;

  /** How every encrypted record of under 256 bytes starts. */
  private static final int SHORT_RECORD = 0x17_0303_00;

  private static final int ALERT_BYTES = 19;

  /** As the JDK pads it. */
  private static final int PADDED_ALERT_BYTES = 35;

  private final HttpConnection connection;
  private @Nullable ChannelHandlerContext context;
  private @Nullable ByteBuf held;

  HeldGoodbye(HttpConnection connection) {
    this.connection = connection;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
  }

  @Override
  public void channelRead(ChannelHandlerContext next, Object read) {
    passOn();
    ByteBuf bytes = (ByteBuf) read;
    int start = Math.max(lastRecord(bytes, ALERT_BYTES), lastRecord(bytes, PADDED_ALERT_BYTES));
    if (start < 0) {
      next.fireChannelRead(bytes);
      return;
    }
    Runnable startWrites = connection.order().holdWrites();
    if (start > bytes.readerIndex()) {
      // A copy, since the TLS handler may append to what it is given.
      next.fireChannelRead(bytes.readBytes(start - bytes.readerIndex()));
    }
    if (!next.isRemoved() && connection.mayBeHalfClose()) {
      held = bytes;
    } else {
      next.fireChannelRead(bytes);
    }
    // A paused replica finds just these bytes from a client that gave up long ago.
    if (held != null && connection.order().isHeldUp()) {
      connection.ifStillListening(startWrites);
    } else {
      startWrites.run();
    }
  }

  /** Where a last record of this length starts, or -1. */
  private static int lastRecord(ByteBuf bytes, int length) {
    int start = bytes.writerIndex() - length - HEADER_BYTES;
    return start >= bytes.readerIndex()
            && bytes.getInt(start) == SHORT_RECORD
            && bytes.getByte(start + Integer.BYTES) == length
        ? start
        : -1;
  }

  void passOn() {
    ByteBuf goodbye = held;
    if (goodbye != null) {
      held = null;
      requireNonNull(context).fireChannelRead(goodbye).fireChannelReadComplete();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext removed) {
    if (held != null) {
      held.release();
      held = null;
    }
  }
}
