package org.tidewater.rigs.scenario.large;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.ItemResult;
import org.tidewater.cli.layout.JvmOptions;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.Tuning;

/** A running institution under two roots, and ways to fill it through the API. */
final class LargeInstitution implements AutoCloseable {
  static final LedgerName NAME = new LedgerName("giant");
  static final int BATCH = 1_000;
  static final List<Asset> ASSETS =
      List.of(Instruments.CURRENCY, Instruments.isin(1), Instruments.isin(2), Instruments.isin(3));

  static final String MAIN = "main";
  static final long UNITS = 1_000_000;
  private static final int IN_FLIGHT = 4;
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final LedgerName DEPOSITORY = new LedgerName("depository");
  private static final LedgerName RESERVE = new LedgerName("reserve");
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Member(DEPOSITORY, LedgerKind.DEPOSITORY, null, null),
              new Member(RESERVE, LedgerKind.CENTRAL_BANK, null, null),
              new Member(NAME, LedgerKind.INSTITUTION, DEPOSITORY, RESERVE)));

  /** A short log, so that snapshots come soon. */
  static final Tuning SHORT_LOG =
      new Tuning(
          Tuning.DEFAULT.segmentBytes(),
          Tuning.DEFAULT.segmentBytes(),
          Tuning.DEFAULT.retainedEntries(),
          Tuning.DEFAULT.backlogRequests());

  final LocalNetwork network;
  final LedgerClient client;
  final Instant deadline = Instant.now().plus(Duration.ofHours(2));
  private final Path folder = Files.createTempDirectory("tidewater-large-");
  private final Connector connector = new Connector(2);

  /** A client's thread that is parsing a large page would look like a loop that is held. */
  private final Connector probeConnector = new Connector(1);

  LargeInstitution(int heapMib, Settings settings) throws IOException {
    network =
        LocalNetwork.create(
            folder,
            TOPOLOGY,
            Packing.unpacked(TOPOLOGY, 3),
            settings,
            _ -> process -> jvmOptions(process, heapMib));
    client = connector.client(network.profile(NAME), ClientOptions.DEFAULT.withTimeout(PATIENCE));
  }

  private List<String> jvmOptions(ProcessPlan process, int heapMib) {
    List<String> options = new ArrayList<>(JvmOptions.alone(process, heapMib));
    options.add(LatencyProbe.loggingTo(collectorLog(process)));
    return options;
  }

  Path collectorLog(ProcessPlan process) {
    return new NetworkFolder(folder).node(process).resolve("collector.log");
  }

  static String account(int number) {
    return "fund"
        + number / 100_000
        + "/desk"
        + number / 10_000 % 10
        + "/book"
        + number / 100 % 100
        + "/a"
        + number;
  }

  LedgerClient clientOf(NodeProcess replica) {
    return pinned(connector, replica);
  }

  LatencyProbe probe(NodeProcess replica) {
    return new LatencyProbe(pinned(probeConnector, replica));
  }

  private LedgerClient pinned(Connector through, NodeProcess replica) {
    return through.client(
        network.profile(NAME),
        ClientOptions.DEFAULT.withTimeout(PATIENCE).pinnedTo(replica.plan().replica()));
  }

  NodeProcess leader() {
    return network.leader(NAME).orElseThrow();
  }

  NodeProcess follower() {
    NodeProcess leader = leader();
    return network.processesOf(NAME).stream().filter(one -> !one.equals(leader)).toList().getLast();
  }

  /** Opening them again changes nothing, but is logged. */
  void open(int accounts, IntFunction<String> names) {
    inBatches(
        accounts,
        first ->
            client.open(batchFrom(first, names)).thenAccept(LargeInstitution::requireAccepted));
  }

  /** Gives every account some of each asset, by internal transfers of a block each. */
  void fund(int accounts) throws IOException {
    network.fund(
        ASSETS.stream()
            .map(asset -> new Holding(new LedgerAccount(NAME, MAIN), asset, accounts * UNITS))
            .toList(),
        _ -> {});
    for (Asset asset : ASSETS) {
      inBatches(
          accounts, first -> spread(asset, first, batchFrom(first, LargeInstitution::account)));
    }
  }

  CompletableFuture<?> spread(Asset asset, int first, List<String> accounts) {
    String name = asset.code() + "-" + first;
    return client
        .instruct(
            InstructionRequest.receive("to-" + name, deadline)
                .block(asset, shares(accounts))
                .internal(0)
                .build())
        .thenCompose(receipt ->
            client.instruct(
                InstructionRequest.deliver("from-" + name, deadline)
                    .leg(asset, accounts.size() * UNITS, MAIN)
                    .internal(0)
                    .ticket(receipt.ticket())
                    .build()));
  }

  /** Sales that nobody buys. Every other one is short, and so waits in a line of its own. */
  void offerSales(int sales) {
    inBatches(
        sales,
        first ->
            client
                .instruct(batchFrom(first, this::sale))
                .thenAccept(LargeInstitution::requireAccepted));
  }

  private InstructionRequest sale(int number) {
    return InstructionRequest.deliver("sale-" + number, deadline)
        .leg(ASSETS.getLast(), number % 2 == 0 ? 1 : 2 * UNITS, account(number))
        .leg(Instruments.CURRENCY, 1, account(number))
        .build();
  }

  static Map<String, Long> shares(List<String> accounts) {
    Map<String, Long> shares = new LinkedHashMap<>();
    accounts.forEach(account -> shares.put(account, UNITS));
    return shares;
  }

  static <T> List<T> batchFrom(int first, IntFunction<T> item) {
    return IntStream.range(first, first + BATCH).mapToObj(item).toList();
  }

  static void requireAccepted(List<? extends ItemResult<?>> results) {
    results.forEach(ItemResult::orThrow);
  }

  static void inBatches(int items, IntFunction<CompletableFuture<?>> send) {
    inBatches(items, IN_FLIGHT, send);
  }

  static void inBatches(int items, int inFlight, IntFunction<CompletableFuture<?>> send) {
    Queue<CompletableFuture<?>> sent = new ArrayDeque<>();
    for (int first = 0; first < items; first += BATCH) {
      sent.add(send.apply(first));
      if (sent.size() == inFlight) {
        sent.remove().join();
      }
    }
    sent.forEach(CompletableFuture::join);
  }

  /** One of a replica's metrics, by its name after {@code tidewater_}. */
  double metric(NodeProcess replica, String name) {
    return network
        .survey()
        .client(NAME, replica.plan().replica())
        .metrics()
        .join()
        .lines()
        .filter(line -> line.startsWith("tidewater_" + name))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  void finish() throws IOException {
    network.checkNoneCrashed();
    network.stop();
    network.folder().delete();
  }

  /** The folder stays unless it is deleted, for its logs. */
  @Override
  public void close() throws IOException {
    try (network) {
      connector.close();
      probeConnector.close();
    }
  }
}
