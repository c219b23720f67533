package org.tidewater.network.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Runs blocking calls on virtual threads, so many at a time. The first failure is thrown. */
public final class Parallel {
  private Parallel() {}

  /** Waits for a task, and throws what it threw. */
  public static <T> T result(Future<T> task) throws IOException {
    try {
      return task.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException e) {
      throw switch (e.getCause()) {
        case IOException cause -> cause;
        case RuntimeException cause -> throw cause;
        case null, default -> new IOException(String.valueOf(e.getCause()), e);
      };
    }
  }

  public static <T, R> List<R> map(Collection<T> items, int width, Function<T, R> call) {
    return items.stream().gather(Gatherers.mapConcurrent(width, call)).toList();
  }

  public static <T> void forEach(Collection<T> items, int width, Consumer<T> call) {
    var _ =
        map(
            items,
            width,
            item -> {
              call.accept(item);
              return item;
            });
  }
}
