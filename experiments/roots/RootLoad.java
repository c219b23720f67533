package org.tidewater.server.node;

import java.io.IOException;
import java.nio.file.*;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.*;
import org.tidewater.api.client.*;
import org.tidewater.api.json.*;
import org.tidewater.cli.layout.*;
import org.tidewater.cli.local.*;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.topology.*;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.*;
import org.tidewater.protocol.value.*;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.wire.*;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.server.config.*;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.loop.*;

/**
 * What a trade costs the two roots. Their six replicas are real processes, with the options of a
 * 4-core machine each, and they share one keeper. Their 14 custodians and 10 banks are mocks in this process, which speak the
 * real protocol over TLS on a hub's beat. Arguments: DIR, and then steps of RATE:SECONDS.
 */
public class RootLoad {
  static final int BEAT_MILLIS = 6, BUYER_LAG_MILLIS = 250, SELLER_TRIP_MILLIS = 100;
  static final int WINDOW = 65_536, BATCH = 1_024;
  static final LedgerName M = new LedgerName("meridian-csd"), C = new LedgerName("caldera-reserve");
  static final Asset[] SHARES =
      IntStream.rangeClosed(1, 2_000).mapToObj(Instruments::isin).toArray(Asset[]::new);

  static final class Trade {
    Secret secret;
    Attempt attempt;
    Terms cash, shares;
    Mock sellerBank, sellerCustodian, buyerBank, buyerCustodian;
    long dueMillis, bidMillis;
  }

  static final Map<HashLock, Trade> open = new ConcurrentHashMap<>();
  static final Map<HashLock, Secret> funding = new ConcurrentHashMap<>();
  static final Queue<Trade> unbid = new ArrayDeque<>(), unsold = new ConcurrentLinkedQueue<>();
  static final AtomicLong settled = new AtomicLong(), failed = new AtomicLong();
  static final SplittableRandom random = new SplittableRandom();
  static final List<Mock> banks = new ArrayList<>(), custodians = new ArrayList<>();
  static volatile long[] waits = new long[10_000];

  /** A child's leader. It commits nothing, and so acknowledges at once. */
  static final class Mock {
    final LedgerName name, root;
    final Queue<Message> out = new ConcurrentLinkedQueue<>();
    final Queue<LinkFrame.Messages> unacknowledged = new ArrayDeque<>();
    final Hasher hasher = new Hasher();
    Connections connections;
    HostId leader;
    long sent, acknowledged, received, told;

    Mock(LedgerName name, LedgerName root) {
      this.name = name;
      this.root = root;
    }

    void send(LinkFrame frame) {
      connections.network().send(leader, PacketCodec.encode(List.of(new Envelope(root, name, 0, frame))));
    }

    void take(HostId from, byte[] packet) {
      for (Envelope envelope : PacketCodec.decode(packet)) {
        leader = from;
        switch (envelope.frame()) {
          case LinkFrame.Resume r -> {
            if (r.wantsReply()) {
              send(new LinkFrame.Resume(received, received, false, r.mark()));
            }
            unacknowledged.stream().filter(m -> end(m) > r.held()).forEach(this::send);
          }
          case LinkFrame.Enquiry e -> send(new LinkFrame.Positions(e.nonce(), received, 0, true));
          case LinkFrame.Messages m -> {
            acknowledged = Math.max(acknowledged, m.acknowledged());
            while (!unacknowledged.isEmpty() && end(unacknowledged.peek()) <= acknowledged) {
              unacknowledged.remove();
            }
            long position = m.firstPosition();
            for (Message message : MessageRun.of(m.messages()).decode(hasher)) {
              if (position++ == received + 1) {
                received++;
                hear(message);
              }
            }
          }
          default -> {}
        }
      }
    }

    static long end(LinkFrame.Messages frame) {
      return frame.firstPosition() + frame.messages().size() - 1;
    }

    void hear(Message message) {
      switch (message) {
        case Message.Locked m when funding.containsKey(m.attempt().hash()) ->
            out.add(new Message.Claim(m.tree(), m.attempt(), funding.get(m.attempt().hash())));
        case Message.Locked m when m.tree() == Tree.CASH && open.get(m.attempt().hash()) instanceof Trade trade -> {
          trade.dueMillis = System.currentTimeMillis() + SELLER_TRIP_MILLIS;
          unsold.add(trade);
        }
        case Message.Settled m when funding.containsKey(m.attempt().hash()) -> funding.remove(m.attempt().hash());
        case Message.Settled m when m.tree() == Tree.SECURITIES && open.remove(m.attempt().hash()) instanceof Trade trade -> {
          long wait = System.currentTimeMillis() - trade.bidMillis - SELLER_TRIP_MILLIS;
          waits[Math.clamp(wait, 0, waits.length - 1)]++;
          settled.incrementAndGet();
        }
        case Message.Refunded m -> giveUp(open.remove(m.attempt().hash()));
        default -> {}
      }
    }

    void beat() {
      while (leader != null && (told < received || (!out.isEmpty() && sent - acknowledged < WINDOW - BATCH))) {
        List<Message> batch = new ArrayList<>();
        for (Message next; batch.size() < BATCH && (next = out.poll()) != null; ) {
          batch.add(next);
        }
        LinkFrame.Messages frame = new LinkFrame.Messages(told = received, sent + 1, MessageRun.of(batch));
        unacknowledged.add(frame);
        send(frame);
        sent += batch.size();
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    List<Member> members = new ArrayList<>();
    members.add(new Member(M, LedgerKind.DEPOSITORY, null, null));
    members.add(new Member(C, LedgerKind.CENTRAL_BANK, null, null));
    for (int i = 10; i < 24; i++) {
      custodians.add(new Mock(new LedgerName("custodian-0" + i), M));
      members.add(new Member(custodians.getLast().name, LedgerKind.CUSTODIAN, M, null));
    }
    for (int i = 10; i < 20; i++) {
      banks.add(new Mock(new LedgerName("bank-0" + i), C));
      members.add(new Member(banks.getLast().name, LedgerKind.BANK, null, C));
    }
    Topology topology = new Topology(members);
    int status = 0;
    Path folder = Path.of(arguments[0]);
    try (LocalNetwork network =
            LocalNetwork.create(folder, topology, Packing.unpacked(topology, 3), Settings.DEFAULT, _ -> RootLoad::options);
        Connector connector = new Connector(1)) {
      List<NodeProcess> roots = Stream.of(C, M).flatMap(root -> network.processesOf(root).stream()).toList();
      try {
        listen(banks, network);
        listen(custodians, network);
        for (LocalProcess process : Stream.concat(network.keepers().stream(), roots.stream()).toList()) {
          process.start();
        }
        fund(connector.client(network.profile(C)), banks, Instruments.CURRENCY);
        fund(connector.client(network.profile(M)), custodians, SHARES);
        network.awaitCovered(List.of(C, M));
        for (int step = 1; step < arguments.length; step++) {
          String[] parts = arguments[step].split(":");
          measure(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]), roots);
        }
      } catch (Exception e) {
        e.printStackTrace();
        status = 1;
      } finally {
        roots.forEach(NodeProcess::kill);
        network.keepers().forEach(LocalProcess::kill);
      }
    }
    Runtime.getRuntime().halt(status);
  }

  static List<String> options(ProcessPlan process) {
    List<String> options = new ArrayList<>(
        new JvmOptions(Machine.of("own", 4, 5, ""), List.of(process), _ -> 1).unpacked(process, 1e5));
    options.add("-XX:ActiveProcessorCount=4");
    return options;
  }

  static void listen(List<Mock> mocks, LocalNetwork network) throws IOException {
    EventLoop loop = new EventLoop("mocks", new SystemClock(), Throwable::printStackTrace);
    for (Mock mock : mocks) {
      for (NodeProcess process : network.processesOf(mock.name)) {
        Path file = process.home().resolve(NetworkFolder.CONFIG);
        NodeConfig config = ConfigFiles.readNode(file);
        LedgerKeys keys = LedgerKeys.beside(file, config.ledgerNames());
        NodeFiles files = new NodeFiles(config, process.home(), null, keys, KeptBy.beside(file, config.ledgerNames()), null, DataDirectory.lock(process.dataDirectory()));
        LoopConfig host = config.loops().getFirst();
        Connections connections = new Connections(files, host, loop, Throwable::printStackTrace);
        boolean leads = process.plan().replica() == 0;
        mock.connections = leads ? connections : mock.connections;
        connections.network().listen(host.peerListen(), leads ? mock::take : (_, _) -> {});
      }
      loop.executor().scheduleAtFixedRate(mock::beat, random.nextInt(BEAT_MILLIS), BEAT_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** By real transfers from the root's own account. */
  static void fund(LedgerClient root, List<Mock> children, Asset... assets) throws Exception {
    for (int tries = 0; root.ready().handle((_, error) -> error != null).join() && tries < 30; tries++) {
      Thread.sleep(500);
    }
    root.open("issuer").join();
    for (List<Asset> some : Stream.of(assets).gather(Gatherers.windowFixed(500)).toList()) {
      root.issue(some.stream().map(asset -> SupplyRequest.of(asset.code(), "issuer", asset, 1L << 50)).toList()).join();
      for (Mock child : children) {
        Deadline deadline = new Deadline(System.currentTimeMillis() + 120_000);
        List<InstructionRequest> payments = new ArrayList<>();
        for (Asset asset : some) {
          Secret secret = newSecret();
          Leg leg = new Leg(asset, new Amount(1L << 45));
          boolean cash = asset.tree() == Tree.CASH;
          funding.put(secret.hash(), secret);
          child.out.add(new Message.Expect(secret.hash(), new Terms(Kind.TRANSFER, Scope.NETWORK, leg, deadline)));
          payments.add(
              InstructionRequest.deliver(child.name + "." + asset, Instant.ofEpochMilli(deadline.epochMillis()))
                  .leg(asset, leg.amount().units(), "issuer")
                  .ticket(new Ticket(secret.hash(), false, cash ? null : leg, cash ? leg : null, deadline).text())
                  .build());
        }
        root.instruct(payments).join().forEach(ItemResult::orThrow);
      }
    }
    for (int tries = 0; !funding.isEmpty() && tries < 300; tries++) {
      Thread.sleep(100);
    }
  }

  static void giveUp(Trade trade) {
    if (trade != null) {
      failed.incrementAndGet();
      trade.sellerBank.out.add(new Message.Withdraw(Tree.CASH, trade.attempt.hash()));
      trade.buyerCustodian.out.add(new Message.Withdraw(Tree.SECURITIES, trade.attempt.hash()));
    }
  }

  static Secret newSecret() {
    return new Secret(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
  }

  /** The first few take most of the traffic. */
  static int skewed(int count) {
    return (int) Math.pow(count + 1, random.nextDouble()) - 1;
  }

  static void begin(long nowMillis) {
    Trade trade = new Trade();
    Deadline deadline = new Deadline(nowMillis + 25_000);
    Amount amount = new Amount(1 + random.nextInt(100_000));
    trade.secret = newSecret();
    trade.cash = new Terms(Kind.TRADE, Scope.NETWORK, new Leg(Instruments.CURRENCY, amount), deadline);
    trade.shares = new Terms(Kind.TRADE, Scope.NETWORK, new Leg(SHARES[skewed(SHARES.length)], amount), deadline);
    trade.sellerBank = banks.get(skewed(banks.size()));
    trade.buyerBank = banks.get(skewed(banks.size()));
    trade.sellerCustodian = custodians.get(skewed(custodians.size()));
    trade.buyerCustodian = custodians.get(skewed(custodians.size()));
    trade.bidMillis = nowMillis + BUYER_LAG_MILLIS;
    trade.attempt = new Attempt(trade.secret.hash(), Ladder.DEFAULT.bidCutoff(trade.bidMillis, deadline));
    open.put(trade.attempt.hash(), trade);
    trade.sellerBank.out.add(new Message.Expect(trade.attempt.hash(), trade.cash));
    unbid.add(trade);
  }

  static void carryOn(long nowMillis) {
    while (!unbid.isEmpty() && unbid.peek().bidMillis <= nowMillis) {
      Trade trade = unbid.remove();
      Tag tag = new Tag(random.nextLong() | 1);
      trade.buyerBank.out.add(new Message.Lock(trade.attempt, trade.cash, tag));
      trade.buyerCustodian.out.add(new Message.Expect(trade.attempt.hash(), trade.shares, tag));
    }
    while (!unsold.isEmpty() && unsold.peek().dueMillis <= nowMillis) {
      Trade trade = unsold.remove();
      trade.sellerCustodian.out.add(new Message.Lock(trade.attempt, trade.shares));
      trade.sellerBank.out.add(new Message.Claim(Tree.CASH, trade.attempt, trade.secret));
    }
  }

  static void measure(int rate, int seconds, List<NodeProcess> roots) throws IOException {
    List<long[]> before = new ArrayList<>();
    for (NodeProcess process : roots) {
      before.add(cpuNanos(process));
    }
    long[] seen = waits = new long[waits.length];
    long settledBefore = settled.get(), start = System.currentTimeMillis(), begun = 0;
    System.out.printf("Offering %,d a second%n", rate);
    for (long now = start; now < start + 1_000L * seconds; now = System.currentTimeMillis()) {
      for (; begun < (now - start) * rate / 1_000; begun++) {
        if (open.size() < rate / 2) { // More would only queue.
          begin(now);
        }
      }
      carryOn(now);
      LockSupport.parkNanos(1_000_000);
    }
    long count = Math.max(1, settled.get() - settledBefore);
    System.out.printf("  settled %,d a second, %d failed; p50 %d ms, p99 %d ms; us a trade on the loop/in the process:%n ",
        count / seconds, failed.get(), percentile(seen, 0.5), percentile(seen, 0.99));
    for (int i = 0; i < roots.size(); i++) {
      long[] after = cpuNanos(roots.get(i));
      System.out.printf(" %s %.2f/%.2f", roots.get(i).name().replaceAll("-.*-", "-"),
          (after[0] - before.get(i)[0]) / 1e3 / count, (after[1] - before.get(i)[1]) / 1e3 / count);
    }
    System.out.println();
  }

  static int percentile(long[] counts, double share) {
    long left = (long) (LongStream.of(counts).sum() * share);
    int millis = 0;
    while (millis < counts.length - 1 && (left -= counts[millis]) > 0) {
      millis++;
    }
    return millis;
  }

  /** Of its loop, which is the thread that has the host's name, and of the whole process. */
  static long[] cpuNanos(NodeProcess process) throws IOException {
    long loop = 0;
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid().orElseThrow() + "/task"))) {
      for (Path thread : threads.sorted(Comparator.comparingLong(t -> Long.parseLong(t.getFileName().toString()))).toList()) {
        if (loop == 0 && Files.exists(thread) && process.name().startsWith(Files.readString(thread.resolve("comm")).strip().substring(0, 2))) {
          loop = Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ")[0]);
        }
      }
    }
    return new long[] {loop, process.cpuTime().toNanos()};
  }
}
