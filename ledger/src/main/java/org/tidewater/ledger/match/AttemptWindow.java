package org.tidewater.ledger.match;

import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * How many attempts the network can carry at once, judged by how long claims take.
 *
 * <p>It starts wide open, and narrows only when most claims are slow, to what the network has just
 * shown that it can finish. An attempt that is never claimed says nothing about load while others
 * are, so a stalled branch or an idle cheat cannot narrow it.
 */
final class AttemptWindow {
  /** A narrower window would waste the batching that a loaded network lives on. */
  private static final int NARROWEST = 512;

  private final Ladder ladder;
  private final int widest;
  private final int narrowest;
  private int size;
  private long roundEndMillis;
  private int claims;
  private int promptClaims;
  private int lapses;

  /** The most claims in any recent round, fading. One slow round says little about capacity. */
  private int bestClaims;

  AttemptWindow(Ladder ladder, int widest) {
    this.ladder = ladder;
    this.widest = widest;
    this.narrowest = Math.min(NARROWEST, widest);
    this.size = widest;
  }

  int size() {
    return size;
  }

  void claimed(boolean promptly) {
    claims++;
    promptClaims += promptly ? 1 : 0;
  }

  void lapsed(int attempts) {
    lapses += attempts;
  }

  /** Resizes once a round, which is as long as a prompt attempt may take. */
  void review(long nowMillis, boolean idle) {
    if (nowMillis >= roundEndMillis) {
      bestClaims = Math.max(claims, bestClaims - Math.ceilDiv(bestClaims, 8));
      size = Math.clamp(nextSize(idle), narrowest, widest);
      roundEndMillis = nowMillis + ladder.promptMillis();
      claims = 0;
      promptClaims = 0;
      lapses = 0;
    }
  }

  private long nextSize(boolean idle) {
    if (claims == 0 && lapses >= narrowest) {
      return narrowest;
    } else if (idle && lapses == 0) {
      return widest;
    } else if (claims == 0) {
      return size;
    } else if (4L * promptClaims < claims) {
      // Little's law: this many in flight take a round and a half at the best recent rate.
      return 3L * bestClaims / 2;
    }
    return 4L * promptClaims < 3L * claims ? size + size / 8L : 2L * size;
  }

  void write(ByteWriter out) {
    out.writeInt(size).writeLong(roundEndMillis);
    out.writeInt(claims).writeInt(promptClaims).writeInt(lapses).writeInt(bestClaims);
  }

  void restore(ByteReader in) {
    size = in.readInt();
    roundEndMillis = in.readLong();
    claims = in.readInt();
    promptClaims = in.readInt();
    lapses = in.readInt();
    bestClaims = in.readInt();
  }
}
