package org.tidewater.replica.cover;

import java.util.BitSet;
import org.tidewater.replica.member.HeldBookmarks;
import org.tidewater.replica.wire.PeerMessage;

/** A new leader's gathering of the bookmarks that earlier ones answered for, and did not log. */
final class BookmarkRecall {
  private static final int RETRY_MILLIS = 50;

  private final HeldBookmarks held;
  private final int term;
  private final long patienceEndsMillis;
  private final BitSet heard = new BitSet();
  private final BitSet whole = new BitSet();
  private long askMillis;

  BookmarkRecall(HeldBookmarks held, int self, int term, long nowMillis) {
    this.held = held;
    this.term = term;
    this.patienceEndsMillis = nowMillis + HeldBookmarks.RECALL_MILLIS;
    receive(self, held.recalled());
  }

  void receive(int peer, PeerMessage.Recalled answer) {
    answer.held().forEach(held::hold);
    heard.set(peer);
    whole.set(peer, answer.whole());
  }

  /** A majority held each, so it gives up on one only if most replicas have failed since. */
  boolean isOver(long nowMillis) {
    return held.isMajority(whole.cardinality())
        || held.isAll(heard.cardinality())
        || (held.isMajority(heard.cardinality()) && nowMillis >= patienceEndsMillis);
  }

  /** Returns when more is due. */
  long ask(long nowMillis) {
    if (nowMillis >= askMillis) {
      askMillis = nowMillis + RETRY_MILLIS;
      held.tellPeers(new PeerMessage.Recall(term));
    }
    return askMillis;
  }
}
