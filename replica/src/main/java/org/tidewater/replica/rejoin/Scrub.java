package org.tidewater.replica.rejoin;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.replica.store.ReplicaStore;

/**
 * Reads all of a replica's history at least once a day, off the loop. A page that nobody asks for
 * could otherwise rot on one disk after another, until none was left to mend it from.
 */
final class Scrub {
  private static final long PASS_MILLIS = 86_400_000;
  private static final long LEAST_PAGES = 16;
  private static final long LEAST_PAUSE_MILLIS = 1_000;
  private static final long MOST_PAUSE_MILLIS = 60_000;

  private final ReplicaStore store;
  private final Supplier<List<Extent>> kept;
  private final Consumer<Extent> damaged;

  /** For each tape, the next page to read. */
  private final long[] next;

  private long dueMillis;

  /** It begins {@code share} of the way through, so that restarts starve no part. */
  Scrub(
      ReplicaStore store,
      Supplier<List<Extent>> kept,
      Consumer<Extent> damaged,
      double share,
      long nowMillis) {
    this.store = store;
    this.kept = kept;
    this.damaged = damaged;
    next =
        kept.get().stream().mapToLong(tape -> tape.first() + (long) (share * size(tape))).toArray();
    dueMillis = nowMillis + (long) (share * MOST_PAUSE_MILLIS);
  }

  long dueMillis() {
    return dueMillis;
  }

  void step(long nowMillis) {
    if (nowMillis < dueMillis) {
      return;
    }
    List<Extent> tapes = kept.get();
    long longest = tapes.stream().mapToLong(Scrub::size).max().orElseThrow();
    long pauseMillis =
        Math.clamp(
            PASS_MILLIS * LEAST_PAGES / (longest + 1), LEAST_PAUSE_MILLIS, MOST_PAUSE_MILLIS);
    dueMillis = nowMillis + pauseMillis;
    for (int i = 0; i < tapes.size(); i++) {
      Extent tape = tapes.get(i);
      long first = tape.contains(next[i]) ? next[i] : tape.first();
      long pages = Math.max(LEAST_PAGES, Math.ceilDiv(size(tape) * pauseMillis, PASS_MILLIS));
      next[i] = Math.min(first + pages, tape.end());
      if (first < next[i]) {
        check(new Extent(tape.series(), first, next[i]));
      }
    }
  }

  private void check(Extent run) {
    store.inBackground(
        () ->
            LongStream.range(run.first(), run.end())
                .filter(page -> store.shelf().find(run.series(), page) == null)
                .findFirst(),
        bad -> bad.ifPresent(page -> damaged.accept(new Extent(run.series(), page, run.end()))));
  }

  private static long size(Extent tape) {
    return tape.end() - tape.first();
  }
}
