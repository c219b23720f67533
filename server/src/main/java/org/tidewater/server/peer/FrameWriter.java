package org.tidewater.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * Writes frames to a connection whose handshake is done. A short one with nothing queued ahead of
 * it is encrypted in the thread's {@link Scratch} and handed straight to the socket.
 */
final class FrameWriter {
  private static final int HEAD_BYTES = Integer.BYTES + 1;

  private final Channel channel;
  private final ChannelHandlerContext belowTls;
  private final SSLEngine engine;
  private final Scratch scratch = Scratch.ofThisThread();

  private boolean direct;

  /** Make it on the thread that will use it, from the context of the TLS handler. */
  FrameWriter(ChannelHandlerContext tls) {
    this.channel = tls.channel();
    this.belowTls = tls;
    this.engine = ((SslHandler) tls.handler()).engine();
  }

  /** The peer has answered the greeting, so nothing of the handshake is left to overtake. */
  void accepted() {
    // Only the thread that carries a connection may use its socket.
    direct = channel instanceof UnixChannel && channel.eventLoop().inEventLoop();
  }

  Channel channel() {
    return channel;
  }

  void greet(Hello hello) {
    byte[] greeting = hello.encode();
    var _ = channel.writeAndFlush(frame(greeting.length).writeBytes(greeting));
  }

  void write(byte kind, byte[] body) {
    if (direct && HEAD_BYTES + body.length <= Scratch.SHORT_BYTES && isDrained()) {
      try {
        send(scratch.unsealed.clear().putInt(1 + body.length).put(kind).put(body).flip());
      } catch (IOException e) {
        channel.pipeline().fireExceptionCaught(e);
      }
    } else {
      var _ = channel.writeAndFlush(frame(1 + body.length).writeByte(kind).writeBytes(body));
    }
  }

  /** Every write is flushed, so none waits above the TLS handler. A closed channel has no queue. */
  private boolean isDrained() {
    ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
    return queue != null && queue.totalPendingWriteBytes() == 0;
  }

  private void send(ByteBuffer frame) throws IOException {
    ByteBuffer sealed = scratch.sealed.clear();
    while (frame.hasRemaining()) {
      if (engine.wrap(frame, sealed).bytesProduced() == 0) {
        throw new SSLException("the session has ended");
      }
    }
    int length = sealed.position();
    int sent = ((UnixChannel) channel).fd().write(sealed, 0, length);
    if (sent < length) {
      ByteBuf rest = channel.alloc().ioBuffer(length - sent);
      var _ = belowTls.writeAndFlush(rest.writeBytes(sealed.limit(length).position(sent)));
    }
  }

  private ByteBuf frame(int length) {
    return channel.alloc().directBuffer(Integer.BYTES + length).writeInt(length);
  }
}
