package org.tidewater.cli.layout;

import java.util.List;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.Address;

/** One event loop, and where its peers and its clients reach it. */
public record LoopPlan(HostId host, Address peer, Address api, List<LedgerName> ledgers) {
  public LoopPlan {
    ledgers = List.copyOf(ledgers);
  }
}
