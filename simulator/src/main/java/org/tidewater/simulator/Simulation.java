package org.tidewater.simulator;

import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.backup.Backup;
import org.tidewater.simulator.client.BalanceReading;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.DealSide;
import org.tidewater.simulator.client.SimulatedClients;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.fault.Faults;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.oracle.Oracle;
import org.tidewater.simulator.oracle.Sent;
import org.tidewater.simulator.world.KeeperMachine;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation;
import org.tidewater.simulator.world.Violation.Promise;
import org.tidewater.simulator.world.World;

/**
 * A running network of real hosts, its clients and its oracle, for a script to drive. Time passes
 * only in the methods that say "run", and any of them throws a {@link Violation} as soon as a
 * promise is broken. A script ends with {@link #finish}.
 *
 * <pre>
 * Simulation sim = Simulation.start(Layout.of(Sketch.ofInstitutions("alice", "bob")), 1);
 * sim.fund("alice", SHARES, 100);
 * sim.fund("bob", CASH, 5_000);
 * Deal trade = sim.trade("alice", "bob", 100, 5_000);
 * sim.runUntilSent("alice", Message.Claim.class);
 * sim.faults().cutPower(sim.ledger("alice-bank"));
 * sim.runFor(2_000);
 * sim.finish();
 * </pre>
 */
public final class Simulation {
  /** How long a script waits for something that it expects. */
  private static final long LIMIT_MILLIS = 120_000;

  private static final long USUAL_DEADLINE_MILLIS = 20_000;

  private final World world;
  private final Cluster cluster;
  private final ClientHistory history;
  private final Oracle oracle;
  private final SimulatedClients clients;
  private final Faults faults;
  private int plannedActions;

  /** Builds the network with every machine still off, so that watchers can be added first. */
  public Simulation(Layout layout, long seed) {
    world = World.of(seed);
    cluster = new Cluster(world, layout);
    history = new ClientHistory(world);
    oracle = new Oracle(cluster, history);
    faults = new Faults(cluster);
    clients = new SimulatedClients(cluster, history, faults);
  }

  public static Simulation start(Layout layout, long seed) {
    Simulation simulation = new Simulation(layout, seed);
    simulation.boot();
    return simulation;
  }

  /** Starts every machine, and runs until each ledger has a leader and its main account. */
  public void boot() {
    cluster.keepers().forEach(KeeperMachine::start);
    cluster.machines().forEach(SimulatedMachine::start);
    runUntil("every ledger has a leader", cluster::isWhole);
    cluster.layout().latecomers().forEach(this::vouchForParents);
    Map<LedgerName, List<AccountPath>> accounts = new TreeMap<>();
    cluster.topology().names().forEach(name -> accounts.put(name, List.of(mainAccount(name))));
    open(accounts);
  }

  /** Until it is admitted no parent answers, so it serves only on its operator's word. */
  private void vouchForParents(LedgerName latecomer) {
    runUntil(
        latecomer + " gives up",
        () ->
            cluster.replicas(latecomer).stream()
                .anyMatch(
                    one -> one.status().isLeader() && one.inspect().recovery().awaitsParent()));
    faults.vouch(cluster.leader(latecomer).orElseThrow(), latecomer);
  }

  public World world() {
    return world;
  }

  public Cluster cluster() {
    return cluster;
  }

  public ClientHistory history() {
    return history;
  }

  public Oracle oracle() {
    return oracle;
  }

  public SimulatedClients clients() {
    return clients;
  }

  public Faults faults() {
    return faults;
  }

  public LedgerName ledger(String name) {
    return cluster.topology().member(new LedgerName(name)).name();
  }

  public List<SimulatedMachine> group(String ledger) {
    return cluster.group(ledger(ledger));
  }

  public SimulatedMachine leader(String ledger) {
    return cluster.leader(ledger(ledger)).orElseThrow();
  }

  public List<SimulatedMachine> followers(String ledger) {
    return group(ledger).stream().filter(machine -> !machine.equals(leader(ledger))).toList();
  }

  /** Open work and alarms, straight from the committed books. */
  public Health health(String ledger) {
    return cluster.books(ledger(ledger)).health(world.timeline().wallMillis());
  }

  /** The account that the short forms below use. */
  public static AccountPath mainAccount(LedgerName ledger) {
    return new AccountPath(ClientHistory.marker(ledger) + "main");
  }

  public Deadline deadlineIn(long millis) {
    return new Deadline(world.timeline().wallMillis() + millis);
  }

  /** Runs until these accounts are open. */
  public void open(Map<LedgerName, List<AccountPath>> accounts) {
    Set<LedgerName> done = new HashSet<>();
    accounts.forEach((ledger, paths) ->
        clients.submit(
            ledger,
            paths.stream().map(Command.Open::new).toList(),
            results -> {
              if (!results.stream().allMatch(Result.DONE::equals)) {
                throw Promise.PROGRESS.broken("opening " + paths + " gave " + results);
              }
              done.add(ledger);
            }));
    runUntil("the accounts are open", () -> done.size() == accounts.size());
  }

  /** Asks a latecomer's parents to admit it. The condition holds once all have. */
  public BooleanSupplier admit(LedgerName child) {
    Map<LedgerName, Newcomer> requests = cluster.layout().requestsOf(child);
    Set<LedgerName> done = new HashSet<>();
    requests.forEach((parent, newcomer) ->
        clients.submit(
            parent,
            List.of(new Command.Admit(newcomer)),
            results -> {
              if (!results.equals(List.of(Result.DONE))) {
                throw Promise.PROGRESS.broken("admitting " + child + " gave " + results);
              }
              done.add(parent);
            }));
    return () -> done.size() == requests.size();
  }

  public void fund(String ledger, Asset asset, long amount) {
    fund(List.of(DealSide.of(ledger(ledger), main(ledger, asset, amount))));
  }

  /** Issues each stake's one leg at its root, and runs until it has been transferred down. */
  public void fund(List<DealSide> stakes) {
    List<SimulatedParty> parties = new ArrayList<>();
    for (DealSide stake : stakes) {
      Leg leg = Objects.requireNonNullElse(stake.securities(), stake.cash()).leg();
      LedgerName root = cluster.topology().root(leg.tree());
      SimulatedParty issue = clients.prepare(root, new Order.Issue(mainAccount(root), leg));
      clients.instruct(issue);
      parties.add(issue);
      if (!root.equals(stake.ledger())) {
        DealSide issuer = DealSide.of(root, Split.of(leg.asset(), leg.amount(), mainAccount(root)));
        Deal transfer = clients.agree(issuer, stake, deadlineIn(USUAL_DEADLINE_MILLIS));
        clients.instruct(transfer);
        parties.addAll(List.of(transfer.deliverer(), transfer.receiver()));
      }
    }
    runUntil("the funding has settled", () -> parties.stream().allMatch(SimulatedParty::isSettled));
  }

  /** Both parties instruct a sale of {@code SHARES} for {@code CASH}, due in twenty seconds. */
  public Deal trade(String seller, String buyer, long quantity, long amount) {
    Deal deal = agreeTrade(seller, buyer, quantity, amount, deadlineIn(USUAL_DEADLINE_MILLIS));
    clients.instruct(deal);
    return deal;
  }

  /** The same sale, which each party instructs when the script says so. */
  public Deal agreeTrade(
      String seller, String buyer, long quantity, long amount, Deadline deadline) {
    Function<String, DealSide> stake =
        name ->
            new DealSide(ledger(name), main(name, SHARES, quantity), main(name, CASH, amount), 0);
    return clients.agree(stake.apply(seller), stake.apply(buyer), deadline);
  }

  /** Runs until each of the two has the other's card, and can be called. */
  public void exchangeCards(String one, String other) {
    clients.cards().add(ledger(one), ledger(other), 1);
    clients.cards().add(ledger(other), ledger(one), 1);
    runUntil("the cards are in", () -> history.openCalls() == 0);
    runFor(1_000);
  }

  /** Both parties instruct a one-leg transfer, due in twenty seconds. */
  public Deal transfer(String payer, String receiver, Asset asset, long amount) {
    Function<String, DealSide> stake = name -> DealSide.of(ledger(name), main(name, asset, amount));
    Deal deal =
        clients.agree(stake.apply(payer), stake.apply(receiver), deadlineIn(USUAL_DEADLINE_MILLIS));
    clients.instruct(deal);
    return deal;
  }

  /** Runs until a fresh read at this machine is answered, with balances or with a failure. */
  public BalanceReading read(String ledger, SimulatedMachine at) {
    BalanceReading reading = clients.read(ledger(ledger), at, null);
    runUntil(reading + " is answered", () -> reading.answer().isPresent());
    return reading;
  }

  /** The main account's balance, by a fresh read at the leader. */
  public long balance(String ledger, Asset asset) {
    return read(ledger, leader(ledger))
        .holding(mainAccount(ledger(ledger)), asset)
        .balance()
        .units();
  }

  /** Schedules an action, for when time next passes. */
  public void after(long millis, Runnable action) {
    plannedActions++;
    world
        .timeline()
        .afterMillis(
            millis,
            () -> {
              plannedActions--;
              action.run();
            });
  }

  public byte[] backUp(LedgerName ledger) {
    List<Answer<Backup>> answers = new ArrayList<>();
    while (answers.isEmpty() || answers.getLast() instanceof Answer.Failed) {
      int before = answers.size();
      cluster.leader(ledger).orElseThrow().call(ledger, replica -> replica.backUp(answers::add));
      runUntil("the backup is frozen", () -> answers.size() > before);
    }
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      ((Answer.Ok<Backup>) answers.getLast()).value().writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  public void runFor(long millis) {
    cluster.runFor(millis);
  }

  /** Stops just after the event that makes the condition true. */
  public void runUntil(String expectation, BooleanSupplier condition) {
    if (!cluster.runUntil(condition, LIMIT_MILLIS)) {
      throw Promise.PROGRESS.broken("gave up waiting until " + expectation);
    }
  }

  /** Stops when a ledger has just committed such a message, before its neighbour can have it. */
  public Sent runUntilSent(String from, Class<? extends Message> type) {
    return runUntilSent(
        sent -> sent.from().equals(ledger(from)) && type.isInstance(sent.message()));
  }

  public Sent runUntilSent(Predicate<Sent> wanted) {
    List<Sent> found = new ArrayList<>();
    oracle
        .transcript()
        .listen(sent -> {
          if (found.isEmpty() && wanted.test(sent)) {
            found.add(sent);
          }
        });
    runUntil("the message is sent", () -> !found.isEmpty());
    return found.getFirst();
  }

  /** Heals every fault, and runs until every deal has ended and no record is left. */
  public void heal() {
    faults.healAll();
    oracle.awaitRest();
  }

  /** Runs all that is still planned, heals, reads every ledger, and judges the whole run. */
  public void finish() {
    heal();
    // Time passes while the oracle judges, and a request sent then would outdate the closing reads.
    while (plannedActions > 0) {
      runUntil("all that was planned has happened", () -> plannedActions == 0);
      heal();
    }
    List<BalanceReading> closing =
        cluster.topology().names().stream()
            .filter(oracle.trust()::protects)
            .map(name -> clients.read(name, leader(name.value()), null))
            .toList();
    runUntil(
        "the closing reads succeed", () -> closing.stream().allMatch(r -> r.page().isPresent()));
    oracle.judge(closing);
  }

  private Split main(String ledger, Asset asset, long amount) {
    return Split.of(asset, new Amount(amount), mainAccount(ledger(ledger)));
  }
}
