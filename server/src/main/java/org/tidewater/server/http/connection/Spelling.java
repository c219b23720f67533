package org.tidewater.server.http.connection;

import static java.util.Objects.requireNonNull;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Has one loop's long answers spelt on a spare core, if it has one. It is used on that loop. */
public final class Spelling {
  /** Fewer are spelt sooner than they could be handed over. */
  private static final int LEAST_ITEMS = 32;

  /** One thread, so that answers come back in the order in which they were handed over. */
  private final @Nullable Executor beside;

  public Spelling(boolean hasSpareCore) {
    beside =
        hasSpareCore
            ? Executors.newSingleThreadExecutor(Thread.ofVirtual().name("answers").factory())
            : null;
  }

  /** Whether an answer of so many items is worth handing over. */
  public boolean takes(int items) {
    return beside != null && items >= LEAST_ITEMS;
  }

  /**
   * Does the work on the other thread, and then goes on towards the reply on the loop. Some answer
   * must have been one that it {@link #takes}.
   */
  public <T> void spell(Reply reply, Supplier<T> work, Consumer<T> next) {
    EventExecutor loop = reply.loop();
    CompletableFuture<T> spelt = new CompletableFuture<>();
    // Joined first, or a quick answer could get back to the loop ahead of an earlier one.
    var _ = spelt.whenCompleteAsync((_, _) -> reply.guard(() -> next.accept(spelt.join())), loop);
    var _ = spelt.completeAsync(work, requireNonNull(beside));
  }
}
