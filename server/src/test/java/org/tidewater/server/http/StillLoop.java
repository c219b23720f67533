package org.tidewater.server.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Ticker;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** An event loop with real sockets, whose time passes only when a test says. */
final class StillLoop extends SingleThreadIoEventLoop {
  /** The sockets are read between steps, so this is also how long a packet takes. */
  private static final long STEP_NANOS = 100_000;

  private static final class Clock implements Ticker {
    final AtomicLong nanos = new AtomicLong();

    @Override
    public long initialNanoTime() {
      return 0;
    }

    @Override
    public long nanoTime() {
      return nanos.get();
    }

    @Override
    public void sleep(long delay, TimeUnit unit) {
      throw new UnsupportedOperationException("nothing sleeps on an event loop");
    }
  }

  private final Clock clock;

  StillLoop() {
    // The superclass reads it.
    clock = new Clock();
    super(null, new DefaultThreadFactory("still", true), NioIoHandler.newFactory());
  }

  @Override
  public Ticker ticker() {
    return clock;
  }

  /** A shutdown waits until some time has passed with no task. */
  @Override
  protected boolean confirmShutdown() {
    if (isShuttingDown()) {
      clock.nanos.addAndGet(STEP_NANOS);
    }
    return super.confirmShutdown();
  }

  /** Lets time pass until the future is done or the limit is reached, and returns the future. */
  <T> CompletableFuture<T> within(Duration limit, CompletableFuture<T> future) {
    CompletableFuture<Void> stopped = new CompletableFuture<>();
    execute(() -> step(clock.nanoTime() + limit.toNanos(), future, stopped));
    stopped.join();
    return future;
  }

  void pass(Duration time) {
    var _ = within(time, new CompletableFuture<>());
  }

  private void step(long endNanos, CompletableFuture<?> awaited, CompletableFuture<Void> stopped) {
    if (awaited.isDone() || clock.nanos.addAndGet(STEP_NANOS) >= endNanos) {
      stopped.complete(null);
    } else {
      var _ = schedule(() -> step(endNanos, awaited, stopped), 0, NANOSECONDS);
    }
  }
}
