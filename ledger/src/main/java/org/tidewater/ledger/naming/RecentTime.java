package org.tidewater.ledger.naming;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** How long something has lately taken: a mean of the last sixteen times, or two seconds. */
final class RecentTime {
  private static final long SMOOTHING = 16;

  /** So a light ledger forgets an outage as soon as a busy one. */
  private static final long MEAN_MILLIS = 2_000;

  private static final long KEPT_MILLIS = 5_000;

  private long scaledMillis;
  private long notedMillis;

  void note(long tookMillis, long nowMillis) {
    long before = scaledMillis(nowMillis);
    long usual = before / SMOOTHING;
    long weight =
        tookMillis < usual
            ? Math.clamp((nowMillis - notedMillis) * SMOOTHING / MEAN_MILLIS, 1, SMOOTHING)
            : 1;
    scaledMillis = before + weight * (tookMillis - usual);
    notedMillis = nowMillis;
  }

  long millis(long nowMillis) {
    return scaledMillis(nowMillis) / SMOOTHING;
  }

  private long scaledMillis(long nowMillis) {
    return nowMillis < notedMillis + KEPT_MILLIS ? scaledMillis : 0;
  }

  void write(ByteWriter out) {
    out.writeLong(scaledMillis).writeLong(notedMillis);
  }

  void restore(ByteReader in) {
    scaledMillis = in.readLong();
    notedMillis = in.readLong();
  }
}
