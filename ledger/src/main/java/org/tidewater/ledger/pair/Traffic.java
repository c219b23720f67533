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

  /** The count of notes heard halves in this time, which is about a slow round trip. */
  private static final int HALF_LIFE_MILLIS = 300;

  /** One trade's notes. */
  private static final int QUIET_NOTES = 2;

  private final Post post;

  /** When the turns so far would have ended, had each waited for the last. */
  private long turnsEndMillis;

  private int heard;
  private long halvedMillis;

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
    long halvings = (nowMillis - halvedMillis) / HALF_LIFE_MILLIS;
    if (halvings > 0) {
      heard >>= (int) Math.min(halvings, Integer.SIZE - 1);
      halvedMillis = nowMillis;
    }
    heard = Math.min(Letter.MOST_BACKLOG, heard + 1);
  }

  /** How many more boxes the other side needs than a quiet one, to go on for a round trip. */
  int extraBoxes() {
    return Math.max(0, heard - QUIET_NOTES);
  }

  void write(ByteWriter out) {
    out.writeLong(turnsEndMillis).writeInt(heard).writeLong(halvedMillis);
  }

  void restore(ByteReader in) {
    turnsEndMillis = in.readLong();
    heard = in.readInt();
    halvedMillis = in.readLong();
  }
}
