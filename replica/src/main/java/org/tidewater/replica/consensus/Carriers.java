package org.tidewater.replica.consensus;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.log.Vote;

/** Chooses the followers that send a leader's bytes for it. Nothing here bears on safety. */
final class Carriers {
  /** A carrier that has owed an answer for this much longer than usual is passed by. */
  private static final int SILENT_MILLIS = 30;

  /** A spare that is nearer than its carrier, by more than this, could never take its place. */
  private static final int AS_NEAR_MILLIS = 10;

  /** Nor could one whose carrier is slow. A spike alone keeps an answer waiting for less. */
  private static final int SLOW_MILLIS = 60;

  /** Commits do not wait for a spare, so its silence is borne for longer. */
  private static final int SPARE_SILENT_MILLIS = 250;

  // A leader that is this short of time finds every answer late, and can least afford to send more.
  private static final int ROBBED_PERCENT = 15;
  private static final int STRAINED_MILLIS = 150;

  /** A spare that keeps up is sent a batch, and answers it, well within these. */
  private static final int LEVEL_MILLIS = 2_500;

  private static final int LEVEL_ENTRIES = 256;

  private final RaftContext context;
  private final RaftLog log;
  private final List<Progress> followers;
  private final Bulk bulk;
  private long leewayMillis;

  Carriers(RaftContext context, RaftLog log, List<Progress> followers) {
    this.context = context;
    this.log = log;
    this.followers = followers;
    this.bulk = new Bulk(context.bulkMessages());
  }

  /** Ledgers that share a host share its packets, and their followers have as much to send. */
  void noteMessages(long count, long nowMillis) {
    if (!context.sharesHost()) {
      bulk.note(count, nowMillis);
      leewayMillis = bulk.isOn(nowMillis) && isStrained() ? STRAINED_MILLIS : 0;
    }
  }

  boolean areWanted(long nowMillis) {
    return bulk.isOn(nowMillis);
  }

  /** A follower that is counted on, has been sent the whole log, and is answering. */
  private @Nullable Progress able(long nowMillis) {
    for (int i = 0; i < followers.size() && areWanted(nowMillis); i++) {
      Progress one = followers.get(i);
      if (!one.spare
          && !one.probing
          && one.match > 0
          && one.next > log.lastIndex()
          && nowMillis < silentMillis(one, SILENT_MILLIS)) {
        return one;
      }
    }
    return null;
  }

  int ofKeeper(long nowMillis) {
    Progress carrier = able(nowMillis);
    return carrier == null ? Vote.NOBODY : carrier.peer;
  }

  /** Changes the way to that follower if it must, and takes back what may be stuck on the old. */
  void review(Progress follower, long nowMillis) {
    Progress carrier = follower.spare && !follower.probing ? able(nowMillis) : null;
    long sparesTripMillis = follower.quickestMillis + leewayMillis;
    boolean fits =
        carrier != null
            && follower.match > 0
            && carrier.latelyQuickestMillis() - AS_NEAR_MILLIS <= sparesTripMillis
            && carrier.lastTripMillis - SLOW_MILLIS <= sparesTripMillis;
    long sent =
        follower.passage.review(
            carrier != null && fits ? carrier.peer : Vote.NOBODY,
            follower.next - 1,
            follower.match,
            nowMillis >= silentMillis(follower, SPARE_SILENT_MILLIS),
            nowMillis);
    if (sent < follower.next - 1 && !follower.probing) {
      follower.next = sent + 1;
      follower.dueMillis = 0;
    }
  }

  /** When {@link #review} may next change the way to that follower, if no input comes first. */
  long dueMillis(Progress follower, Progress carrier) {
    return Math.min(
        silentMillis(carrier, SILENT_MILLIS), silentMillis(follower, SPARE_SILENT_MILLIS));
  }

  private boolean isStrained() {
    return context.clock().stolenPercent() >= ROBBED_PERCENT || context.isCrowded();
  }

  private long silentMillis(Progress follower, int patienceMillis) {
    return follower.askedMillis == Progress.NEVER
        ? Progress.NEVER
        : follower.askedMillis + follower.roundTrip.millis() + patienceMillis + leewayMillis;
  }

  /** A spare that keeps up, or else the carrier, or nobody. None of them is {@code ruledOut}. */
  int ofBase(BitSet ruledOut, long nowMillis) {
    for (Progress one : followers) {
      if (one.spare
          && !one.probing
          && !context.sharesHost()
          && !ruledOut.get(one.peer)
          && nowMillis < silentMillis(one, SPARE_SILENT_MILLIS)
          && one.match > 0
          && log.lastIndex() - one.match <= LEVEL_ENTRIES
          && nowMillis - one.heardMillis < LEVEL_MILLIS) {
        return one.peer;
      }
    }
    Progress carrier = able(nowMillis);
    return carrier == null || ruledOut.get(carrier.peer) ? Vote.NOBODY : carrier.peer;
  }
}
