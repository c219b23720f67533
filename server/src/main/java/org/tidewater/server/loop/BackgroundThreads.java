package org.tidewater.server.loop;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Behind;
import org.tidewater.replica.port.Background;

/** Runs one loop's slow work, such as writing snapshots. */
public final class BackgroundThreads implements Background, AutoCloseable {
  /** Three, so that a long snapshot and a long copy do not hold up the log's next file. */
  private static final int THREADS = 3;

  private final Executor loop;
  private final ExecutorService threads;
  private final ExecutorService urgent;
  private final ExecutorService apart;
  private final @Nullable ExecutorService postings;
  private final Consumer<Throwable> onFailure;

  /** With a core to spare, it also writes postings behind the loop. */
  public BackgroundThreads(
      String name, Executor loop, boolean hasCoreToSpare, Consumer<Throwable> onFailure) {
    this.loop = loop;
    postings =
        hasCoreToSpare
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
