package org.tidewater.ledger.feed;

import java.util.function.IntConsumer;
import org.tidewater.ledger.context.Sweep;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Timers;

/**
 * A posting or an allegement can change the view of any number of instructions, and wakes none of
 * them. So each is followed by a slow walk over all that are open. See journal/feed-recheck.md.
 */
public final class Recheck {
  private static final int ROWS_A_STEP = 500;
  private static final long STEP_MILLIS = 100;

  private final Sweep sweep;
  private final IntConsumer visit;

  /** Whether something has changed since the last walk began. */
  private boolean isOwed;

  private long nextStartMillis;

  /** {@code visit} takes the slot of an instruction. */
  public Recheck(Sweep sweep, IntConsumer visit) {
    this.sweep = sweep;
    this.visit = visit;
  }

  public void owe() {
    isOwed = true;
  }

  public void run(long nowMillis) {
    if (nowMillis >= nextTimerMillis()) {
      isOwed = false;
      nextStartMillis = nowMillis + STEP_MILLIS;
      sweep.start();
    }
    sweep.run(nowMillis, ROWS_A_STEP, STEP_MILLIS, visit);
  }

  /** A walk that is under way has its sweep's timer. */
  public long nextTimerMillis() {
    return isOwed && !sweep.isUnderWay() ? nextStartMillis : Timers.NEVER;
  }

  public Section section() {
    return Section.flat(
        "feed-recheck",
        out -> out.writeBoolean(isOwed).writeVarint(nextStartMillis),
        in -> {
          isOwed = in.readBoolean();
          nextStartMillis = in.readVarint();
        });
  }
}
