package org.tidewater.server.config;

import java.util.List;
import org.tidewater.protocol.value.Names;
import org.tidewater.replica.port.HostId;

/** One event loop: a host with its own log, peer port and API port. */
public record LoopConfig(
    HostId host, Address peerListen, Address apiListen, List<LedgerEntry> ledgers) {
  private static final int MAX_HOST_LENGTH = 100;

  public LoopConfig {
    ledgers = List.copyOf(ledgers);
    // The name is also that of the host's folder.
    if (!Names.isName(host.value(), 0, host.value().length(), MAX_HOST_LENGTH)) {
      throw new IllegalArgumentException("host is " + Names.rule(MAX_HOST_LENGTH));
    }
    if (ledgers.isEmpty()) {
      throw new IllegalArgumentException("a loop needs at least one ledger");
    }
  }
}
