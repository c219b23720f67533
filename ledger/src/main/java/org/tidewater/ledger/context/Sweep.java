package org.tidewater.ledger.context;

import java.util.function.IntConsumer;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Visits every row of a table, oldest first, and only a few in any one entry. */
public final class Sweep {
  static final int ROWS_A_MILLISECOND = 2_000;

  private final Sweeps order;
  private int next = Rows.NONE;
  private long nextMillis;

  Sweep(Sweeps order) {
    this.order = order;
  }

  /** One that is under way starts over. */
  public void start() {
    moveTo(order.oldest());
  }

  void passOver(int slot) {
    if (next == slot) {
      moveTo(order.after(slot));
    }
  }

  private void moveTo(int slot) {
    order.countUnderWay(Boolean.compare(slot != Rows.NONE, isUnderWay()));
    next = slot;
  }

  /** That of the row which it visits next, or 0 if there is none. */
  public long nextNumber() {
    return isUnderWay() ? order.numberOf(next) : 0;
  }

  public boolean isUnderWay() {
    return next != Rows.NONE;
  }

  public void run(long nowMillis, IntConsumer visit) {
    run(nowMillis, ROWS_A_MILLISECOND, 1, visit);
  }

  /** At a pace of its caller's. */
  public void run(long nowMillis, int rows, long everyMillis, IntConsumer visit) {
    if (nowMillis >= nextMillis()) {
      nextMillis = nowMillis + everyMillis;
      step(rows, visit);
    }
  }

  /** For books whose time stands still. */
  public void step(int rows, IntConsumer visit) {
    for (int left = rows; left > 0 && isUnderWay(); left--) {
      int slot = next;
      passOver(slot);
      visit.accept(slot);
    }
  }

  public void stop() {
    moveTo(Rows.NONE);
  }

  public long nextMillis() {
    return isUnderWay() ? nextMillis : Timers.NEVER;
  }

  void write(ByteWriter out) {
    out.writeVarint(nextNumber()).writeVarint(nextMillis);
  }

  void restore(ByteReader in) {
    long number = in.readVarint();
    nextMillis = in.readVarint();
    moveTo(number == 0 ? Rows.NONE : order.oldest());
    while (isUnderWay() && nextNumber() < number) {
      passOver(next);
    }
  }
}
