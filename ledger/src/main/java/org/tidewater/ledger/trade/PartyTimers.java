package org.tidewater.ledger.trade;

import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Fires the parties' timers, and spreads a crowd that is due at one time over the log's next
 * moments, so that no one entry has to carry it. After a gap in the log it catches up at once.
 */
final class PartyTimers {
  /** A full ledger's instructions within the ladder's descent. */
  private static final long TURNS_A_MILLISECOND = 50;

  private static final long TURNS_AT_ONCE = 1_000;

  private final Timers timers;

  private final Timers rests = new Timers();

  /** When the next timer may fire, counted in turns since the epoch. */
  private long nextTurn;

  PartyTimers(Timers timers) {
    this.timers = timers;
  }

  /** Of retries, which come one by one and so need not wait behind a crowd. */
  Timers rests() {
    return rests;
  }

  long nextMillis() {
    return Math.min(rests.nextMillis(), Math.max(timers.nextMillis(), opensMillis()));
  }

  /** Clears the next timer whose turn has come, and returns its slot, or {@link Rows#NONE}. */
  int poll(long nowMillis) {
    if (rests.isDue(nowMillis)) {
      return rests.poll();
    } else if (!timers.isDue(nowMillis) || opensMillis() > nowMillis) {
      return Rows.NONE;
    }
    nextTurn = Math.max(nextTurn, timers.nextMillis() * TURNS_A_MILLISECOND - TURNS_AT_ONCE) + 1;
    return timers.poll();
  }

  private long opensMillis() {
    return nextTurn / TURNS_A_MILLISECOND;
  }

  void write(ByteWriter out) {
    out.writeLong(nextTurn);
  }

  void restore(ByteReader in) {
    nextTurn = in.readLong();
  }
}
