package org.tidewater.cli.live;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.harness.audit.Books;
import org.tidewater.network.client.Clients;
import org.tidewater.network.funding.Funding;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/**
 * A funded network in which each ledger is an operator and each replica a process.
 *
 * {@snippet :
 * try (Trading trading = live.trade(ALDER, BIRCH)) {
 *   live.succeed("hand-over --ledger alder");
 *   trading.awaitMoreSettled();
 *   trading.finish();
 * }
 * }
 */
public final class LiveNetwork implements AutoCloseable {
  public static final LedgerName MERIDIAN = new LedgerName("meridian");
  public static final LedgerName CALDERA = new LedgerName("caldera");
  public static final LedgerName HARBOR = new LedgerName("harbor");
  public static final LedgerName ALDER = new LedgerName("alder");
  public static final LedgerName BIRCH = new LedgerName("birch");

  /** The two roots, one custodian, an institution under it, and one directly under the roots. */
  public static final Topology SHAPE =
      new Topology(
          List.of(
              new Member(MERIDIAN, LedgerKind.DEPOSITORY, null, null),
              new Member(CALDERA, LedgerKind.CENTRAL_BANK, null, null),
              new Member(HARBOR, LedgerKind.CUSTODIAN, MERIDIAN, null),
              new Member(ALDER, LedgerKind.INSTITUTION, HARBOR, CALDERA),
              new Member(BIRCH, LedgerKind.INSTITUTION, MERIDIAN, CALDERA)));

  /** Each institution has it, amply funded with both assets. Only {@link Trading} may use it. */
  public static final String ACCOUNT = "background/trading";

  public static final Asset SHARES = Instruments.isin(1);
  public static final Asset CASH = Instruments.CURRENCY;

  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final long AMPLE = 1_000_000_000;

  private final LocalNetwork created;
  private volatile LocalNetwork network;
  private final Connector connector = new Connector(2);
  private final Map<LedgerName, LedgerClient> clients = new ConcurrentHashMap<>();
  private volatile Topology topology;

  private LiveNetwork(LocalNetwork network, Topology topology) {
    this.network = network;
    this.created = network;
    this.topology = topology;
    network.profiles().forEach(this::reach);
  }

  /** Starts {@link #SHAPE} in an empty or absent folder. */
  public static LiveNetwork start(Path folder) throws IOException, InterruptedException {
    return start(folder, SHAPE, Settings.DEFAULT);
  }

  public static LiveNetwork start(Path folder, Topology topology, Settings settings)
      throws IOException, InterruptedException {
    LiveNetwork live =
        new LiveNetwork(
            LocalNetwork.create(folder, topology, Packing.unpacked(topology, 3), settings),
            topology);
    try {
      live.network.start();
      live.awaitWhole();
      live.fund(topology.names(LedgerKind.INSTITUTION));
      return live;
    } catch (IOException | InterruptedException | RuntimeException e) {
      live.close();
      throw e;
    }
  }

  /** Waits for a condition, and fails the test if it is not met in two minutes. */
  public static void await(String what, BooleanSupplier condition) throws InterruptedException {
    Instant end = Instant.now().plus(PATIENCE);
    while (!condition.getAsBoolean()) {
      assertThat(Instant.now()).as("waiting until %s", what).isBefore(end);
      Thread.sleep(50);
    }
  }

  /** The processes, their folders and their profiles. */
  public LocalNetwork network() {
    return network;
  }

  /** Takes over the processes that a command has started, so that they too end with the test. */
  public void adoptProcesses() throws IOException {
    LocalNetwork earlier = network;
    network = LocalNetwork.open(created.folder().path());
    if (!earlier.equals(created)) {
      earlier.close();
    }
  }

  public Topology topology() {
    return topology;
  }

  /** Has an operator's rights, and may use any replica. */
  public LedgerClient client(LedgerName ledger) {
    return requireNonNull(clients.get(ledger), ledger::value);
  }

  /** Calls this ledger by another profile from now on. */
  public void reach(LedgerName ledger, ClientProfile profile) {
    clients.put(ledger, connector.client(profile));
  }

  /** After a loss, puts a new profile in the place of the ledger's own, as an operator may. */
  public void renewProfile(LedgerName ledger) throws IOException {
    Path own = network.folder().profileFile(ledger);
    Path renewed = own.resolveSibling("renewed.json");
    succeed("new-profile --timeout 120 --ledger " + ledger, "--out", renewed.toString());
    Files.move(renewed, own, StandardCopyOption.REPLACE_EXISTING);
    reach(ledger, ClientProfile.read(own));
  }

  /** Counts in a ledger that has joined. Whoever started its processes stops them. */
  public void include(Member member, ClientProfile profile) {
    List<Member> members = new ArrayList<>(topology.members());
    members.add(member);
    reach(member.name(), profile);
    topology = new Topology(members);
  }

  /** Opens and fills each one's {@link #ACCOUNT}. */
  public void fund(List<LedgerName> institutions) {
    List<Holding> holdings = new ArrayList<>();
    for (LedgerName institution : institutions) {
      holdings.add(new Holding(new LedgerAccount(institution, ACCOUNT), SHARES, AMPLE));
      holdings.add(new Holding(new LedgerAccount(institution, ACCOUNT), CASH, AMPLE));
    }
    try (Clients shared = new Clients(this::client)) {
      new Funding(topology, shared, _ -> {}).fund(holdings);
    }
  }

  /** Waits until every ledger that was started here has a leader and all its replicas. */
  public void awaitWhole() throws IOException, InterruptedException {
    network.awaitReady(PATIENCE, _ -> {});
  }

  /** Starts trading both ways between two institutions, and returns once some has settled. */
  public Trading trade(LedgerName one, LedgerName other) throws InterruptedException {
    return trade(one, other, Duration.ofSeconds(60));
  }

  /** The same, with each trade's deadline so far ahead. */
  public Trading trade(LedgerName one, LedgerName other, Duration timeToSettle)
      throws InterruptedException {
    Trading trading = new Trading(this, one, other, timeToSettle);
    trading.awaitMoreSettled();
    return trading;
  }

  /** Fresh reads of every ledger, which must be at rest. */
  public List<Books> books() {
    try (Clients shared = new Clients(this::client)) {
      return Books.read(topology, shared, _ -> {});
    }
  }

  /**
   * Runs a command, whose words are split at spaces, followed by {@code more} as they are. One that
   * has {@code --ledger} is also given this network's {@code --dir}.
   */
  public CommandRun run(String command, String... more) {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ", -1)));
    arguments.addAll(List.of(more));
    if (arguments.contains("--ledger") && !arguments.contains("--dir")) {
      arguments.addAll(
          arguments.indexOf("--ledger"), List.of("--dir", network.folder().path().toString()));
    }
    return CommandRun.of(arguments);
  }

  /** Returns what the command printed on standard output. */
  public String succeed(String command, String... more) {
    CommandRun run = run(command, more);
    assertThat(run.exitCode()).as("%s: %s", command, run).isZero();
    return run.out();
  }

  /** Returns all that the command printed. */
  public String fail(String command, String... more) {
    CommandRun run = run(command, more);
    assertThat(run.exitCode()).as("%s: %s", command, run).isNotZero();
    return run.out() + run.err();
  }

  @Override
  public void close() throws IOException {
    try (created;
        connector) {
      adoptProcesses();
      network.stop();
      network.close();
    }
  }
}
