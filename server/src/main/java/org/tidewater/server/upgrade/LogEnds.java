package org.tidewater.server.upgrade;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.log.LogReplay;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Disk;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.port.Ports;
import org.tidewater.replica.store.Store;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.FixedSettings;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.loop.SystemClock;
import org.tidewater.server.loop.SystemRandomness;

/**
 * Saves each ledger as a backup, at the end of the most up-to-date of its replicas' logs. That log
 * has every committed entry, and its replica could have been elected and committed the rest.
 *
 * <p>A later release's {@code upgrade} runs this in this release's jar, so its name, its arguments,
 * the files that it leaves and the form of its warnings must not change.
 */
public final class LogEnds {
  private final Path out;
  private final Map<LedgerName, Position> furthest = new HashMap<>();

  private LogEnds(Path out) {
    this.out = out;
  }

  /** Takes a folder for each {@code LEDGER.twb}, then every replica's {@code node.json}. */
  public static void main(String[] arguments) {
    LogEnds ends = new LogEnds(Path.of(arguments[0]));
    for (String config : List.of(arguments).subList(1, arguments.length)) {
      try {
        ends.readNode(Path.of(config));
      } catch (IOException | RuntimeException e) {
        System.out.println(config + ": " + e);
        System.exit(1);
      }
    }
  }

  private void readNode(Path configFile) throws IOException {
    NodeConfig node = ConfigFiles.readNode(configFile);
    Path data = configFile.toAbsolutePath().resolveSibling(node.dataDirectory());
    for (LoopConfig loop : node.loops()) {
      Path settings = data.resolve(loop.host() + ".json");
      if (Files.exists(settings)) {
        FixedSettings.of(node, loop).checkAgainst(settings);
      }
      Path folder = data.resolve(loop.host().value());
      if (Files.exists(folder)) {
        readCopyOf(folder, node.hostConfig(loop));
      }
    }
  }

  /** Recovery writes, and the original must stay as it is. */
  private void readCopyOf(Path folder, HostConfig host) throws IOException {
    try (DataDirectory scratch = DataDirectory.lock(out.resolve("copy"))) {
      Disk disk = scratch.disk(host.id());
      Path copy = scratch.file(host.id().value());
      try (Stream<Path> files = Files.list(folder)) {
        for (Path file : files.toList()) {
          Files.copy(file, copy.resolve(file.getFileName()));
        }
      }
      read(host, disk);
      for (String name : disk.list()) {
        Files.delete(copy.resolve(name));
      }
    }
  }

  private void read(HostConfig host, Disk disk) throws IOException {
    Ports ports =
        new Ports(
            new SystemClock(),
            (_, _) -> {},
            disk,
            new SystemRandomness(),
            (_, _) -> {},
            new Warnings(host));
    try (Store store = new Store(host, ports)) {
      for (ReplicaConfig replica : host.replicas()) {
        saveIfFurthest(replica.name(), store.of(replica.name()).open());
      }
    }
  }

  private void saveIfFurthest(LedgerName ledger, LogReplay replay) throws IOException {
    Position end = replay.log().last();
    Position best = furthest.get(ledger);
    if (best == null || end.isAfter(best)) {
      replay.add(replay.log(), end.index());
      Backup backup = Backup.of(replay.ledger(), replay.applied());
      WholeFile.save(out.resolve(ledger + ".twb"), backup::writeTo);
      furthest.put(ledger, end);
    }
  }

  private record Warnings(HostConfig host) implements Observer {
    @Override
    public void notice(String text) {}

    @Override
    public void warn(String text) {
      System.out.println(host.id() + ": " + text);
    }

    @Override
    public void halted(Exception cause) {
      throw new IllegalStateException(cause);
    }
  }
}
