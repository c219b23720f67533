package org.tidewater.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.api.json.Json;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.JoinRequest;
import org.tidewater.ledger.command.Command;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.Address;
import org.tidewater.server.loop.Errors;
import org.tidewater.server.loop.EventLoop;
import org.tidewater.server.trust.NodeTls;
import org.tidewater.server.trust.Passes;

/**
 * The connection to one peer. It dials at once when there is something to send, and otherwise at
 * leisure. It drops packets rather than hold more than a fixed amount for a peer that is slow,
 * paused or gone.
 */
final class Outbound {
  private static final Logger LOG = LoggerFactory.getLogger(Outbound.class);

  private static final int MAX_UNSENT_BYTES = 16 << 20;
  private static final int MAX_WAITING_BYTES = 256 << 10;
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
  private static final long REDIAL_MILLIS = 1_000;

  /** Hundreds of hosts may dial one hub, which takes milliseconds over each handshake. */
  private static final long LEISURE_MILLIS = 10_000;

  private static final long FIRST_BACKOFF_MILLIS = 50;
  private static final long LONGEST_BACKOFF_MILLIS = 500;

  /** This host's dealings with the other, apart from packets. */
  interface Peer {
    /** Returns why the connection must be closed, if it must. */
    @Nullable String take(byte[] card);

    /** What it must know before any packet, in case it is to lead a restored ledger. */
    Stream<JoinRequest> admissions();

    Passes passes();

    /** Counts it among those that have never been reached. Returns the least wait to dial again. */
    long noteAbsent();

    void notePresent();

    /** Nothing listens at its address. */
    void noteRefusal();

    /** Whether it has hung up, and only a call can tell whether it lives. */
    boolean isMissed();

    Map<LedgerName, Command.Stop> stops();
  }

  private final Hello hello;
  private final Peer peer;
  private final Supplier<Address> address;
  private final EventLoop loop;
  private final NodeTls tls;

  /** Packets for the connection that is being made. They go if it fails. */
  private final Queue<byte[]> waiting = new ArrayDeque<>();

  private int waitingBytes;
  private Set<Card> cards = Set.of();
  private @Nullable FrameWriter up;
  private @Nullable Future<?> backoff;
  private boolean dialling;
  private boolean redialling;
  private Receipts receipts = new Receipts();
  private long backoffMillis;
  private boolean reportedDown;
  private boolean everSeen;

  Outbound(Hello hello, Supplier<Address> address, Peer peer, EventLoop loop, NodeTls tls) {
    this.hello = hello;
    this.address = address;
    this.peer = peer;
    this.loop = loop;
    this.tls = tls;
  }

  void send(List<byte[]> packets) {
    if (up != null && receipts.isOverdue(loop.nowMillis())) {
      hangUp(up.channel());
    }
    if (up != null) {
      receipts.sent(loop.nowMillis());
      if (up.channel().isWritable()) {
        up.write(FrameKind.PACKET, packets);
      }
      return;
    }
    for (byte[] packet : packets) {
      if (waitingBytes < MAX_WAITING_BYTES) {
        waiting.add(packet);
        waitingBytes += packet.length;
      }
    }
    open();
  }

  /** Dials, unless it is connected or already on its way. */
  void open() {
    if (!dialling) {
      dialling = true;
      backoff = loop.executor().schedule(this::dial, backoffMillis, TimeUnit.MILLISECONDS);
    }
  }

  /** Dials within a few seconds, unless it is connected by then. */
  void openAtLeisure() {
    if (!redialling && !loop.executor().isShuttingDown()) {
      redialling = true;
      // A peer that is down may come back without its cards or our admission, and with no reason to
      // dial us.
      long waitMillis =
          cards.isEmpty() && peer.passes().heldFor(hello.to()).isEmpty()
              ? ThreadLocalRandom.current().nextLong(REDIAL_MILLIS, LEISURE_MILLIS)
              : REDIAL_MILLIS;
      var _ = loop.executor().schedule(this::redial, waitMillis, TimeUnit.MILLISECONDS);
    }
  }

  /** Sends these cards ahead of any later packet, on this connection and on each that follows. */
  void show(Set<Card> current) {
    for (Card card : current) {
      if (up != null && !cards.contains(card)) {
        receipts.sent(loop.nowMillis());
        write(up, card);
      }
    }
    cards = current;
    open();
  }

  Set<Card> cards() {
    return cards;
  }

  /** Hangs up if the other end no longer speaks for the peer. */
  void review() {
    if (up != null && !tls.speaksFor(up.channel(), hello.to())) {
      hangUp(up.channel());
    }
  }

  private void hangUp(Channel channel) {
    up = null;
    var _ = channel.close();
  }

  boolean isUp() {
    return up != null && receipts.isAccepted() && !receipts.isOverdue(loop.nowMillis());
  }

  boolean isLatelyProved() {
    return isUp() && !receipts.isStale(loop.nowMillis());
  }

  /** The peer has just dialled us, so there is no reason to wait before dialling it. */
  void peerIsBack() {
    notePresent();
    backoffMillis = 0;
    if (backoff != null && backoff.cancel(false)) {
      dial();
    }
  }

  private void dial() {
    backoff = null;
    Address target = address.get();
    // Looking a name up can block for seconds, which the loop must not.
    Thread.startVirtualThread(() -> {
      InetSocketAddress resolved = target.resolve();
      if (!loop.executor().isShuttingDown()) {
        loop.executor().execute(() -> connect(resolved));
      }
    });
  }

  private void connect(InetSocketAddress resolved) {
    if (resolved.isUnresolved()) {
      down("its name is not known");
      return;
    }
    ChannelFuture connecting =
        loop.socketLoop()
            .dialler(channel ->
                channel
                    .pipeline()
                    .addLast(tls.dialling().newHandler(channel.alloc(), NodeTls.OWN_HANDSHAKES))
                    .addLast(new Returns())
                    .addLast(OnLoop.of(loop, channel, new Connection(resolved))))
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .option(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(MAX_UNSENT_BYTES / 2, MAX_UNSENT_BYTES))
            .connect(resolved);
    var _ =
        connecting.addListener(_ -> {
          if (!connecting.isSuccess()) {
            loop.post(() -> unanswered(connecting.cause()));
          }
        });
  }

  private void unanswered(Throwable cause) {
    // A timeout has the same type. Only the text tells them apart.
    if (cause instanceof ConnectException && cause.toString().contains("Connection refused")) {
      peer.noteRefusal();
    }
    down("no connection");
  }

  private void established(FrameWriter writer) {
    NodeTls.closeAtExpiry(writer.channel());
    up = writer;
    receipts = new Receipts();
    receipts.sent(loop.nowMillis());
    writer.greet(hello);
    cards.forEach(card -> write(writer, card));
    if (!peer.stops().isEmpty()) {
      writer.write(FrameKind.STOPS, Stops.encode(peer.stops()));
    }
    peer.admissions()
        .forEach(each -> writer.write(FrameKind.ADMISSION, Json.MAPPER.writeValueAsBytes(each)));
    peer.passes().issuedTo(hello.to()).forEach(pass -> writer.write(FrameKind.PASS, pass));
    for (byte[] packet = waiting.poll(); packet != null; packet = waiting.poll()) {
      writer.write(FrameKind.PACKET, packet);
    }
    waitingBytes = 0;
  }

  private void down(String reason) {
    if (!reportedDown && !loop.executor().isShuttingDown()) {
      reportedDown = true;
      LOG.info("cannot reach {} at {}: {}", hello.to(), address.get(), reason);
    }
    up = null;
    dialling = false;
    waiting.clear();
    waitingBytes = 0;
    backoffMillis = Math.clamp(2 * backoffMillis, FIRST_BACKOFF_MILLIS, LONGEST_BACKOFF_MILLIS);
    if (!everSeen) {
      backoffMillis = Math.max(backoffMillis, peer.noteAbsent());
    }
    if (peer.isMissed() && !loop.executor().isShuttingDown()) {
      open();
    }
    openAtLeisure();
  }

  private void notePresent() {
    everSeen = true;
    peer.notePresent();
  }

  private void redial() {
    redialling = false;
    open();
  }

  private static void write(FrameWriter writer, Card card) {
    writer.write(FrameKind.CARD, Json.MAPPER.writeValueAsBytes(card));
  }

  private final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    private final InetSocketAddress dialled;
    private String failure = "it closed the connection";
    private boolean accepted;

    Connection(InetSocketAddress dialled) {
      this.dialled = dialled;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake) {
        ChannelHandlerContext below = context.pipeline().context(SslHandler.class);
        if (handshake.isSuccess()
            && below != null
            && tls.speaksFor(context.channel(), hello.to())) {
          established(new FrameWriter(below));
        } else {
          failure = "no TLS handshake with a current certificate of its operator";
          var _ = context.close();
        }
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf card) {
      if (!card.isReadable()) {
        takeReceipt(context);
      } else if (up != null && up.channel().equals(context.channel())) {
        String objection = peer.take(ByteBufUtil.getBytes(card));
        if (objection != null) {
          failure = objection;
          hangUp(context.channel());
        }
      }
    }

    /** It shows that the peer has accepted us. */
    private void takeReceipt(ChannelHandlerContext context) {
      accepted = true;
      notePresent();
      receipts.received(loop.nowMillis());
      if (up != null && up.channel().equals(context.channel())) {
        up.accepted();
      }
      backoffMillis = 0;
      if (reportedDown) {
        reportedDown = false;
        LOG.info("reached {}", hello.to());
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      Errors.escalate(error);
      failure = error.toString();
      var _ = context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (!accepted && !loop.executor().isShuttingDown()) {
        peer.passes().heldFor(hello.to()).forEach(pass -> PassSlot.show(pass, dialled, loop));
      }
      down(failure);
    }
  }
}
