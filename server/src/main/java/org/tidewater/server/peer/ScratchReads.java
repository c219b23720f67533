package org.tidewater.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.tidewater.server.trust.NodeTls;

/**
 * The TLS of an accepted connection. It decrypts from and to the thread's {@link Scratch}, and
 * lends the result to the next handler as a {@link ByteBuffer}. The handshake and anything left
 * over go Netty's usual way.
 */
final class ScratchReads extends SslHandler {
  private static final int READS_A_WAKING = 16;

  private final Scratch scratch = Scratch.ofThisThread();
  private boolean wentUsualWay;

  private ScratchReads(SSLEngine engine) {
    super(engine, NodeTls.PEER_HANDSHAKES);
  }

  /** Call it on the channel's thread. */
  static ScratchReads of(Channel channel, SslContext context) {
    // Unlike newEngine's, a handler's engine opens many records in one call.
    ScratchReads handler = new ScratchReads(context.newHandler(channel.alloc()).engine());
    channel.config().setRecvByteBufAllocator(new Buffers(handler.scratch));
    return handler;
  }

  private static final class Buffers extends DefaultMaxMessagesRecvByteBufAllocator {
    private final Scratch scratch;

    Buffers(Scratch scratch) {
      super(READS_A_WAKING);
      this.scratch = scratch;
    }

    @Override
    public MaxMessageHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public int guess() {
          return Scratch.CALL_BYTES;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
          return scratch.receiver.clear().retain();
        }
      };
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void channelRead(ChannelHandlerContext context, Object read) throws Exception {
    if (read != scratch.receiver) {
      readUsualWay(context, read);
      return;
    }
    ByteBuffer sealed = scratch.received.clear().limit(scratch.receiver.writerIndex());
    scratch.receiver.release();
    if (handshakeFuture().isSuccess() && actualReadableBytes() == 0) {
      open(context, sealed);
    }
    if (sealed.hasRemaining()) {
      readUsualWay(context, context.alloc().ioBuffer(sealed.remaining()).writeBytes(sealed));
    }
  }

  private void readUsualWay(ChannelHandlerContext context, Object read) throws Exception {
    wentUsualWay = true;
    super.channelRead(context, read);
  }

  private void open(ChannelHandlerContext context, ByteBuffer sealed) {
    SSLEngineResult result;
    do {
      try {
        result = engine().unwrap(sealed, scratch.opened.clear());
      } catch (SSLException e) {
        throw new DecoderException(e);
      }
      if (result.bytesProduced() > 0) {
        context.fireChannelRead(scratch.opened.flip());
      }
    } while (sealed.hasRemaining() && result.bytesConsumed() > 0);
    if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
      sealed.position(sealed.limit());
      var _ = context.channel().close();
    }
  }

  /** Netty would take a read that it never saw for a fruitless one, and read on though paused. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (wentUsualWay) {
      wentUsualWay = false;
      super.channelReadComplete(context);
    }
  }
}
