package org.tidewater.server.config;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.Tuning;

/**
 * One process of one operator. Files are named relative to the configuration's own folder.
 *
 * @param operator which of {@code operators} this process belongs to
 * @param credentials the file that lists who may call the API
 * @param ladder the same across the network
 * @param limits the same on every replica of a ledger
 * @param leaders the numbers of the replicas that should lead its ledgers, best first; the same on
 *     every replica
 */
public record NodeConfig(
    int version,
    String operator,
    String certificate,
    String privateKey,
    String credentials,
    String dataDirectory,
    Map<String, OperatorConfig> operators,
    List<LoopConfig> loops,
    Ladder ladder,
    Limits limits,
    Tuning tuning,
    @Nullable List<Integer> leaders) {
  public static final int VERSION = 1;

  public NodeConfig {
    operators = Collections.unmodifiableMap(new TreeMap<>(operators));
    loops = List.copyOf(loops);
    new PlacementRules(operator, operators).check(loops);
    for (LoopConfig loop : loops) {
      loop.ledgers().forEach(ledger -> ledger.toReplicaConfig(ladder, limits, leaders));
    }
  }

  public NodeConfig withLoops(List<LoopConfig> others) {
    return new NodeConfig(
        version,
        operator,
        certificate,
        privateKey,
        credentials,
        dataDirectory,
        operators,
        others,
        ladder,
        limits,
        tuning,
        leaders);
  }

  public NodeConfig withLeaders(@Nullable List<Integer> others) {
    return new NodeConfig(
        version,
        operator,
        certificate,
        privateKey,
        credentials,
        dataDirectory,
        operators,
        loops,
        ladder,
        limits,
        tuning,
        others);
  }

  public NodeConfig withMemoryAtLeast(int mib) {
    return withLimitsAtLeast(Map.of(Limit.MEMORY_MIB, mib));
  }

  public NodeConfig withLimitsAtLeast(Map<Limit, Integer> floors) {
    return new NodeConfig(
        version,
        operator,
        certificate,
        privateKey,
        credentials,
        dataDirectory,
        operators,
        loops,
        ladder,
        limits.atLeast(floors),
        tuning,
        leaders);
  }

  public HostConfig hostConfig(LoopConfig loop) {
    return new HostConfig(
        loop.host(),
        loop.ledgers().stream()
            .map(ledger -> ledger.toReplicaConfig(ladder, limits, leaders))
            .toList(),
        tuning);
  }

  public List<LedgerName> ledgerNames() {
    return loops.stream().flatMap(loop -> loop.ledgers().stream()).map(LedgerEntry::name).toList();
  }
}
