package org.tidewater.server.loop;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.tidewater.replica.port.Background;

/** Runs one loop's slow work, such as writing snapshots. */
public final class BackgroundThreads implements Background, AutoCloseable {
  /** Three, so that a long snapshot and a long copy do not hold up the log's next file. */
  private static final int THREADS = 3;

  private final Executor loop;
  private final ExecutorService threads;
  private final Consumer<Throwable> onFailure;

  public BackgroundThreads(String name, Executor loop, Consumer<Throwable> onFailure) {
    this.loop = loop;
    this.onFailure = onFailure;
    threads =
        Executors.newFixedThreadPool(THREADS, Thread.ofPlatform().daemon().name(name).factory());
  }

  @Override
  public void execute(Runnable work, Runnable completion) {
    threads.execute(
        guarded(() -> {
          work.run();
          if (!threads.isShutdown()) {
            loop.execute(guarded(completion));
          }
        }));
  }

  /** Waits for the work that has been handed over, and drops its completions. */
  @Override
  public void close() {
    threads.close();
  }

  /** Both executors would log an exception and carry on, leaving the host half updated. */
  private Runnable guarded(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        onFailure.accept(e);
      }
    };
  }
}
