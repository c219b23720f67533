package org.tidewater.server.upgrade;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.table.Salt;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.port.Disk;
import org.tidewater.replica.store.PostingsAudit;
import org.tidewater.replica.store.Store;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.disk.DataDirectory;

/** No disk passes to this release with postings of another history on it. */
public final class SwitchAudit {
  private static final Logger LOG = LoggerFactory.getLogger(SwitchAudit.class);

  private SwitchAudit() {}

  public static void requireOwnPostings(LedgerReader books, Disk disk) throws IOException {
    if (PostingsAudit.lastFalsePage(books, disk).isPresent()) {
      throw new IOException(
          books.config().name()
              + ": some postings on this disk are not the ledger's own. Stop this replica, move its data directory aside, and start it, so that it copies from its peers");
    }
  }

  /** For a process that has had no rehearsal, as when it was down while its peers switched. */
  public static void runIfSwitching(Path configFile) throws IOException {
    NodeConfig config = ConfigFiles.readNode(configFile);
    Path data = configFile.toAbsolutePath().resolveSibling(config.dataDirectory());
    if (!LastSwitch.isUnfinished(config, data)) {
      return;
    }
    for (LoopConfig loop : config.loops()) {
      Disk disk = DataDirectory.diskAt(data.resolve(loop.host().value()));
      for (ReplicaConfig replica : config.hostConfig(loop).replicas()) {
        LedgerReader books;
        try {
          books = Store.peek(disk, replica.ledger(), new Salt(new SecureRandom().nextLong()));
        } catch (IOException | RuntimeException e) {
          // Without books it takes a copy, which overwrites every page that the disk has.
          LOG.warn("{}: its postings are not audited: {}", replica.name(), e.toString());
          continue;
        }
        requireOwnPostings(books, disk);
      }
    }
  }
}
