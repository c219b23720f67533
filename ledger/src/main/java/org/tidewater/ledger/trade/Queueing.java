package org.tidewater.ledger.trade;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * How long this ledger's latest sales spent in queues between locking and settling: what they took,
 * less what the quickest did. So a network that is merely far-flung shows none.
 */
final class Queueing {
  private static final int SMOOTHING = 256;

  /** The quickest time grows by a millisecond in this many, in case the routes have changed. */
  private static final long FORGETTING = 1_000;

  /** A moving average, times {@link #SMOOTHING}. */
  private long scaledMillis;

  private long quickestMillis = Integer.MAX_VALUE;
  private long quickestAtMillis;

  void settled(long tookMillis, long nowMillis) {
    long baseMillis = quickestMillis + (nowMillis - quickestAtMillis) / FORGETTING;
    if (tookMillis < baseMillis) {
      quickestMillis = tookMillis;
      quickestAtMillis = nowMillis;
    }
    scaledMillis += Math.max(0, tookMillis - baseMillis) - millis();
  }

  long millis() {
    return scaledMillis / SMOOTHING;
  }

  void write(ByteWriter out) {
    out.writeLong(scaledMillis).writeLong(quickestMillis).writeLong(quickestAtMillis);
  }

  void restore(ByteReader in) {
    scaledMillis = in.readLong();
    quickestMillis = in.readLong();
    quickestAtMillis = in.readLong();
  }
}
