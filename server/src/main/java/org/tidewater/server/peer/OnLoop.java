package org.tidewater.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.tidewater.server.loop.EventLoop;

/**
 * Runs a connection's last handler on the host's loop, while another thread does its TLS and its
 * system calls. The handler hears the same events in the same order.
 */
final class OnLoop extends ChannelInboundHandlerAdapter {
  /** After so much, reading stops until the loop has caught up, so no peer can fill the heap. */
  private static final int MOST_AHEAD_BYTES = 4 << 20;

  /** What a frame takes on its way, however short it is. */
  private static final int FRAME_BYTES = 1 << 10;

  private interface Event {
    void tell() throws Exception;
  }

  private final EventLoop loop;
  private final ChannelInboundHandler handler;
  private long aheadBytes;

  private OnLoop(EventLoop loop, ChannelInboundHandler handler) {
    this.loop = loop;
    this.handler = handler;
  }

  /** The handler itself, if that loop carries the connection too. */
  static ChannelHandler of(EventLoop loop, Channel channel, ChannelInboundHandler handler) {
    return channel.eventLoop().equals(loop.executor()) ? handler : new OnLoop(loop, handler);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    aheadBytes +=
        FRAME_BYTES
            + switch (frame) {
              case byte[] packet -> packet.length;
              case ByteBuf buffer -> buffer.readableBytes();
              default -> 0;
            };
    Object kept = frame instanceof ByteBuf buffer ? unpooled(buffer) : frame;
    pass(context, () -> handler.channelRead(context, kept));
    Channel channel = context.channel();
    if (aheadBytes >= MOST_AHEAD_BYTES && channel.config().isAutoRead()) {
      channel.config().setAutoRead(false);
      loop.post(() -> channel.eventLoop().execute(() -> readOn(channel)));
    }
  }

  /** A loop that has closed drops what it is posted, and would never give a pooled buffer back. */
  private static ByteBuf unpooled(ByteBuf buffer) {
    ByteBuf copy = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(buffer));
    buffer.release();
    return copy;
  }

  private void readOn(Channel channel) {
    aheadBytes = 0;
    channel.config().setAutoRead(true);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    pass(context, () -> handler.userEventTriggered(context, event));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    pass(context, () -> handler.channelInactive(context));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    pass(context, () -> handler.exceptionCaught(context, error));
  }

  /** As in a pipeline, the handler hears of whatever it throws. */
  private void pass(ChannelHandlerContext context, Event event) {
    loop.post(() -> {
      try {
        event.tell();
      } catch (Exception thrown) {
        report(context, thrown);
      }
    });
  }

  private void report(ChannelHandlerContext context, Exception thrown) {
    try {
      handler.exceptionCaught(context, thrown);
    } catch (Exception _) {
      var _ = context.close();
    }
  }
}
