package org.tidewater.ledger.admission;

import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * How much of one route's work may be under way. With no queue on the route there is no limit. With
 * one it follows what has lately settled, so work enters about as fast as it ends.
 */
final class Window {
  /** Every ledger has so many places besides, so that a light one is seldom held up. */
  private static final long FEW = 32;

  /** There is a place for each that settles in this long. */
  private static final long OPEN_MILLIS = 1_500;

  // Where slow disks make a trade take longer than that, a window that followed the rate would
  // shrink for ever. So it keeps this much of the best recent rate, up to that much of the present.
  private static final long KEPT_OPEN_MILLIS = 1_000;
  private static final long MOST_OPEN_MILLIS = 6_000;
  private static final long BEST_FADING_MILLIS = 64_000;

  /** A queue that has not been seen for this long has gone. */
  private static final long KEPT_MILLIS = 2_000;

  /** One that has taken so many lags is waiting for its counterparty, and gives up its place. */
  private static final long LAGS_A_TRADE = 8;

  // For how long a place is kept, in steps of one hop's margin.
  private static final int LEAST_STEPS = 4;
  private static final int MOST_STEPS = 31;

  /** A window that filled at once would go round the network as one wave. */
  private static final long STEPS_TO_FILL = 4;

  /**
   * With less than this part of a margin in its queues, a route is idle and fills twice as fast.
   */
  private static final long IDLE_PARTS = 10;

  /** The rate is a mean of about this long. Peaks would feed on the window's own bursts. */
  private static final long MEAN_MILLIS = 2_000;

  /** A low rate that nobody waited for says little of what the route can carry. */
  private static final long IDLE_MEAN_MILLIS = 16_000;

  // The longer an overload has lasted, the more were refused and will come back.
  private static final long AFTERMATH_TIMES = 3;
  private static final long MOST_MARGINS_OF_AFTERMATH = 60;

  private static final long SECOND_MILLIS = 1_000;

  /** The rate is in thousandths, so that a mean can follow a light ledger. */
  private static final long PARTS = 1_000;

  private final long marginMillis;

  /** The places that are still taken, by the step in which each was, from {@link #firstStep}. */
  private final int[] taken = new int[MOST_STEPS + 1];

  private long firstStep = 1;
  private int open;
  private long advancedMillis;
  private long queueUntilMillis;
  private long slowUntilMillis;
  private boolean isIdle;
  private long waitedMillis;
  private long aftermathUntilMillis;

  /** A long queue is measured seldom, and reads low in between. So its peak fades slowly. */
  private long peakLagMillis;

  /** How much longer slow syncs make a trade take. A queue besides takes from it. */
  private long syncingMillis;

  private long sampledMillis;
  private long doneInSample;
  private long partsASecond;
  private long bestParts;

  /** More places, which grow while the window is full and yet the lag is short. */
  private long spare;

  Window(Ladder ladder) {
    marginMillis = ladder.hopMillis();
  }

  private long earned() {
    return partsASecond * OPEN_MILLIS / (SECOND_MILLIS * PARTS);
  }

  private long size() {
    long kept = Math.min(bestParts * KEPT_OPEN_MILLIS, partsASecond * MOST_OPEN_MILLIS);
    long syncing = partsASecond * syncingMillis / (SECOND_MILLIS * PARTS);
    return FEW + Math.max(earned() + syncing, kept / (SECOND_MILLIS * PARTS)) + spare;
  }

  /** The lag may be that of an outage which is over, so one in each step goes to find out. */
  boolean hasRoom() {
    int inThisStep = taken[index(advancedMillis)];
    return !applies(advancedMillis)
        || inThisStep == 0
        || (open < size() && inThisStep < FEW + size() / STEPS_TO_FILL);
  }

  /** Whether one more may go in this step, beside the one that goes to find out. */
  boolean hasASecondTry() {
    return taken[index(advancedMillis)] < 2;
  }

  /** How long the present queue makes a trade take, if one has already gone to test it. */
  long millisOnTheWay(long nowMillis, long queueMillis) {
    boolean isTested =
        nowMillis / marginMillis == advancedMillis / marginMillis && taken[index(nowMillis)] > 0;
    return isTested ? LAGS_A_TRADE * queueMillis : 0;
  }

  /** Whether many are open, and many have lately settled. */
  boolean isBusy() {
    return open > FEW && earned() > FEW;
  }

  /** For four seconds, which is longer than a burst takes to come in. */
  boolean hasLongBeenOverloaded(long nowMillis) {
    return aftermathUntilMillis - nowMillis
        > MOST_MARGINS_OF_AFTERMATH * marginMillis - AFTERMATH_TIMES * SECOND_MILLIS;
  }

  boolean hasQueue(long nowMillis) {
    return nowMillis < queueUntilMillis;
  }

  /** Whether it has lately lagged, if only through slow syncs. */
  boolean isSlow(long nowMillis) {
    return nowMillis < slowUntilMillis;
  }

  boolean isQueue(long lagMillis) {
    return 2 * lagMillis >= 3 * marginMillis;
  }

  /** A busy network shows half of this, and still has room. */
  boolean isShort(long lagMillis) {
    return lagMillis < marginMillis;
  }

  /** For how long there has been no queue, and no lag from slow syncs either. */
  long calmMillis() {
    return Math.max(0, advancedMillis - Math.max(queueUntilMillis, slowUntilMillis));
  }

  boolean applies(long nowMillis) {
    return hasQueue(nowMillis) || isAfterOverload(nowMillis);
  }

  /** Whether some may lately have been refused, and so may come back. */
  boolean isAfterOverload(long nowMillis) {
    return nowMillis < aftermathUntilMillis;
  }

  boolean isLong(int waiting) {
    return waiting > 0 && !isIdle && millisBehind(waiting) >= 2 * OPEN_MILLIS;
  }

  /** It has lasted this much longer. */
  void noteOverload(long millis) {
    long leftMillis = Math.max(0, aftermathUntilMillis - advancedMillis + millis);
    long moreMillis = AFTERMATH_TIMES * Math.min(millis, SECOND_MILLIS);
    aftermathUntilMillis =
        advancedMillis
            + Math.min(leftMillis + moreMillis, MOST_MARGINS_OF_AFTERMATH * marginMillis);
  }

  /** How long it would be until one that has so many others waiting before it is done. */
  long millisBehind(long waiting) {
    // A ledger that has settled next to nothing has only its idle route to go by.
    long places = Math.max(FEW + (isIdle ? Math.min(spare, FEW) : 0), earned());
    return Math.max(0, waiting + open - FEW) * OPEN_MILLIS / places;
  }

  void take(long takenMillis) {
    if (takenMillis / marginMillis >= firstStep) {
      taken[index(takenMillis)]++;
      open++;
    }
  }

  void giveBack(long takenMillis, boolean done) {
    if (takenMillis / marginMillis >= firstStep) {
      taken[index(takenMillis)]--;
      open--;
    }
    doneInSample += done ? 1 : 0;
  }

  private int index(long millis) {
    return Math.floorMod(millis / marginMillis, taken.length);
  }

  /** Before any place is taken at this time. */
  void advance(long nowMillis, long lagMillis, long queueMillis, int waiting) {
    boolean someWait = waiting > 0;
    peakLagMillis = Math.max(lagMillis, peakLagMillis - (nowMillis / 2 - advancedMillis / 2));
    waitedMillis = someWait ? nowMillis : waitedMillis;
    endOldPlaces(nowMillis);
    if (nowMillis - sampledMillis >= marginMillis) {
      endSample(nowMillis);
    }
    // The line may be all that keeps the lag short, so it is never let go at once.
    if (isQueue(queueMillis) || someWait || (hasQueue(nowMillis) && !isShort(queueMillis))) {
      queueUntilMillis = nowMillis + KEPT_MILLIS;
    }
    isIdle = queueMillis < marginMillis / IDLE_PARTS;
    slowUntilMillis = isQueue(lagMillis) ? nowMillis + KEPT_MILLIS : slowUntilMillis;
    syncingMillis = LAGS_A_TRADE * Math.max(0, lagMillis - queueMillis - queueMillis / 2);
    long millis = Math.min(nowMillis - advancedMillis, marginMillis);
    if (!isShort(queueMillis) || !applies(nowMillis)) {
      spare -= Math.ceilDiv(spare * millis, 2 * marginMillis);
    } else if (someWait && !hasRoom()) {
      long most = Math.ceilDiv(size() * millis, isIdle ? marginMillis : 2 * marginMillis);
      spare += Math.ceilDiv(most * (marginMillis - queueMillis), marginMillis);
    }
    advancedMillis = nowMillis;
  }

  private void endOldPlaces(long nowMillis) {
    long steps = Math.ceilDiv(LAGS_A_TRADE * peakLagMillis, marginMillis);
    long untilStep = nowMillis / marginMillis - Math.clamp(steps, LEAST_STEPS, MOST_STEPS);
    for (; firstStep < untilStep && open > 0; firstStep++) {
      int index = index(firstStep * marginMillis);
      open -= taken[index];
      taken[index] = 0;
    }
    firstStep = Math.max(firstStep, untilStep);
  }

  /** Idleness and an outage say nothing of what the route can carry. */
  private void endSample(long nowMillis) {
    boolean wasFull = waitedMillis > sampledMillis;
    if (doneInSample > 0) {
      long millis = Math.min(nowMillis - sampledMillis, SECOND_MILLIS);
      long gain = doneInSample * SECOND_MILLIS * PARTS / millis - partsASecond;
      long meanMillis = gain > 0 ? Math.max(millis, SECOND_MILLIS / 2) : IDLE_MEAN_MILLIS;
      partsASecond += gain * millis / (wasFull ? MEAN_MILLIS : meanMillis);
      bestParts = Math.max(partsASecond, bestParts - bestParts * millis / BEST_FADING_MILLIS);
    } else if (wasFull) {
      return;
    }
    sampledMillis = nowMillis;
    doneInSample = 0;
  }

  void write(ByteWriter out) {
    out.writeVarint(advancedMillis).writeVarint(queueUntilMillis).writeVarint(waitedMillis);
    out.writeVarint(aftermathUntilMillis).writeVarint(slowUntilMillis).writeVarint(syncingMillis);
    out.writeVarint(peakLagMillis).writeVarint(sampledMillis).writeVarint(doneInSample);
    out.writeVarint(partsASecond).writeVarint(bestParts).writeVarint(spare).writeVarint(firstStep);
    out.writeBoolean(isIdle);
  }

  /** Its places are then to be taken again. */
  void restore(ByteReader in) {
    advancedMillis = in.readVarint();
    queueUntilMillis = in.readVarint();
    waitedMillis = in.readVarint();
    aftermathUntilMillis = in.readVarint();
    slowUntilMillis = in.readVarint();
    syncingMillis = in.readVarint();
    peakLagMillis = in.readVarint();
    sampledMillis = in.readVarint();
    doneInSample = in.readVarint();
    partsASecond = in.readVarint();
    bestParts = in.readVarint();
    spare = in.readVarint();
    firstStep = in.readVarint();
    isIdle = in.readBoolean();
  }
}
