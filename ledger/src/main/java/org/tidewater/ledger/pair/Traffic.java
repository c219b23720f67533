package org.tidewater.ledger.pair;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * How busy a channel is each way. It goes by the clock and not by entries, which would show how
 * many ledgers the bodies came from. {@code journal/wide-notes.md} has the figures.
 */
final class Traffic {
  /** So many turns may follow at once. After those, bodies gather until the next. */
  private static final int TURNS_AT_ONCE = 3;

  private static final int SHORTEST_TURN_MILLIS = 100;
  private static final int LONGEST_TURN_MILLIS = 250;

  /** Notes that come closer together than this make a run. */
  private static final int RUN_GAP_MILLIS = 700;

  private static final int LONGEST_RUN = 12;

  /** One trade's notes. */
  private static final int QUIET_RUN = 2;

  private final Post post;

  /** When the turns so far would have ended, had each waited for the last. */
  private long turnsEndMillis;

  private int run;
  private long heardMillis;

  Traffic(Post post) {
    this.post = post;
  }

  long nextTurnMillis() {
    return turnsEndMillis - (TURNS_AT_ONCE - 1) * turnMillis();
  }

  void takeTurn() {
    turnsEndMillis = Math.max(turnsEndMillis, post.context.nowMillis()) + turnMillis();
  }

  /** Where links lag, a longer wait is hardly felt, and saves the most. */
  private long turnMillis() {
    return Math.clamp(post.backlogMillis() / 2, SHORTEST_TURN_MILLIS, LONGEST_TURN_MILLIS);
  }

  void hearNote() {
    long nowMillis = post.context.nowMillis();
    run = Math.min(LONGEST_RUN, 1 + (nowMillis - heardMillis < RUN_GAP_MILLIS ? run : run / 2));
    heardMillis = nowMillis;
  }

  /** How many more boxes the other side needs than a quiet one, to go on for a round trip. */
  int extraBoxes() {
    return Math.max(0, run - QUIET_RUN);
  }

  void write(ByteWriter out) {
    out.writeLong(turnsEndMillis).writeInt(run).writeLong(heardMillis);
  }

  void restore(ByteReader in) {
    turnsEndMillis = in.readLong();
    run = in.readInt();
    heardMillis = in.readLong();
  }
}
