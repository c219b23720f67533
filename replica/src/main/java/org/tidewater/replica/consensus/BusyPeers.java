package org.tidewater.replica.consensus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.tidewater.replica.port.HostId;

/**
 * Notices when a host that has been sending all the time falls silent. That is cause to doubt the
 * leaders there, sooner than any of them has promised a word. Nothing here bears on safety. See
 * journal/failover.md.
 */
public final class BusyPeers {
  private static final int LEAST_SILENCE_MILLIS = 50;

  /** Past this, a leader's own promise runs out as soon. */
  private static final int MOST_SILENCE_MILLIS = 140;

  /** A host's usual silence is its longest in this span and the one before. */
  private static final int SPAN_MILLIS = 500;

  private static final long NEVER = Long.MAX_VALUE;

  private static final class Peer {
    final HostId host;
    long heardMillis;
    long spanEndMillis;
    long longestMillis = MOST_SILENCE_MILLIS;
    long longestBeforeMillis = MOST_SILENCE_MILLIS;
    long silentAtMillis = NEVER;

    Peer(HostId host) {
      this.host = host;
    }
  }

  private final Map<HostId, Peer> byHost = new HashMap<>();
  private final List<Peer> peers = new ArrayList<>();

  /** Watches a host that holds a replica of some ledger here. */
  public void add(HostId host) {
    if (!byHost.containsKey(host)) {
      peers.add(new Peer(host));
      byHost.put(host, peers.getLast());
    }
  }

  public void heard(HostId host, long nowMillis) {
    Peer peer = byHost.get(host);
    if (peer == null) {
      return;
    }
    if (nowMillis >= peer.spanEndMillis) {
      peer.spanEndMillis = nowMillis + SPAN_MILLIS;
      peer.longestBeforeMillis = peer.longestMillis;
      peer.longestMillis = 0;
    }
    peer.longestMillis = Math.max(peer.longestMillis, nowMillis - peer.heardMillis);
    peer.heardMillis = nowMillis;
    long unusualMillis = Math.max(peer.longestMillis, peer.longestBeforeMillis) * 3 / 2;
    peer.silentAtMillis =
        unusualMillis > MOST_SILENCE_MILLIS
            ? NEVER
            : nowMillis + Math.max(LEAST_SILENCE_MILLIS, unusualMillis);
  }

  /** Names each host that has fallen silent, once. Returns when the next may have. */
  public long runTimers(long nowMillis, Consumer<HostId> silent) {
    long due = NEVER;
    for (Peer peer : peers) {
      if (nowMillis >= peer.silentAtMillis) {
        peer.silentAtMillis = NEVER;
        silent.accept(peer.host);
      }
      due = Math.min(due, peer.silentAtMillis);
    }
    return due;
  }
}
