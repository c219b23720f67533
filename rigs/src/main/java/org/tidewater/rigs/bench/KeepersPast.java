package org.tidewater.rigs.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.local.KeeperProcess;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.rigs.chaos.DiskCopies;

/**
 * The disk of a ledger's own keeper, as it was at a moment. It must be the whole disk, since a
 * keeper mends a ledger's files from the log that lies beside them.
 */
final class KeepersPast {
  private final KeeperProcess keeper;
  private final Path copy;

  KeepersPast(LocalNetwork network, LedgerName ledger) throws IOException {
    keeper =
        network.keepers().stream()
            .filter(one -> one.ledgers().equals(Set.of(ledger)))
            .findFirst()
            .orElseThrow();
    copy = network.folder().path().resolve("keeper-past");
    keeper.pause();
    try {
      DiskCopies.copyTree(keeper.dataDirectory(), copy);
    } finally {
      keeper.resume();
    }
  }

  /** Restarts the keeper on it. */
  void bringBack() throws IOException {
    keeper.stop();
    NetworkFolder.deleteTree(keeper.dataDirectory());
    Files.move(copy, keeper.dataDirectory());
    keeper.start();
  }
}
