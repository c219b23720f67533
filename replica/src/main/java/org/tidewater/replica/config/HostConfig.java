package org.tidewater.replica.config;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;

/** One event loop's replicas, at most one of each ledger. */
public record HostConfig(HostId id, List<ReplicaConfig> replicas, Tuning tuning) {
  public HostConfig {
    replicas = List.copyOf(replicas);
    Set<LedgerName> names = new HashSet<>();
    for (ReplicaConfig replica : replicas) {
      if (!replica.members().contains(id) || !names.add(replica.name())) {
        throw new IllegalArgumentException(
            "host " + id + " must hold exactly one replica of " + replica.name());
      }
    }
  }
}
