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
  /** So few attempts cannot be why claims are slow, and fewer would only waste the batching. */
  private static final int NARROWEST = 4_096;

  private final Ladder ladder;
  private final int widest;
  private final int narrowest;
  private int size;
  private long patienceMillis;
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
    this.patienceMillis = ladder.patienceMillis();
  }

  int size() {
    return size;
  }

  /** An attempt older than this has been overtaken by most others, so it is idling somewhere. */
  long patienceMillis() {
    return patienceMillis;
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
      patienceMillis = nextPatienceMillis();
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
    } else if (isMostlySlow()) {
      // Little's law: this many in flight take a round and a half at the best recent rate.
      return 3L * bestClaims / 2;
    }
    // Silence widens it too, or a window full of idle attempts would never let a claim through.
    return isMostlyPrompt() ? 2L * size : size + size / 8L;
  }

  private long nextPatienceMillis() {
    if (claims == 0) {
      return patienceMillis;
    } else if (isMostlyPrompt()) {
      return ladder.promptMillis();
    }
    return isMostlySlow() ? ladder.patienceMillis() : ladder.patienceMillis() / 2;
  }

  private boolean isMostlySlow() {
    return 4L * promptClaims < claims;
  }

  private boolean isMostlyPrompt() {
    return 4L * promptClaims >= 3L * claims;
  }

  void write(ByteWriter out) {
    out.writeInt(size).writeLong(patienceMillis).writeLong(roundEndMillis);
    out.writeInt(claims).writeInt(promptClaims).writeInt(lapses).writeInt(bestClaims);
  }

  void restore(ByteReader in) {
    size = in.readInt();
    patienceMillis = in.readLong();
    roundEndMillis = in.readLong();
    claims = in.readInt();
    promptClaims = in.readInt();
    lapses = in.readInt();
    bestClaims = in.readInt();
  }
}
