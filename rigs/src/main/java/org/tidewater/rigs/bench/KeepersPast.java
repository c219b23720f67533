package org.tidewater.rigs.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.local.KeeperProcess;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.protocol.value.LedgerName;

/** One ledger's files at its keeper, as they were at a moment. */
final class KeepersPast {
  private final KeeperProcess keeper;
  private final Path live;
  private final Path copy;

  KeepersPast(LocalNetwork network, LedgerName ledger) throws IOException {
    keeper =
        network.keepers().stream()
            .filter(one -> one.ledgers().contains(ledger))
            .findFirst()
            .orElseThrow();
    live = keeper.dataDirectory().resolve(ledger.value());
    copy = Files.createTempDirectory(network.folder().path(), "keeper-past-");
    try (Stream<Path> files = Files.list(live)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
  }

  /** Restarts the keeper on them. Its other ledgers lose nothing. */
  void bringBack() throws IOException {
    keeper.stop();
    NetworkFolder.deleteTree(live);
    Files.move(copy, live);
    keeper.start();
  }
}
