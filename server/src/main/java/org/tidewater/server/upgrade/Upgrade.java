package org.tidewater.server.upgrade;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.backup.BackupReader;
import org.tidewater.replica.config.HostConfig;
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
 *
 * <p>The folders here may be copies, and stale ones. So each replica's own machine is sent only a
 * {@link Draft}, and decides as it starts whether that may replace what it really holds.
 */
public final class Upgrade implements Closeable {
  /** Does what {@link LogEnds} does, under the rules that wrote the logs. */
  public interface Replayer {
    /** Returns the hosts on whose disks it found damage. */
    Set<HostId> saveLogEnds(List<Path> configFiles, Path out)
        throws IOException, InterruptedException;
  }

  private record Home(Path configFile, FixedSettings settings, List<String> jvmOptions) {}

  /** What the name of each host's old folder and settings ends with afterwards. */
  public static final String KEPT = StoppedHost.KEPT;

  private final List<DataDirectory> directories = new ArrayList<>();
  private final Map<StoppedHost, Home> homes = new LinkedHashMap<>();
  private final Set<StoppedHost> hosts = homes.keySet();

  private Upgrade() {}

  /** Returns false if there was nothing to do. If it is cut short, it can be run again. */
  public static boolean run(List<Path> configFiles, Replayer earlier)
      throws IOException, InterruptedException {
    return run(configFiles, earlier, Set.of());
  }

  /** The same, with an operator's word that these ledgers' data is their own. */
  public static boolean run(List<Path> configFiles, Replayer earlier, Set<LedgerName> adopted)
      throws IOException, InterruptedException {
    try (Upgrade upgrade = new Upgrade()) {
      upgrade.lockAll(configFiles.stream().map(Path::toAbsolutePath).toList());
      return upgrade.carryOver(earlier, adopted);
    }
  }

  /** Whether this process has data that other rules wrote, and neither their jar nor a draft. */
  public static boolean isNeeded(Path configFile) throws IOException {
    if (LastSwitch.stagedRulesOf(configFile).isPresent()) {
      return false;
    }
    NodeConfig node = ConfigFiles.readNode(configFile);
    for (LoopConfig loop : node.loops()) {
      StoppedHost host = new StoppedHost(node.hostConfig(loop), dataOf(configFile, node));
      if (host.hasSettings() && !host.isCurrent() && !hasFittingDraft(host)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasFittingDraft(StoppedHost host) {
    try {
      return Files.exists(host.draftFile())
          && host.whyRefuses(Draft.packedIn(host.draftFile())) == null;
    } catch (IOException _) {
      return false;
    }
  }

  /** Takes up the draft that a starting host was sent, if any. Throws if it may lack a write. */
  public static void adopt(HostConfig config, DataDirectory locked) throws IOException {
    StoppedHost host = new StoppedHost(config, locked.path());
    if (Files.exists(host.draftFile())) {
      host.adoptDraft();
      Files.delete(host.draftFile());
    }
  }

  private static Path dataOf(Path configFile, NodeConfig node) {
    return configFile.toAbsolutePath().resolveSibling(node.dataDirectory());
  }

  private void lockAll(List<Path> configFiles) throws IOException {
    Set<Path> seen = new HashSet<>();
    for (Path file : configFiles) {
      NodeConfig node = ConfigFiles.readNode(file);
      Path folder = PrivateFiles.createDirectories(dataOf(file, node)).toRealPath();
      if (!seen.add(folder)) {
        throw new IOException(file + ": dataDirectory: " + folder + " is named twice");
      }
      directories.add(DataDirectory.lock(folder));
      for (LoopConfig loop : node.loops()) {
        homes.put(
            new StoppedHost(node.hostConfig(loop), folder),
            new Home(file, FixedSettings.of(node, loop), Heap.optionsIfAlone(file, node)));
      }
    }
  }

  /** Release 0.1.0 had no memory limit, so a ledger gets what its smallest heap can hold. */
  private int memoryMib(ReplicaConfig replica, Census census) {
    return Heap.limitFitting(
        hosts.stream()
            .filter(host -> replica.members().contains(host.config().id()))
            // Of a machine that is gone there may be only its node.json.
            .filter(host -> census.hasLog(host.config().id()) || !home(host).jvmOptions().isEmpty())
            .map(host -> home(host).jvmOptions())
            .toList());
  }

  private Home home(StoppedHost host) {
    return requireNonNull(homes.get(host));
  }

  private boolean carryOver(Replayer earlier, Set<LedgerName> adopted)
      throws IOException, InterruptedException {
    requireWholeGroups();
    for (LedgerName ledger : adopted) {
      if (replicas().stream().noneMatch(replica -> replica.name().equals(ledger))) {
        throw new IOException("--adopt: none of these replicas is of " + ledger);
      }
    }

    if (!isAnyOld()) {
      requireSomeData();
      giveKeys();
      return false;
    }
    for (StoppedHost host : hosts) {
      String stuck = host.whyStuck();
      if (stuck != null) {
        throw new IOException(stuck);
      }
    }
    Census census = new Census(hosts);
    census.requireMajorities();
    census.requireOneHistory(adopted);
    // Whatever an earlier run drafted, it may have been from other data.
    for (StoppedHost host : hosts) {
      Files.deleteIfExists(host.draftFile());
      host.putBack();
    }
    draftAll(earlier, census);
    giveKeys();
    for (StoppedHost host : hosts) {
      host.adoptDraft();
    }
    return true;
  }

  private void giveKeys() throws IOException {
    FirstKeys.give(homes.values().stream().map(Home::configFile).distinct().toList());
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
    for (StoppedHost host : hosts) {
      if (!host.isCurrent() && !host.source().isEmpty()) {
        old.add(host);
      }
    }
    if (old.isEmpty()) {
      return false;
    }
    for (StoppedHost host : hosts) {
      if (host.hasRun()) {
        throw new IOException(
            "%s has run on this release already, so no upgrade may replace it, and %s has not; see \"A replica was left out\" in docs/operate/upgrade.md"
                .formatted(host.folder("").path(), old.getFirst().folder("").path()));
      }
    }
    return true;
  }

  /** With none gathered, "nothing to upgrade" would be a guess. */
  private void requireSomeData() throws IOException {
    Set<HostId> withData = new HashSet<>();
    for (StoppedHost host : hosts) {
      if (!host.folder("").isEmpty()) {
        withData.add(host.config().id());
      }
    }
    for (ReplicaConfig replica : replicas()) {
      if (replica.members().stream().noneMatch(withData::contains)) {
        throw new IOException(
            "no replica of %s has data here; gather the data of %s"
                .formatted(replica.name(), replica.members()));
      }
    }
  }

  private List<ReplicaConfig> replicas() {
    return hosts.stream().flatMap(host -> host.config().replicas().stream()).toList();
  }

  private void draftAll(Replayer earlier, Census census) throws IOException, InterruptedException {
    // Before the replay, so that a copy which is still arriving fits no draft.
    Map<StoppedHost, String> digests = new HashMap<>();
    Set<Path> configFiles = new LinkedHashSet<>();
    for (StoppedHost host : hosts) {
      digests.put(host, host.source().digest());
      if (!host.isCurrent()) {
        configFiles.add(home(host).configFile());
      }
    }
    Path scratch = directories.getFirst().file(".log-ends");
    try {
      // Under a new name each time, in case a replayer has outlived an upgrade that was killed.
      Folders.deleteIfExists(scratch);
      Path logEnds = Files.createTempDirectory(PrivateFiles.createDirectories(scratch), null);
      census.noteDamage(earlier.saveLogEnds(List.copyOf(configFiles), logEnds));
      census.requireMajorities();
      for (StoppedHost host : hosts) {
        draft(host, requireNonNull(digests.get(host)), logEnds, census);
      }
    } catch (IOException | RuntimeException e) {
      for (StoppedHost host : hosts) {
        Files.deleteIfExists(host.draftFile());
        host.emptyScratch();
      }
      throw e;
    } finally {
      Folders.deleteIfExists(scratch);
    }
  }

  private void draft(StoppedHost host, String digest, Path logEnds, Census census)
      throws IOException {
    HostId id = host.config().id();
    Path folder = PrivateFiles.createDirectories(host.emptyScratch());
    List<Draft.End> ends = new ArrayList<>();
    for (ReplicaConfig replica : host.config().replicas()) {
      Path file = logEnds.resolve(replica.name() + ".twb");
      try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
        BackupReader backup = new BackupReader(in);
        boolean counted = census.counts(id, replica);
        LedgerReader books =
            backup.carryOver(
                replica.ledger(),
                DataDirectory.diskAt(folder),
                memoryMib(replica, census),
                !counted,
                census.ownerOf(host));
        if (id.equals(replica.members().getFirst())) {
          Heap.warnIfFull(books);
        }
        ends.add(new Draft.End(replica.name(), backup.heading().position(), counted));
      }
    }
    new Draft(Draft.VERSION, id, home(host).settings(), digest, ends)
        .pack(folder, host.draftFile());
    host.emptyScratch();
  }

  @Override
  public void close() throws IOException {
    for (DataDirectory data : directories) {
      data.close();
    }
  }
}
