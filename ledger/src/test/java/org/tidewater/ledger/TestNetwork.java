package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommandCodec;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.config.Rules;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.HeapShelf;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Bare ledgers joined by hand-driven links and one clock: the protocol with no replication. */
final class TestNetwork {
  static final Asset SHARE = Asset.of("US0378331005");
  static final Asset EURO = Asset.of("EUR");
  static final ClientId CLIENT = new ClientId("client");
  static final AccountPath MAIN = new AccountPath("fund/main");

  /** One message, as it was applied. */
  record Hop(String from, String to, Message message) {
    @Override
    public String toString() {
      return from + ">" + to + " " + message.getClass().getSimpleName();
    }
  }

  final List<Hop> hops = new ArrayList<>();
  final Map<String, Ledger> ledgers = new LinkedHashMap<>();
  long nowMillis = 1_800_000_000_000L;

  /** Restored from a snapshot now and then, and fed the same commands. */
  private final Map<String, Ledger> twins = new LinkedHashMap<>();

  /** A twin's commands are prepared as on a spare core, from its books of one command before. */
  final Map<String, Preparation> preparations = new LinkedHashMap<>();

  private final Random secrets = new Random(1);
  Random entropy = new Random(2);

  /**
   * Whether buyers get a tag, as a server's do. Without one they go straight to the retry's path.
   */
  boolean bids;

  /** Hears the name of each ledger that has just applied a command. */
  Consumer<String> afterEach = _ -> {};

  private final Random tags = new Random(3);
  private Predicate<Hop> held = _ -> false;
  private boolean hasGoneBack;
  private int references;

  /** What each message has become by the time that it arrives. */
  Function<Hop, Message> tamper = Hop::message;

  /** The hops but for SPEAKS, which follows each link's first use. */
  List<Hop> work() {
    return hops.stream().filter(hop -> !(hop.message() instanceof Message.Speaks)).toList();
  }

  /** Rows of "name securities-parent cash-parent", with "-" for none, below the roots M and C. */
  TestNetwork(Limits limits, String... rows) {
    this(Rules.UNSTAMPED, limits, rows);
  }

  TestNetwork(Rules rules, Limits limits, String... rows) {
    Map<String, String[]> parents = new LinkedHashMap<>();
    parents.put("M", new String[] {"M", "-", "-"});
    parents.put("C", new String[] {"C", "-", "-"});
    for (String row : rows) {
      parents.put(row.split(" ", -1)[0], row.split(" ", -1));
    }
    for (String name : parents.keySet()) {
      Branch securities = branch(parents, name, 1, "M");
      Branch cash = branch(parents, name, 2, "C");
      Role role =
          switch (name) {
            case "M" -> Role.DEPOSITORY;
            case "C" -> Role.CENTRAL_BANK;
            default ->
                cash == null ? Role.CUSTODIAN : securities == null ? Role.BANK : Role.INSTITUTION;
          };
      LedgerName otherRoot = role.isRoot() ? new LedgerName(name.equals("M") ? "C" : "M") : null;
      LedgerConfig config =
          new LedgerConfig(
              new LedgerName(name),
              role,
              securities,
              cash,
              otherRoot,
              Ladder.DEFAULT,
              limits,
              rules);
      add(config);
    }
    pass(1);
  }

  void add(LedgerConfig config) {
    String name = config.name().value();
    ledgers.put(name, new Ledger(config));
    twins.put(name, new Ledger(config, new LaggingShelf(), Salt.NONE));
    apply(name, new Command.Open(MAIN));
  }

  /** Small tables, with these bounds on the work in flight. */
  static Limits limits(
      int expectsPerChild, int locksPerChild, int unacknowledged, int openAttempts) {
    return new Limits(
        100,
        1_000,
        10_000,
        60_000,
        expectsPerChild,
        locksPerChild,
        unacknowledged,
        openAttempts,
        Limits.DEFAULT.postingsMillis(),
        Limits.DEFAULT.pageBytes(),
        Limits.NO_MEMORY_LIMIT);
  }

  /** Two custodians and banks; "alpha" and "gamma" share theirs; "alpha" has two funds. */
  static TestNetwork standard(Limits limits) {
    return standard(Rules.UNSTAMPED, limits);
  }

  /** Every ledger speaks only the first level. */
  static TestNetwork ofTheFirstLevel() {
    return standard(new Rules(1, new Dialect(1, 1, 1, 1)), Limits.DEFAULT);
  }

  private static TestNetwork standard(Rules rules, Limits limits) {
    return new TestNetwork(
        rules,
        limits,
        "cust1 M -",
        "cust2 M -",
        "bank1 - C",
        "bank2 - C",
        "alpha cust1 bank1",
        "beta cust2 bank2",
        "gamma cust1 bank1",
        "fund1 alpha alpha",
        "fund2 alpha alpha");
  }

  static TestNetwork standard() {
    return standard(Limits.DEFAULT);
  }

  private static Branch branch(
      Map<String, String[]> parents, String name, int column, String root) {
    String parent = parents.get(name)[column];
    if (parent.equals("-") && !name.equals(root)) {
      return null;
    }
    List<LedgerName> children =
        parents.values().stream()
            .filter(row -> row[column].equals(name))
            .map(row -> new LedgerName(row[0]))
            .toList();
    return name.equals(root)
        ? new Branch(null, 1, children)
        : new Branch(
            new LedgerName(parent), branch(parents, parent, column, root).depth() + 1, children);
  }

  /** Its sender knows the ledger's present epoch. */
  Result apply(String ledger, Command command) {
    return applyAsSent(ledger, inEpochOf(ledger, command));
  }

  Command inEpochOf(String ledger, Command command) {
    return command instanceof Command.Request request
        ? Command.InEpoch.of(ledgers.get(ledger).loss().epoch(), request)
        : command;
  }

  Result applyAsSent(String ledger, Command command) {
    ByteWriter logged = new ByteWriter();
    CommandCodec.write(command, logged);
    Result result = ledgers.get(ledger).apply(nowMillis, command);
    Command decoded = CommandCodec.read(new ByteReader(logged.toArray()));
    Ledger twin = twins.get(ledger);
    Preparation earlier = preparations.put(ledger, twin.preparation());
    if (earlier != null) {
      earlier.prepare(List.of(decoded));
    }
    assertThat(twin.apply(nowMillis, decoded)).isEqualTo(result);
    afterEach.accept(ledger);
    return result;
  }

  /** Checks that the twin has kept step since its last restore, and restores it again. */
  void restoreTwin(String ledger) {
    List<byte[]> snapshot = ledgers.get(ledger).snapshot();
    assertThat(Arrays.deepEquals(twins.get(ledger).snapshot().toArray(), snapshot.toArray()))
        .as("%s and its restored twin agree", ledger)
        .isTrue();
    twins.put(
        ledger,
        Ledger.restore(
            ledgers.get(ledger).config(),
            snapshot,
            twins.get(ledger).shelf(),
            new Salt(nowMillis)));
    assertThat(twins.get(ledger).usedBytes()).isEqualTo(ledgers.get(ledger).usedBytes());
  }

  /** Another release takes over those ledgers' books. */
  void upgrade(Rules rules, String... names) {
    for (String name : names) {
      for (Map<String, Ledger> all : List.of(ledgers, twins)) {
        Ledger old = all.get(name);
        all.put(
            name,
            Ledger.restore(old.config().under(rules), old.snapshot(), old.shelf(), Salt.NONE));
      }
    }
    pass(1);
  }

  /**
   * The ledger and its twin lose all that followed this snapshot, which must have no sealed page.
   */
  void goBack(String ledger, List<byte[]> snapshot) {
    hasGoneBack = true;
    for (Map<String, Ledger> books : List.of(ledgers, twins)) {
      books.put(
          ledger, Ledger.restore(books.get(ledger).config(), snapshot, new HeapShelf(), Salt.NONE));
    }
  }

  /** Links stop at the first message that matches, until another test replaces this one. */
  void hold(Predicate<Hop> test) {
    held = test;
  }

  void release() {
    hold(_ -> false);
    run();
  }

  /** Delivers a link's next message, if it has one that is not held. */
  boolean step(String from, String to) {
    Link outbox = ledgers.get(from).links().get(new LedgerName(to));
    long position = ledgers.get(to).links().get(new LedgerName(from)).received();
    Ledger receiver = ledgers.get(to);
    if (hasGoneBack
        && (!receiver.recovery().isServing()
            || receiver.links().get(new LedgerName(from)).state() == Link.State.SHUT
            || position < outbox.acknowledged()
            || position > outbox.sent())) {
      return false;
    }
    List<Message> next = outbox.after(position, 1);
    if (next.isEmpty() || held.test(new Hop(from, to, next.getFirst()))) {
      return false;
    }
    next = List.of(tamper.apply(new Hop(from, to, next.getFirst())));
    if (!(next.getFirst() instanceof Message.Watermark)) {
      hops.add(new Hop(from, to, next.getFirst()));
    }
    apply(to, new Command.Deliver(new LedgerName(from), position + 1, next, outbox.received()));
    return true;
  }

  /** Sends a message that the sender's own ledger knows nothing of, as a cheat would. */
  void forge(String from, String to, Message message) {
    withTwin(from).forEach(copy -> copy.links().get(new LedgerName(to)).send(message));
  }

  /** Both ends of a link lose their boxes, as when one of them is rebuilt. */
  void reopenMail(String child, String parent) {
    for (String end : List.of(child, parent)) {
      LedgerName other = new LedgerName(end.equals(child) ? parent : child);
      apply(end, new Command.Tick());
      for (Ledger copy : withTwin(end)) {
        copy.counterparties().mailbox().reopened(copy.links().get(other));
      }
    }
  }

  List<Ledger> withTwin(String ledger) {
    return List.of(ledgers.get(ledger), twins.get(ledger));
  }

  /** Delivers until nothing moves. No time passes. */
  void run() {
    for (boolean moved = true; moved; ) {
      moved = false;
      for (String from : ledgers.keySet()) {
        for (Link link : ledgers.get(from).links().all()) {
          while (step(from, link.neighbour().value())) {
            moved = true;
          }
        }
      }
    }
  }

  /** Delivers, then sends the bare acknowledgements that links with one-way traffic need. */
  void acknowledgeAll() {
    run();
    ledgers.forEach((name, ledger) -> {
      for (Link link : ledger.links().all()) {
        apply(
            link.neighbour().value(),
            new Command.Deliver(new LedgerName(name), 1, List.of(), link.received()));
      }
    });
  }

  void pass(long millis) {
    long untilMillis = nowMillis + millis;
    for (run(); nowMillis < untilMillis; run()) {
      long dueMillis =
          ledgers.values().stream().mapToLong(Ledger::nextTimerMillis).min().orElseThrow();
      tickAt(Math.clamp(dueMillis, nowMillis + 1, untilMillis));
    }
  }

  /** Time passes at one ledger alone, which spares a long wait the cash root's watermarks. */
  void idle(String ledger, long millis) {
    long untilMillis = nowMillis + millis;
    while (ledgers.get(ledger).nextTimerMillis() <= untilMillis) {
      nowMillis = Math.max(nowMillis, ledgers.get(ledger).nextTimerMillis());
      apply(ledger, new Command.Tick());
    }
    nowMillis = untilMillis;
  }

  void tickAt(long millis) {
    nowMillis = millis;
    ledgers.forEach((name, ledger) -> {
      if (ledger.nextTimerMillis() <= nowMillis) {
        apply(name, new Command.Tick());
      }
    });
  }

  Secret drawSecret() {
    return new Secret(
        secrets.nextLong(), secrets.nextLong(), secrets.nextLong(), secrets.nextLong());
  }

  Tag drawTag(Order order) {
    return bids && order instanceof Order.Settle settle && settle.mayBid()
        ? new Tag(tags.nextLong())
        : Tag.NONE;
  }

  Result submit(String ledger, Order order) {
    return apply(
        ledger,
        new Command.Instruct(
            CLIENT,
            new Reference("r" + references++),
            order,
            drawSecret(),
            entropy.nextLong(),
            drawTag(order)));
  }

  /** An accepted instruction. */
  final class Handle {
    final String ledger;
    final Instruction first;

    Handle(String ledger, Order order) {
      this(ledger, submit(ledger, order));
    }

    Handle(String ledger, Result result) {
      this.ledger = ledger;
      assertThat(result).isInstanceOf(Result.Accepted.class);
      this.first = ((Result.Accepted) result).instruction();
    }

    Instruction now() {
      return ledgers.get(ledger).lookUp(CLIENT, first.reference());
    }

    Status status() {
      return now().status();
    }

    Ticket ticket() {
      return first.ticket();
    }

    void cancel() {
      apply(ledger, new Command.Cancel(CLIENT, first.reference()));
    }
  }

  Handle instruct(String ledger, Order order) {
    return new Handle(ledger, order);
  }

  Deadline in(long millis) {
    return new Deadline(nowMillis + millis);
  }

  static Split split(Asset asset, long units) {
    return units == 0 ? null : Split.of(asset, new Amount(units), MAIN);
  }

  Handle sell(String ledger, long shares, long cents) {
    return sell(ledger, shares, cents, Scope.NETWORK);
  }

  Handle sell(String ledger, long shares, long cents, Scope scope) {
    return instruct(
        ledger,
        new Order.Settle(
            Side.DELIVER, split(SHARE, shares), split(EURO, cents), in(60_000), scope, 0, null));
  }

  /** The other side of a ticket: a trade's buyer, or a transfer's payer. */
  static Order.Settle answer(Ticket ticket, Scope scope, int priority) {
    Split securities =
        ticket.securities() == null ? null : split(SHARE, ticket.securities().amount().units());
    Split cash = ticket.cash() == null ? null : split(EURO, ticket.cash().amount().units());
    return new Order.Settle(
        securities != null && cash != null ? Side.RECEIVE : Side.DELIVER,
        securities,
        cash,
        ticket.deadline(),
        scope,
        priority,
        ticket);
  }

  Handle buy(String ledger, Handle seller) {
    return instruct(ledger, answer(seller.ticket(), Scope.NETWORK, 0));
  }

  Handle expect(String ledger, Asset asset, long units) {
    Split leg = split(asset, units);
    boolean cash = asset.tree() == Tree.CASH;
    return instruct(
        ledger,
        new Order.Settle(
            Side.RECEIVE,
            cash ? null : leg,
            cash ? leg : null,
            in(60_000),
            Scope.NETWORK,
            0,
            null));
  }

  /** Issues at the root, and transfers down. */
  void fund(String ledger, Asset asset, long units) {
    String root = asset.tree() == Tree.CASH ? "C" : "M";
    instruct(root, new Order.Issue(MAIN, new Leg(asset, new Amount(units))));
    Handle receiver = expect(ledger, asset, units);
    run();
    buy(root, receiver);
    run();
    assertThat(receiver.status()).isEqualTo(Status.SETTLED);
  }

  Balances.Holding holding(String ledger, AccountPath account, Asset asset) {
    Balances.Page page =
        (Balances.Page)
            ledgers.get(ledger).balances(new BalanceQuery(account, null, asset, 0, null, 1));
    return page.totals().isEmpty()
        ? new Balances.Holding(asset, Amount.ZERO, Amount.ZERO, 0)
        : page.totals().getFirst();
  }

  long balance(String ledger, Asset asset) {
    return holding(ledger, MAIN, asset).balance().units();
  }

  long locked(String ledger, Asset asset) {
    return holding(ledger, MAIN, asset).locked().units();
  }

  Health health(String ledger) {
    return ledgers.get(ledger).health(nowMillis);
  }

  /** Lets every message through and every deadline pass. */
  void assertEverythingEnds() {
    release();
    pass(61_000);
    assertAtRest();
  }

  /** Nothing is open, nothing is locked, and every omnibus equals its child's sum. */
  void assertAtRest(String... cheats) {
    ledgers.forEach((name, ledger) -> {
      restoreTwin(name);
      if (List.of(cheats).contains(name)) {
        return;
      }
      Health health = health(name);
      assertThat(
              List.of(
                  health.openInstructions(), health.expects(), health.locks(), health.matching()))
          .as(name)
          .containsOnly(0);
      assertThat(cheats.length == 0 ? health.alarms().isEmpty() : !health.isFrozen())
          .as("%s: %s", name, health)
          .isTrue();
      for (Asset asset : List.of(SHARE, EURO)) {
        Balances.Holding sum = holding(name, null, asset);
        assertThat(sum.locked()).as(name).isEqualTo(Amount.ZERO);
        Branch branch = ledger.config().branch(asset.tree());
        if (branch != null && branch.parent() != null) {
          assertThat(
                  holding(
                          branch.parent().value(),
                          AccountPath.omnibusOf(new LedgerName(name)),
                          asset)
                      .balance())
              .as(name)
              .isEqualTo(sum.balance());
        }
      }
    });
  }
}
