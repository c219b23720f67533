package org.tidewater.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.tidewater.server.loop.EventLoop;
import org.tidewater.server.loop.SystemClock;

class OnLoopTest {
  private final List<String> heard = new CopyOnWriteArrayList<>();

  @Test
  void aFrameThatComesAfterTheLoopHasClosedIsGivenBack() {
    EventLoop closed = EventLoop.withSocketThread("test", new SystemClock(), _ -> {});
    closed.close();
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.pipeline().addLast(OnLoop.of(closed, channel, new ChannelInboundHandlerAdapter()));
    ByteBuf frame = Unpooled.wrappedBuffer(new byte[1]);

    channel.writeInbound(frame);

    assertThat(frame.refCnt()).isZero();
  }

  @Test
  void aBusyLoopStopsTheReadingAndThenHearsEverythingInOrder() {
    try (EventLoop loop = new EventLoop("host", new SystemClock(), _ -> heard.add("failed"))) {
      EmbeddedChannel channel = new EmbeddedChannel();
      channel.pipeline().addLast(OnLoop.of(loop, channel, new Recorder()));
      Semaphore busy = new Semaphore(0);
      loop.post(busy::acquireUninterruptibly);

      channel.writeInbound(bytes(3 << 20), bytes(0));
      boolean readsEarly = channel.config().isAutoRead();
      channel.writeInbound(bytes(1 << 20));
      boolean readsLater = channel.config().isAutoRead();
      busy.release();
      loop.executor().submit(() -> {}).syncUninterruptibly();
      channel.runPendingTasks();

      assertThat(List.of(readsEarly, readsLater, channel.config().isAutoRead()))
          .containsExactly(true, false, true);
      assertThat(heard).containsExactly("3145728 on host", "empty", "1048576 on host");
    }
  }

  private static ByteBuf bytes(int count) {
    return Unpooled.wrappedBuffer(new byte[count]);
  }

  private final class Recorder extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      if (!frame.isReadable()) {
        throw new IllegalArgumentException("empty");
      }
      heard.add(frame.readableBytes() + " on " + Thread.currentThread().getName());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      heard.add(error.getMessage());
    }
  }
}
