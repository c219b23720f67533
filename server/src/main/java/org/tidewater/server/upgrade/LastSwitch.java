package org.tidewater.server.upgrade;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.FixedSettings;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.config.RunningRules;
import org.tidewater.server.disk.DataDirectory;

/**
 * A process's {@code data/last.switch}. Writing it is the one step that puts all of its hosts' data
 * under the next rules. One release writes it and another reads it.
 */
public record LastSwitch(int version, String from, String to, Map<LedgerName, Command.Stop> stops) {
  private static final int VERSION = 1;
  private static final String FILE = "last.switch";

  public LastSwitch(String to, Map<LedgerName, Command.Stop> stops) {
    this(VERSION, RunningRules.RULES.toString(), to, stops);
  }

  private static @Nullable LastSwitch in(Path data) throws IOException {
    return Files.exists(data.resolve(FILE))
        ? ConfigFiles.read(data.resolve(FILE), LastSwitch.class, VERSION)
        : null;
  }

  public void commit(DataDirectory data) throws IOException {
    data.write(FILE, ConfigFiles.toJson(this));
  }

  /** Whether the data has been handed to these rules, and has yet to start under them. */
  static boolean isUnfinished(NodeConfig node, Path data) throws IOException {
    LastSwitch last = in(data);
    List<Path> settings = settingsIn(data, node);
    return last != null
        && !settings.isEmpty()
        && last.from.equals(FixedSettings.read(settings.getFirst()).rules());
  }

  /** Brings each host's recorded settings up to a switch to these rules, and returns its Stops. */
  public static Map<LedgerName, Command.Stop> finish(NodeConfig node, DataDirectory data)
      throws IOException {
    LastSwitch last = in(data.path());
    if (last == null || !last.to.equals(RunningRules.RULES.toString())) {
      return Map.of();
    }
    for (Path file : settingsIn(data.path(), node)) {
      FixedSettings settings = FixedSettings.read(file);
      if (last.from.equals(settings.rules())) {
        data.write(file.getFileName().toString(), ConfigFiles.toJson(settings.under(last.to)));
      }
    }
    return last.stops;
  }

  /** The rules under which a process must start, if anything says. */
  public static Optional<String> rulesOf(Path configFile) throws IOException {
    NodeConfig node = ConfigFiles.readNode(configFile);
    Path data = configFile.toAbsolutePath().resolveSibling(node.dataDirectory());
    List<Path> settings = settingsIn(data, node);
    if (settings.isEmpty()) {
      boolean isRestored =
          node.loops().stream().anyMatch(loop -> Files.exists(data.resolve(loop.host().value())));
      return isRestored ? Optional.empty() : Releases.beside(configFile).named(Releases.FIRST);
    }
    String recorded = FixedSettings.read(settings.getFirst()).rules();
    LastSwitch last = in(data);
    return Optional.ofNullable(last != null && last.from.equals(recorded) ? last.to : recorded);
  }

  /** Those rules, if the process has their jar. */
  public static Optional<String> stagedRulesOf(Path configFile) throws IOException {
    Releases releases = Releases.beside(configFile);
    return Files.isDirectory(releases.folder())
        ? rulesOf(configFile).filter(releases::has)
        : Optional.empty();
  }

  private static List<Path> settingsIn(Path data, NodeConfig node) {
    return node.loops().stream()
        .map(loop -> data.resolve(loop.host() + ".json"))
        .filter(Files::exists)
        .toList();
  }
}
