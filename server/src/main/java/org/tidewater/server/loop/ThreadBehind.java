package org.tidewater.server.loop;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Behind;

/** Runs one ledger's postings on another thread. After a failure it runs no more. */
final class ThreadBehind implements Behind {
  /** With entries smaller than this, a loop has time to spare. */
  private static final int FEWEST_POSTINGS = 64;

  /** A disk that hangs then stops the loop, as it would have at once. */
  private static final int MOST_BEHIND = 4;

  private final Executor thread;
  private final Consumer<Throwable> onFailure;
  private final Queue<CompletableFuture<Void>> recent = new ArrayDeque<>();
  private CompletableFuture<Void> last = CompletableFuture.completedFuture(null);
  private volatile @Nullable Thread worker;

  /** {@code thread} runs one task at a time, in order. */
  ThreadBehind(Executor thread, Consumer<Throwable> onFailure) {
    this.thread = thread;
    this.onFailure = onFailure;
  }

  @Override
  public void add(Runnable work) {
    if (recent.size() == MOST_BEHIND) {
      recent.remove().join();
    }
    CompletableFuture<Void> before = last;
    last = CompletableFuture.runAsync(() -> run(work, before), thread);
    recent.add(last);
  }

  private void run(Runnable work, CompletableFuture<Void> before) {
    worker = Thread.currentThread();
    before.join(); // It has ended, and throws if it failed.
    try {
      work.run();
    } catch (RuntimeException | Error e) {
      onFailure.accept(e); // The loop may not ask for a long time.
      throw e;
    }
  }

  @Override
  public void await() {
    if (!Thread.currentThread().equals(worker)) {
      last.join();
    }
  }

  @Override
  public int fewestPostings() {
    return FEWEST_POSTINGS;
  }
}
