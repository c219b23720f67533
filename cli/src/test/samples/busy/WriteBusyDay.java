import module java.base;

import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.IssuedCredential;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Outcome;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.*;
import org.tidewater.ledger.config.*;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.posting.*;
import org.tidewater.ledger.view.*;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.*;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.config.Tuning;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.*;
import org.tidewater.server.statement.*;
import org.tidewater.server.translate.*;

/**
 * Wrote this folder, on the jar of release 0.1.0: java -cp tidewater.jar WriteBusyDay.java FOLDER.
 *
 * <p>Messages move one hop a round, and trades start in every round, so the day stops with a trade
 * at every step. It then goes on as BusyDayTest does, to record how that release would end it.
 */
final class WriteBusyDay {
  static final Asset SHARE = Asset.of("XS0000000017");
  static final Asset DOLLAR = Asset.of("USD");

  /** For trades that are being cancelled, which may end either way. */
  static final Asset OTHER_SHARE = Asset.of("XS0000000025");

  static final Asset YEN = Asset.of("JPY");
  static final ClientId OPERATOR = new ClientId("operator");
  static final ClientId DESK = new ClientId("desk");
  static final String MAIN = "house/main";
  static final int ROUNDS = 36;
  static final List<HostId> HOSTS = Stream.of("all-0", "all-1", "all-2").map(HostId::new).toList();

  record Sent(String ledger, ClientId client, Reference reference) {}

  final Map<String, Ledger> ledgers = new LinkedHashMap<>();
  final List<Sent> sent = new ArrayList<>();
  final Map<Integer, List<Runnable>> script = new TreeMap<>();
  final Random random = new Random(1);
  long now = Instant.parse("2027-01-05T10:00:00Z").toEpochMilli();
  Deadline deadline = new Deadline(now + 300_000);
  Path out;

  void main(String[] arguments) throws IOException {
    out = Path.of(arguments[0]);
    found();
    prepare();
    planWaiting();
    planFlow();
    for (int round = 0; round <= ROUNDS; round++) {
      hop();
      script.getOrDefault(round, List.of()).forEach(Runnable::run);
    }
    reportOutboxes();
    for (String name : ledgers.keySet()) {
      saveBooks(name);
    }
    finish();
    for (String name : ledgers.keySet()) {
      Map<String, Object> statuses = new LinkedHashMap<>();
      lookUps(name).forEach(state -> statuses.put(state.reference(), state.status()));
      save(name, "closing-statuses", statuses);
      save(name, "closing-balances", balances(name));
    }
  }

  void found() throws IOException {
    String[][] rows = {
      {"meridian", "DEPOSITORY", null, null}, {"caldera", "CENTRAL_BANK", null, null},
      {"harbor", "CUSTODIAN", "meridian", null}, {"cove", "CUSTODIAN", "harbor", null},
      {"slate", "BANK", null, "caldera"}, {"alder", "INSTITUTION", "harbor", "slate"},
      {"birch", "INSTITUTION", "cove", "caldera"}, {"ash", "INSTITUTION", "alder", "alder"}
    };
    List<LedgerEntry> entries = new ArrayList<>();
    for (String[] row : rows) {
      Role role = Role.valueOf(row[1]);
      LedgerName other =
          role.isRoot() ? new LedgerName(row == rows[0] ? "caldera" : "meridian") : null;
      Branch securities = role.isIn(Tree.SECURITIES) ? branch(rows, row, 2) : null;
      Branch cash = role.isIn(Tree.CASH) ? branch(rows, row, 3) : null;
      LedgerName name = new LedgerName(row[0]);
      Map<LedgerName, List<HostId>> neighbours = new TreeMap<>();
      new LedgerConfig(name, role, securities, cash, other, Ladder.DEFAULT, Limits.DEFAULT)
          .neighbours()
          .forEach(neighbour -> neighbours.put(neighbour, HOSTS));
      entries.add(new LedgerEntry(name, role, securities, cash, other, HOSTS, neighbours));
    }
    Map<HostId, Address> addresses = new LinkedHashMap<>();
    HOSTS.forEach(host -> addresses.put(host, Address.loopback(7400 + 2 * addresses.size())));
    // A narrow window of attempts makes trades queue at the cash root, and small pages get sealed.
    Limits limits =
        new Limits(
            1000, 10_000, 100_000, 86_400_000, 10_000, 10_000, 10_000, 70, 34_560_000_000L, 512);
    LoopConfig loop =
        new LoopConfig(HOSTS.getFirst(), Address.loopback(7400), Address.loopback(7401), entries);
    NodeConfig node =
        new NodeConfig(
            1,
            "all",
            "node.crt",
            "node.key",
            "credentials.json",
            "data",
            Map.of("all", new OperatorConfig("trust/all.crt", addresses)),
            List.of(loop),
            Ladder.DEFAULT,
            limits,
            new Tuning(1 << 18, 1 << 20, 8192, 20_000));
    Files.writeString(out.resolve("node.json"), ConfigFiles.toJson(node));
    node.hostConfig(loop)
        .replicas()
        .forEach(replica -> ledgers.put(replica.name().value(), new Ledger(replica.ledger())));
  }

  static Branch branch(String[][] rows, String[] row, int column) {
    List<LedgerName> children =
        Stream.of(rows)
            .filter(r -> row[0].equals(r[column]))
            .map(r -> new LedgerName(r[0]))
            .toList();
    for (String[] parent : rows) {
      if (parent[0].equals(row[column])) {
        return new Branch(
            new LedgerName(parent[0]), branch(rows, parent, column).depth() + 1, children);
      }
    }
    return new Branch(null, 1, children);
  }

  void prepare() {
    ledgers.keySet().forEach(name -> apply(name, new Command.Open(new AccountPath(MAIN))));
    pass(200);
    for (String name : List.of("alder", "birch", "ash")) {
      for (String account :
          List.of("growth/emea", "growth/asia", "short/shares", "short/cash", "short/never")) {
        apply(name, new Command.Open(new AccountPath(account)));
      }
      for (Asset asset : List.of(SHARE, DOLLAR, OTHER_SHARE, YEN)) {
        String root = asset.tree() == Tree.CASH ? "caldera" : "meridian";
        String reference = "funding-" + name + "-" + asset;
        Leg leg = new Leg(asset, new Amount(10_000_000));
        instruct(root, "issue-" + reference, new Order.Issue(new AccountPath(MAIN), leg));
        transfer(reference, root, name, asset, 10_000_000);
        pass(2_000);
        instruct(name, "share-out-" + asset, move("growth/emea", asset, 100_000));
      }
    }
    instruct(
        "caldera",
        "issue-spare",
        new Order.Issue(new AccountPath(MAIN), new Leg(YEN, new Amount(700))));
    instruct(
        "caldera", "redeem", new Order.Redeem(new AccountPath(MAIN), new Leg(YEN, new Amount(9))));
    for (String name : List.of("desk", "leaver")) {
      String hash = (name.equals("desk") ? "d" : "e").repeat(64);
      Subtree growth = new Subtree(new AccountPath("growth"));
      apply(
          "alder",
          new Access.Issue(
              new Grant(
                  new CredentialName(name), new ClientId(name), Rights.TRADER, growth, hash)));
    }
    apply("alder", new Access.Revoke(new CredentialName("leaver")));
    LedgerName cedar = new LedgerName("cedar");
    List<String> hosts = List.of("cedar-0", "cedar-1", "cedar-2");
    apply(
        "harbor",
        new Command.Admit(
            new Newcomer(
                cedar, Role.CUSTODIAN, Map.of(Tree.SECURITIES, 3), Ladder.DEFAULT, hosts, "{}")));
    apply("harbor", new Command.Restrict(cedar, true, Revision.ANY));
    for (int i = 0; i < 12; i++) {
      trade("finished-" + i, "alder", "birch", sale(SHARE, 1 + i, DOLLAR, 100 + i));
    }
    instruct("alder", "finished-cancelled", sale(SHARE, 1, DOLLAR, 1));
    apply("alder", new Command.Cancel(OPERATOR, new Reference("finished-cancelled")));
    Order.Settle brief = sale(SHARE, 1, DOLLAR, 1);
    instruct(
        "alder",
        "finished-expired",
        new Order.Settle(
            Side.DELIVER,
            brief.securities(),
            brief.cash(),
            new Deadline(now + 8_000),
            Scope.NETWORK,
            0,
            null));
    pass(9_000);
  }

  void planWaiting() {
    Order.Settle plain = sale(SHARE, 7, DOLLAR, 700);
    instruct("alder", "unmatched", plain);
    instruct("alder", "bought-later", plain);
    trade("held-from-the-start", "alder", "birch", plain.deferred(0, true));
    trade("held-for-good", "alder", "birch", plain.deferred(0, true));
    trade("scheduled", "birch", "ash", plain.deferred(now + 120_000, false));
    // The account will get enough for the later one only, whose priority is higher.
    for (String reference : List.of("short-outranked", "short-first")) {
      trade(reference, "alder", "birch", from(plain, "short/shares"));
    }
    apply("alder", new Control.Prioritise(OPERATOR, new Reference("short-first"), 7, Revision.ANY));
    trade("short-for-good", "ash", "birch", from(plain, "short/never"));
    Ticket ticket = instruct("alder", "short-of-cash", plain);
    instruct("birch", "short-of-cash", from(answer(ticket, Scope.NETWORK), "short/cash"));
    Command.Instruct signed =
        new Command.Instruct(
            DESK,
            new Reference("by-the-desk"),
            from(plain, "growth/emea").deferred(0, true),
            secret());
    ticket =
        ((Result.Accepted) apply("alder", new Access.Signed(new CredentialName("desk"), signed)))
            .instruction()
            .ticket();
    sent.add(new Sent("alder", DESK, signed.reference()));
    instruct("birch", "by-the-desk", answer(ticket, Scope.NETWORK));
    pass(500);
  }

  void planFlow() {
    for (int round = 0; round <= ROUNDS; round++) {
      int n = round;
      at(n, () -> trade("plain-" + n, "alder", "birch", sale(SHARE, 10 + n, DOLLAR, 1000 + n)));
      if (n % 2 == 0) {
        Split shares = block(SHARE, 20 + n, 3);
        Order.Settle sale =
            new Order.Settle(
                Side.DELIVER, shares, block(DOLLAR, 2000, n + 1), deadline, Scope.NETWORK, 0, null);
        at(n, () -> trade("block-" + n, "ash", "birch", sale));
      }
      if (n > ROUNDS - 14) {
        at(n, () -> transfer("transfer-" + n, "birch", "ash", n % 2 == 0 ? SHARE : DOLLAR, 30 + n));
      }
      if (n > ROUNDS - 10) {
        Order.Settle sale = sale(SHARE, n, DOLLAR, 50 * n);
        Order.Settle inner =
            new Order.Settle(
                Side.DELIVER, sale.securities(), sale.cash(), deadline, Scope.internal(1), 0, null);
        at(
            n,
            () ->
                instruct(
                    "alder",
                    "internal-" + n,
                    answer(instruct("ash", "internal-" + n, inner), Scope.internal(0))));
      }
    }
    for (int start = 14; start < ROUNDS; start += 3) {
      for (int stop = Math.max(start, ROUNDS - 8); stop <= ROUNDS; stop += 2) {
        String who = (start + stop / 2) % 2 == 0 ? "alder" : "birch";
        String racing = "racing-" + start + "-" + stop;
        at(start, () -> trade(racing, "alder", "birch", sale(OTHER_SHARE, 5, YEN, 500)));
        at(stop, () -> apply(who, new Command.Cancel(OPERATOR, new Reference(racing))));
      }
      String held = "held-on-the-way-" + start;
      String who = start % 2 == 0 ? "alder" : "birch";
      at(start, () -> trade(held, "alder", "birch", sale(SHARE, 4, DOLLAR, 400)));
      at(
          Math.max(start, ROUNDS - 6),
          () -> apply(who, new Control.Hold(OPERATOR, new Reference(held), true)));
    }
    for (int i = 0; i < 60; i++) {
      int n = i;
      at(
          ROUNDS - (n < 20 ? 6 : 4),
          () -> trade("burst-" + n, "birch", "alder", sale(SHARE, 2, DOLLAR, 200 + n)));
    }
  }

  void finish() {
    pass(15_000);
    instruct("alder", "cure", move("short/shares", SHARE, 7));
    instruct("birch", "cure", move("short/cash", DOLLAR, 700));
    Ticket ticket = ledgers.get("alder").lookUp(OPERATOR, new Reference("bought-later")).ticket();
    instruct("birch", "bought-later", answer(ticket, Scope.NETWORK));
    for (Sent one : List.copyOf(sent)) {
      if (ledgers.get(one.ledger).lookUp(one.client, one.reference).status() == Status.HELD
          && !one.reference.value().equals("held-for-good")) {
        apply(one.ledger, new Control.Hold(one.client, one.reference, false));
      }
    }
    pass(300_000);
  }

  void at(int round, Runnable step) {
    script.computeIfAbsent(round, _ -> new ArrayList<>()).add(step);
  }

  Result apply(String ledger, Command command) {
    Result result = ledgers.get(ledger).apply(now, command);
    if (result instanceof Result.Refused) {
      throw new IllegalStateException(command + " gave " + result);
    }
    return result;
  }

  Secret secret() {
    return new Secret(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
  }

  Ticket instruct(String ledger, String name, Order order) {
    Reference reference = new Reference(name);
    sent.add(new Sent(ledger, OPERATOR, reference));
    Result result = apply(ledger, new Command.Instruct(OPERATOR, reference, order, secret()));
    return ((Result.Accepted) result).instruction().ticket();
  }

  void trade(String reference, String seller, String buyer, Order.Settle sale) {
    instruct(buyer, reference, answer(instruct(seller, reference, sale), Scope.NETWORK));
  }

  void transfer(String reference, String payer, String receiver, Asset asset, long units) {
    Split leg = split(new Leg(asset, new Amount(units)), MAIN);
    boolean cash = asset.tree() == Tree.CASH;
    Order.Settle receipt =
        new Order.Settle(
            Side.RECEIVE, cash ? null : leg, cash ? leg : null, deadline, Scope.NETWORK, 0, null);
    instruct(payer, reference, answer(instruct(receiver, reference, receipt), Scope.NETWORK));
  }

  static Split split(Leg leg, String account) {
    return leg == null ? null : Split.of(leg.asset(), leg.amount(), new AccountPath(account));
  }

  static Split block(Asset asset, long main, long growth) {
    return new Split(
        asset,
        List.of(
            new Allocation(new AccountPath(MAIN), new Amount(main)),
            new Allocation(new AccountPath("growth/emea"), new Amount(growth))));
  }

  static Order.Move move(String to, Asset asset, long units) {
    return new Order.Move(
        new AccountPath(MAIN), new AccountPath(to), new Leg(asset, new Amount(units)));
  }

  Order.Settle sale(Asset share, long quantity, Asset currency, long amount) {
    return new Order.Settle(
        Side.DELIVER,
        split(new Leg(share, new Amount(quantity)), MAIN),
        split(new Leg(currency, new Amount(amount)), MAIN),
        deadline,
        Scope.NETWORK,
        0,
        null);
  }

  static Order.Settle from(Order.Settle order, String account) {
    return new Order.Settle(
        order.side(),
        split(order.securities().leg(), account),
        split(order.cash().leg(), account),
        order.deadline(),
        order.scope(),
        0,
        order.ticket());
  }

  static Order.Settle answer(Ticket ticket, Scope scope) {
    Side side = ticket.securities() != null && ticket.cash() != null ? Side.RECEIVE : Side.DELIVER;
    return new Order.Settle(
        side,
        split(ticket.securities(), MAIN),
        split(ticket.cash(), MAIN),
        ticket.deadline(),
        scope,
        0,
        ticket);
  }

  /** Every message that is waiting moves one hop. Returns whether there was any. */
  boolean hop() {
    now += 5;
    List<Runnable> deliveries = new ArrayList<>();
    ledgers.forEach((from, ledger) -> {
      if (ledger.nextTimerMillis() <= now) {
        apply(from, new Command.Tick());
      }
      for (Link link : ledger.links().all()) {
        String to = link.neighbour().value();
        if (ledgers.containsKey(to)) {
          long position = ledgers.get(to).links().get(new LedgerName(from)).received();
          List<Message> messages = link.after(position, Integer.MAX_VALUE);
          Command delivery =
              new Command.Deliver(new LedgerName(from), position + 1, messages, link.received());
          if (!messages.isEmpty()) {
            deliveries.add(() -> apply(to, delivery));
          }
        }
      }
    });
    deliveries.forEach(Runnable::run);
    return !deliveries.isEmpty();
  }

  void pass(long millis) {
    for (long end = now + millis; hop() || now < end; ) {}
  }

  void reportOutboxes() {
    Map<String, Integer> unsent = new TreeMap<>();
    ledgers.forEach((from, ledger) -> {
      for (Link link : ledger.links().all()) {
        Ledger to = ledgers.get(link.neighbour().value());
        long position = to == null ? 0 : to.links().get(new LedgerName(from)).received();
        link.after(position, Integer.MAX_VALUE)
            .forEach(message -> unsent.merge(message.getClass().getSimpleName(), 1, Integer::sum));
      }
    });
    System.out.println(unsent.size() + " kinds of message are unsent: " + unsent);
    System.out.println(ledgers.get("caldera").health(now));
  }

  List<InstructionState> lookUps(String name) {
    Ledger ledger = ledgers.get(name);
    return sent.stream()
        .filter(one -> one.ledger.equals(name))
        .map(one ->
            InstructionViews.state(
                one.client, ledger.lookUp(one.client, one.reference), ledger.nowMillis()))
        .toList();
  }

  Object balances(String name) {
    var page =
        (Balances.Page)
            ledgers.get(name).balances(new BalanceQuery(null, null, null, 5, null, 999));
    return LedgerViews.balances(page, Consistency.AS_IT_STANDS, Subtree.WHOLE);
  }

  void saveBooks(String name) throws IOException {
    Ledger ledger = ledgers.get(name);
    Files.createDirectories(out.resolve(name + "/api"));
    try (OutputStream file = Files.newOutputStream(out.resolve(name + "/log-end.twb"))) {
      Backup.of(ledger, new Position(3, 1000)).writeTo(file);
    }
    save(name, "balances", balances(name));
    var locks =
        ledger.locks(
            new Locks.Query(Subtree.WHOLE, Subtree.WHOLE, null, null, 999),
            EnumSet.allOf(Tree.class));
    save(name, "locks", Listings.locks(locks.finish(), Consistency.AS_IT_STANDS));
    var query =
        new OpenInstructions.Query(
            Subtree.WHOLE,
            EnumSet.allOf(OpenInstructions.Stage.class),
            null,
            null,
            null,
            null,
            null,
            999);
    save(
        name,
        "instructions",
        Listings.instructions(
            ledger.openInstructions(query, ledger.nowMillis()).finish(), ledger.nowMillis()));
    save(name, "look-ups", lookUps(name));
    var events = ledger.events(OPERATOR, 0, 999);
    save(
        name,
        "events",
        new Outcome.Page(
            events.outcomes().stream().map(InstructionViews::outcome).toList(), events.last()));
    save(
        name,
        "credentials",
        new IssuedCredential.Listing(
            ledger.credentials().all().stream().map(one -> Grants.view(one, null)).toList()));
    StatementQuery period =
        new Period(null, Period.end(Instant.ofEpochMilli(now + 1).toString()))
            .within(ledger.postings().keptFromMillis(), Long.MAX_VALUE, null, null);
    try (OutputStream file = Files.newOutputStream(out.resolve(name + "/api/statement.json"))) {
      new StatementViews(Subtree.WHOLE)
          .write(
              StatementViews.heading(
                  ledger.config().name(), period, Long.MAX_VALUE, Consistency.FRESH, null),
              new StatementReader(ledger.postings(), period),
              new StatementJson(file));
    }
  }

  void save(String ledger, String document, Object value) throws IOException {
    Files.writeString(
        out.resolve(ledger + "/api/" + document + ".json"),
        Json.MAPPER.writeValueAsString(value) + "\n");
  }
}
