package org.tidewater.files.instruct;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Checks rows on a few other threads while the file is still being read. The results come back on
 * the reading thread, in the file's order.
 *
 * @param <T> a row's result
 */
final class Checkers<T> {
  /** Together these bound the memory of what has been read and not yet checked. */
  private static final int FIELDS_A_BATCH = 10_000;

  private static final int MOST_BATCHES = 3;

  private final Consumer<T> results;
  private final Queue<CompletableFuture<List<T>>> underWay = new ArrayDeque<>();
  private List<Supplier<T>> batch = new ArrayList<>();
  private int fields;
  private boolean delivering;

  Checkers(Consumer<T> results) {
    this.results = results;
  }

  /** {@code check} must share nothing that changes with the reader, or with another row's. */
  void add(int itsFields, Supplier<T> check) {
    batch.add(check);
    fields += itsFields;
    if (fields >= FIELDS_A_BATCH) {
      List<Supplier<T>> full = takeBatch();
      underWay.add(CompletableFuture.supplyAsync(() -> run(full), Thread::startVirtualThread));
      if (underWay.size() > MOST_BATCHES) {
        deliver(underWay.remove().join());
      }
    }
  }

  /** Delivers the result of every row so far, unless it is called in the midst of one. */
  void catchUp() {
    if (!delivering) {
      while (!underWay.isEmpty()) {
        deliver(underWay.remove().join());
      }
      deliver(run(takeBatch()));
    }
  }

  private List<Supplier<T>> takeBatch() {
    List<Supplier<T>> taken = batch;
    batch = new ArrayList<>();
    fields = 0;
    return taken;
  }

  private List<T> run(List<Supplier<T>> checks) {
    return checks.stream().map(Supplier::get).toList();
  }

  private void deliver(List<T> checked) {
    delivering = true;
    checked.forEach(results);
    delivering = false;
  }
}
