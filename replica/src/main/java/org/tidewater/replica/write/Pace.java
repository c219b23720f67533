package org.tidewater.replica.write;

/**
 * When a leader may propose its next entry. A commit costs packets, syncs and wake-ups however
 * little it holds, so a leader that proposed whenever it could would fill every core at any load.
 *
 * <p>Neighbours' messages therefore get one entry a beat, after a short burst, so that a quiet
 * ledger never waits. Clients' batches alone use up nothing, since a client that sends one at a
 * time would only be slowed. Ledgers on one host share the beat, and so its sync and its packets.
 */
public final class Pace {
  private static final int BEAT_MILLIS = 15;

  /** Ledgers on one host split a turn's fixed cost, so waiting gains them less. */
  private static final int SHARED_BEAT_MILLIS = 5;

  private static final int BURST = 3;
  private static final int MOST_IN_FLIGHT = 8;

  /** With this many messages an entry's fixed cost no longer matters, and it need not wait. */
  private static final int PLENTY = 2_048;

  private final int beatMillis;

  /** The first beat that no entry has used. It is ahead of the clock after a burst. */
  private long freeBeat;

  private long proposedBeat;
  private boolean leftSomeOut;

  public Pace(boolean sharesHost) {
    beatMillis = sharesHost ? SHARED_BEAT_MILLIS : BEAT_MILLIS;
  }

  /** When work that is waiting may be proposed, if no commit comes first. */
  public long dueMillis(long entriesInFlight, long messagesWaiting) {
    if (entriesInFlight >= MOST_IN_FLIGHT) {
      return Long.MAX_VALUE;
    }
    if (leftSomeOut || messagesWaiting >= PLENTY) {
      return 0;
    }
    // Near its followers, a leader hears of the commit within the beat, and packs more meanwhile.
    long beat = Math.max(freeBeat - BURST + 1, entriesInFlight > 0 ? proposedBeat + 1 : 0);
    return beat * beatMillis;
  }

  public void proposed(boolean hasMessages, boolean full, long nowMillis) {
    proposedBeat = nowMillis / beatMillis;
    leftSomeOut = full;
    if (hasMessages) {
      freeBeat = Math.clamp(freeBeat + 1, proposedBeat + 1, proposedBeat + BURST);
    }
  }
}
