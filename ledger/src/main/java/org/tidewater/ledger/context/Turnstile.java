package org.tidewater.ledger.context;

import java.util.function.Consumer;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Fires an agenda's timers, and spreads a crowd that is due at one time over the log's next
 * moments, so that no one entry has to carry it. After a gap in the log it catches up at once.
 *
 * @param <K> the timers' keys
 */
public final class Turnstile<K extends Comparable<? super K>> {
  /** More than a network settles, and a full ledger's instructions within the ladder's descent. */
  private static final long TURNS_A_MILLISECOND = 50;

  private static final long TURNS_AT_ONCE = 1_000;

  private final Agenda<K> agenda;

  /** When the next timer may fire, counted in turns since the epoch. */
  private long nextTurn;

  public Turnstile(Agenda<K> agenda) {
    this.agenda = agenda;
  }

  public long nextMillis() {
    return Math.max(agenda.nextMillis(), opensMillis());
  }

  /** As {@link Agenda#fire}, for those whose turn has come. */
  public void fire(long nowMillis, Consumer<K> action) {
    while (nextMillis() <= nowMillis) {
      long dueMillis = agenda.fireFirst(nowMillis, action);
      if (dueMillis != Agenda.NEVER) {
        nextTurn = Math.max(nextTurn, dueMillis * TURNS_A_MILLISECOND - TURNS_AT_ONCE) + 1;
      }
    }
  }

  private long opensMillis() {
    return nextTurn / TURNS_A_MILLISECOND;
  }

  public void write(ByteWriter out) {
    out.writeLong(nextTurn);
  }

  public void restore(ByteReader in) {
    nextTurn = in.readLong();
  }
}
