package org.tidewater.server.loop;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Behind;
import org.tidewater.replica.port.Background;

/** Runs one loop's slow work, such as writing snapshots. */
public final class BackgroundThreads implements Background, AutoCloseable {
  /** Three, so that a long snapshot and a long copy do not hold up the log's next file. */
  private static final int THREADS = 3;

  /** A shorter entry is prepared sooner than another thread could be woken. */
  private static final int LEAST_BYTES_AHEAD = 4 << 10;

  private final Executor loop;
  private final ExecutorService threads;
  private final ExecutorService urgent;
  private final ExecutorService apart;
  private final ExecutorService ahead;
  private final @Nullable ExecutorService postings;
  private final boolean hasSpareCore;
  private final Consumer<Throwable> onFailure;

  /**
   * With a core to spare, it also prepares entries ahead of the loop, and writes postings behind.
   */
  public BackgroundThreads(
      String name, Executor loop, boolean hasSpareCore, Consumer<Throwable> onFailure) {
    this.hasSpareCore = hasSpareCore;
    ahead =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("ahead-" + name).factory());
    this.loop = loop;
    postings =
        hasSpareCore
            ? Executors.newSingleThreadExecutor(
                Thread.ofPlatform().daemon().name(name + "-postings").factory())
            : null;
    this.onFailure = onFailure;
    threads =
        Executors.newFixedThreadPool(THREADS, Thread.ofPlatform().daemon().name(name).factory());
    apart =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name(name + "-store").factory());
    urgent =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name(name + "-log").factory());
  }

  @Override
  public void execute(Runnable work, Runnable completion) {
    execute(threads, work, completion);
  }

  @Override
  public void executeApart(Runnable work, Runnable completion) {
    execute(apart, work, completion);
  }

  private void execute(Executor on, Runnable work, Runnable completion) {
    on.execute(
        guarded(() -> {
          work.run();
          onLoop(guarded(completion));
        }));
  }

  @Override
  public Job beginAtOnce(Runnable work) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    urgent.execute(
        guarded(() -> {
          work.run();
          done.complete(null);
          onLoop(() -> {});
        }));
    return new Job() {
      @Override
      public boolean isDone() {
        return done.isDone();
      }

      @Override
      public void await() {
        done.join();
      }
    };
  }

  @Override
  public int leastBytesAhead() {
    return hasSpareCore ? LEAST_BYTES_AHEAD : NO_SPARE_CORE;
  }

  @Override
  public Job beginAhead(Runnable work) {
    FutureTask<?> task = new FutureTask<>(work, null);
    ahead.execute(task);
    return new Job() {
      @Override
      public boolean isDone() {
        return task.isDone();
      }

      @Override
      public void await() {
        task.run(); // It does nothing if the other thread has begun.
        try {
          task.get();
        } catch (ExecutionException e) {
          Errors.escalate(requireNonNull(e.getCause()));
          throw new IllegalStateException("work that was begun ahead has failed", e.getCause());
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new IllegalStateException("a loop was interrupted", e);
        }
      }
    };
  }

  @Override
  public @Nullable Behind newBehind() {
    return postings == null ? null : new ThreadBehind(postings, onFailure);
  }

  private void onLoop(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      // The loop closes first, and then wants no completions.
    }
  }

  /** Waits for the work that has been handed over, and drops its completions. */
  @Override
  public void close() {
    apart.shutdown(); // A store that is out must not hold up a stop or a switch.
    ahead.shutdown();
    urgent.close();
    if (postings != null) {
      postings.close();
    }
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
