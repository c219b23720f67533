package org.tidewater.cli.local;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.cli.layout.KeeperPlacement;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Plan;
import org.tidewater.cli.layout.Provisioner;
import org.tidewater.cli.layout.Settings;
import org.tidewater.network.client.Clients;
import org.tidewater.network.client.Introductions;
import org.tidewater.network.funding.Funding;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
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
  private static final LedgerName BANK = new LedgerName("practice.bank");
  private static final List<LedgerName> TRADERS =
      List.of(new LedgerName("practice.one"), new LedgerName("practice.two"));
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Member(DEPOSITORY, LedgerKind.DEPOSITORY, null, null),
              new Member(RESERVE, LedgerKind.CENTRAL_BANK, null, null),
              new Member(CUSTODIAN, LedgerKind.CUSTODIAN, DEPOSITORY, null),
              new Member(BANK, LedgerKind.BANK, null, RESERVE),
              new Member(TRADERS.getFirst(), LedgerKind.INSTITUTION, CUSTODIAN, BANK),
              new Member(TRADERS.getLast(), LedgerKind.INSTITUTION, CUSTODIAN, RESERVE)));
  private static final int ROUNDS_OPEN = 20;
  private static final Settings SMALL =
      Settings.DEFAULT.withTuning(new Tuning(512 << 10, 4L << 20, 256, 1_000));

  private final AtomicReference<@Nullable Throwable> halt = new AtomicReference<>();

  @Override
  public void run(Path scratch, Course course) throws IOException {
    NetworkFolder folder = new NetworkFolder(scratch);
    Deque<Closeable> open = new ArrayDeque<>();
    try {
      start(folder, open);
      Map<LedgerName, ClientProfile> profiles = folder.readProfiles(TOPOLOGY.names());
      ClientOptions options = ClientOptions.DEFAULT.withTimeout(PracticeTrades.PATIENCE);
      try (Connector connector = new Connector(1);
          Clients clients =
              new Clients(name -> connector.client(requireNonNull(profiles.get(name)), options))) {
        new Funding(TOPOLOGY, clients, _ -> {}).fund(PracticeTrades.holdingsOf(TRADERS));
        Introductions.exchange(clients, TRADERS);
        try (PracticeTrades trades = new PracticeTrades(clients, TRADERS)) {
          trade(trades, course);
        }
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

  private static void trade(PracticeTrades trades, Course course) throws IOException {
    Instant end = Instant.now().plus(course.longest());
    for (int round = 0; round < course.rounds() && Instant.now().isBefore(end); round++) {
      if (!course.isWanted().getAsBoolean()) {
        return;
      }
      boolean isBehind = trades.unsettledSides() > ROUNDS_OPEN * course.trades();
      trades.round(isBehind ? 1 : course.trades());
    }
    trades.awaitSettled();
  }
}
