package org.tidewater.server.node;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tidewater.server.bucket.ObjectStore;
import org.tidewater.server.config.CredentialList;
import org.tidewater.server.config.KeptBy;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.config.NodeConfig;

/**
 * What a process starts from.
 *
 * @param folder the configuration's, to which its file names are relative
 */
record NodeFiles(
    NodeConfig config,
    Path folder,
    CredentialList credentials,
    LedgerKeys keys,
    @Nullable KeptBy keeper,
    @Nullable ObjectStore store) {
  /** Throws if a start must refuse any of them. */
  static NodeFiles read(NodeConfig config, Path configFile) throws IOException {
    Path folder = requireNonNull(configFile.toAbsolutePath().getParent());
    return new NodeFiles(
        config,
        folder,
        CredentialList.read(folder.resolve(config.credentials())),
        LedgerKeys.beside(configFile, config.ledgerNames()),
        KeptBy.beside(configFile, config.ledgerNames()),
        ObjectStore.beside(configFile));
  }

  Path data() {
    return folder.resolve(config.dataDirectory());
  }
}
