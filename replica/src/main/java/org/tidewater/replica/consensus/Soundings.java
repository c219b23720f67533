package org.tidewater.replica.consensus;

import java.util.Arrays;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.PeerMessage.Sounding;

/**
 * Tells a leader whose own link or processor has turned slow from a group that is slow all over.
 * Once every follower's answers are late, it has them time round trips among themselves.
 */
final class Soundings {
  /** A round trip is late if it takes this much more than twice the quickest in its term. */
  private static final int LATE_MILLIS = 100;

  /** Answers that a pause held up all come at once, so they must be late for this long. */
  private static final int LASTING_MILLIS = 500;

  private static final int GAP_MILLIS = 250;

  /** If the load was to blame after all, it follows the lead, which must not go round and round. */
  private static final int STAY_MILLIS = 30_000;

  /** The followers must be this many times quicker with each other. */
  private static final int QUICKER = 4;

  private static final int ROOMY_PERCENT = 60;
  private static final int SOUND_PERCENT = 10;

  private static final long NEVER = Long.MAX_VALUE;

  private final RaftContext context;

  /** For each follower, when its answers began to be late, and for how long they have been. */
  private final long[] lateSinceMillis;

  private final long[] lateForMillis;
  private long quickestMillis;
  private long lastTripMillis;
  private long askMillis;
  private int quicker = Vote.NOBODY;

  Soundings(RaftContext context) {
    this.context = context;
    this.lateSinceMillis = new long[context.size()];
    this.lateForMillis = new long[context.size()];
  }

  void elected(boolean wasInvited, long nowMillis) {
    askMillis = nowMillis + (wasInvited ? STAY_MILLIS : 0);
    Arrays.fill(lateSinceMillis, NEVER);
    Arrays.fill(lateForMillis, 0);
    quickestMillis = NEVER;
    quicker = Vote.NOBODY;
  }

  void answered(int follower, int term, long tripMillis, long nowMillis) {
    quickestMillis = Math.min(quickestMillis, tripMillis);
    lastTripMillis = tripMillis;
    if (tripMillis < 2 * quickestMillis + LATE_MILLIS) {
      lateSinceMillis[follower] = NEVER;
      lateForMillis[follower] = 0;
      quicker = Vote.NOBODY;
      return;
    }
    lateSinceMillis[follower] = Math.min(lateSinceMillis[follower], nowMillis);
    lateForMillis[follower] = nowMillis - lateSinceMillis[follower];
    if (nowMillis >= askMillis && isLate(follower)) {
      askMillis = nowMillis + GAP_MILLIS;
      if (isInDoubt(nowMillis)) {
        context.peers().send(follower, new Sounding(term, Sounding.Step.ASK, 0));
      }
    }
  }

  private boolean isInDoubt(long nowMillis) {
    return context.others().allMatch(peer -> lateSinceMillis[peer] != NEVER)
        && context.others().anyMatch(this::isLate)
        && context.store().health().isQuick()
        && !context.stalls().isFlooded(nowMillis);
  }

  /** On a machine that is short of time, a follower seems quick only because it has less to do. */
  private boolean isAtEase(long nowMillis) {
    return context.store().health().isQuick()
        && !context.stalls().isFlooded(nowMillis)
        && context.clock().busyPercent() < ROOMY_PERCENT
        && context.clock().stolenPercent() < SOUND_PERCENT;
  }

  void receive(int from, Sounding sounding, int leader, long nowMillis) {
    int term = sounding.term();
    switch (sounding.step()) {
      case ASK ->
          context
              .others()
              .filter(peer -> peer != from)
              .forEach(peer ->
                  context.peers().send(peer, new Sounding(term, Sounding.Step.CALL, nowMillis)));
      case CALL ->
          context.peers().send(from, new Sounding(term, Sounding.Step.ECHO, sounding.millis()));
      case ECHO -> {
        // The leader's trips wait for this disk, and an echo may not have.
        if (leader != Vote.NOBODY && leader != context.self() && isAtEase(nowMillis)) {
          long tripMillis =
              nowMillis - sounding.millis() + context.store().health().usualSyncMillis();
          context.peers().send(leader, new Sounding(term, Sounding.Step.REPORT, tripMillis));
        }
      }
      case REPORT -> {
        if (quicker == Vote.NOBODY
            && QUICKER * sounding.millis() <= lastTripMillis
            && isInDoubt(nowMillis)) {
          quicker = from;
        }
      }
    }
  }

  /** Whether that follower's answers have been late for some time. */
  boolean isLate(int follower) {
    return lateForMillis[follower] >= LASTING_MILLIS;
  }

  /** A follower that would not be as slow as this leader is, or {@link Vote#NOBODY}. */
  int quicker() {
    return quicker;
  }

  /** Each handover stops the log, so one that has failed needs new evidence. */
  void forget() {
    quicker = Vote.NOBODY;
  }
}
