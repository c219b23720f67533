package org.tidewater.replica.link;

import org.jspecify.annotations.Nullable;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.LinkFrame.Probe;

/**
 * Chooses how a leader's frames reach a neighbour's leader: directly, or while that fails, by a
 * detour through followers. A path is taken only once a probe has come back along it, so a
 * neighbour that is down changes nothing.
 */
final class PathChooser {
  /** How long a question may go unanswered before other paths are tried. */
  private static final int PATIENCE_MILLIS = 150;

  private static final int SEARCH_GAP_MILLIS = 600;
  private static final int RECHECK_MILLIS = 1_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final LinkCarrier carrier;
  private @Nullable Path detour;
  private boolean searching;
  private long searchAt = NEVER;
  private long searchNotBefore = Long.MIN_VALUE;
  private long recheckAt = NEVER;
  private long calledMillis;
  private long detourTripMillis;

  PathChooser(LinkCarrier carrier) {
    this.carrier = carrier;
  }

  /** A detour ends at whichever replica leads there. */
  void send(int replica, LinkFrame frame) {
    if (detour == null) {
      carrier.direct().send(replica, frame);
    } else {
      carrier.send(detour, frame);
    }
  }

  /** Sends to a leader that may be any replica. */
  void broadcast(LinkFrame frame) {
    int copies = detour == null ? carrier.direct().replicas() : 1;
    for (int replica = 0; replica < copies; replica++) {
      send(replica, frame);
    }
  }

  /** Returns when it will search, unless {@link #answered} first. */
  long awaitAnswer(long fromMillis) {
    searchAt = Math.min(searchAt, Math.max(fromMillis + PATIENCE_MILLIS, searchNotBefore));
    return searchAt;
  }

  /** The present path works both ways, however slowly. */
  void answered() {
    searchAt = NEVER;
    searching = false;
  }

  /** Returns whether this end has chosen a path, and so must find out what the last one lost. */
  boolean receive(Path path, int speaker, Probe probe, long nowMillis) {
    boolean direct = carrier.startsHere(path) && path.far() == speaker;
    // A direct path that is only slow answers too, and is no reason to leave a quicker detour.
    boolean returns =
        direct
            && detour != null
            && nowMillis - calledMillis <= detourTripMillis + 2 * PATIENCE_MILLIS;
    boolean chosen = probe == Probe.ECHO && (searching || returns);
    if (probe == Probe.CALL) {
      carrier.send(path, Probe.ECHO);
    } else if (chosen) {
      carrier.send(path, Probe.CHOSEN);
      detourTripMillis = nowMillis - calledMillis;
    }
    if (chosen || probe == Probe.CHOSEN) {
      answered();
      detour = direct ? null : path;
      recheckAt = direct ? NEVER : nowMillis + RECHECK_MILLIS;
    }
    return chosen;
  }

  /** Sends the probes that are due, and returns when more will be. */
  long step(long nowMillis) {
    if (nowMillis >= searchAt) {
      searchAt = NEVER;
      searchNotBefore = nowMillis + SEARCH_GAP_MILLIS;
      searching = true;
      calledMillis = nowMillis;
      carrier.paths().forEach(this::call);
    }
    if (nowMillis >= recheckAt) {
      recheckAt = nowMillis + RECHECK_MILLIS;
      calledMillis = nowMillis;
      carrier.paths().stream().filter(carrier::startsHere).forEach(this::call);
    }
    return Math.min(searchAt, recheckAt);
  }

  private void call(Path path) {
    carrier.send(path, Probe.CALL);
  }
}
