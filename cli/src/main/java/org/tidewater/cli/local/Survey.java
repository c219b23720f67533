package org.tidewater.cli.local;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.protocol.value.LedgerName;

/** Asks replicas for their status, through the public API. Any thread may call it. */
public final class Survey implements AutoCloseable {
  private static final int THREADS = 4;

  private record Target(LedgerName ledger, int replica, Duration limit) {}

  private final Map<LedgerName, ClientProfile> profiles;
  private final Connector connector = new Connector(THREADS);
  private final Map<Target, LedgerClient> clients = new ConcurrentHashMap<>();
  private final ReplicaPoll replicaPoll = new ReplicaPoll(this::ask);

  public Survey(Map<LedgerName, ClientProfile> profiles) {
    this.profiles = profiles;
  }

  /** Empty if that replica does not answer. It never fails. */
  public CompletableFuture<Optional<LedgerStatus>> ask(LedgerName ledger, int replica) {
    return ask(ledger, replica, ReplicaPoll.USUAL);
  }

  private CompletableFuture<Optional<LedgerStatus>> ask(
      LedgerName ledger, int replica, Duration limit) {
    return client(new Target(ledger, replica, limit))
        .status(false)
        .handle((status, _) -> Optional.ofNullable(status));
  }

  /** Calls that replica only, and tries once. */
  public LedgerClient client(LedgerName ledger, int replica) {
    return client(new Target(ledger, replica, ReplicaPoll.USUAL));
  }

  private LedgerClient client(Target target) {
    return clients.computeIfAbsent(
        target,
        _ ->
            connector.client(
                profile(target.ledger()),
                ClientOptions.DEFAULT
                    .withoutRetries()
                    .withTimeout(target.limit())
                    .pinnedTo(target.replica())));
  }

  /** What each of these ledgers' replicas says, leaving out those that do not answer. */
  public Map<LedgerName, GroupStatus> ask(Collection<LedgerName> ledgers) {
    return replicaPoll.once(sizes(ledgers), ReplicaPoll.USUAL);
  }

  /** The same, for a caller who will not ask again. */
  public Map<LedgerName, GroupStatus> askPatiently(Collection<LedgerName> ledgers) {
    return replicaPoll.patiently(sizes(ledgers));
  }

  private Map<LedgerName, Integer> sizes(Collection<LedgerName> ledgers) {
    Map<LedgerName, Integer> sizes = new LinkedHashMap<>();
    ledgers.forEach(ledger -> sizes.put(ledger, profile(ledger).addresses().size()));
    return sizes;
  }

  @Override
  public void close() {
    connector.close();
  }

  private ClientProfile profile(LedgerName ledger) {
    return Objects.requireNonNull(profiles.get(ledger), ledger::value);
  }
}
