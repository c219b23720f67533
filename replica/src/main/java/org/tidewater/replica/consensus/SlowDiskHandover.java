package org.tidewater.replica.consensus;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.store.DiskHealth;

/**
 * Finds a successor for a leader whose disk is slow, or whose virtual machine is being robbed of
 * its processors. Such a leader still sends heartbeats, so nobody would depose it, yet every commit
 * waits for it.
 */
final class SlowDiskHandover {
  /** A live follower answers more often than this. */
  private static final int FRESH_MILLIS = 500;

  /** About one rented machine in ten loses this much at a time, and mostly for minutes. */
  private static final int ROBBED_PERCENT = 20;

  /** A successor must lose this many times less, so that replicas which all suffer stay put. */
  private static final int LESS_ROBBED = 3;

  private final Clock clock;
  private final DiskHealth disk;
  private final long[] quickUntilMillis;
  private final int[] stolenPercent;

  SlowDiskHandover(RaftContext context) {
    this.clock = context.clock();
    this.disk = context.store().health();
    this.quickUntilMillis = new long[context.size()];
    this.stolenPercent = new int[context.size()];
    Arrays.fill(quickUntilMillis, Long.MIN_VALUE);
  }

  void report(int follower, boolean quickDisk, int itsStolenPercent) {
    quickUntilMillis[follower] =
        quickDisk ? clock.monotonicMillis() + FRESH_MILLIS : Long.MIN_VALUE;
    stolenPercent[follower] = itsStolenPercent;
  }

  /** Whether it is following, and would have no cause to hand over in its turn. */
  boolean isFit(int follower) {
    return withQuickDisks().contains(follower) && stolenPercent[follower] < ROBBED_PERCENT;
  }

  /** A follower that would do better, or {@link Vote#NOBODY} if this leader stays. */
  int successor() {
    if (disk.isSlow()) {
      // Unless a majority's disks are quick, any leader would wait.
      List<Integer> quick = withQuickDisks();
      return quick.size() > quickUntilMillis.length / 2 ? quick.getLast() : Vote.NOBODY;
    }
    int own = clock.stolenPercent();
    if (own < ROBBED_PERCENT) {
      return Vote.NOBODY;
    }
    return withQuickDisks().stream()
        .filter(follower -> LESS_ROBBED * stolenPercent[follower] <= own)
        .min(Comparator.comparingInt(follower -> stolenPercent[follower]))
        .orElse(Vote.NOBODY);
  }

  /** The one that reported last comes last. */
  private List<Integer> withQuickDisks() {
    long nowMillis = clock.monotonicMillis();
    return IntStream.range(0, quickUntilMillis.length)
        .filter(follower -> quickUntilMillis[follower] > nowMillis)
        .boxed()
        .sorted(Comparator.comparingLong(follower -> quickUntilMillis[follower]))
        .toList();
  }
}
