package org.tidewater.replica.consensus;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.store.DiskHealth;

/**
 * Finds a successor for a leader whose disk is slow. Such a leader still sends heartbeats, so
 * nobody would depose it, yet every commit waits for its syncs. Unless a majority's disks are
 * quick, any leader would wait, and it stays.
 */
final class Relief {
  /** A live follower answers more often than this. */
  private static final int FRESH_MILLIS = 500;

  private final Clock clock;
  private final DiskHealth disk;
  private final long[] quickUntilMillis;

  Relief(Seat seat) {
    this.clock = seat.clock();
    this.disk = seat.store().health();
    this.quickUntilMillis = new long[seat.size()];
    Arrays.fill(quickUntilMillis, Long.MIN_VALUE);
  }

  void report(int follower, boolean quickDisk) {
    quickUntilMillis[follower] =
        quickDisk ? clock.monotonicMillis() + FRESH_MILLIS : Long.MIN_VALUE;
  }

  /** The follower that last reported a quick disk, or {@link Vote#NOBODY} if this leader stays. */
  int successor() {
    if (!disk.isSlow()) {
      return Vote.NOBODY;
    }
    long nowMillis = clock.monotonicMillis();
    List<Integer> quick =
        IntStream.range(0, quickUntilMillis.length)
            .filter(follower -> quickUntilMillis[follower] > nowMillis)
            .boxed()
            .sorted(Comparator.comparingLong(follower -> quickUntilMillis[follower]))
            .toList();
    return quick.size() > quickUntilMillis.length / 2 ? quick.getLast() : Vote.NOBODY;
  }
}
