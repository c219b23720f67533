package org.tidewater.server.config;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.port.HostId;

/**
 * One ledger of which a loop holds a replica.
 *
 * @param replicas the hosts of its three or five replicas, in the same order in every file
 * @param neighbours the same list for each neighbour
 */
public record LedgerEntry(
    LedgerName name,
    Role role,
    @Nullable Branch securities,
    @Nullable Branch cash,
    @Nullable LedgerName otherRoot,
    List<HostId> replicas,
    Map<LedgerName, List<HostId>> neighbours) {

  public LedgerEntry {
    replicas = List.copyOf(replicas);
    neighbours = Collections.unmodifiableMap(new TreeMap<>(neighbours));
  }

  /** Its parents, or the other root. */
  public Stream<LedgerName> above() {
    return Stream.of(
            securities == null ? null : securities.parent(),
            cash == null ? null : cash.parent(),
            otherRoot)
        .filter(Objects::nonNull);
  }

  ReplicaConfig toReplicaConfig(Ladder ladder, Limits limits, @Nullable List<Integer> leaders) {
    LedgerConfig ledger =
        new LedgerConfig(
            name, role, securities, cash, otherRoot, ladder, limits, RunningRules.RULES);
    return new ReplicaConfig(ledger, replicas, neighbours)
        .ledBy(leaders == null ? List.of() : leaders);
  }
}
