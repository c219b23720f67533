package org.tidewater.cli.demo;

import java.util.HashMap;
import java.util.Map;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.protocol.value.LedgerName;

/** A client for each party, with that party's own credential. */
final class Callers {

  private final LocalNetwork network;
  private final Connector connector;
  private final Map<LedgerName, LedgerClient> clients = new HashMap<>();

  Callers(LocalNetwork network, Connector connector) {
    this.network = network;
    this.connector = connector;
  }

  LedgerClient at(LedgerName ledger) {
    return clients.computeIfAbsent(ledger, _ -> connector.client(network.profile(ledger)));
  }

  /** A client that offers one ledger's credential to another. */
  LedgerClient visiting(LedgerName visitor, LedgerName ledger) {
    ClientProfile target = network.profile(ledger);
    String token = network.profile(visitor).token();
    return connector.client(
        new ClientProfile(target.ledger(), target.addresses(), target.caFile(), token));
  }
}
