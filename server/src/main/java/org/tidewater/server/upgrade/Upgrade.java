package org.tidewater.server.upgrade;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.FixedSettings;
import org.tidewater.server.config.Heap;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.disk.Folders;
import org.tidewater.server.disk.PrivateFiles;

/**
 * Gives every replica of some stopped ledgers the same snapshot and an empty log, so that no entry
 * is ever applied under other rules than wrote it. The old data is set aside unchanged.
 */
public final class Upgrade implements Closeable {
  /** Does what {@link LogEnds} does, under the rules that wrote the logs. */
  public interface Replayer {
    void saveLogEnds(List<Path> configFiles, Path out) throws IOException, InterruptedException;
  }

  /** What the name of each host's old folder and settings ends with afterwards. */
  public static final String KEPT = StoppedHost.KEPT;

  private final List<Path> configFiles;
  private final List<DataDirectory> directories = new ArrayList<>();
  private final List<StoppedHost> hosts = new ArrayList<>();

  private Upgrade(List<Path> configFiles) {
    this.configFiles = configFiles;
  }

  /** Returns false if there was nothing to do. If it is cut short, running it again finishes it. */
  public static boolean run(List<Path> configFiles, Replayer earlier)
      throws IOException, InterruptedException {
    try (Upgrade upgrade = new Upgrade(configFiles.stream().map(Path::toAbsolutePath).toList())) {
      upgrade.lockAll();
      return upgrade.carryOver(earlier);
    }
  }

  /** Whether this process has data that other rules wrote. */
  public static boolean isNeeded(Path configFile) throws IOException {
    NodeConfig node = ConfigFiles.readNode(configFile);
    for (LoopConfig loop : node.loops()) {
      Path recorded = dataOf(configFile, node).resolve(loop.host() + ".json");
      if (Files.exists(recorded) && !FixedSettings.read(recorded).hasRunningRules()) {
        return true;
      }
    }
    return false;
  }

  private static Path dataOf(Path configFile, NodeConfig node) {
    return configFile.toAbsolutePath().resolveSibling(node.dataDirectory());
  }

  private void lockAll() throws IOException {
    Set<Path> seen = new HashSet<>();
    for (Path file : configFiles) {
      NodeConfig node = ConfigFiles.readNode(file);
      Path folder = PrivateFiles.createDirectories(dataOf(file, node)).toRealPath();
      if (!seen.add(folder)) {
        throw new IOException(file + ": dataDirectory: " + folder + " is named twice");
      }
      DataDirectory data = DataDirectory.lock(folder);
      directories.add(data);
      for (LoopConfig loop : node.loops()) {
        hosts.add(
            new StoppedHost(
                node.hostConfig(loop),
                FixedSettings.of(node, loop),
                data,
                optionsIfAlone(file, node)));
      }
    }
  }

  private static List<String> optionsIfAlone(Path configFile, NodeConfig node) throws IOException {
    Path options = configFile.resolveSibling(Heap.JVM_OPTIONS);
    boolean alone = node.loops().stream().mapToInt(loop -> loop.ledgers().size()).sum() == 1;
    return alone && Files.exists(options) ? Files.readAllLines(options) : List.of();
  }

  /** Release 0.1.0 had no memory limit, so a ledger gets what its smallest heap can hold. */
  private int memoryMib(ReplicaConfig replica) {
    return Heap.limitFitting(
        hosts.stream()
            .filter(host -> replica.members().contains(host.config().id()))
            .map(StoppedHost::jvmOptions)
            .toList());
  }

  private boolean carryOver(Replayer earlier) throws IOException, InterruptedException {
    requireWholeGroups();
    // No old folder is set aside until every draft is durable.
    boolean drafted =
        hosts.stream().anyMatch(StoppedHost::hasKept)
            && hosts.stream().anyMatch(StoppedHost::hasDraft);
    if (!drafted) {
      if (!isAnyOld()) {
        return false;
      }
      requireMajorities();
      draftAll(earlier);
    }
    for (StoppedHost host : hosts) {
      host.adoptDraft();
    }
    return true;
  }

  /** A replica that was left out might hold acknowledged entries, or come back with a rival log. */
  private void requireWholeGroups() throws IOException {
    Map<HostId, StoppedHost> given = new HashMap<>();
    for (StoppedHost host : hosts) {
      if (given.put(host.config().id(), host) != null) {
        throw new IOException("two of the configurations are for " + host.config().id());
      }
    }
    for (ReplicaConfig replica : replicas()) {
      for (HostId member : replica.members()) {
        if (!given.containsKey(member)) {
          throw new IOException(
              "every replica of %s is upgraded at once; add the node.json of %s"
                  .formatted(replica.name(), member));
        }
      }
    }
  }

  private boolean isAnyOld() throws IOException {
    List<StoppedHost> old = new ArrayList<>();
    List<StoppedHost> current = new ArrayList<>();
    for (StoppedHost host : hosts) {
      if (host.hasData()) {
        (host.isCurrent() ? current : old).add(host);
      }
    }
    if (!old.isEmpty() && !current.isEmpty()) {
      throw new IOException(
          "%s is on this release already, and %s is not; move aside the data directory of whichever is out of date"
              .formatted(current.getFirst().folder(""), old.getFirst().folder("")));
    }
    return !old.isEmpty();
  }

  private void requireMajorities() throws IOException {
    Set<HostId> withData = new HashSet<>();
    hosts.stream().filter(StoppedHost::hasData).forEach(host -> withData.add(host.config().id()));
    for (ReplicaConfig replica : replicas()) {
      long present = replica.members().stream().filter(withData::contains).count();
      if (present > 0 && present <= replica.members().size() / 2) {
        throw new IOException(
            "only %d of the %d replicas of %s have data here, so acknowledged writes could be lost"
                .formatted(present, replica.members().size(), replica.name()));
      }
    }
  }

  private List<ReplicaConfig> replicas() {
    return hosts.stream().flatMap(host -> host.config().replicas().stream()).toList();
  }

  private void draftAll(Replayer earlier) throws IOException, InterruptedException {
    for (StoppedHost host : hosts) {
      if (host.hasKept()) {
        throw new IOException(host.folder(KEPT) + " is from an earlier upgrade; move it away");
      }
    }
    Path scratch = directories.getFirst().file(".log-ends");
    try {
      discardDrafts();
      // Under a new name each time, in case a replayer has outlived an upgrade that was killed.
      Folders.deleteIfExists(scratch);
      Path logEnds = Files.createTempDirectory(PrivateFiles.createDirectories(scratch), null);
      earlier.saveLogEnds(configFiles, logEnds);
      for (StoppedHost host : hosts) {
        host.draft(logEnds, this::memoryMib);
      }
    } catch (IOException | RuntimeException e) {
      discardDrafts();
      throw e;
    } finally {
      Folders.deleteIfExists(scratch);
    }
  }

  private void discardDrafts() throws IOException {
    for (StoppedHost host : hosts) {
      host.discardDraft();
    }
  }

  @Override
  public void close() throws IOException {
    for (DataDirectory data : directories) {
      data.close();
    }
  }
}
