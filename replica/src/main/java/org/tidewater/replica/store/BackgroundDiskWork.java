package org.tidewater.replica.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.port.Background;

/** Disk work in the background. Its outcome, good or bad, surfaces inside a turn. */
final class BackgroundDiskWork {
  interface Work<T> {
    T run() throws IOException;
  }

  private final Background background;
  private final ArrayDeque<Chore<?>> finished = new ArrayDeque<>();

  BackgroundDiskWork(Background background) {
    this.background = background;
  }

  <T> void run(Work<T> work, Consumer<T> then) {
    Chore<T> chore = new Chore<>(work, then);
    background.execute(chore::work, () -> finished.add(chore));
  }

  /** Follows up each chore that has finished, and returns whether there was one. */
  boolean collect() throws IOException {
    boolean any = !finished.isEmpty();
    while (!finished.isEmpty()) {
      finished.remove().finish();
    }
    return any;
  }

  private static final class Chore<T> {
    private final Work<T> work;
    private final Consumer<T> then;
    private @Nullable T result;
    private @Nullable Exception failure;

    Chore(Work<T> work, Consumer<T> then) {
      this.work = work;
      this.then = then;
    }

    void work() {
      try {
        result = work.run();
      } catch (IOException | RuntimeException e) {
        failure = e;
      }
    }

    void finish() throws IOException {
      if (result == null) {
        throw new IOException("background work failed: " + failure, failure);
      }
      then.accept(result);
    }
  }
}
