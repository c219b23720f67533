package org.tidewater.server.upgrade;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.KeptBy;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.config.NodeConfig;

/**
 * Gives a key to each ledger that a release without keys ran. The folders may be gathered copies,
 * so each replica's key also goes beside its drafts, and is sent with them.
 */
public final class FirstKeys {
  private static final String SENT = "ledger.upgrade-keys";

  private static final String SENT_KEEPER = "ledger.upgrade-keeper";

  private FirstKeys() {}

  /** Keeps each key that any of the processes has. Give it whole groups. */
  static void give(List<Path> configFiles) throws IOException {
    LedgerKeys all = LedgerKeys.NONE;
    for (Path file : configFiles) {
      all = all.with(file.resolveSibling(LedgerKeys.FILE));
      all = all.with(sentTo(file, ConfigFiles.readNode(file)));
    }
    for (Path file : configFiles) {
      NodeConfig node = ConfigFiles.readNode(file);
      all = all.drawnFor(node.ledgerNames());
      LedgerKeys own = all.only(node.ledgerNames());

      if (!own.equals(LedgerKeys.read(file.resolveSibling(LedgerKeys.FILE)))) {
        own.addTo(sentTo(file, node));
        own.addTo(file.resolveSibling(LedgerKeys.FILE));
      }
    }
  }

  /** Puts the name of its first keeper beside a gathered replica's drafts. */
  public static void sendKeeper(Path configFile, KeptBy keeper) throws IOException {
    WholeFile.save(
        sentTo(configFile, ConfigFiles.readNode(configFile)).resolveSibling(SENT_KEEPER),
        ConfigFiles.toJson(keeper));
  }

  /** Takes up the keys and the keeper that a starting process was sent, if any. */
  public static void adopt(Path configFile, NodeConfig node) throws IOException {
    LedgerKeys.read(sentTo(configFile, node)).addTo(configFile.resolveSibling(LedgerKeys.FILE));
    Files.deleteIfExists(sentTo(configFile, node));
    Path keeper = sentTo(configFile, node).resolveSibling(SENT_KEEPER);
    if (Files.exists(keeper)) {
      WholeFile.save(configFile.resolveSibling(KeptBy.FILE), Files.readString(keeper));
      Files.delete(keeper);
    }
  }

  private static Path sentTo(Path configFile, NodeConfig node) {
    return configFile.resolveSibling(node.dataDirectory()).resolve(SENT);
  }
}
