package org.tidewater.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * Writes frames to a connection whose handshake is done. Where its own thread carries it, they are
 * encrypted in the thread's {@link Scratch} and handed straight to the socket.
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
    var _ =
        channel.writeAndFlush(
            channel.alloc().heapBuffer().writeInt(greeting.length).writeBytes(greeting));
  }

  void write(byte kind, byte[] body) {
    write(kind, List.of(body));
  }

  void write(byte kind, List<byte[]> bodies) {
    if (direct) {
      try {
        writeDirectly(kind, bodies);
      } catch (IOException | ChannelException e) {
        channel.pipeline().fireExceptionCaught(e);
      }
      return;
    }
    int bytes = bodies.stream().mapToInt(body -> HEAD_BYTES + body.length).sum();
    ByteBuf frames = channel.alloc().heapBuffer(bytes);
    bodies.forEach(body -> frames.writeInt(1 + body.length).writeByte(kind).writeBytes(body));
    var _ = channel.writeAndFlush(frames);
  }

  private void writeDirectly(byte kind, List<byte[]> bodies) throws IOException {
    ByteBuffer record = scratch.unsealed.clear();
    scratch.sealed.clear();
    for (byte[] body : bodies) {
      if (record.remaining() < HEAD_BYTES) {
        seal(record);
      }
      record.putInt(1 + body.length).put(kind);
      for (int from = 0; from < body.length; ) {
        if (!record.hasRemaining()) {
          seal(record);
        }
        int count = Math.min(record.remaining(), body.length - from);
        record.put(body, from, count);
        from += count;
      }
    }
    seal(record);
    send(scratch.sealed);
  }

  private void seal(ByteBuffer record) throws IOException {
    if (scratch.sealed.position() >= Scratch.CALL_BYTES) {
      send(scratch.sealed);
    }
    for (record.flip(); record.hasRemaining(); ) {
      if (engine.wrap(record, scratch.sealed).bytesProduced() == 0) {
        throw new SSLException("the session has ended");
      }
    }
    record.clear();
  }

  /** Every write is flushed, so none waits above the TLS handler. A closed channel has no queue. */
  private void send(ByteBuffer sealed) throws IOException {
    ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
    int length = sealed.position();
    boolean isDrained = queue != null && queue.totalPendingWriteBytes() == 0;
    int sent = isDrained ? ((UnixChannel) channel).fd().write(sealed, 0, length) : 0;
    if (sent < length) {
      ByteBuf rest = channel.alloc().ioBuffer(length - sent);
      var _ = belowTls.writeAndFlush(rest.writeBytes(sealed.limit(length).position(sent)));
    }
    sealed.clear();
  }
}
