package org.tidewater.cli.layout;

import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.disk.Sync;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.ledger.config.Limits;
import org.tidewater.network.topology.Topology;
import org.tidewater.network.topology.TopologyFile;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.Credential;
import org.tidewater.server.config.Heap;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.pki.Authority;

/** Writes a new network's folder: keys, a configuration for each process, and client profiles. */
public final class Provisioner {
  /** Writes the keepers, once the nodes' folders are there. */
  public interface Keepers {
    void place() throws IOException;
  }

  private final NetworkFolder folder;
  private final Topology topology;
  private final Plan plan;
  private final NodeConfigs configs;
  private final Map<String, Authority> authorities = new HashMap<>();
  private final Map<String, LedgerKeys> keys = new HashMap<>();
  private final Map<LedgerName, Credential> credentials = new HashMap<>();

  private Map<LedgerName, LedgerSize> sizes = Map.of();
  private Map<String, List<Integer>> leaders = Map.of();

  /** Each process will listen on {@code listenHost} or, if that is null, on its machine's name. */
  public Provisioner(
      NetworkFolder folder,
      Topology topology,
      Plan plan,
      Settings settings,
      @Nullable String listenHost) {
    this.folder = folder;
    this.topology = topology;
    this.plan = plan;
    configs = new NodeConfigs(topology, plan, settings, listenHost);
  }

  /** For ledgers that have their processes to themselves. */
  public Provisioner sizing(Map<LedgerName, LedgerSize> told) {
    sizes = told;
    return this;
  }

  /** By operator, the replicas that should lead. */
  public Provisioner leading(Map<String, List<Integer>> planned) {
    leaders = planned;
    return this;
  }

  /**
   * The folder must be empty or absent, so that no key or data is ever overwritten. A ledger that
   * has its processes to itself gets the memory limit that the smallest of their heaps can hold.
   */
  public void write(Function<ProcessPlan, List<String>> jvmOptions, Keepers keepers)
      throws IOException {
    folder.createEmpty();
    for (ProcessPlan process : plan.processes()) {
      if (process.replica() == 0) {
        writeOperator(process.operator(), process.ledgers());
      }
    }
    Map<String, List<ProcessPlan>> byOperator = plan.byOperator();
    for (ProcessPlan process : plan.processes()) {
      List<ProcessPlan> group = Objects.requireNonNull(byOperator.get(process.operator()));
      writeNode(
          process,
          process.ledgers().size() > 1
              ? Limits.NO_MEMORY_LIMIT
              : Heap.limitFitting(group.stream().map(jvmOptions).toList()));
      Files.write(
          folder.node(process).resolve(NetworkFolder.JVM_OPTIONS), jvmOptions.apply(process));
    }
    keepers.place();
    TopologyFile.write(topology, folder.topologyFile());
    Sync.tree(folder.path());
    // Last, because this file is what makes the folder a network.
    WholeFile.save(folder.planFile(), ConfigFiles.toJson(plan));
  }

  private void writeOperator(String operator, List<LedgerName> ledgers) throws IOException {
    Authority authority = new Authority(operator);
    authorities.put(operator, authority);
    folder.writeAuthority(operator, authority);
    keys.put(operator, folder.drawLedgerKeys(operator, ledgers));
    for (LedgerName ledger : ledgers) {
      List<String> addresses =
          configs.places(ledger).stream().map(place -> place.loop().api().toString()).toList();
      credentials.put(ledger, folder.writeProfile(operator, ledger, addresses));
    }
  }

  private void writeNode(ProcessPlan process, int memoryMib) throws IOException {
    NodeConfig config =
        configs
            .of(process)
            .withMemoryAtLeast(memoryMib)
            .withLeaders(leaders.get(process.operator()));
    LedgerSize size = sizes.get(process.ledgers().getFirst());
    new NodeFolder(folder.node(process))
        .write(
            size == null
                ? config
                : config.withLimitsAtLeast(size.counts()).withMemoryAtLeast(size.memoryMib()),
            authority(process.operator()).issue(List.of(process.machine())),
            operator -> authority(operator).identity().certificate(),
            process.ledgers().stream()
                .map(ledger -> Objects.requireNonNull(credentials.get(ledger)))
                .toList(),
            Objects.requireNonNull(keys.get(process.operator())));
  }

  private Authority authority(String operator) {
    return Objects.requireNonNull(authorities.get(operator));
  }
}
