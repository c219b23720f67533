package org.tidewater.ledger.instruction;

import java.util.function.Consumer;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The parties' timers. A date opens, and an expiry comes, for every instruction at once, so a crowd
 * is spread by weight over the log's next moments, and no one entry has to carry it. After a gap in
 * the log they catch up in entries that follow one another at once, since no outcome may be late.
 */
public final class InstructionTimers {
  /** At the default limit: a full ledger's instructions within the ladder's descent. */
  private static final long TURNS_A_MILLISECOND = 50;

  private static final long TURNS_AT_ONCE = 1_000;

  /** About 50 ms of work at the default limit. */
  private static final long TURNS_AN_ENTRY = 5_000;

  /** Each commit takes time, so expiries that are about to be late get entries this much longer. */
  private static final long HURRY = 2;

  /** A turn takes fewer parts under a higher limit, so that a full ledger takes no longer. */
  private static final long PARTS_A_TURN = 1_024;

  private static final long PARTS_A_MILLISECOND = TURNS_A_MILLISECOND * PARTS_A_TURN;
  private static final int NUMBER_BITS = 59;

  private final Context context;
  private final InstructionTable table;
  private final Timers timers = new Timers();

  /** Of retries, which need not wait behind a crowd, and never catch up. */
  private final Timers rests = new Timers();

  private final TidyingPace retrying = TidyingPace.forStarts();

  /** When the next date or expiry may fire, counted in parts since the epoch. */
  private long nextPart;

  private long partsInThisEntry;

  public InstructionTimers(Context context, InstructionTable table) {
    this.context = context;
    this.table = table;
  }

  public void set(InstructionRow row, long millis) {
    if (millis != row.timerMillis()) {
      if (isRest(row)) {
        rests.clear(row.slot());
      }
      row.setTimer(millis);
      file(row);
    }
  }

  /** One that rests has its expiry too, in case the pace puts its retry off for that long. */
  public void file(InstructionRow row) {
    if (isRest(row)) {
      rests.set(row.slot(), row.timerMillis(), rank(row));
    }
    timers.set(row.slot(), isRest(row) ? expiryMillis(row) : row.timerMillis(), rank(row));
  }

  /** A date opens for the highest priority first, and then in the order that both sides share. */
  private static long rank(InstructionRow row) {
    boolean opens = row.timerMillis() == row.notBeforeMillis() && !row.scope().isInternal();
    return (long) (Order.Settle.MAX_PRIORITY - row.priority()) << NUMBER_BITS
        | (opens ? row.sharedRank() : row.number());
  }

  /** Whether its timer is for a retry, and not for its date or its expiry. */
  private boolean isRest(InstructionRow row) {
    return row.timerMillis() > row.notBeforeMillis() && row.timerMillis() < expiryMillis(row);
  }

  private long expiryMillis(InstructionRow row) {
    return context.ladder().expiryMillis(row.deadline());
  }

  public long touch(int slot) {
    return timers.touch(slot);
  }

  public long nextMillis() {
    return Math.min(
        retrying.nextMillis(rests.nextMillis(), context.nowMillis()),
        Math.max(timers.nextMillis(), opensMillis()));
  }

  /**
   * One batch, which no leader may split, can hold the small sides of a thousand blocks that this
   * ledger decides. So those start at the pace of retries.
   */
  public void paceStart(InstructionRow row) {
    int work = table.workOf(row);
    if (work > row.weight() && !retrying.step(context.nowMillis(), work)) {
      row.setBackoff(row.failures(), context.nowMillis() + 1);
    }
  }

  /** Clears each timer whose turn has come, and hands over its party. */
  public void fire(Consumer<InstructionRow> action) {
    long nowMillis = context.nowMillis();
    while (true) {
      InstructionRow row;
      if (rests.isDue(nowMillis) && retrying.allowsStep(nowMillis)) {
        row = table.at(rests.poll());
        retrying.step(nowMillis, table.workOf(row));
      } else if (timers.isDue(nowMillis)
          && opensMillis() <= nowMillis
          && partsInThisEntry < TURNS_AN_ENTRY * PARTS_A_TURN) {
        long earliest = timers.nextMillis() * PARTS_A_MILLISECOND - TURNS_AT_ONCE * PARTS_A_TURN;
        row = table.at(timers.poll());
        partsInThisEntry += row.weight() * Math.ceilDiv(partsATurn(), isPressed(row) ? HURRY : 1);
        nextPart = Math.max(nextPart, earliest) + row.weight() * partsATurn();
        if (nowMillis < expiryMillis(row) && table.workOf(row) > row.weight()) {
          // It starts at the pace of retries, since more weight here would put expiries off.
          row.setBackoff(row.failures(), Math.max(row.restsUntilMillis(), nowMillis + 1));
        }
      } else {
        return;
      }
      set(row, Timers.NEVER);
      action.accept(row);
    }
  }

  /** Not a block, which does several times a plain instruction's work for its weight. */
  private boolean isPressed(InstructionRow row) {
    return row.weight() == 1
        && row.deadline().epochMillis() - context.nowMillis() < context.ladder().allowanceMillis();
  }

  public void endEntry() {
    partsInThisEntry = 0;
  }

  private long partsATurn() {
    long usual = Limits.DEFAULT.openInstructions();
    return PARTS_A_TURN * usual / Math.max(usual, context.limits().openInstructions());
  }

  private long opensMillis() {
    return nextPart / PARTS_A_MILLISECOND;
  }

  public void write(ByteWriter out) {
    retrying.write(out.writeLong(nextPart));
  }

  public void restore(ByteReader in) {
    nextPart = in.readLong();
    retrying.restore(in);
  }
}
