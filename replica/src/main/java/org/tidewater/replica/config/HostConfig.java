package org.tidewater.replica.config;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tidewater.ledger.config.Rules;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.HostId;

/**
 * One event loop's replicas, at most one of each ledger.
 *
 * @param owner tells its disk from that of another network with the same names
 * @param firstStart whether something apart from its disk shows that it has never run
 * @param marks each replica's {@link org.tidewater.replica.Replica#mark}, as kept apart from its
 *     disk
 */
public record HostConfig(
    HostId id,
    List<ReplicaConfig> replicas,
    Tuning tuning,
    String owner,
    boolean firstStart,
    Map<LedgerName, Position> marks,
    Arrival arrival) {
  public static final String NO_OWNER = "";

  public HostConfig(HostId id, List<ReplicaConfig> replicas, Tuning tuning) {
    this(id, replicas, tuning, NO_OWNER, false, Map.of(), Arrival.NONE);
  }

  public HostConfig {
    replicas = List.copyOf(replicas);
    marks = Map.copyOf(marks);
    Set<LedgerName> names = new HashSet<>();
    for (ReplicaConfig replica : replicas) {
      if (!replica.members().contains(id) || !names.add(replica.name())) {
        throw new IllegalArgumentException(
            "host " + id + " must hold exactly one replica of " + replica.name());
      }
    }
  }

  public HostConfig ownedBy(String other) {
    return new HostConfig(id, replicas, tuning, other, firstStart, marks, arrival);
  }

  public HostConfig withFirstStart(boolean first) {
    return new HostConfig(id, replicas, tuning, owner, first, marks, arrival);
  }

  public HostConfig withMarks(Map<LedgerName, Position> kept) {
    return new HostConfig(id, replicas, tuning, owner, firstStart, kept, arrival);
  }

  public HostConfig after(Arrival last) {
    return new HostConfig(id, replicas, tuning, owner, firstStart, marks, last);
  }

  /** For a test, which runs several releases' rules in one program. */
  public HostConfig under(Rules rules) {
    return new HostConfig(
        id,
        replicas.stream().map(replica -> replica.under(rules)).toList(),
        tuning,
        owner,
        firstStart,
        marks,
        arrival);
  }
}
