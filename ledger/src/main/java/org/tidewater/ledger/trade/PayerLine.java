package org.tidewater.ledger.trade;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The buyers and payers of one route, whose sellers may not see its queue and so go on selling.
 * Unchecked, that queue would outgrow the ladder, and the locks in it would end after their
 * deadlines.
 *
 * <p>While there is a queue, a few seconds of their work may be under way. The rest wait here in
 * order, with nothing locked. A new one is refused only if its turn would come too late.
 */
final class PayerLine {
  private static final long SECOND_MILLIS = 1_000;

  /** More than sellers may have open, so that a queue which they see too is theirs to shorten. */
  private static final long OPEN_SECONDS = 3;

  /** A ledger that has paid nothing lately may start this many. */
  private static final long FEW = 128;

  /** A queue that has not been seen for this long has gone. */
  private static final long KEPT_MILLIS = 2_000;

  /** One that has taken so many lags is waiting for its seller, and gives up its place. */
  private static final long LAGS_A_TRADE = 8;

  private static final long FADING = 4;
  private static final long CALM_FADING = 16;
  private static final long TURN_MILLIS = 20;

  private final Context context;
  private final LongSupplier lagMillis;
  private final SequencedSet<Long> waiting = new LinkedHashSet<>();

  /** When each began, of those that have done so since the queue did and have not ended. */
  private final SequencedMap<Long, Long> open = new LinkedHashMap<>();

  /** The party whose turn has just come, within one command. */
  private long called;

  private long advancedMillis;
  private long queueUntilMillis;

  /** A long queue is measured seldom, and reads low in between. So its peak fades slowly. */
  private long peakLagMillis;

  private long doneASecond;
  private long doneThisSecond;

  /**
   * More places, which grow while the lag is short. The line may be all that keeps it short, so to
   * let everybody go at once could make a queue that outlasts their deadlines.
   */
  private long spare;

  /** Since when the line has not been empty. */
  private long fullSinceMillis = Timers.NEVER;

  /**
   * Whether {@link #doneASecond} is all that the route can carry, and not just what it was given.
   */
  private boolean measured;

  PayerLine(Context context, LongSupplier lagMillis) {
    this.context = context;
    this.lagMillis = lagMillis;
  }

  /** Whether one that joined now would have time to settle. */
  boolean admits(long expiryMillis) {
    long waitMillis = (waiting.size() + open.size()) * SECOND_MILLIS / Math.max(1, doneASecond);
    long leftMillis = expiryMillis - context.nowMillis();
    return !measured || isClear() || waitMillis + waitMillis / 3 <= leftMillis;
  }

  /** Whether this party may begin now. Otherwise it is to be {@link #add}ed. */
  boolean takeTurn(long number) {
    if (number != called) {
      if (isClear()) {
        return true;
      } else if (!waiting.isEmpty() || !hasRoom()) {
        return false;
      }
    }
    open.putLast(number, context.nowMillis());
    return true;
  }

  void add(long number) {
    waiting.add(number);
    fullSinceMillis = Math.min(fullSinceMillis, context.nowMillis());
  }

  private boolean hasRoom() {
    return open.size() < FEW + OPEN_SECONDS * doneASecond + spare;
  }

  private boolean isClear() {
    return waiting.isEmpty() && !hasQueue();
  }

  private boolean hasQueue() {
    return context.nowMillis() < queueUntilMillis;
  }

  /** Its lock has been up the route and back, so it now waits for its seller. */
  void refunded(long number) {
    if (!open.isEmpty() && open.remove(number) != null) {
      doneThisSecond++;
    }
  }

  void ended(long number, boolean settled) {
    if (!open.isEmpty()) {
      open.remove(number);
    }
    doneThisSecond += settled ? 1 : 0;
  }

  void runTimers(BooleanSupplier hasPace, LongConsumer advance) {
    long nowMillis = context.nowMillis();
    if (nowMillis > advancedMillis) {
      if (nowMillis / SECOND_MILLIS != advancedMillis / SECOND_MILLIS) {
        endSecond();
      }
      watchLag(nowMillis);
      advancedMillis = nowMillis;
    }
    while (!waiting.isEmpty() && hasRoom() && hasPace.getAsBoolean()) {
      called = waiting.removeFirst();
      advance.accept(called);
    }
    called = 0;
    if (waiting.isEmpty()) {
      fullSinceMillis = Timers.NEVER;
      measured &= hasQueue();
    }
  }

  /** Idleness and an outage say nothing of what the route can carry. */
  private void endSecond() {
    if (doneThisSecond == 0) {
      return;
    }
    boolean wasFull = fullSinceMillis <= advancedMillis - SECOND_MILLIS / 2;
    long gain = doneThisSecond - doneASecond;
    if (gain > 0) {
      // A full route settles in waves, and a window that followed their peaks would feed them.
      doneASecond += measured || wasFull ? Math.ceilDiv(gain, FADING) : gain;
    } else {
      doneASecond += Math.floorDiv(gain, wasFull ? FADING : CALM_FADING);
    }
    measured |= wasFull && isQueue(lagMillis.getAsLong());
    doneThisSecond = 0;
  }

  private void watchLag(long nowMillis) {
    long lag = lagMillis.getAsLong();
    long marginMillis = context.ladder().hopMillis();
    if (isQueue(lag)) {
      queueUntilMillis = nowMillis + KEPT_MILLIS;
    }
    if (isQueue(lag) || waiting.isEmpty()) {
      spare = 0;
    } else if (2 * lag < marginMillis && !hasRoom()) {
      long stepMillis = Math.min(nowMillis - advancedMillis, TURN_MILLIS);
      spare += Math.ceilDiv((FEW + spare) * stepMillis, marginMillis);
    }
    long fadedMillis = peakLagMillis - (nowMillis / 2 - advancedMillis / 2);
    peakLagMillis = Math.max(lag, hasQueue() ? fadedMillis : 0);
    long longestMillis = context.ladder().longestAttemptMillis();
    long placeMillis =
        Math.min(LAGS_A_TRADE * Math.max(peakLagMillis, marginMillis / 2), longestMillis);
    while (!open.isEmpty() && nowMillis - open.firstEntry().getValue() >= placeMillis) {
      open.pollFirstEntry();
      doneThisSecond += placeMillis < longestMillis ? 1 : 0;
    }
  }

  private boolean isQueue(long lag) {
    return 2 * lag >= 3 * context.ladder().hopMillis();
  }

  long peakLagMillis() {
    return peakLagMillis;
  }

  long nextTimerMillis() {
    return waiting.isEmpty() ? Timers.NEVER : context.nowMillis() + TURN_MILLIS;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void remove(long number) {
    waiting.remove(number);
  }

  void write(ByteWriter out) {
    out.writeLong(advancedMillis).writeLong(queueUntilMillis).writeLong(peakLagMillis);
    out.writeLong(doneASecond).writeLong(doneThisSecond).writeLong(fullSinceMillis);
    out.writeBoolean(measured).writeLong(spare);
    out.writeList(waiting, (number, to) -> to.writeLong(number));
    out.writeList(
        open.entrySet(), (one, to) -> to.writeLong(one.getKey()).writeLong(one.getValue()));
  }

  void restore(ByteReader in) {
    advancedMillis = in.readLong();
    queueUntilMillis = in.readLong();
    peakLagMillis = in.readLong();
    doneASecond = in.readLong();
    doneThisSecond = in.readLong();
    fullSinceMillis = in.readLong();
    measured = in.readBoolean();
    spare = in.readLong();
    waiting.addAll(in.readList(ByteReader::readLong));
    for (int left = in.readCount(); left > 0; left--) {
      open.put(in.readLong(), in.readLong());
    }
  }
}
