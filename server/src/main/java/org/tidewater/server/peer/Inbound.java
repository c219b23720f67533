package org.tidewater.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.loop.Errors;
import tools.jackson.core.JacksonException;

/** The receiving end of one connection. It passes nothing on until it knows who is speaking. */
final class Inbound extends SimpleChannelInboundHandler<ByteBuf> {
  private final PeerNetwork network;

  private final BiConsumer<HostId, byte[]> receiver;
  private @Nullable HostId from;
  private boolean refused;
  private long nextReceiptMillis = Long.MIN_VALUE;

  Inbound(PeerNetwork network, BiConsumer<HostId, byte[]> receiver) {
    this.network = network;

    this.receiver = receiver;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) throws Exception {
    if (frame instanceof Framer.Part) {
      acknowledge(context);
    } else if (!(frame instanceof byte[] packet)) {
      super.channelRead(context, frame);
    } else if (!refused && from != null && network.isCurrent(from, context.channel())) {
      receiver.accept(from, packet);
      acknowledge(context);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (refused) {
      return;
    }
    if (from == null) {
      identify(context, Hello.decode(ByteBufUtil.getBytes(frame)));
    } else if (network.isCurrent(from, context.channel())) {
      int kind = frame.readByte();
      if (kind == FrameKind.PACKET) {
        receiver.accept(from, ByteBufUtil.getBytes(frame));
      } else if (kind == FrameKind.CARD) {
        takeCard(context, from, ByteBufUtil.getBytes(frame));
      } else {
        refuse(context, "an unknown kind of frame; is it another release?");
      }
    }
    acknowledge(context);
  }

  private void acknowledge(ChannelHandlerContext context) {
    if (!refused && network.nowMillis() >= nextReceiptMillis && context.channel().isWritable()) {
      nextReceiptMillis = network.nowMillis() + Receipts.GAP_MILLIS;
      var _ = context.writeAndFlush(context.alloc().buffer(1).writeByte(0));
    }
  }

  private void takeCard(ChannelHandlerContext context, HostId sender, byte[] json) {
    Card card = PublicFiles.readerFor(Card.class).readValue(json);
    String objection = card == null ? "an empty card" : network.take(sender, card);
    if (objection != null) {
      refuse(context, objection);
    }
  }

  private void identify(ChannelHandlerContext context, Hello hello) {
    String objection = network.objection(hello, context.channel());
    if (objection != null) {
      refuse(context, objection);
      return;
    }
    network.admit(hello, context.channel());
    from = hello.from();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    Errors.escalate(error);
    switch (error) {
      case MalformedException _ -> refuse(context, "unknown greeting; is it another release?");
      case JacksonException _ -> refuse(context, "an unreadable card; is it another release?");
      case DecoderException _ ->
          refuse(
              context,
              "its certificate is unknown, revoked or out of date, or a frame was too long");
      default -> {
        var _ = context.close();
      }
    }
  }

  private void refuse(ChannelHandlerContext context, String reason) {
    if (!refused) {
      refused = true;
      network.refused(context.channel(), reason);
    }
    var _ = context.close();
  }
}
