package org.tidewater.ledger.liquidity;

import org.tidewater.ledger.context.Agenda;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A spell in which soft {@link Liens} hold back some in a line whom the balance covers.
 *
 * @param checkMillis when the next pass is due
 * @param isDraining whether one is due now, and waits only for locks to come back
 */
record Doubt(long sinceMillis, long checkMillis, boolean isDraining) {
  /** Longer than a lien lasts, so that one whose route has stalled is firm by then. */
  static final long LEAST_MARGINS = 8;

  /** Just longer than one refused payer keeps its lien. */
  private static final long MOST_MARGINS = 82;

  static Doubt since(long nowMillis) {
    return new Doubt(nowMillis, Agenda.NEVER, false);
  }

  /**
   * When a waiter has been held back long enough, given when it fell due and when time gets short.
   */
  long passMillis(long dueMillis, long urgentMillis, Ladder ladder) {
    long heldMillis = Math.max(dueMillis, sinceMillis);
    long mostMillis = heldMillis + MOST_MARGINS * ladder.hopMillis();
    return Math.max(
        Math.min(urgentMillis, mostMillis), heldMillis + LEAST_MARGINS * ladder.hopMillis());
  }

  Doubt checkedAgainAt(long millis) {
    return new Doubt(sinceMillis, millis, false);
  }

  Doubt draining() {
    return new Doubt(sinceMillis, checkMillis, true);
  }

  void write(ByteWriter out) {
    out.writeLong(sinceMillis).writeLong(checkMillis).writeBoolean(isDraining);
  }

  static Doubt read(ByteReader in) {
    return new Doubt(in.readLong(), in.readLong(), in.readBoolean());
  }
}
