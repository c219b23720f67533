package org.tidewater.replica.consensus;

import org.tidewater.replica.port.Clock;
import org.tidewater.replica.port.ThreadTime;
import org.tidewater.replica.store.DiskHealth;

/**
 * How a host's own loop fares for a processor. It is <em>starved</em> while it hardly rests, and is
 * denied much of the time that it wants. One that only has too much to do is not, since another
 * replica would do no better. See journal/starved-leaders.md.
 */
final class Starvation {
  /** A wait for a slow sync is no rest, since a starved kernel draws those out too. */
  private static final int RESTLESS_PERCENT = 80;

  private static final int MOST_GRANTED_PERCENT = 60;
  private static final double MEMORY_MILLIS = 2_000;

  /** A loop wants less once it follows, so its worst time is forgotten only by a point in this. */
  private static final int FORGETS_MILLIS = 250;

  /** So that a long spell does not outlast its end. */
  private static final int MOST_LOST_MILLIS = 2_500;

  private final Clock clock;
  private final DiskHealth disk;
  private long lastSlowMillis;
  private ThreadTime last = ThreadTime.NONE;
  private double ranMicros;
  private double wantedMicros;
  private double worstPercent = 100;
  private long lostMillis;

  Starvation(Clock clock, DiskHealth disk) {
    this.clock = clock;
    this.disk = disk;
  }

  /** The share of the time that it lately wanted in which it ran, or less if it was starved. */
  int grantedPercent() {
    read();
    return (int) Math.min(worstPercent, wantedMicros == 0 ? 100 : 100 * ranMicros / wantedMicros);
  }

  /** The time that it lost while starved, less the time in which it has since been well. */
  long lostMillis() {
    read();
    return lostMillis;
  }

  void startAgain() {
    read();
    lostMillis = 0;
  }

  private void read() {
    ThreadTime now = clock.threadTime();
    long passedMillis = now.atMillis() - last.atMillis();
    if (passedMillis <= 0) {
      return;
    }
    long ran = now.ranMicros() - last.ranMicros();
    long denied = now.deniedMicros() - last.deniedMicros();
    long wanted = ran + denied;
    long resting = Math.max(0, passedMillis * 1_000 - wanted);
    long syncing = Math.min(resting, (disk.slowMillis() - lastSlowMillis) * 1_000);
    last = now;
    lastSlowMillis = disk.slowMillis();
    boolean starved =
        100 * (wanted + syncing) >= RESTLESS_PERCENT * passedMillis * 1_000
            && 100 * ran < MOST_GRANTED_PERCENT * wanted;
    // The good times before a spell of starvation say nothing of it.
    double kept = starved && lostMillis == 0 ? 0 : Math.max(0, 1 - passedMillis / MEMORY_MILLIS);
    ranMicros = kept * ranMicros + (double) ran;
    wantedMicros = kept * wantedMicros + (double) wanted;
    worstPercent = Math.min(100, worstPercent + (double) passedMillis / FORGETS_MILLIS);
    if (starved) {
      lostMillis = Math.min(lostMillis + (denied + syncing) / 1_000, MOST_LOST_MILLIS);
      worstPercent = Math.min(worstPercent, 100 * ranMicros / wantedMicros);
    } else {
      lostMillis = Math.max(0, lostMillis - passedMillis);
    }
  }
}
