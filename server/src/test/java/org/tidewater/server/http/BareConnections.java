package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Drives the connections that {@link ApiRig#connect} gives. */
final class BareConnections {
  private BareConnections() {}

  static String head(String request, String token, String... fields) {
    StringBuilder head = new StringBuilder(request.replace(" ", " /v1/ledgers/csd/"));
    head.append(" HTTP/1.1\r\nAuthorization: Bearer ").append(token).append("\r\n");
    Stream.of(fields).forEach(field -> head.append(field).append("\r\n"));
    return head + "\r\n";
  }

  static void send(EmbeddedChannel channel, String text) {
    channel.writeInbound(Unpooled.copiedBuffer(text, UTF_8));
  }

  static void pass(EmbeddedChannel channel, int seconds) {
    channel.advanceTimeBy(seconds, TimeUnit.SECONDS);
    channel.runPendingTasks();
  }

  /** Until the handler is removed, the client takes nothing. */
  static ChannelOutboundHandlerAdapter stall(EmbeddedChannel channel) {
    ChannelOutboundHandlerAdapter stall =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void flush(ChannelHandlerContext context) {}
        };
    channel.pipeline().addFirst(stall);
    return stall;
  }

  static String replies(EmbeddedChannel channel) {
    if (channel.isOpen()) {
      channel.flushOutbound().runPendingTasks();
    }
    StringBuilder text = new StringBuilder();
    for (ByteBuf piece = channel.readOutbound(); piece != null; piece = channel.readOutbound()) {
      text.append(piece.toString(UTF_8));
      piece.release();
    }
    return text.toString();
  }
}
