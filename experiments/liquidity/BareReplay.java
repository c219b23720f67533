import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.holding.Holding;
import module java.base;
import org.tidewater.harness.audit.*;
import org.tidewater.harness.generate.*;
import org.tidewater.harness.audit.*;
import org.tidewater.harness.replay.*;
import org.tidewater.network.topology.*;
import org.tidewater.harness.workload.*;
import org.tidewater.ledger.*;
import org.tidewater.ledger.command.*;
import org.tidewater.ledger.config.*;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.view.*;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.*;
import org.tidewater.protocol.value.*;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Replays workloads over bare ledgers on a virtual clock, with a delay on every hop and no
 * replication, to compare liquidity policies on equal terms.
 *
 * <p>Arguments: the mean delay of a hop in ms, the first and last seed, and workloads by name. With
 * {@code -DnoBids=true} every trade waits for READY. {@code -Drate} and {@code -Dseconds} set the load.
 * {@code -Dparts=true} allows parts, {@code -DsmallParts=true} makes each a sixteenth, and {@code
 * -DnoPause=true} turns the pause off.
 */
public final class BareReplay {
  private static final long ZERO = 1_800_000_000_000L;
  private static final boolean BIDS = !Boolean.getBoolean("noBids");
  private static final long SAMPLE_MILLIS = Long.getLong("sampleMillis", 10);
  private static final ClientId CLIENT = new ClientId("replay");
  private static final AccountPath ISSUER = new AccountPath("issuer");

  private record Event(long atMillis, long order, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::atMillis).thenComparingLong(Event::order));
  private final Map<LedgerName, Node> nodes = new LinkedHashMap<>();
  private final Map<Asset, Double> centsPerUnit = new HashMap<>();
  private final Random random = new Random(1);
  private final Workload workload;
  private final Topology topology;
  private final FinalAnswers answers;
  private final int hopMillis;
  private long nowMillis = ZERO - 60_000;
  private long scheduled;
  private long inputs;
  private long bytes;
  private double centSeconds;
  private long settledCents;

  private final class Node {
    final Ledger ledger;
    final Map<LedgerName, long[]> sentAndArrival = new HashMap<>();
    long tickAtMillis = Long.MAX_VALUE;
    long eventsSeen;

    Node(LedgerConfig config) {
      ledger = new Ledger(config);
    }

    Result apply(Command command) {
      Result result = ledger.apply(nowMillis, command);
      ledger.links().all().forEach(this::send);
      for (Instruction outcome : ledger.events(CLIENT, eventsSeen, 1 << 20).outcomes()) {
        eventsSeen++;
        tell(outcome);
      }
      if (ledger.nextTimerMillis() < tickAtMillis) {
        long dueMillis = tickAtMillis = ledger.nextTimerMillis();
        at(dueMillis, () -> tick(dueMillis));
      }
      return result;
    }

    void tick(long dueMillis) {
      if (dueMillis == tickAtMillis) {
        tickAtMillis = Long.MAX_VALUE;
        apply(new Command.Tick());
      }
    }

    void send(Link link) {
      long[] state = sentAndArrival.computeIfAbsent(link.neighbour(), _ -> new long[2]);
      List<Message> messages = link.after(state[0], Integer.MAX_VALUE);
      if (messages.isEmpty()) {
        return;
      }
      if (nowMillis >= ZERO) {
        inputs += messages.stream().filter(m -> !(m instanceof Message.Watermark)).count();
        var out = new ByteWriter();
        messages.stream()
            .filter(m -> !(m instanceof Message.Watermark))
            .forEach(m -> MessageCodec.write(m, out));
        bytes += out.toArray().length;
      }
      var delivery =
          new Command.Deliver(ledger.config().name(), state[0] + 1, messages, link.received());
      state[0] = link.sent();
      state[1] = Math.max(state[1], nowMillis + Math.round(hopMillis * random.nextDouble(.5, 1.5)));
      at(state[1], () -> nodes.get(link.neighbour()).apply(delivery));
    }

    /** What its own accounts have locked, in cents. */
    double locked() {
      double cents = locked(null);
      for (LedgerName child : topology.children(ledger.config().name(), Tree.CASH)) {
        cents -= locked(AccountPath.omnibusOf(child));
      }
      return cents;
    }

    double locked(AccountPath account) {
      var page = (Balances.Page) ledger.balances(new BalanceQuery(account, null, null, 0, null, 1));
      return page.totals().stream()
          .mapToDouble(held -> held.locked().units() * centsPerUnit.getOrDefault(held.asset(), 1.0))
          .sum();
    }
  }

  private BareReplay(Workload workload, int hopMillis) {
    this.workload = workload;
    this.hopMillis = hopMillis;
    topology = workload.topology();
    answers = new FinalAnswers(workload.trades().size());
    workload.trades().forEach(t -> centsPerUnit.put(t.isin(), 1.0 * t.amount() / t.quantity()));
    var configs = new LedgerConfigs(topology);
    for (LedgerName name : topology.names()) {
      nodes.put(name, new Node(configs.of(name)));
      nodes.get(name).ledger.apply(nowMillis, new Command.SealKey(new Secret(1, 2, 3, nodes.size())));
      nodes.get(name).apply(new Command.Open(ISSUER));
    }
  }

  private CardKey institutionKey(LedgerName name) {
    Ledger ledger = nodes.get(name).ledger;
    return ledger.config().isFund()
        ? institutionKey(ledger.config().securities().parent())
        : ledger.directory().institution();
  }

  private void at(long millis, Runnable action) {
    events.add(new Event(Math.max(nowMillis, millis), scheduled++, action));
  }

  private void runUntil(long millis) {
    while (!events.isEmpty() && events.peek().atMillis() <= millis) {
      nowMillis = events.peek().atMillis();
      events.remove().action().run();
    }
    nowMillis = millis;
  }

  private Ticket instruct(LedgerName ledger, String reference, Order order) {
    var secret = new Secret(random.nextLong(), random.nextLong(), 0, 0);
    Tag tag = BIDS ? new Tag(secret.word0()) : Tag.NONE;
    var command = new Command.Instruct(CLIENT, new Reference(reference), order, secret, 0, tag);
    return ((Result.Accepted) nodes.get(ledger).apply(command)).instruction().ticket();
  }

  private void fund(Holding holding) {
    var account = new AccountPath(holding.account().path());
    nodes.get(holding.account().ledger()).apply(new Command.Open(account));
    if (holding.amount() > 0) {
      var leg = new Leg(holding.asset(), new Amount(holding.amount()));
      LedgerName root = topology.root(leg.asset().tree());
      instruct(root, "f" + scheduled++, new Order.Issue(ISSUER, leg));
      Order receipt = transfer(Side.RECEIVE, leg, account, null);
      Ticket ticket = instruct(holding.account().ledger(), "f" + scheduled++, receipt);
      Order payment = transfer(Side.DELIVER, leg, ISSUER, ticket);
      at(nowMillis + 2_000, () -> instruct(root, "f" + scheduled++, payment));
    }
  }

  private static Order transfer(Side side, Leg leg, AccountPath account, Ticket ticket) {
    Split split = Split.of(leg.asset(), leg.amount(), account);
    boolean cash = leg.asset().tree() == Tree.CASH;
    return new Order.Settle(
        side, cash ? null : split, cash ? split : null, new Deadline(ZERO), Scope.NETWORK, 0, ticket);
  }

  private Ticket instruct(int index, TradeSide party, Ticket ticket) {
    Trade trade = workload.trades().get(index);
    LedgerAccount own = party.account(trade);
    var account = new AccountPath(own.path());
    LedgerName other = party.other().account(trade).ledger();
    var order =
        new Order.Settle(
            party == TradeSide.SELLER ? Side.DELIVER : Side.RECEIVE,
            Split.of(trade.isin(), new Amount(trade.quantity()), account),
            Split.of(trade.currency(), new Amount(trade.amount()), account),
            new Deadline(ZERO + trade.deadlineMillis()),
            topology.scope(own.ledger(), other),
            0,
            ticket);
    if (NamedTrades.goesByName(workload, trade)) {
      if (Boolean.getBoolean("smallParts")) {
        var least = new Leg(trade.isin(), new Amount(PartRule.leastOf(trade.quantity())));
        order = order.remarked(Remarks.NONE.splitting(new PartRule(least, false)));
      }
      order = NamedTrades.named(order, trade, other);
    }
    return instruct(own.ledger(), party.name().substring(0, 1) + index, order);
  }

  private void tell(Instruction outcome) {
    String reference = outcome.reference().value();
    if (reference.startsWith("S") && outcome.status() == Status.SETTLED) {
      settledCents += workload.trades().get(Integer.parseInt(reference.substring(1))).amount();
    } else if (reference.startsWith("S") && outcome.parts() != null) {
      settledCents += outcome.parts().cashUnits();
    }
    if (!reference.startsWith("f")) {
      answers.tell(
          Integer.parseInt(reference.substring(1)),
          reference.startsWith("S") ? TradeSide.SELLER : TradeSide.BUYER,
          outcome.status() == Status.SETTLED ? FinalAnswer.SETTLED : FinalAnswer.REFUNDED,
          nowMillis - ZERO);
    }
  }

  private BareReplay run() {
    workload.holdings().forEach(this::fund);
    NamedTrades.introduce(workload, this::institutionKey, (ledger, card) -> nodes.get(ledger).apply(card));
    for (LedgerName name : topology.names(LedgerKind.INSTITUTION)) {
      if (Boolean.getBoolean("parts")) {
        nodes.get(name).apply(new Command.SetPartials(Subtree.WHOLE, true, Revision.ANY));
      }
      if (Boolean.getBoolean("noPause")) {
        nodes.get(name).apply(new Command.SetPause(Subtree.WHOLE, PausePolicy.OFF, Revision.ANY));
      }
    }
    runUntil(ZERO);
    long endMillis = ZERO;
    for (int next = 0; next < workload.trades().size(); next++) {
      int index = next;
      Trade trade = workload.trades().get(index);
      endMillis = Math.max(endMillis, ZERO + trade.deadlineMillis());
      at(
          ZERO + trade.sellerAtMillis(),
          () -> {
            Ticket ticket = instruct(index, TradeSide.SELLER, null);
            if (trade.hasBuyer()) {
              at(ZERO + trade.buyerAtMillis(), () -> instruct(index, TradeSide.BUYER, ticket));
            }
          });
    }
    while (nowMillis < endMillis) {
      runUntil(nowMillis + SAMPLE_MILLIS);
      for (LedgerName name : topology.names(LedgerKind.INSTITUTION)) {
        centSeconds += nodes.get(name).locked() * SAMPLE_MILLIS / 1_000;
      }
    }
    return this;
  }

  private double percentOfValue() {
    return 100.0 * settledCents / workload.trades().stream().mapToLong(Trade::amount).sum();
  }

  private ReplayFigures figures() {
    return ReplayFigures.of(workload.trades(), IdealSettler.settle(workload), answers);
  }

  /** Internal trades never reach the cash root, so they are left out. */
  private double attemptsPerSettlement() {
    long attempts = nodes.get(topology.root(Tree.CASH)).ledger.health(nowMillis).attempts().opened();
    return 1.0 * attempts / settled().filter(t -> !scope(t).isInternal()).count();
  }

  private Scope scope(Trade trade) {
    return topology.scope(trade.seller().ledger(), trade.buyer().ledger());
  }

  private Stream<Trade> settled() {
    List<Trade> trades = workload.trades();
    return IntStream.range(0, trades.size()).filter(answers::isSettled).mapToObj(trades::get);
  }

  private long largestWaitMillis() {
    List<Trade> trades = workload.trades();
    long most = trades.stream().mapToLong(Trade::quantity).max().orElseThrow();
    return new WaitTimes(trades, answers, i -> trades.get(i).quantity() == most).percentileMillis(100);
  }

  private static String worst(List<BareReplay> runs, ToLongFunction<BareReplay> waitMillis) {
    long millis = runs.stream().mapToLong(waitMillis).max().orElseThrow();
    return millis == WaitTimes.FOR_EVER ? "never" : Long.toString(millis);
  }

  private static double mean(List<BareReplay> runs, ToDoubleFunction<BareReplay> figure) {
    return runs.stream().mapToDouble(figure).average().orElseThrow();
  }

  private static Load load(Recipe recipe) {
    Load usual = recipe.defaultLoad();
    return new Load(Integer.getInteger("rate", usual.rate()), Integer.getInteger("seconds", usual.seconds()));
  }

  public static void main(String[] args) {
    System.out.println(
        "workload      worst %  mean %  p50 ms  p95 ms  p99 ms  worst ms  largest ms  attempts  locked/settled s  messages  bytes  value %: worst, mean");
    for (String name : List.of(args).subList(3, args.length)) {
      Recipe recipe = Recipe.named(name);
      List<BareReplay> runs =
          LongStream.rangeClosed(Long.parseLong(args[1]), Long.parseLong(args[2]))
              .parallel()
              .mapToObj(seed -> recipe.generate(seed, load(recipe)))
              .map(workload -> new BareReplay(workload, Integer.parseInt(args[0])).run())
              .toList();
      System.out.printf(
          "%-13s %7.2f %7.2f %7s %7s %7s %9s %11s %9.2f %17.3f %9.1f %6.0f %15.1f %5.1f%n",
          name,
          runs.stream().mapToDouble(run -> run.figures().percentOfIdeal()).min().orElseThrow(),
          mean(runs, run -> run.figures().percentOfIdeal()),
          worst(runs, run -> run.figures().waits().percentileMillis(50)),
          worst(runs, run -> run.figures().waits().percentileMillis(95)),
          worst(runs, run -> run.figures().waits().percentileMillis(99)),
          worst(runs, run -> run.figures().waits().percentileMillis(100)),
          worst(runs, BareReplay::largestWaitMillis),
          mean(runs, BareReplay::attemptsPerSettlement),
          mean(runs, run -> run.centSeconds / run.settled().mapToLong(Trade::amount).sum()),
          mean(runs, run -> 1.0 * run.inputs / run.settled().count()),
          mean(runs, run -> 1.0 * run.bytes / run.settled().count()),
          runs.stream().mapToDouble(BareReplay::percentOfValue).min().orElseThrow(),
          mean(runs, BareReplay::percentOfValue));
    }
  }
}
