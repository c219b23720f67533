package org.tidewater.ledger.view;

import org.tidewater.ledger.table.CheckedNumber;

/** The highest value of the last minute or two. It is only watched, and decides nothing. */
public final class RecentPeak {
  private static final long WINDOW_MILLIS = 60_000;
  private static final long NONE = Long.MIN_VALUE;

  private long endsMillis = Long.MIN_VALUE;
  private final CheckedNumber current = new CheckedNumber();
  private final CheckedNumber previous = new CheckedNumber();

  public RecentPeak() {
    current.set(NONE);
    previous.set(NONE);
  }

  public void note(long value, long nowMillis) {
    if (nowMillis >= endsMillis) {
      previous.set(nowMillis < endsMillis + WINDOW_MILLIS ? current.get() : NONE);
      current.set(NONE);
      endsMillis = nowMillis - Math.floorMod(nowMillis, WINDOW_MILLIS) + WINDOW_MILLIS;
    }
    current.set(Math.max(value, current.get()));
  }

  public long atLeast(long floor, long nowMillis) {
    long earlier = nowMillis < endsMillis ? previous.get() : NONE;
    long later = nowMillis < endsMillis + WINDOW_MILLIS ? current.get() : NONE;
    return Math.max(floor, Math.max(earlier, later));
  }
}
