package org.tidewater.ledger.migration;

import java.util.Map;
import java.util.TreeMap;
import org.tidewater.protocol.wire.ByteReader;

/** The lines in which instructions wait for an account's funds, and their liens. */
final class OldWaitingLines {
  /** A priority, a need and an instruction's number. */
  private static final int WAITER = 1 + 2 * Long.BYTES;

  private static final int FIRM = 2;
  private static final long NEVER = Long.MAX_VALUE;

  private OldWaitingLines() {}

  static void copy(Transcript old) {
    Map<Long, Long> lapses = new TreeMap<>();
    old.bytes(Long.BYTES).list(() -> line(old, lapses));
    if (old.version() == 3) {
      old.list(2 * Long.BYTES + 1);
    } else {
      old.out()
          .writeList(
              lapses.entrySet(),
              (lien, to) -> to.writeLong(lien.getKey()).writeByte(FIRM).writeLong(lien.getValue()));
    }
    old.bytesSince(3, 3 * Long.BYTES).listSince(3, 2 * Long.BYTES + Integer.BYTES);
  }

  static void copyLulls(Transcript old) {
    old.list(() -> old.text().bytes(Long.BYTES + WAITER + Long.BYTES));
  }

  private static void line(Transcript old, Map<Long, Long> lapses) {
    old.text().bytes(Long.BYTES);
    if (old.version() < 3) {
      old.skip(old.in().readCount() * WAITER); // The sleepers, whom their standings name again.
    }
    if (old.flag()) {
      old.bytes(WAITER + 4 * Long.BYTES).bytesSince(3, 2 * Long.BYTES); // The turn.
    }
    old.bytes(Long.BYTES).list(WAITER + Long.BYTES); // Earmarks.
    old.bytes(2 * Long.BYTES).list(WAITER + 3 * Long.BYTES); // Standings.
    old.listSince(2, Long.BYTES + WAITER); // Pauses.
    if (old.version() == 3) {
      old.bytes(Long.BYTES).optional(1 + Long.BYTES).optional(2 * Long.BYTES + 1);
    } else {
      old.out().writeLong(old.version() == 2 ? readVersionTwo(old, lapses) : NEVER);
      old.zeros(2);
    }
  }

  /**
   * It had a lien in the line of each of an instruction's accounts, and a timer for each line's
   * backlog, which this returns.
   */
  private static long readVersionTwo(Transcript old, Map<Long, Long> lapses) {
    ByteReader in = old.in();
    for (int left = in.readCount(); left > 0; left--) {
      long lapseMillis = in.readLong();
      old.skip(1 + Long.BYTES);
      lapses.put(in.readLong(), lapseMillis);
    }
    if (!in.readBoolean()) {
      return NEVER;
    }
    long resumeMillis = in.readLong();
    old.skip(Integer.BYTES);
    return resumeMillis;
  }
}
