package org.tidewater.server.node;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tidewater.server.bucket.ObjectStore;
import org.tidewater.server.config.CredentialList;
import org.tidewater.server.config.KeptBy;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.disk.DataDirectory;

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
    @Nullable ObjectStore store,
    DataDirectory data) {}
