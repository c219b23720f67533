import java.util.ArrayList;
import java.util.HashMap;
import java.util.TreeMap;
import module java.base;
import org.tidewater.harness.generate.*;
import org.tidewater.harness.generate.Load;
import org.tidewater.harness.workload.*;
import org.tidewater.ledger.*;
import org.tidewater.ledger.command.*;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.CommandCodec;
import org.tidewater.ledger.config.*;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.*;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.*;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Times applying log entries, for one replica of every ledger on one thread. Each ledger gets one
 * entry on each of its beats by a virtual clock, so its data goes cold between entries as it does on a
 * shared loop. It ends with a digest of every outcome and balance, by which two builds are compared.
 *
 * <p>Arguments: a workload's name, its seed, rate and seconds.
 */
public final class ApplyCost {
  private static final long ZERO = 1_800_000_000_000L;
  private static final int SHORT_BEAT_MILLIS = 5;
  private static final int LONG_BEAT_MILLIS = 40;
  private static final ClientId CLIENT = new ClientId("replay");
  private static final AccountPath ISSUER = new AccountPath("issuer");

  private final Map<LedgerName, Node> nodes = new LinkedHashMap<>();
  private final Map<Role, Cost> costs = new TreeMap<>();
  private final com.sun.management.ThreadMXBean threads =
      (com.sun.management.ThreadMXBean) java.lang.management.ManagementFactory.getThreadMXBean();
  private final Random random = new Random(1);
  private final Workload workload;
  private final Topology topology;
  private long nowMillis = ZERO - 20_000;
  private long references;
  private long logged;

  private static final class Cost {
    long nanos;
    long bytes;
    long entries;
    long inputs;
  }

  private final class Node {
    final Ledger ledger;
    final org.tidewater.replica.member.Fixtures fixtures = new org.tidewater.replica.member.Fixtures();
    final List<Command.Request> requests = new ArrayList<>();
    final List<java.util.function.Consumer<Ticket>> callbacks = new ArrayList<>();
    final List<Command> deliveries = new ArrayList<>();
    final Map<LedgerName, Long> sent = new HashMap<>();
    final int phaseMillis = SHORT_BEAT_MILLIS * nodes.size();
    final int beatMillis;

    Node(LedgerConfig config) {
      beatMillis = config.role() == Role.INSTITUTION ? LONG_BEAT_MILLIS : SHORT_BEAT_MILLIS;
      ledger = new Ledger(config);
    }

    void request(Command.Request request, java.util.function.Consumer<Ticket> then) {
      requests.add(request);
      callbacks.add(then);
    }

    void instruct(Order order, java.util.function.Consumer<Ticket> then) {
      var settle = order instanceof Order.Settle it ? it : null;
      var secret = settle != null && settle.needsSecret() ? new Secret(random.nextLong(), random.nextLong(), 0, 0) : null;
      var tag = settle != null && settle.mayBid() ? new Tag(random.nextLong()) : Tag.NONE;
      request(new Command.Instruct(CLIENT, new Reference("T" + references++), order, secret, random.nextLong(), tag), then);
    }

    void commit() {
      if ((nowMillis + phaseMillis) % beatMillis != 0
          || (requests.isEmpty() && deliveries.isEmpty() && ledger.nextTimerMillis() > nowMillis)) {
        return;
      }
      List<Command> commands = new ArrayList<>(deliveries);
      commands.addAll(requests);
      ByteWriter out = new ByteWriter();
      for (Command command : commands.isEmpty() ? List.<Command>of(new Command.Tick()) : commands) {
        CommandCodec.write(command, out);
      }
      byte[] entry = out.toArray();
      var waiting = List.copyOf(callbacks);
      Cost cost = costs.computeIfAbsent(ledger.config().role(), _ -> new Cost());
      cost.entries++;
      cost.inputs += requests.size();
      deliveries.forEach(one -> cost.inputs += one instanceof Command.Deliver run ? run.messages().size() : 0);
      List.of(requests, callbacks, deliveries).forEach(List::clear);
      logged += entry.length;
      Replay.record(ledger.config(), nowMillis, entry);

      cost.bytes -= threads.getCurrentThreadAllocatedBytes();
      long start = System.nanoTime();
      List<Result> all = decodeAndApply(entry);
      cost.nanos += System.nanoTime() - start;
      cost.bytes += threads.getCurrentThreadAllocatedBytes();

      List<Result> results = all.subList(all.size() - waiting.size(), all.size());
      for (int i = 0; i < results.size(); i++) {
        if (results.get(i) instanceof Result.Accepted accepted) {
          waiting.get(i).accept(accepted.instruction().ticket());
        }
      }
    }

    /** What is timed. */
    List<Result> decodeAndApply(byte[] entry) {
      fixtures.load(ledger);
      List<Command> commands = new ArrayList<>();
      for (ByteReader in = new ByteReader(entry); in.remaining() > 0; ) {
        commands.add(CommandCodec.read(in));
      }
      return ledger.applyAll(nowMillis, commands);
    }

    void send() {
      for (Link link : ledger.links().all()) {
        long from = sent.getOrDefault(link.neighbour(), 0L);
        if (from < link.sent()) {
          List<Message> messages = link.after(from, Integer.MAX_VALUE);
          nodes.get(link.neighbour()).deliveries.add(
              new Command.Deliver(ledger.config().name(), from + 1, messages, link.received()));
          sent.put(link.neighbour(), link.sent());
        }
      }
    }
  }

  private ApplyCost(Workload workload) {
    this.workload = workload;
    this.topology = workload.topology();
    var configs = new LedgerConfigs(topology);
    var institutions = new HashMap<LedgerName, CardKey>();
    for (LedgerName name : topology.names()) {
      nodes.put(name, new Node(configs.of(name)));
      nodes.get(name).request(new Command.Open(ISSUER), _ -> {});
      var key = new Command.SealKey(new Secret(1, 2, 3, nodes.size()));
      nodes.get(name).deliveries.add(key);
      // Cards bear a key that follows from that one, which the node has yet to apply.
      var twin = new Ledger(configs.of(name));
      twin.apply(0, key);
      var config = twin.config();
      institutions.put(name, config.isFund() ? institutions.get(config.securities().parent()) : twin.directory().institution());
    }
    NamedTrades.introduce(workload, institutions, (ledger, card) -> nodes.get(ledger).request(card, _ -> {}));
  }

  private void step() {
    nowMillis += SHORT_BEAT_MILLIS;
    nodes.values().forEach(Node::commit);
    nodes.values().forEach(Node::send);
  }

  private void fund(List<Holding> holdings) {
    Map<Map.Entry<LedgerName, Asset>, List<Allocation>> blocks = new LinkedHashMap<>();
    for (Holding holding : holdings) {
      var account = new AccountPath(holding.account().path());
      nodes.get(holding.account().ledger()).request(new Command.Open(account), _ -> {});
      if (holding.amount() > 0) {
        blocks.computeIfAbsent(Map.entry(holding.account().ledger(), holding.asset()), _ -> new ArrayList<>())
            .add(new Allocation(account, new Amount(holding.amount())));
      }
    }
    List<Runnable> payments = new ArrayList<>();
    blocks.forEach((key, all) -> {
      for (int i = 0; i < all.size(); i += 1_000) {
        Split split = new Split(key.getValue(), all.subList(i, Math.min(all.size(), i + 1_000)));
        Node root = nodes.get(topology.root(split.asset().tree()));
        root.instruct(new Order.Issue(ISSUER, split.leg()), _ -> {});
        nodes.get(key.getKey()).instruct(transfer(Side.RECEIVE, split, null), ticket ->
            payments.add(() -> root.instruct(
                transfer(Side.DELIVER, Split.of(split.asset(), split.leg().amount(), ISSUER), ticket), _ -> {})));
      }
    });
    for (int i = 0; nowMillis < ZERO; i++) {
      step();
      if (i == 200) {
        payments.forEach(Runnable::run);
      }
    }
  }

  private static Order transfer(Side side, Split split, Ticket ticket) {
    boolean cash = split.asset().tree() == Tree.CASH;
    return new Order.Settle(
        side, cash ? null : split, cash ? split : null, new Deadline(ZERO), Scope.NETWORK, 0, ticket);
  }

  private void instruct(Trade trade, boolean sells, Ticket ticket, java.util.function.Consumer<Ticket> then) {
    LedgerAccount own = sells ? trade.seller() : trade.buyer();
    LedgerAccount other = sells ? trade.buyer() : trade.seller();
    var account = new AccountPath(own.path());
    var order =
        new Order.Settle(
            sells ? Side.DELIVER : Side.RECEIVE,
            Split.of(trade.isin(), new Amount(trade.quantity()), account),
            Split.of(trade.currency(), new Amount(trade.amount()), account),
            new Deadline(ZERO + trade.deadlineMillis()),
            topology.scope(own.ledger(), other.ledger()),
            0,
            ticket);
    boolean byName = NamedTrades.goesByName(workload, trade);
    nodes.get(own.ledger()).instruct(byName ? NamedTrades.named(order, trade, other.ledger()) : order, then);
  }

  /** The first half only warms up. */
  private void replay(List<Trade> trades) {
    TreeMap<Long, List<Runnable>> buyers = new TreeMap<>();
    offer(trades.subList(0, trades.size() / 2), buyers);
    measure(trades.subList(trades.size() / 2, trades.size()), buyers);
    for (long end = nowMillis + 26_000; nowMillis < end; ) {
      stepWith(buyers);
    }
  }

  private void measure(List<Trade> trades, TreeMap<Long, List<Runnable>> buyers) {
    costs.clear();
    logged = 0;
    long postingsBefore = postingBytes();
    long outcomesBefore = outcomeBytes();
    offer(trades, buyers);
    double count = trades.size();
    Cost all = new Cost();
    System.out.printf("%-12s %7s %7s %7s %7s, a trade%n", "", "us", "KB", "inputs", "entries");
    costs.forEach((role, cost) -> {
      print(role.name(), cost, count);
      all.nanos += cost.nanos;
      all.bytes += cost.bytes;
      all.inputs += cost.inputs;
      all.entries += cost.entries;
    });
    print("all", all, count);
    System.out.printf(
        "bytes a trade: %.0f logged, %.0f of postings, %.0f of outcomes%n",
        logged / count, (postingBytes() - postingsBefore) / count, (outcomeBytes() - outcomesBefore) / count);
  }

  private long postingBytes() {
    return nodes.values().stream().mapToLong(node -> node.ledger.postings().tape().end()).sum();
  }

  private long outcomeBytes() {
    return nodes.values().stream().mapToLong(node -> node.ledger.extents().getFirst().end()).sum()
        * Limits.DEFAULT.pageBytes();
  }

  private static void print(String name, Cost cost, double trades) {
    System.out.printf(
        "%-12s %7.2f %7.2f %7.2f %7.2f%n",
        name, cost.nanos / trades / 1e3, cost.bytes / trades / 1e3, cost.inputs / trades, cost.entries / trades);
  }

  private void offer(List<Trade> trades, TreeMap<Long, List<Runnable>> buyers) {
    for (int next = 0; next < trades.size(); stepWith(buyers)) {
      for (; next < trades.size() && ZERO + trades.get(next).sellerAtMillis() <= nowMillis; next++) {
        Trade trade = trades.get(next);
        instruct(trade, true, null, ticket -> {
          if (trade.hasBuyer()) {
            buyers.computeIfAbsent(ZERO + trade.buyerAtMillis(), _ -> new ArrayList<>())
                .add(() -> instruct(trade, false, ticket, _ -> {}));
          }
        });
      }
    }
  }

  private void stepWith(TreeMap<Long, List<Runnable>> buyers) {
    while (!buyers.isEmpty() && buyers.firstKey() <= nowMillis) {
      buyers.pollFirstEntry().getValue().forEach(Runnable::run);
    }
    step();
  }

  private void printDigest() {
    long digest = 0;
    long settled = 0;
    for (Node node : nodes.values()) {
      List<Instruction> outcomes;
      for (long seen = 0; !(outcomes = node.ledger.events(CLIENT, seen, 5_000).outcomes()).isEmpty(); seen += outcomes.size()) {
        for (Instruction outcome : outcomes) {
          digest += (outcome.reference() + " " + outcome.status() + " " + outcome.hash()).hashCode();
          settled += outcome.status() == Status.SETTLED ? 1 : 0;
        }
      }
      var page = (Balances.Page) node.ledger.allBalances(new BalanceQuery(null, null, null, 5, null, Integer.MAX_VALUE)).get();
      for (Balances.Row row : page.accounts()) {
        for (Balances.Holding held : row.holdings()) {
          digest += (row.account() + " " + held.asset()).hashCode() * (held.balance().units() + 3 * held.locked().units());
        }
      }
    }
    long running = nodes.values().stream().mapToLong(node -> node.ledger.digest()).sum();
    System.out.printf("%d instructions settled; digest %016x; running digests %016x%n", settled, digest, running);
  }

  public static void main(String[] args) {
    Load load = new Load(Integer.parseInt(args[2]), Integer.parseInt(args[3]));
    Workload workload = Recipe.named(args[0]).generate(Long.parseLong(args[1]), load);
    ApplyCost run = new ApplyCost(workload);
    run.fund(workload.holdings());
    run.replay(workload.trades());
    run.printDigest();
    Replay.endRecording();
  }
}
