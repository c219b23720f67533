package org.tidewater.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.operator.Certificates;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;

/**
 * The keeper of a process's ledgers. It is apart from {@code node.json}, which an earlier release
 * must still read during an upgrade.
 *
 * @param keeper the name of its folder
 * @param authority its own CA certificate, in base64. One of the operator's could speak for a
 *     replica, and ask for a copy of the books
 * @param ledgers those of this operator that it keeps
 */
public record KeptBy(
    int version, String keeper, Address address, String authority, List<LedgerName> ledgers) {
  public static final String FILE = "kept-by.json";
  public static final int VERSION = 1;

  /** A keeper's name as a host. No replica's can be spelled so. */
  public static final HostId HOST = new HostId("@keeper");

  /** What a keeper and a replica must agree on. Raise it when their frames change meaning. */
  public static final String DIGEST = "keeper 1";

  public KeptBy {
    var _ = Certificates.decode(authority);
    ledgers = List.copyOf(ledgers);
  }

  /** Null if the process has no keeper. */
  public static @Nullable KeptBy beside(Path configFile, List<LedgerName> ledgers)
      throws IOException {
    Path file = configFile.resolveSibling(FILE);
    if (!Files.exists(file)) {
      return null;
    }
    KeptBy found = ConfigFiles.read(file, KeptBy.class, VERSION);
    for (LedgerName ledger : ledgers) {
      if (!found.ledgers().contains(ledger)) {
        throw new ConfigException(
            file,
            "%s is another ledger's keeper, and does not keep %s; copy this file from the process's own folder under nodes/"
                .formatted(found.keeper(), ledger),
            null);
      }
    }
    return found;
  }
}
