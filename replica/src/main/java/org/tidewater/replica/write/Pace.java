package org.tidewater.replica.write;

import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * When a leader may propose its next entry. A commit costs packets, syncs and wake-ups however
 * little it holds, so a leader that proposed whenever it could would fill every core at any load.
 *
 * <p>Neighbours' messages therefore get one entry a beat, after a short burst, so that a quiet
 * ledger never waits. Clients' batches alone use up nothing, since a client that sends one at a
 * time would only be slowed. Ledgers on one host share the beat, and so its sync and its packets.
 *
 * <p>An institution's work comes in a trickle, so a beat short enough for its trades would hardly
 * fill an entry. Its beat is long, and work that finds the beat used is <em>held</em> for a fixed
 * time from when it came. For the same longest wait that takes half as many entries.
 */
public final class Pace {
  /**
   * Every trade passes the two roots several times, and leaves are many and each sees few trades.
   * So a millisecond of waiting buys the least at a root, and the most at a leaf.
   */
  public enum Place {
    ROOT(5, 5, 8, 2_048),
    HUB(16, 16, 8, 2_048),
    /** An institution with funds, whose trades pass it five times. */
    FUND_PARENT(50, 20, 32, 1_024),
    LEAF(125, 65, 64, 256),
    /** Ledgers on one host split a sync and its packets, so their entries cost less. */
    SHARED_HUB(10, 10, 8, 2_048),
    SHARED_LEAF(40, 40, 8, 1_024);

    private final int beatMillis;

    /** The longest that work waits for an entry, at the least depth. */
    private final int holdMillis;

    /** How many unused beats are saved: more than one trade needs, or a desk's run of trades. */
    private final int burst;

    /** With this many messages an entry's fixed cost no longer matters, and it need not wait. */
    private final int plenty;

    Place(int beatMillis, int holdMillis, int burst, int plenty) {
      this.beatMillis = beatMillis;
      this.holdMillis = holdMillis;
      this.burst = burst;
      this.plenty = plenty;
    }

    private boolean holds() {
      return holdMillis < beatMillis;
    }
  }

  /** Where a commit's round trip is this long, it has used up most of the wait that is allowed. */
  private static final int DISTANT_MILLIS = 8;

  private static final int DISTANT_SPEED_UP = 4;

  /** On a busier machine than this, a distant leader's beat doubles with every so many points. */
  private static final int ROOMY_PERCENT = 55;

  private static final double PERCENT_A_DOUBLING = 12;

  /** Where a machine is nearly full, its institutions make room by holding this much longer. */
  private static final int MOST_SLOW_DOWN = 2;

  /** How many beats may be borrowed for work that was held, so that a short lull frees none. */
  private static final int OVERDRAFT = 2;

  /** A deep leaf's trades wait at more hubs, and are the slowest, so it holds them for less. */
  private static final int HOLD_MILLIS_A_LEVEL = 10;

  private static final int USUAL_DEPTH = 3;

  private static final int MOST_IN_FLIGHT = 8;

  private final Place place;
  private final int nearHoldMillis;
  private final LongSupplier distanceMillis;
  private final IntSupplier busyPercent;
  private final SharedBeat host;
  private long beatMillis;

  /** The first beat that no entry has used. It is ahead of the clock after a burst. */
  private long freeMillis;

  private long nextBeatMillis;
  private long dueMillis;
  private int holdMillis;
  private boolean leftSomeOut;
  private boolean hadPlenty;

  /**
   * {@code distanceMillis} gives the least time that a commit can take, and {@code busyPercent} how
   * full the machine is.
   */
  public Pace(
      Place place,
      int depth,
      LongSupplier distanceMillis,
      IntSupplier busyPercent,
      SharedBeat host) {
    this.host = host;
    this.beatMillis = place.beatMillis;
    this.place = place;
    int extraLevels = place == Place.LEAF ? Math.max(0, depth - USUAL_DEPTH) : 0;
    this.nearHoldMillis = place.holdMillis - extraLevels * HOLD_MILLIS_A_LEVEL;
    this.distanceMillis = distanceMillis;
    this.busyPercent = busyPercent;
  }

  /** When work that has waited since then may be proposed, if no commit comes first. */
  public long dueMillis(long entriesInFlight, long messagesWaiting, long queuedMillis) {
    if (entriesInFlight >= MOST_IN_FLIGHT) {
      return Long.MAX_VALUE;
    }
    if (leftSomeOut || messagesWaiting >= place.plenty) {
      return 0;
    }
    if (host.isBusy(queuedMillis)) {
      return beatAfter(queuedMillis);
    }
    // Near its followers, a leader hears of the commit within the beat, and packs more meanwhile.
    long atMillis = entriesInFlight > 0 ? Math.max(dueMillis, nextBeatMillis) : dueMillis;
    return Math.min(atMillis, queuedMillis + holdMillis);
  }

  /**
   * When so many messages, coming now, will be proposed on a busy host; or 0 if it may be sooner.
   */
  public long sharedBeatMillis(long messagesWaiting, long nowMillis) {
    return host.isBusy(nowMillis) && !leftSomeOut && messagesWaiting < place.plenty
        ? beatAfter(nowMillis)
        : 0;
  }

  /** That time, or on a busy host the first beat from then. */
  public long onBeat(long millis, long nowMillis) {
    return millis != Long.MAX_VALUE && host.isBusy(nowMillis) ? beatAfter(millis - 1) : millis;
  }

  private long beatAfter(long millis) {
    return millis + beatMillis - Math.floorMod(millis, beatMillis);
  }

  /**
   * Until when more input is unlikely to bring the next entry forward, with none in flight.
   *
   * @param queuedMillis since when work has waited, or {@code Long.MAX_VALUE} if none does
   */
  public long napUntilMillis(long queuedMillis) {
    if (leftSomeOut || hadPlenty) {
      return 0;
    }
    if (queuedMillis != Long.MAX_VALUE) {
      return dueMillis(0, 0, queuedMillis);
    }
    return place.holds() ? 0 : dueMillis;
  }

  /** When input that is read now counts as having come, since a nap or a beat delays its answer. */
  public long unreadSinceMillis(long queuedMillis, long nowMillis) {
    return Math.clamp(host.isBusy(nowMillis) ? 0 : queuedMillis, nowMillis - holdMillis, nowMillis);
  }

  /**
   * A distant leader makes up for its slow commits with shorter beats, but only with processor time
   * that is spare. When a site is lost, all leaders become distant just as they crowd onto the
   * machines that are left. See journal/three-sites.md.
   */
  private double stretch() {
    if (distanceMillis.getAsLong() < DISTANT_MILLIS) {
      return 1;
    }
    double doublings = Math.max(0, busyPercent.getAsInt() - ROOMY_PERCENT) / PERCENT_A_DOUBLING;
    return Math.min(Math.pow(2, doublings) / DISTANT_SPEED_UP, place.holds() ? MOST_SLOW_DOWN : 1);
  }

  public void proposed(long messages, boolean full, long nowMillis) {
    double stretch = stretch();
    long beat = Math.max(1, (long) (place.beatMillis * stretch));
    holdMillis = Math.max(1, (int) (nearHoldMillis * stretch));
    if (freeMillis > nowMillis) {
      // As many beats stay used, or each change would free a burst.
      freeMillis = nowMillis + (freeMillis - nowMillis) * beat / beatMillis;
    }
    nextBeatMillis = nowMillis + beat - nowMillis % beat;
    beatMillis = beat;
    leftSomeOut = full;
    hadPlenty = messages >= place.plenty;
    if (messages > 0 && (place == Place.SHARED_HUB || place == Place.SHARED_LEAF)) {
      host.proposed(beat, nowMillis);
    }
    if (messages > 0) {
      long aheadMillis = (place.burst - 1) * beat;
      long lastMillis = nextBeatMillis + aheadMillis + (place.holds() ? OVERDRAFT * beat : 0);
      freeMillis = Math.clamp(freeMillis + beat, nextBeatMillis, lastMillis);
      dueMillis = freeMillis - aheadMillis;
    }
  }
}
