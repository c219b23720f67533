package org.tidewater.cli.demo;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.cli.rig.LocalNetwork;
import org.tidewater.protocol.value.LedgerName;

/** A client for each party, with that party's own credential. */
final class Desks {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final LocalNetwork network;
  private final Connector connector;
  private final Map<LedgerName, LedgerClient> clients = new HashMap<>();

  Desks(LocalNetwork network, Connector connector) {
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

  /** Asks until the answer is the awaited one or patience runs out, and returns the last answer. */
  static <T> T poll(Supplier<T> question, Predicate<T> awaited) throws InterruptedException {
    Instant end = Instant.now().plus(PATIENCE);
    T answer = question.get();
    while (!awaited.test(answer) && Instant.now().isBefore(end)) {
      Thread.sleep(10);
      answer = question.get();
    }
    return answer;
  }
}
