package org.tidewater.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.SocketAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.server.loop.EventLoop;
import org.tidewater.server.trust.Passes;

/**
 * Takes a pass from a child whose certificate this host does not know, and so without TLS. Only
 * this ledger can read one or make one. Any other connection goes on untouched.
 */
final class PassSlot extends ChannelInboundHandlerAdapter {
  /** No TLS record begins so. The pass follows, to the end of the connection. */
  private static final byte MARK = (byte) 0xF5;

  private final Consumer<byte[]> taker;
  private @Nullable ByteBuf shown;

  PassSlot(Consumer<byte[]> taker) {
    this.taker = taker;
  }

  static void show(byte[] pass, SocketAddress parent, EventLoop loop) {
    ChannelFuture connecting =
        loop.dialler(channel -> channel.config().setAutoRead(false)).connect(parent);
    var _ =
        connecting.addListener(_ -> {
          ByteBuf bytes = Unpooled.wrappedBuffer(new byte[] {MARK}, pass);
          var _ =
              connecting.channel().writeAndFlush(bytes).addListener(ChannelFutureListener.CLOSE);
        });
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) {
    ByteBuf bytes = (ByteBuf) read;
    if (shown == null && bytes.getByte(bytes.readerIndex()) != MARK) {
      context.fireChannelRead(read);
      context.pipeline().remove(this);
      return;
    }
    shown = shown == null ? Unpooled.buffer() : shown;
    shown.writeBytes(bytes);
    bytes.release();
    if (shown.readableBytes() > 1 + Passes.MOST_BYTES) {
      var _ = context.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (shown != null) {
      taker.accept(ByteBufUtil.getBytes(shown.skipBytes(1)));
    }
    context.fireChannelInactive();
  }
}
