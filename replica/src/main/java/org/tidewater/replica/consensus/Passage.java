package org.tidewater.replica.consensus;

import org.tidewater.replica.log.Vote;

/**
 * A busy leader's way to a spare or to its keeper through a follower, the <em>carrier</em>, which
 * fills in each append's entries from its own log. Answers come straight back, so a carrier is only
 * one more way for a message to be late or lost. See journal/log-sent-once.md.
 */
public final class Passage {
  private static final int LEAST_REST_MILLIS = 250;
  private static final int MOST_REST_MILLIS = 8_000;

  private int carrier = Vote.NOBODY;

  /** That carrier has been given the entries after one index, and up to another. */
  private long after;

  private long through;
  private long restsUntilMillis;
  private int restMillis = LEAST_REST_MILLIS;

  /** The follower to send through, or {@link Vote#NOBODY}. */
  public int carrier() {
    return carrier;
  }

  /** Whether a message that went straight to the receiver could overtake entries. */
  public boolean isPending(long held) {
    return carrier != Vote.NOBODY && through > held;
  }

  /**
   * Changes the way if it must. Returns the index after which the leader should go on sending,
   * which is less than {@code sent} if entries may be stuck on the old way.
   *
   * @param able a follower that could carry now, or nobody
   * @param held how far the receiver has answered for
   * @param silent it has owed an answer for too long
   */
  public long review(int able, long sent, long held, boolean silent, long nowMillis) {
    long from = sent;
    if (carrier != Vote.NOBODY && held > after) {
      restMillis = LEAST_REST_MILLIS;
    }
    if (carrier != Vote.NOBODY && carrier == able && silent) {
      restsUntilMillis = nowMillis + restMillis; // Those two may not reach each other.
      restMillis = Math.min(2 * restMillis, MOST_REST_MILLIS);
    }
    int next = nowMillis < restsUntilMillis || silent ? Vote.NOBODY : able;
    if (next != carrier) {
      from = isPending(held) ? Math.min(sent, Math.max(held, after)) : sent;
      carrier = next;
      after = from;
      through = from;
    }
    return from;
  }

  public void passed(long lastIndex) {
    through = Math.max(through, lastIndex);
  }
}
