package org.tidewater.replica.consensus;

import static org.tidewater.replica.consensus.Trips.LASTING_MILLIS;

import java.util.BitSet;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.PeerMessage.Sounding;

/**
 * How followers leave a leader that is slow and never silent. Those that find it late time round
 * trips among themselves. If they are a majority of the group, and much quicker with each other,
 * they give up on it together, and hold an election. The leader has no part in this, since its word
 * would wait on the same line. Nothing here bears on safety. See journal/bad-leaders.md.
 */
final class Soundings {
  /** The followers must be this many times quicker with each other. */
  private static final int QUICKER = 4;

  /** Under load a follower seems quick because it has less to do, so only such trips are late. */
  private static final int LATE_UNDER_LOAD_MILLIS = 1_000;

  /** If the load was to blame it follows the lead, so each further leader is borne for longer. */
  private static final int LONGEST_BORNE_MILLIS = 32_000;

  /** For this long they remember a leader that they have left. */
  private static final int MEMORY_MILLIS = 120_000;

  private final RaftContext context;
  private final Trips trips;

  /** Who has answered the last call quickly enough. */
  private final BitSet quick = new BitSet();

  private int term;
  private int leader = Vote.NOBODY;
  private long tripMillis;
  private boolean isLate;
  private boolean hasToldOfStaying;
  private long callMillis;
  private long leftUntilMillis;

  private int lastLeft = Vote.NOBODY;
  private long forgetsMillis;
  private long borneMillis;

  Soundings(RaftContext context) {
    this.context = context;
    this.trips = new Trips(context.size());
  }

  /** An append tells when the follower's last answer left, less the time that it lay read. */
  void heard(int from, PeerMessage.Append append, long nowMillis) {
    if (append.term() != term) {
      term = append.term();
      leader = from;
      trips.startAgain();
      isLate = false;
      hasToldOfStaying = false;
      leftUntilMillis = 0;
    }
    tripMillis = nowMillis - append.briefing().earliestMillis().orElse(nowMillis);
    if (append.briefing().earliestMillis().isEmpty() || !trips.note(from, tripMillis, nowMillis)) {
      isLate = false;
      return;
    }
    boolean loaded = append.pulse().flooded() || !context.isAtEase(nowMillis);
    if (loaded && tripMillis < LATE_UNDER_LOAD_MILLIS) {
      trips.excuse(from);
    }
    long bearableMillis =
        Math.max(
            loaded ? QUICKER * LASTING_MILLIS : LASTING_MILLIS,
            nowMillis < forgetsMillis && from != lastLeft ? borneMillis : 0);
    isLate = trips.lateForMillis(from) >= bearableMillis;
    if (isLate && nowMillis >= callMillis) {
      callMillis = nowMillis + LASTING_MILLIS / 2;
      quick.clear();
      tell(Sounding.Step.CALL, nowMillis);
    }
    if (trips.lateForMillis(from) >= QUICKER * bearableMillis && !hasToldOfStaying) {
      hasToldOfStaying = true;
      context.notice(
          "keeps replica %d as leader, though a round trip takes %d ms: no majority is quicker"
              .formatted(leader, tripMillis));
    }
  }

  /** Only for this term's soundings. One that knows no leader misses it as much as any. */
  void receive(int from, Sounding sounding, boolean knowsLeader, long nowMillis) {
    if (sounding.term() != term || (knowsLeader && !isLate)) {
      return;
    }
    // The leader's trips wait for these two disks, and an echo may not have.
    long syncMillis = context.store().health().longestRecentMillis();
    switch (sounding.step()) {
      case CALL ->
          context
              .peers()
              .send(from, new Sounding(term, Sounding.Step.ECHO, sounding.millis() - syncMillis));
      case ECHO -> {
        long echoMillis = nowMillis - sounding.millis() + syncMillis;
        quick.set(from, QUICKER * echoMillis <= tripMillis);
        if (isLate && quick.cardinality() + 1 >= context.majority()) {
          quick.clear();
          tell(Sounding.Step.LEAVE, echoMillis);
          leave(echoMillis, nowMillis);
        }
      }
      case LEAVE -> leave(sounding.millis(), nowMillis);
      case ASK -> {}
    }
  }

  private void tell(Sounding.Step step, long millis) {
    context
        .others()
        .filter(peer -> peer != leader)
        .forEach(peer -> context.peers().send(peer, new Sounding(term, step, millis)));
  }

  private void leave(long echoMillis, long nowMillis) {
    if (leftUntilMillis == 0) {
      context.notice(
          "gives up on replica %d as leader: a round trip takes %d ms, and %d between followers"
              .formatted(leader, tripMillis, echoMillis));
      long lastMillis = nowMillis < forgetsMillis ? borneMillis : LASTING_MILLIS;
      borneMillis = Math.min(QUICKER * lastMillis, LONGEST_BORNE_MILLIS);
      lastLeft = leader;
      forgetsMillis = nowMillis + MEMORY_MILLIS;
      hasToldOfStaying = true;
    }
    leftUntilMillis = nowMillis + LASTING_MILLIS;
  }

  /** Whether the appends of that term's leader are no sign of a working one. */
  boolean hasLeft(int inTerm, long nowMillis) {
    return inTerm == term && nowMillis < leftUntilMillis;
  }

  /** A line that is too narrow for a leader may seem sound while it only carries answers. */
  boolean wasLatelyLeft(int replica, long nowMillis) {
    return replica == lastLeft && nowMillis < forgetsMillis;
  }
}
