package org.tidewater.cli.formats;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.config.Limits;
import org.tidewater.replica.Host;
import org.tidewater.replica.backup.BackupReader;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.port.Ports;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.disk.DataDirectory;

/** Where the samples are, and how to open one without a network and without time passing. */
final class Samples {
  static final Path FOLDER = Path.of("src/test/samples");

  // The folders of what later releases wrote. The rest is 0.1.0's.
  static final String SECOND_RELEASE = "0.2.0/";
  static final String THIRD_RELEASE = "0.3.0/";
  static final String FOURTH_RELEASE = "0.4.0/";
  static final String FIFTH_RELEASE = "0.5.0/";
  static final String SIXTH_RELEASE = "0.6.0/";

  /**
   * Each has a folder: one replica's files, the end of its log, a backup, and its API's answers.
   */
  static final List<String> LEDGERS = List.of("meridian", "caldera", "harbor", "alder", "birch");

  private static final Clock STOPPED =
      new Clock() {
        @Override
        public long monotonicMillis() {
          return 0;
        }

        @Override
        public long wallMillis() {
          return 0;
        }
      };

  /** A host survives damage with a warning, and a sample has none. */
  static final Observer STRICT =
      new Observer() {
        @Override
        public void notice(String text) {}

        @Override
        public void warn(String text) {
          throw new AssertionError(text);
        }

        @Override
        public void halted(Exception cause) {
          throw new AssertionError(cause);
        }
      };

  private Samples() {}

  static Path file(String name) {
    return FOLDER.resolve(name);
  }

  static HostConfig config(Path node) throws IOException {
    NodeConfig config = ConfigFiles.readNode(node.resolve("node.json"));
    return config.hostConfig(config.loops().getFirst());
  }

  /** Makes a node's folder as {@code upgrade} would, from what release 0.1.0 made of its log. */
  static Path upgraded(String name, Path node) throws IOException {
    Files.copy(file(name + "/node.json"), Files.createDirectories(node).resolve("node.json"));
    HostConfig config = config(node);
    try (InputStream in = Files.newInputStream(file(name + "/log-end.twb"));
        DataDirectory data = DataDirectory.lock(node.resolve("data"))) {
      new BackupReader(in)
          .carryOver(
              config.replicas().getFirst().ledger(),
              data.disk(config.id()),
              Limits.NO_MEMORY_LIMIT,
              false,
              HostConfig.NO_OWNER);
    }
    return node;
  }

  /** Recovers as a starting process does. That writes to the folder, so it must be a copy. */
  static LedgerReader recover(Path node) throws IOException {
    return recover(node, HostConfig.NO_OWNER);
  }

  static LedgerReader recover(Path node, String owner) throws IOException {
    HostConfig config = config(node).ownedBy(owner);
    try (DataDirectory data = DataDirectory.lock(node.resolve("data"))) {
      Ports ports =
          new Ports(
              STOPPED,
              (_, _) -> {},
              data.disk(config.id()),
              _ -> RandomGenerator.getDefault(),
              (work, _) -> work.run(),
              STRICT);
      try (Host host = Host.open(config, ports)) {
        return host.replicas().getFirst().inspect();
      }
    }
  }

  /** Leaves out the lock and the spare segments, which hold nothing. */
  static Path copy(Path from, Path to) throws IOException {
    try (Stream<Path> tree = Files.walk(from)) {
      for (Path file : tree.filter(Files::isRegularFile).toList()) {
        if (!file.getFileName().toString().matches("\\.lock|spare-.*")) {
          Path target = to.resolve(from.relativize(file));
          Files.createDirectories(target.getParent());
          Files.copy(file, target);
        }
      }
    }
    return to;
  }
}
