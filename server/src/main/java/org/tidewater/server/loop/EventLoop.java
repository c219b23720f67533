package org.tidewater.server.loop;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.port.Clock;
import org.tidewater.server.config.Address;

/**
 * One thread that takes all the input that is ready, then runs one turn, and repeats. The busier it
 * is, the more each turn's one sync covers.
 */
public final class EventLoop implements AutoCloseable {
  private static final boolean EPOLL = Epoll.isAvailable();
  private static final long DO_NOT_WAIT = -1;
  private static final long LONGEST_WAIT_MILLIS = 10_000;

  /** The kernel keeps an idle connection open through firewalls, and finds out if it is dead. */
  private static final int KEEP_ALIVE_SECONDS = 5;

  private static final int KEEP_ALIVE_TRIES = 3;

  /** Another thread can post tasks without end, and the turn must still come. */
  private static final long TASKS_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Clock clock;
  private final EventLoop socketLoop;
  private final Thread thread;
  private final ManualIoEventLoop netty;
  private LongSupplier turn = () -> Long.MAX_VALUE;
  private LongSupplier napUntil = () -> 0;
  private LongConsumer sleep =
      millis -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));

  /** Starts the thread. An exception that ends it goes to {@code onFailure}. */
  public EventLoop(String name, Clock clock, Consumer<Throwable> onFailure) {
    this(name, clock, onFailure, null);
  }

  /** The same, with a second thread as its {@link #socketLoop}. */
  public static EventLoop withSocketThread(
      String name, Clock clock, Consumer<Throwable> onFailure) {
    return new EventLoop(
        name, clock, onFailure, new EventLoop("sockets-" + name, clock, onFailure));
  }

  private EventLoop(
      String name, Clock clock, Consumer<Throwable> onFailure, @Nullable EventLoop socketLoop) {
    this.clock = clock;
    this.socketLoop = socketLoop == null ? this : socketLoop;
    thread = new FastThreadLocalThread(this::run, name);
    thread.setUncaughtExceptionHandler((_, error) -> onFailure.accept(error));
    netty =
        new ManualIoEventLoop(
            thread, EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory()) {
          // What a timer throws goes to its future, which nobody reads.
          @Override
          public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
            return super.schedule(Errors.escalating(task), delay, unit);
          }
        };
    thread.start();
  }

  /**
   * Sets what runs after each round of input.
   *
   * @param turn returns the monotonic time when it is next due
   * @param napUntil gives the time until which input is not worth waking for
   */
  public void drive(LongSupplier turn, LongSupplier napUntil) {
    netty.execute(() -> {
      this.turn = turn;
      this.napUntil = napUntil;
    });
  }

  /** Whether it can nap and yet hear some connections. */
  public boolean canHeed() {
    return EPOLL && socketLoop == this;
  }

  /** Only if it {@link #canHeed}. Before each nap, {@code chooser} says whose input ends it. */
  public void heed(Consumer<Ears> chooser) {
    netty.execute(() -> {
      Ears ears = new Ears();
      sleep =
          millis -> {
            chooser.accept(ears);
            ears.sleep(Math.toIntExact(millis));
          };
    });
  }

  public long nowMillis() {
    return clock.monotonicMillis();
  }

  public EventExecutor executor() {
    return netty;
  }

  /** The loop that carries its peers' connections, which is itself unless it has a second. */
  public EventLoop socketLoop() {
    return socketLoop;
  }

  /** Runs a task on this loop: at once if that is the caller, and never once it has closed. */
  public void post(Runnable task) {
    if (netty.inEventLoop()) {
      task.run();
      return;
    }
    try {
      netty.execute(task);
    } catch (RejectedExecutionException _) {
      // Its socket thread closes after it, and nobody is left to hear of that.
    }
  }

  /** Listens until the loop closes. It blocks, so call it from another thread. */
  public void listen(Address address, Consumer<Channel> onAccept) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(netty)
            .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.ALLOCATOR, SocketBuffers.OF_PEERS)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(initializer(onAccept))
            .bind(address.resolve())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + " (" + bound.cause().getMessage() + ")", bound.cause());
    }
  }

  /** For connections that live on this loop. */
  public Bootstrap dialler(Consumer<Channel> onCreate) {
    return new Bootstrap()
        .group(netty)
        .channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.ALLOCATOR, SocketBuffers.OF_PEERS)
        .option(ChannelOption.TCP_NODELAY, true)
        .option(ChannelOption.SO_KEEPALIVE, true)
        .option(
            EPOLL
                ? EpollChannelOption.TCP_KEEPIDLE
                : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
            KEEP_ALIVE_SECONDS)
        .option(
            EPOLL
                ? EpollChannelOption.TCP_KEEPINTVL
                : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
            1)
        .option(
            EPOLL
                ? EpollChannelOption.TCP_KEEPCNT
                : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT),
            KEEP_ALIVE_TRIES)
        .handler(initializer(onCreate));
  }

  /** Closes every connection, and waits for the thread to end. */
  @Override
  public void close() {
    netty.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    if (socketLoop != this) {
      socketLoop.close();
    }
  }

  private void run() {
    long dueMillis = 0;
    while (!netty.isTerminated()) {
      long napMillis = Math.min(napUntil.getAsLong(), dueMillis) - clock.monotonicMillis();
      if (napMillis > 0) {
        nap(napMillis);
      } else {
        awaitInput(Math.min(dueMillis - clock.monotonicMillis(), LONGEST_WAIT_MILLIS));
      }
      dueMillis = netty.isShuttingDown() ? 0 : turn.getAsLong();
    }
  }

  private void awaitInput(long waitMillis) {
    int taken = take(waitMillis <= 0 ? DO_NOT_WAIT : TimeUnit.MILLISECONDS.toNanos(waitMillis));
    // Followers' replies tend to land while that input is handled, and would just miss the turn.
    if (taken > 0) {
      take(DO_NOT_WAIT);
    }
  }

  /** The turn may have left replies to flush, so it sleeps only once there is nothing to do. */
  private void nap(long millis) {
    if (take(DO_NOT_WAIT) == 0) {
      sleep.accept(millis);
      take(DO_NOT_WAIT);
    }
  }

  private int take(long waitNanos) {
    return netty.run(waitNanos, TASKS_NANOS);
  }

  private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }
}
