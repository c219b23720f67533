package org.tidewater.server.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class EarsTest {
  private final BlockingQueue<Byte> heard = new LinkedBlockingQueue<>();

  @Test
  void onlyAHeededConnectionEndsANap() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());
        EventLoop loop = new EventLoop("napping", new SystemClock(), _ -> {})) {
      assumeTrue(loop.canHeed());
      Channel heeded = dial(loop, server);
      try (Socket urgent = server.accept()) {
        var _ = dial(loop, server);
        try (Socket other = server.accept()) {
          CountDownLatch napping = new CountDownLatch(1);
          loop.heed(ears -> {
            ears.add(heeded);
            napping.countDown();
          });
          loop.drive(() -> Long.MAX_VALUE, () -> napping.getCount() * (loop.nowMillis() + 60_000));
          assertThat(napping.await(30, SECONDS)).isTrue();

          other.getOutputStream().write(1);
          assertThat(heard.poll(200, MILLISECONDS)).isNull();
          urgent.getOutputStream().write(2);

          assertThat(new Byte[] {heard.poll(30, SECONDS), heard.poll(30, SECONDS)})
              .containsExactlyInAnyOrder((byte) 1, (byte) 2);
        }
      }
    }
  }

  private Channel dial(EventLoop loop, ServerSocket server) throws InterruptedException {
    return loop.dialler(channel -> channel.pipeline().addLast(new Listener()))
        .connect(server.getLocalSocketAddress())
        .sync()
        .channel();
  }

  private final class Listener extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      heard.add(bytes.readByte());
    }
  }
}
