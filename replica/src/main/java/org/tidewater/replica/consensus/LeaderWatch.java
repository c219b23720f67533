package org.tidewater.replica.consensus;

import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.PeerMessage;

/**
 * A follower's watch on its leader. Silence proves nothing, since an idle leader says little. So
 * when a promised word is late, or work is waiting, the follower <em>doubts</em>: it asks, and
 * gives up only if that goes unanswered. Nothing here bears on safety.
 */
final class LeaderWatch {
  /** How late a promised word may be before the follower asks. */
  private static final int SLACK_MILLIS = 50;

  /** A leader that spoke this recently is not asked, however much work is waiting. */
  private static final int QUIET_MILLIS = 100;

  /** A timer that runs this late shows that this host was stalled, and may have input unread. */
  private static final int LATE_MILLIS = 15;

  /** A leader with work ahead has spoken within this time. */
  private static final int LATELY_MILLIS = 450;

  private static final int MOST_REPRIEVES = 2;
  private static final long NEVER = Long.MAX_VALUE;

  private final RaftContext context;
  private int leader = Vote.NOBODY;
  private int term;
  private int leadersPatienceMillis;
  private long heardMillis;
  private long doubtAtMillis = NEVER;
  private long giveUpAtMillis = NEVER;
  private int reprieves;

  LeaderWatch(RaftContext context) {
    this.context = context;
  }

  /** The leader that it has not given up on, or {@link Vote#NOBODY}. */
  int leader() {
    return leader;
  }

  /** How long to wait for any peer's answer. */
  int patienceMillis(long nowMillis) {
    return Math.max(leadersPatienceMillis, context.stalls().patienceMillis(nowMillis));
  }

  void heard(int from, PeerMessage.Append append, long nowMillis) {
    PeerMessage.Pulse pulse = append.pulse();
    if (pulse.stranded()) {
      doubt(nowMillis);
      return;
    }
    leader = from;
    term = append.term();
    leadersPatienceMillis = pulse.patienceMillis();
    heardMillis = nowMillis;
    doubtAtMillis = nowMillis + pulse.nextWithinMillis() + SLACK_MILLIS;
    giveUpAtMillis = NEVER;
  }

  /** Someone is waiting for the leader. */
  void want() {
    if (doubtAtMillis != NEVER) {
      doubtAtMillis = Math.min(doubtAtMillis, heardMillis + QUIET_MILLIS);
    }
  }

  /** A leader at rest is left alone, since the patience that it last asked for may be stale. */
  void suspect(long nowMillis) {
    if (doubtAtMillis != NEVER && nowMillis - heardMillis <= LATELY_MILLIS) {
      doubtAtMillis = nowMillis;
    }
  }

  /** Asks the leader for a word, unless it has been asked already. */
  void doubt(long nowMillis) {
    if (doubtAtMillis != NEVER) {
      doubtAtMillis = NEVER;
      giveUpAtMillis = nowMillis + patienceMillis(nowMillis);
      reprieves = 0;
      context.peers().send(leader, new PeerMessage.Doubt(term));
    }
  }

  void giveUp() {
    leader = Vote.NOBODY;
    doubtAtMillis = NEVER;
    giveUpAtMillis = NEVER;
  }

  void runTimers(long nowMillis) {
    if (nowMillis >= doubtAtMillis) {
      doubt(nowMillis);
      // The others must give up too before anyone can be elected, so they start now.
      context
          .others()
          .filter(peer -> peer != leader)
          .forEach(peer -> context.peers().send(peer, new PeerMessage.Doubt(term)));
    } else if (nowMillis >= giveUpAtMillis) {
      // Peers are not blamed for this host's own stall, which they may have shared.
      if (nowMillis - giveUpAtMillis >= LATE_MILLIS && reprieves++ < MOST_REPRIEVES) {
        giveUpAtMillis = nowMillis + patienceMillis(nowMillis) / 2;
      } else {
        giveUp();
      }
    }
  }

  long dueMillis() {
    return Math.min(doubtAtMillis, giveUpAtMillis);
  }
}
