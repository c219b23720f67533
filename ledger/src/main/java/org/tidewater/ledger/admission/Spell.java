package org.tidewater.ledger.admission;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** How long a route has lagged. A failover's lag is soon over, and a long spell leaves a crowd. */
final class Spell {
  /** A lag that has not been seen for this long has gone. */
  private static final long KEPT_MILLIS = 2_000;

  private static final long WAKE_TIMES = 3;
  static final long LONGEST_WAKE_MILLIS = 20_000;
  private static final long LONGEST_STEP_MILLIS = 1_000;

  private long sinceMillis;
  private long seenMillis;
  private long wakeUntilMillis;
  private long commitMillis;

  /** The route has lagged for so much longer, {@code busy} if many instructions were open. */
  void note(long millis, boolean busy, long nowMillis) {
    sinceMillis = nowMillis - ageMillis(nowMillis);
    seenMillis = nowMillis;
    commitMillis = Math.min(millis, commitMillis + Math.min(millis, LONGEST_STEP_MILLIS) / 4 + 1);
    if (busy) {
      long leftMillis = Math.max(0, wakeUntilMillis - nowMillis);
      long moreMillis = (1 + WAKE_TIMES) * Math.min(millis, LONGEST_STEP_MILLIS);
      wakeUntilMillis = nowMillis + Math.min(leftMillis + moreMillis, LONGEST_WAKE_MILLIS);
    }
  }

  /** One that was put off may come back until it expires. */
  void putOff(long expiryMillis, long nowMillis) {
    wakeUntilMillis =
        Math.max(wakeUntilMillis, Math.min(expiryMillis, nowMillis + LONGEST_WAKE_MILLIS));
  }

  /** The least time that has lately passed between two entries. It says most while some wait. */
  long commitMillis() {
    return commitMillis;
  }

  long ageMillis(long nowMillis) {
    return nowMillis - seenMillis < KEPT_MILLIS ? nowMillis - sinceMillis : 0;
  }

  /** Whether instructions that it kept out may still be coming back. */
  boolean leavesAWake(long nowMillis) {
    return nowMillis < wakeUntilMillis;
  }

  void write(ByteWriter out) {
    out.writeVarint(sinceMillis).writeVarint(seenMillis).writeVarint(wakeUntilMillis);
    out.writeVarint(commitMillis);
  }

  void restore(ByteReader in) {
    sinceMillis = in.readVarint();
    seenMillis = in.readVarint();
    wakeUntilMillis = in.readVarint();
    commitMillis = in.readVarint();
  }
}
