package org.tidewater.replica.consensus;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.statemachine.StateMachine;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryBody;

/** MicroRaft's state machine. It only queues what commits, and trims the log in memory. */
final class LibraryMachine implements StateMachine {
  /** Entries in memory are trimmed this many times for each {@code retainedEntries}. */
  private static final int TRIMS = 32;

  private static final long RETAINED_BYTES = 64 << 20;

  /** No entries are kept for a follower that has been silent for longer. */
  private static final int ABSENT_MILLIS = 20_000;

  private final Seat seat;
  private final Models models;
  private final LibraryTime time;
  private final Faults faults;
  private final Supplier<RaftLog> log;
  private final IntFunction<@Nullable FollowerState> followers;
  private final ArrayDeque<Entry> committed = new ArrayDeque<>();
  private long trimmedIndex;
  private long untrimmedBytes;

  /** The library makes its log and its followers' states only after it has been given this. */
  LibraryMachine(
      Seat seat,
      Models models,
      LibraryTime time,
      Faults faults,
      Supplier<RaftLog> log,
      IntFunction<@Nullable FollowerState> followers,
      long trimmedIndex) {
    this.seat = seat;
    this.models = models;
    this.time = time;
    this.faults = faults;
    this.log = log;
    this.followers = followers;
    this.trimmedIndex = trimmedIndex;
  }

  boolean hasCommitted() {
    return !committed.isEmpty();
  }

  @Nullable Entry poll() {
    return committed.poll();
  }

  /** Drops the queued entries, which were applied before the library started. */
  void clear() {
    committed.clear();
  }

  /** Entries up to this one are no longer in memory. */
  long trimmedIndex() {
    return trimmedIndex;
  }

  @Override
  public Object runOperation(long index, Object body) {
    faults.guard(() -> {
      Entry entry = Models.entry(log.get().getLogEntry(index));
      committed.add(entry);
      trim(entry);
    });
    return body;
  }

  /** Until an entry of its own term commits, a leader cannot confirm a read. */
  @Override
  public Object getNewTermOperation() {
    return EntryBody.blank();
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {}

  @Override
  public void installSnapshot(long index, List<Object> chunks) {}

  /**
   * Drops old entries from memory. The library would snapshot at each multiple of {@code
   * retainedEntries}, but finds that this has just been done.
   */
  private void trim(Entry newest) {
    int stride = seat.retainedEntries() / TRIMS;
    untrimmedBytes += newest.body().length;
    if (newest.index() % stride != 0 && untrimmedBytes < RETAINED_BYTES / 8) {
      return;
    }
    long wanted = newest.index() - stride;
    for (int peer = 0; peer < seat.size(); peer++) {
      FollowerState follower = followers.apply(peer);
      if (follower != null
          && time.millis() - follower.responseTimestamp() < absentLibraryMillis()) {
        wanted = Math.min(wanted, follower.matchIndex() - 1);
      }
    }
    wanted = Math.max(wanted, Math.max(trimmedIndex, newest.index() - seat.retainedEntries()));
    long index = newest.index();
    for (long bytes = 0; index > wanted && bytes < RETAINED_BYTES; index--) {
      bytes += ((byte[]) log.get().getLogEntry(index).getOperation()).length;
    }
    log.get().setSnapshot(models.marker(newest.position()), index);
    trimmedIndex = index;
    untrimmedBytes = 0;
  }

  private static long absentLibraryMillis() {
    return (long) ABSENT_MILLIS * LibraryTime.SPEED;
  }
}
