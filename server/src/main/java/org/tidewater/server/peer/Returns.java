package org.tidewater.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import org.tidewater.api.json.Json;
import org.tidewater.api.operator.Card;
import org.tidewater.replica.port.Network;

/**
 * What goes back to the host that dialled: receipts, and cards, in case no connection can be made
 * the other way. A card is passed on as a buffer of JSON, and a receipt as an empty one.
 */
final class Returns extends ByteToMessageDecoder {
  private static final byte RECEIPT = 0;
  private static final int HEAD_BYTES = 1 + Integer.BYTES;

  static void sendReceipt(Channel channel) {
    var _ = channel.writeAndFlush(channel.alloc().buffer(1).writeByte(RECEIPT));
  }

  static void send(Channel channel, Card card) {
    byte[] json = Json.MAPPER.writeValueAsBytes(card);
    ByteBuf frame = channel.alloc().buffer(HEAD_BYTES + json.length);
    var _ =
        channel.writeAndFlush(
            frame.writeByte(FrameKind.CARD).writeInt(json.length).writeBytes(json));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    byte kind = in.getByte(in.readerIndex());
    if (kind == RECEIPT) {
      out.add(in.skipBytes(1).readRetainedSlice(0));
    } else if (in.isReadable(HEAD_BYTES)) {
      int length = in.getInt(in.readerIndex() + 1);
      if (kind != FrameKind.CARD || length <= 0 || length > Network.MAX_PACKET_BYTES) {
        in.skipBytes(in.readableBytes());
        throw new CorruptedFrameException("neither a receipt nor a card");
      }
      if (in.isReadable(HEAD_BYTES + length)) {
        out.add(in.skipBytes(HEAD_BYTES).readRetainedSlice(length));
      }
    }
  }
}
