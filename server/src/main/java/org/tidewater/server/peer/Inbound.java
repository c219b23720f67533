package org.tidewater.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.loop.Errors;
import tools.jackson.core.JacksonException;

/** The receiving end of one connection. It passes nothing on until it knows who is speaking. */
final class Inbound extends SimpleChannelInboundHandler<ByteBuf> {
  /** For the cards that follow a greeting. */
  private static final long CARDS_MILLIS = 500;

  private final PeerNetwork network;

  private final BiConsumer<HostId, byte[]> receiver;
  private @Nullable HostId from;
  private boolean refused;

  /** A peer with other settings. Its cards and Stops count, and nothing else does. */
  private @Nullable HostId estranged;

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
      if (estranged != null) {
        takeFromEstranged(context, estranged, frame);
      }
      return;
    }
    if (from == null) {
      identify(context, Hello.decode(ByteBufUtil.getBytes(frame)));
    } else if (network.isCurrent(from, context.channel())) {
      int kind = frame.readByte();
      if (kind == FrameKind.PACKET) {
        receiver.accept(from, ByteBufUtil.getBytes(frame));
      } else if (kind == FrameKind.CARD) {
        refuseIf(context, network.take(from, ByteBufUtil.getBytes(frame)));
      } else if (kind == FrameKind.PASS) {
        network.keepPass(from, ByteBufUtil.getBytes(frame));
      } else if (kind == FrameKind.ADMISSION) {
        refuseIf(context, network.takeAdmission(from, ByteBufUtil.getBytes(frame)));
      } else if (kind != FrameKind.STOPS) {
        refuse(context, "an unknown kind of frame; is it another release?");
      }
    }
    acknowledge(context);
  }

  private void takeFromEstranged(ChannelHandlerContext context, HostId peer, ByteBuf frame) {
    int kind = frame.readByte();
    if (kind == FrameKind.CARD) {
      refuseIf(context, network.take(peer, ByteBufUtil.getBytes(frame)));
    } else if (kind == FrameKind.STOPS) {
      network.takeStops(peer, ByteBufUtil.getBytes(frame));
    }
  }

  private void acknowledge(ChannelHandlerContext context) {
    if (!refused && network.nowMillis() >= nextReceiptMillis && context.channel().isWritable()) {
      nextReceiptMillis = network.nowMillis() + Receipts.GAP_MILLIS;
      Returns.sendReceipt(context.channel());
    }
  }

  private void refuseIf(ChannelHandlerContext context, @Nullable String objection) {
    if (objection != null) {
      refuse(context, objection);
    }
  }

  private void identify(ChannelHandlerContext context, Hello hello) {
    if (!network.isProved(hello, context.channel())) {
      // The names stay out of the log: they are a stranger's text, and may be a non-neighbour's.
      refuse(context, "its certificate may not connect those two hosts");
    } else if (network.agreesWith(hello)) {
      network.admit(hello, context.channel());
      from = hello.from();
    } else {
      refused = true;
      estranged = hello.from();
      network.refused(
          context.channel(),
          estranged
              + " runs another release, or is configured with another ladder, other limits, other ledgers or another ledger key; make them agree");
      Runnable close =
          () -> {
            var _ = context.close();
          };
      var _ = context.executor().schedule(close, CARDS_MILLIS, MILLISECONDS);
    }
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
    estranged = null;
    var _ = context.close();
  }
}
