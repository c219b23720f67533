package org.tidewater.harness.exercise;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.text.Tokens;
import org.tidewater.harness.history.Recorder;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;

/** Drives a running network through its public API, and records a history of it. */
public final class Exercise implements AutoCloseable {
  /** Each witness reads along both routes, which costs about as much as this many other deals. */
  private static final int DEALS_A_WITNESS = 8;

  private interface Routine {
    void next(SplittableRandom random) throws IOException, InterruptedException;
  }

  private final Connector connector = new Connector(2);
  private final JobGroup traders = new JobGroup();
  private final JobGroup readers = new JobGroup();
  private final Recorder recorder;
  private final SplittableRandom random;
  private final int dealsPerSecond;
  private final RecordingClients allClients;
  private final WorkMix trading;
  private final List<BalanceWitness> witnesses;
  private final String tokenWord = Tokens.draw();
  private volatile boolean reading = true;

  public Exercise(
      Topology topology,
      Function<LedgerName, ClientProfile> profiles,
      Recorder recorder,
      long seed,
      int dealsPerSecond) {
    this.recorder = recorder;
    this.dealsPerSecond = dealsPerSecond;
    random = new SplittableRandom(seed);
    Map<LedgerName, RecordingClient> callers = new LinkedHashMap<>();
    for (LedgerName name : topology.names()) {
      callers.put(
          name,
          new RecordingClient(profiles.apply(name), OwnAccounts.draw(random), connector, recorder));
    }
    allClients = new RecordingClients(topology, callers);
    trading = new WorkMix(allClients);
    witnesses = BalanceWitness.upTo(Math.ceilDiv(dealsPerSecond, DEALS_A_WITNESS), allClients);
  }

  /** Opens and funds the accounts. */
  public void open() throws IOException, InterruptedException {
    List<Asset> assets = witnesses.stream().flatMap(each -> each.assets().stream()).toList();
    new Opening(allClients, assets).run(random);
  }

  /** Starts new work for so long, on time whatever becomes of earlier work. Readers carry on. */
  public void trade(Duration length) throws InterruptedException {
    Instant start = Instant.now();
    Instant end = start.plus(length);
    for (RecordingClient caller : allClients.callers().values()) {
      for (int replica : caller.replicas()) {
        repeat(readers, () -> reading, new ReplicaReader(allClients, caller, replica)::next);
      }
    }
    for (RecordingClient caller : allClients.institutions()) {
      repeat(readers, () -> reading, new CredentialTrials(caller, tokenWord(caller.name()))::next);
    }
    witnesses.forEach(each -> repeat(traders, () -> Instant.now().isBefore(end), each::next));
    for (Instant due = start; due.isBefore(end); ) {
      Thread.sleep(Duration.between(Instant.now(), due));
      SplittableRandom own = random.split();
      traders.start(() -> trading.next(own));
      due = due.plusNanos((long) (1e9 * random.nextExponential() / dealsPerSecond));
    }
  }

  /** Whether each replica gives a fresh answer, which takes a leader that it has caught up with. */
  public boolean everyReplicaAnswers(LedgerName ledger) throws InterruptedException {
    RecordingClient caller = allClients.caller(ledger);
    for (int replica : caller.replicas()) {
      if (caller.list(replica, caller.newestEvent(), 1).page() == null) {
        return false;
      }
    }
    return true;
  }

  /** Once every fault is undone: waits for all work to end, and records the final state. */
  public void drain() throws IOException, InterruptedException {
    traders.finish();
    reading = false;
    readers.finish();
    new Closing(allClients, recorder).run();
  }

  /** The word that is in all of a ledger's account names and references. */
  public String marker(LedgerName ledger) {
    return allClients.caller(ledger).accounts().marker();
  }

  /** The word that is in every token that a ledger has issued. */
  public String tokenWord(LedgerName ledger) {
    return tokenWord + "-" + ledger;
  }

  /** The hashes of internal deals, by the ledger that decides them. */
  public Map<LedgerName, List<HashLock>> internalHashes() {
    return trading.internalHashes();
  }

  @Override
  public void close() {
    traders.close();
    readers.close();
    connector.close();
  }

  private void repeat(JobGroup jobGroup, BooleanSupplier wanted, Routine routine) {
    SplittableRandom own = random.split();
    jobGroup.start(() -> {
      while (wanted.getAsBoolean()) {
        routine.next(own);
      }
    });
  }
}
