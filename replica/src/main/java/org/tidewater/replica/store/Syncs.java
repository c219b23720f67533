package org.tidewater.replica.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.port.Background;
import org.tidewater.replica.port.Clock;

/**
 * Makes the log's batches durable, one at a time, and runs whatever waited for each.
 *
 * <p>A busy host syncs beside its loop, which meanwhile fills the next batch. If it blocked, every
 * millisecond that the disk lost would lengthen its turns by several. A quiet host has nothing else
 * to do, so it saves two wake-ups and syncs on its loop. See journal/syncing-beside-the-loop.md.
 */
final class Syncs {
  /**
   * When a sync has taken this much longer than usual the loop waits, so that a host whose disk has
   * hung falls silent, and is replaced.
   */
  private static final int MOST_BESIDE_MILLIS = 100;

  /** A quiet host's input would wait for a sync this long, and each commit would take several. */
  private static final int WORTH_A_WAKING_MILLIS = 25;

  /** A disk that is slower still is as good as hung. */
  private static final int SLOWEST_BESIDE_MILLIS = 250;

  interface Write {
    void to(ByteWriter batch) throws IOException;
  }

  private final Background background;
  private final Clock clock;
  private final DiskHealth health;
  private final int busyBytes;
  private Batch open = new Batch();
  private Batch sealed = new Batch();
  private Background.@Nullable Job job;
  private long overdueMillis = Long.MAX_VALUE;
  private long count;
  private long totalMillis;

  /** A batch of {@code busyBytes} or more is synced beside the loop. */
  Syncs(Background background, Clock clock, int busyBytes) {
    this.background = background;
    this.clock = clock;
    this.health = new DiskHealth(clock);
    this.busyBytes = busyBytes;
  }

  /** Where the records of the next batch go. */
  ByteWriter batch() {
    return open.records;
  }

  /** Runs once all that has been saved so far is durable, which may be at once. */
  void afterSync(Runnable next) {
    if (open.records.size() > 0) {
      open.waiting.add(next);
    } else if (isIdle()) {
      next.run();
    } else {
      sealed.waiting.add(next);
    }
  }

  boolean isIdle() {
    return job == null;
  }

  /** When {@link #collect} or {@link #begin} is next needed, unless a sync ends first. */
  long dueMillis() {
    return isIdle() && open.records.size() > 0 ? 0 : overdueMillis;
  }

  /** Only while idle. Unless it {@code mayOverlap}, the batch is durable on return. */
  void begin(Write write, boolean mayOverlap) throws IOException {
    Batch batch = open;
    open = sealed;
    sealed = batch;
    long usualMillis = health.usualSyncMillis();
    boolean isWorthIt = batch.records.size() >= busyBytes || usualMillis >= WORTH_A_WAKING_MILLIS;
    if (mayOverlap && isWorthIt && usualMillis <= SLOWEST_BESIDE_MILLIS) {
      overdueMillis = clock.monotonicMillis() + usualMillis + MOST_BESIDE_MILLIS;
      job = background.beginAtOnce(() -> batch.write(write));
      collect();
    } else {
      batch.write(write);
      sealed.finish();
    }
  }

  /** Follows up a sync that has ended beside the loop. */
  void collect() throws IOException {
    if (job != null && (job.isDone() || clock.monotonicMillis() >= overdueMillis)) {
      job.await();
      job = null;
      overdueMillis = Long.MAX_VALUE;
      sealed.finish();
    }
  }

  /** Waits until no other thread is using the log's file. */
  void awaitWrite() {
    if (job != null) {
      job.await();
    }
  }

  DiskHealth health() {
    return health;
  }

  long count() {
    return count;
  }

  long totalMillis() {
    return totalMillis;
  }

  private final class Batch {
    final ByteWriter records = new ByteWriter();
    final Queue<Runnable> waiting = new ArrayDeque<>();
    private long startMillis;
    private long tookMillis;
    private @Nullable Exception failure;

    void write(Write write) {
      startMillis = clock.monotonicMillis();
      try {
        write.to(records);
      } catch (IOException | RuntimeException e) {
        failure = e;
      }
      tookMillis = clock.monotonicMillis() - startMillis;
    }

    void finish() throws IOException {
      if (failure != null) {
        throw new IOException(failure.getMessage(), failure);
      }
      health.synced(startMillis, tookMillis);
      count++;
      totalMillis += tookMillis;
      records.clear();
      while (!waiting.isEmpty()) {
        waiting.remove().run();
      }
    }
  }
}
