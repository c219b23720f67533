package org.tidewater.replica;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.port.HostId;

/**
 * Brings the leaders of ledgers that share their hosts back to one host, after elections have
 * scattered them. Otherwise every host syncs on three beats, and none is the spare.
 */
final class Gathering {
  /** No multiple of a heartbeat, since a successor must have answered lately. */
  private static final int PERIOD_MILLIS = 700;

  /** With fewer there is little to gain, and an operator may have placed each. */
  private static final int FEWEST_LEDGERS = 4;

  /** By their hosts. */
  private final Map<List<HostId>, List<HostedReplica>> groups = new LinkedHashMap<>();

  private long dueMillis;

  void add(List<HostId> members, HostedReplica replica) {
    groups.computeIfAbsent(members, _ -> new ArrayList<>()).add(replica);
  }

  /** It needs no timer, since heartbeats bring turns. */
  void step(long nowMillis) {
    if (nowMillis >= dueMillis) {
      dueMillis = nowMillis + PERIOD_MILLIS;
      groups.forEach((members, replicas) -> gather(members.size(), replicas));
    }
  }

  private static void gather(int size, List<HostedReplica> replicas) {
    if (replicas.size() < FEWEST_LEDGERS) {
      return;
    }
    int[] led = new int[size];
    replicas.stream()
        .mapToInt(HostedReplica::leader)
        .filter(leader -> leader != Vote.NOBODY)
        .forEach(leader -> led[leader]++);
    int most = 0;
    for (int host = 1; host < size; host++) {
      most = led[host] > led[most] ? host : most;
    }
    for (HostedReplica replica : replicas) {
      replica.gatherAt(most);
    }
  }
}
