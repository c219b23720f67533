package org.tidewater.cli.local;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Receipt;
import org.tidewater.cli.layout.KeeperPlacement;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Plan;
import org.tidewater.cli.layout.Provisioner;
import org.tidewater.cli.layout.Settings;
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
import org.tidewater.replica.config.Tuning;
import org.tidewater.server.config.Address;
import org.tidewater.server.keeper.RunningKeeper;
import org.tidewater.server.node.Node;
import org.tidewater.server.node.Practice;

/**
 * A whole small network inside this process, on the loopback and under keys of its own. A release
 * that took over without this would spend seconds loading classes and interpreting them.
 */
public final class PracticeNetwork implements Practice {
  private static final LedgerName DEPOSITORY = new LedgerName("practice.csd");
  private static final LedgerName RESERVE = new LedgerName("practice.reserve");
  private static final LedgerName CUSTODIAN = new LedgerName("practice.custodian");
  private static final LedgerAccount SELLER =
      new LedgerAccount(new LedgerName("practice.seller"), "fund/desk");
  private static final LedgerAccount BUYER =
      new LedgerAccount(new LedgerName("practice.buyer"), "fund/desk/book");
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Member(DEPOSITORY, LedgerKind.DEPOSITORY, null, null),
              new Member(RESERVE, LedgerKind.CENTRAL_BANK, null, null),
              new Member(CUSTODIAN, LedgerKind.CUSTODIAN, DEPOSITORY, null),
              new Member(SELLER.ledger(), LedgerKind.INSTITUTION, CUSTODIAN, RESERVE),
              new Member(BUYER.ledger(), LedgerKind.INSTITUTION, CUSTODIAN, RESERVE)));
  private static final Asset SHARES = Instruments.isin(1);
  private static final Settings SMALL =
      Settings.DEFAULT.withTuning(new Tuning(512 << 10, 4L << 20, 256, 1_000));

  private static final int BATCH = 15;
  private static final int ROUNDS = 250;
  private static final long FUNDS = (BATCH + 1L) * ROUNDS;
  private static final Duration LONGEST = Duration.ofSeconds(8);

  /** It shares its machine with a ledger at work. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final AtomicReference<@Nullable Throwable> halt = new AtomicReference<>();

  @Override
  public void run(Path scratch) throws IOException {
    NetworkFolder folder = new NetworkFolder(scratch);
    Deque<Closeable> open = new ArrayDeque<>();
    try {
      start(folder, open);
      Map<LedgerName, ClientProfile> profiles = folder.readProfiles(TOPOLOGY.names());
      ClientOptions options = ClientOptions.DEFAULT.withTimeout(PATIENCE);
      try (Connector connector = new Connector(1);
          Clients clients =
              new Clients(name -> connector.client(requireNonNull(profiles.get(name)), options))) {
        new Funding(TOPOLOGY, clients, _ -> {})
            .fund(
                List.of(
                    new Holding(SELLER, SHARES, FUNDS),
                    new Holding(BUYER, Instruments.CURRENCY, FUNDS)));
        trade(clients);
      }
    } finally {
      for (Closeable part : open) {
        part.close();
      }
    }
    if (halt.get() != null) {
      throw new IOException("a ledger halted in practice: " + halt.get(), halt.get());
    }
  }

  private void start(NetworkFolder folder, Deque<Closeable> open) throws IOException {
    Packing packing =
        new Packing(List.of(new Packing.Operator("practice", List.of(TOPOLOGY.names()))), 3);
    Deque<Address> ports = new ArrayDeque<>();
    while (ports.size() <= packing.portsNeeded()) {
      // A socket that is bound and does not listen keeps the system from giving its port away.
      Socket holder = new Socket();
      open.push(holder);
      holder.setReuseAddress(true);
      holder.bind(new InetSocketAddress(Address.loopback(1).host(), 0));
      ports.add(Address.loopback(holder.getLocalPort()));
    }
    Plan plan = packing.plan((_, _) -> ports.remove());
    new Provisioner(folder, TOPOLOGY, plan, SMALL, null)
        .write(_ -> List.of(), () -> KeeperPlacement.placeLocally(folder, plan, ports.remove()));
    open.push(RunningKeeper.start(folder.keepers().getFirst().config(), halt::set)::close);
    for (Path config : folder.configFiles(plan)) {
      open.push(Node.start(config, halt::set)::close);
    }
  }

  private static void trade(Clients clients) throws IOException {
    Instant end = Instant.now().plus(LONGEST);
    AtomicInteger settled = new AtomicInteger();
    clients.follow(List.of(SELLER.ledger(), BUYER.ledger()));
    try (Clients.Job job =
        clients.startJob(
            outcome -> settled.addAndGet(outcome.status() == InstructionStatus.SETTLED ? 1 : 0))) {
      int sent = 0;
      for (int round = 0; round < ROUNDS && Instant.now().isBefore(end); round++) {
        List<String> references =
            IntStream.rangeClosed(sent, sent + BATCH).mapToObj(job::reference).toList();
        round(clients.of(SELLER.ledger()), clients.of(BUYER.ledger()), references);
        sent += references.size();
      }
      int sides = 2 * sent;
      new Polling(PATIENCE)
          .await(() ->
              Optional.of("its practice trades had not all settled")
                  .filter(_ -> settled.get() < sides));
    }
  }

  /** One trade by itself, the rest in a batch, and a read. */
  private static void round(LedgerClient seller, LedgerClient buyer, List<String> references) {
    Instant deadline = Instant.now().plus(PATIENCE);
    Function<String, InstructionRequest> sale =
        reference ->
            InstructionRequest.deliver(reference, deadline)
                .leg(SHARES, 1, SELLER.path())
                .leg(Instruments.CURRENCY, 1, SELLER.path())
                .build();
    Function<Receipt, InstructionRequest> purchase =
        sold ->
            InstructionRequest.receive(sold.reference(), deadline)
                .leg(SHARES, 1, BUYER.path())
                .leg(Instruments.CURRENCY, 1, BUYER.path())
                .ticket(requireNonNull(sold.ticket()))
                .build();
    CompletableFuture.allOf(
            seller
                .instruct(sale.apply(references.getFirst()))
                .thenCompose(sold -> buyer.instruct(purchase.apply(sold))),
            seller
                .instruct(references.stream().skip(1).map(sale).toList())
                .thenCompose(sold ->
                    buyer.instruct(sold.stream().map(ItemResult::orThrow).map(purchase).toList())),
            buyer.operator().freshCondition())
        .join();
  }
}
