package org.tidewater.server.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;

/**
 * One keeper's process. Files are named relative to the configuration's own folder.
 *
 * @param address where its ledgers' replicas reach it
 * @param authority the file of the CA certificate that signed {@code certificate}, and no other
 * @param operators those whose ledgers it keeps
 * @param ledgers the hosts of each one's replicas
 */
public record KeeperSettings(
    int version,
    Address address,
    Address listen,
    String authority,
    String certificate,
    String privateKey,
    String dataDirectory,
    Map<String, OperatorConfig> operators,
    Map<LedgerName, List<HostId>> ledgers) {
  public static final String FILE = "keeper.json";
  public static final int VERSION = 1;

  public KeeperSettings {
    operators = Collections.unmodifiableMap(new TreeMap<>(operators));
    ledgers = Collections.unmodifiableMap(new TreeMap<>(ledgers));
    Set<HostId> known = new HashSet<>();
    operators.values().forEach(operator -> known.addAll(operator.hosts().keySet()));
    ledgers.forEach((ledger, hosts) -> {
      if (hosts.isEmpty() || !known.containsAll(hosts)) {
        throw new IllegalArgumentException(
            "ledgers." + ledger + ": list its hosts, and each of them under operators too");
      }
    });
  }

  public static KeeperSettings read(Path file) throws IOException {
    return ConfigFiles.read(file, KeeperSettings.class, VERSION);
  }
}
