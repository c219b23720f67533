package org.tidewater.ledger.trade;

import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Notices when this ledger's sales are locking much faster than they end. That is the first sign of
 * a flood, and it shows here seconds before the cash root could say so.
 *
 * <p>Both counts halve every round, so locks that are stuck behind a stall are soon forgotten.
 */
final class Surge {
  /** So few locks trouble no network, unless the cash root's widest window is far smaller. */
  private static final int HARMLESS = 2_000;

  private final Context context;

  /** By how many the open locks have lately grown. */
  private int growth;

  /** The locks that have lately ended: one to two rounds' worth. */
  private int flow;

  private long round;

  Surge(Context context) {
    this.context = context;
  }

  void locked() {
    fade();
    growth++;
  }

  void unlocked() {
    fade();
    growth = Math.max(0, growth - 1);
    flow++;
  }

  /** The backlog of a failover is about a round's worth, and so is not a surge. */
  boolean isOn() {
    return flow() < growth && growth > harmless();
  }

  /** Whether this ledger sells enough to be a cause of queues. */
  boolean isHeavy() {
    return flow() > harmless();
  }

  private long harmless() {
    return Math.min(HARMLESS, 2L * context.limits().openAttempts());
  }

  int flow() {
    fade();
    return flow;
  }

  private void fade() {
    long present = context.nowMillis() / context.ladder().promptMillis();
    int halvings = (int) Math.min(present - round, Integer.SIZE - 1);
    growth >>= halvings;
    flow >>= halvings;
    round = present;
  }

  void write(ByteWriter out) {
    out.writeInt(growth).writeInt(flow).writeLong(round);
  }

  void restore(ByteReader in) {
    growth = in.readInt();
    flow = in.readInt();
    round = in.readLong();
  }
}
