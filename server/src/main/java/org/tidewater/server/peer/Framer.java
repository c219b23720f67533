package org.tidewater.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.port.Network;

/**
 * Cuts a connection into frames. Netty gathers each one whole, and a neighbour may have many
 * connections that have not yet greeted, so the first frame must be short.
 */
final class Framer extends LengthFieldBasedFrameDecoder {
  private static final int MAX_HELLO_BYTES = 4 << 10;

  /** Passed on after a read that ends inside a frame, which on a slow line may take seconds. */
  enum Part {
    OF_A_FRAME
  }

  private boolean greeted;

  Framer() {
    super(Integer.BYTES + 1 + Network.MAX_PACKET_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
  }

  /**
   * Besides Netty's buffers it takes a lent {@link ByteBuffer}, and passes each whole packet at the
   * start of that on as a {@code byte[]}.
   */
  @Override
  public void channelRead(ChannelHandlerContext context, Object read) throws Exception {
    if (!(read instanceof ByteBuffer lent)) {
      super.channelRead(context, read);
      return;
    }
    while (greeted && actualReadableBytes() == 0 && startsWithPacket(lent)) {
      byte[] packet = new byte[lent.getInt() - 1];
      lent.position(lent.position() + 1).get(packet);
      context.fireChannelRead(packet);
    }
    if (lent.hasRemaining()) {
      super.channelRead(context, context.alloc().ioBuffer(lent.remaining()).writeBytes(lent));
    }
  }

  private static boolean startsWithPacket(ByteBuffer in) {
    if (in.remaining() <= Integer.BYTES) {
      return false;
    }
    int length = in.getInt(in.position());
    return length > 0
        && length <= in.remaining() - Integer.BYTES
        && in.get(in.position() + Integer.BYTES) == FrameKind.PACKET;
  }

  @Override
  protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
    if (!greeted
        && in.isReadable(Integer.BYTES)
        && in.getUnsignedInt(in.readerIndex()) > MAX_HELLO_BYTES) {
      in.skipBytes(in.readableBytes());
      throw new TooLongFrameException("a greeting is short");
    }
    Object frame = super.decode(context, in);
    greeted |= frame != null;
    if (frame == null && greeted) {
      context.fireChannelRead(Part.OF_A_FRAME);
    }
    return frame;
  }
}
