package org.tidewater.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.port.Network;

/**
 * Cuts a connection into frames. It passes a packet on as a {@code byte[]}, and any other frame as
 * a buffer. A neighbour may have many connections that have not yet greeted, so the first frame
 * must be short.
 */
final class Framer extends ChannelInboundHandlerAdapter {
  private static final int MAX_HELLO_BYTES = 4 << 10;

  /** A longer frame gets its room as it arrives, so that a mere claim takes little. */
  private static final int FIRST_ROOM_BYTES = 256 << 10;

  /** Passed on after a read that ends inside a frame, which on a slow line may take seconds. */
  enum Part {
    OF_A_FRAME
  }

  private boolean greeted;
  private boolean failed;

  /** The length, and after the greeting the kind too. */
  private long head;

  private int headBytes;
  private byte @Nullable [] body;
  private int length;
  private int filled;

  /** Besides Netty's buffers it takes a lent {@link ByteBuffer}. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object read) {
    try {
      take(context, read instanceof ByteBuffer lent ? lent : ((ByteBuf) read).nioBuffer());
    } finally {
      ReferenceCountUtil.release(read);
    }
  }

  private void take(ChannelHandlerContext context, ByteBuffer in) {
    while (!failed && in.hasRemaining()) {
      if (body == null) {
        takeHead(in);
      }
      if (body != null) {
        takeBody(context, in, body);
      }
    }
    if (greeted && !failed && headBytes > 0) {
      context.fireChannelRead(Part.OF_A_FRAME);
    }
  }

  private void takeHead(ByteBuffer in) {
    int wanted = Integer.BYTES + (greeted ? 1 : 0);
    for (; headBytes < wanted && in.hasRemaining(); headBytes++) {
      head = head << Byte.SIZE | Byte.toUnsignedInt(in.get());
    }
    if (headBytes == wanted) {
      long claimed = greeted ? (head >> Byte.SIZE) - 1 : head;
      if (claimed < 0 || claimed > (greeted ? Network.MAX_PACKET_BYTES : MAX_HELLO_BYTES)) {
        failed = true;
        throw new CorruptedFrameException("no frame has that length");
      }
      length = (int) claimed;
      body = new byte[Math.min(length, FIRST_ROOM_BYTES)];
    }
  }

  private void takeBody(ChannelHandlerContext context, ByteBuffer in, byte[] soFar) {
    int count = Math.min(in.remaining(), length - filled);
    int end = filled + count;
    byte[] bytes = end <= soFar.length ? soFar : Arrays.copyOf(soFar, Math.min(length, 4 * end));
    in.get(bytes, filled, count);
    body = bytes;
    filled = end;
    if (filled == length) {
      Object frame = frameOf(bytes);
      greeted = true;
      head = 0;
      headBytes = 0;
      body = null;
      filled = 0;
      context.fireChannelRead(frame);
    }
  }

  private Object frameOf(byte[] bytes) {
    if (!greeted) {
      return Unpooled.wrappedBuffer(bytes);
    }
    byte kind = (byte) head;
    return kind == FrameKind.PACKET ? bytes : Unpooled.copiedBuffer(new byte[] {kind}, bytes);
  }
}
