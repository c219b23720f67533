package org.tidewater.ledger.liquidity;

import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * How long this ledger's locks have lately taken to settle, and so how long an earmark should last.
 * If earmarks lapsed merely because the network was busy, more attempts would make it busier.
 */
final class SettlingTime {
  private static final int SMOOTHING = 8;
  private static final int MAX_HOP_MARGINS = 4;

  private final Context context;

  /** A moving average, times {@link #SMOOTHING}. */
  private long scaledMillis;

  SettlingTime(Context context) {
    this.context = context;
  }

  void observe(long lockedMillis) {
    long mostMillis = MAX_HOP_MARGINS * context.ladder().hopMillis();
    scaledMillis += Math.min(lockedMillis, mostMillis) - scaledMillis / SMOOTHING;
  }

  /** Waking to locking takes no more trips than locking to settling, so twice that is ample. */
  long earmarkMillis() {
    return Math.max(context.ladder().hopMillis(), 2 * scaledMillis / SMOOTHING);
  }

  void write(ByteWriter out) {
    out.writeLong(scaledMillis);
  }

  void restore(ByteReader in) {
    scaledMillis = in.readLong();
  }
}
