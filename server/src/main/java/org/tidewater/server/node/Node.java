package org.tidewater.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.ledger.command.Command;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.Arrival;
import org.tidewater.server.config.ConfigException;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.CredentialList;
import org.tidewater.server.config.FixedSettings;
import org.tidewater.server.config.Heap;
import org.tidewater.server.config.ListenNames;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NamedFiles;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.memory.MemoryBudget;
import org.tidewater.server.trust.Known;
import org.tidewater.server.upgrade.FirstKeys;
import org.tidewater.server.upgrade.LastSwitch;
import org.tidewater.server.upgrade.Upgrade;

/** Everything that one configuration file describes, running. */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private final DataDirectory data;
  private final KeyWatch keys;
  private final DiskWatch diskWatch;
  private final List<RunningHost> hosts = new ArrayList<>();

  private final Path configFile;
  private final Standby standby;

  private Node(Path configFile, DataDirectory data, KeyWatch keys, Consumer<Throwable> onHalt) {
    this.configFile = configFile;
    standby = new Standby(configFile, hosts);
    diskWatch = new DiskWatch(data, onHalt);
    this.keys = keys;
    this.data = data;
  }

  /**
   * Recovers each host from its disk, and returns once all are listening.
   *
   * @param onHalt told that a disk failed or an invariant broke; it should end the process
   */
  public static Node start(Path configFile, Consumer<Throwable> onHalt) throws IOException {
    return start(configFile, Set.of(), false, onHalt);
  }

  /** The same, with what {@link Arrival} says that only the process which switched can know. */
  static Node start(
      Path configFile, Set<LedgerName> unbroken, boolean synced, Consumer<Throwable> onHalt)
      throws IOException {
    NodeConfig config = ConfigFiles.readNode(configFile);
    NamedFiles.check(config, configFile);
    ListenNames.check(config, configFile);
    MemoryBudget.OWN.warning().ifPresent(LOG::warn);
    // Before recovery, which could run out of heap; and after it, since limits may have been
    // raised.
    long ledgers = config.loops().stream().mapToLong(loop -> loop.ledgers().size()).sum();
    requireHeap(configFile, ledgers * config.limits().memoryMib());
    Path folder = Objects.requireNonNull(configFile.toAbsolutePath().getParent());
    CredentialList credentials = CredentialList.read(folder.resolve(config.credentials()));
    KeyWatch keys = new KeyWatch(config, folder);
    Node node =
        new Node(
            configFile, DataDirectory.lock(folder.resolve(config.dataDirectory())), keys, onHalt);

    try {
      node.data.checkIsOf(config.loops().stream().map(LoopConfig::host).toList());
      FirstKeys.adopt(configFile, config);
      Arrival arrival = new Arrival(LastSwitch.finish(config, node.data), unbroken, synced);
      for (LoopConfig loop : config.loops()) {
        Upgrade.adopt(config.hostConfig(loop), node.data);
        if (Files.exists(node.data.file(settingsOf(loop)))) {
          FixedSettings.of(config, loop).checkAgainst(node.data.file(settingsOf(loop)));
        }
      }
      NodeFiles files = NodeFiles.read(config, configFile);
      for (LoopConfig loop : config.loops()) {
        node.hosts.add(new RunningHost(files, node.data, loop, arrival, node.standby, onHalt));
      }
      long memoryMib = 0;
      for (RunningHost host : node.hosts) {
        memoryMib += host.recoveredMemoryMib();
      }
      requireHeap(configFile, memoryMib);
      for (RunningHost host : node.hosts) {
        host.listen(credentials);
      }
      // Nothing is left to refuse, so only now does the data change.
      for (LoopConfig loop : config.loops()) {
        node.data.writeOnce(settingsOf(loop), ConfigFiles.toJson(FixedSettings.of(config, loop)));
      }
      new Known(folder).noteRun();
      node.hosts.forEach(RunningHost::begin);
      for (RunningHost host : node.hosts) {
        host.serve();
      }
      keys.start(node.hosts.stream().map(RunningHost::connections).toList());
      node.diskWatch.start();
      return node;
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  long loggedBytes() {
    return hosts.stream().mapToLong(RunningHost::loggedBytes).sum();
  }

  private static String settingsOf(LoopConfig loop) {
    return loop.host() + ".json";
  }

  static void requireHeap(Path configFile, long memoryMib) throws ConfigException {
    if (!MemoryBudget.OWN.holds(memoryMib)) {
      throw new ConfigException(configFile, "limits: " + Heap.whyTooSmall(memoryMib), null);
    }
  }

  /** Serves until its ledgers switch. It then closes, and returns what starts the next release. */
  Callable<?> serveUntilSwitch() throws IOException, InterruptedException {
    OtherRelease next = standby.awaitSuccessor();
    Map<LedgerName, Command.Stop> stops = new TreeMap<>();
    Set<String> unbroken = new TreeSet<>();
    boolean synced = true;
    try (data) {
      closeHosts();
      for (RunningHost host : hosts) {
        Arrival part = host.switchover().arrival();
        stops.putAll(part.stops());
        part.unbroken().forEach(ledger -> unbroken.add(ledger.value()));
        synced &= part.synced();
      }
      new LastSwitch(next.rules(), stops).commit(data);
    }
    LOG.info("the release with the rules {} takes over", next.rules());
    return next.takingOver(configFile, unbroken, synced);
  }

  private void closeHosts() throws IOException {
    keys.close();
    diskWatch.close();
    for (RunningHost host : hosts) {
      host.close();
    }
  }

  @Override
  public void close() throws IOException {
    try (data) {
      closeHosts();
    }
  }
}
