package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.Host;
import org.tidewater.replica.Replica;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.simulator.cheat.Interception;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.DealSide;
import org.tidewater.simulator.client.Introductions;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Scheduler;
import org.tidewater.simulator.world.SimulatedMachine;

/**
 * The same trades, reads and faults, with Alice's holdings split in different ways. Everything that
 * exists outside her ledger must be the same, byte for byte and to the microsecond.
 */
class PrivacyTest {
  private static final LedgerName ALICE = new LedgerName("alice");
  private static final int DEALS = 12;

  /**
   * So many leaves, each so many levels down. With more than one, they also deal with each other.
   */
  private record Inside(int accounts, int depth) {
    List<AccountPath> paths() {
      return IntStream.range(0, accounts)
          .mapToObj(i ->
              new AccountPath(
                  (ClientHistory.marker(ALICE) + i + "/").repeat(depth - 1) + "leaf-" + i))
          .toList();
    }

    Split spread(Asset asset, long units) {
      List<Allocation> shares = new ArrayList<>();
      for (AccountPath path : paths()) {
        long share = units / accounts + (shares.isEmpty() ? units % accounts : 0);
        shares.add(new Allocation(path, new Amount(share)));
      }
      return new Split(asset, shares);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void theOutsideIsTheSameHoweverHoldingsAreSplit(long seed) {
    List<String> plain = outside(seed, new Inside(1, 1), _ -> {});

    assertThat(plain).hasSizeGreaterThan(1_000);
    for (Inside other : List.of(new Inside(1, 5), new Inside(7, 3), new Inside(60, 5))) {
      assertThat(firstDifference(plain, outside(seed, other, _ -> {}))).as("%s", other).isEmpty();
    }
  }

  @Test
  void oneBitThatDependsOnTheSplitIsSeen() {
    Consumer<Simulation> leak =
        sim ->
            Interception.place(
                sim.cluster(),
                ALICE,
                sim.ledger("alice-custodian"),
                frame ->
                    frame instanceof LinkFrame.Sync(Tree tree, long nonce, Scope scope, _)
                        ? new LinkFrame.Sync(
                            tree, nonce ^ (sim.health("alice").accounts() > 2 ? 1 : 0), scope)
                        : frame);

    assertThat(
            firstDifference(outside(1, new Inside(1, 1), leak), outside(1, new Inside(7, 3), leak)))
        .hasValueSatisfying(line -> assertThat(line).contains("packet", "alice-custodian"));
  }

  /** Funds have keys of their own, so {@code OnePartyTest} varies those, and who instructs. */
  @Test
  void norDoesItShowWhetherASideIsHeldOrShortOrWhichAccountOfABlockIs() {
    List<String> held = outside(1, sim -> dealLate(sim, new Inside(1, 1), false));

    assertThat(held).hasSizeGreaterThan(1_000);
    for (Inside inside : List.of(new Inside(1, 1), new Inside(7, 3))) {
      assertThat(firstDifference(held, outside(1, sim -> dealLate(sim, inside, true))))
          .as("%s", inside)
          .isEmpty();
    }
  }

  /** The pass over 2,500 accounts takes two entries, and that over one account takes one. */
  @Test
  void norDoesADividend() {
    List<String> plain = outside(withPayingLedger(), sim -> payDividend(sim, new Inside(1, 1), 0));
    assertThat(
            firstDifference(
                plain,
                outside(withPayingLedger(), sim -> payDividend(sim, new Inside(7, 3), 2_500))))
        .isEmpty();
  }

  private static void payDividend(Simulation sim, Inside inside, int emptyAccounts) {

    AccountPath agent = new AccountPath("paying-agent");
    LedgerName depository = sim.ledger(TopologyBuilder.DEPOSITORY);
    prepare(sim, inside);
    sim.open(Map.of(sim.ledger("payer"), List.of(agent)));
    sim.fund(
        List.of(DealSide.of(sim.ledger("payer"), Split.of(CASH, new Amount(50_000_000), agent))));
    sim.clients()
        .submit(
            ALICE,
            IntStream.rangeClosed(0, emptyAccounts)
                .mapToObj(number -> new Command.Open(new AccountPath("idle/" + number)))
                .toList(),
            _ -> {});
    sim.clients().stopFollowing(); // The ledgers now instruct too.
    long recordMillis = sim.deadlineIn(15_000).epochMillis();
    ActionId id = ActionId.of("DIV-1");
    var terms =
        new ActionTerms(
            id,
            ActionTerms.Type.DIVIDEND,
            SHARES,
            CASH,
            1_237,
            1_000,
            recordMillis,
            recordMillis,
            0);
    sim.clients()
        .submit(
            depository, List.of(new CorporateAction.Announce(terms, sim.ledger("payer"))), _ -> {});
    sim.runFor(16_000);
    sim.clients().submit(depository, List.of(new CorporateAction.Pay(id, 13_607_000)), _ -> {});
    for (int reads = 0; reads < 20; reads++) {
      sim.runFor(250);
      sim.clients().read(ALICE, sim.leader("alice"), null);
    }
    assertThat(sim.cluster().books(ALICE).corporateActions().find(id).paid()).isEqualTo(12_370_000);
  }

  /** By ticket, by common id and by notes, as the seller and as the buyer. */
  private static void dealLate(Simulation sim, Inside inside, boolean isShort) {
    AccountPath reserve = new AccountPath(ClientHistory.marker(ALICE) + "reserve");
    AccountPath last = inside.paths().getLast();
    prepare(sim, inside, reserve);
    sim.exchangeCards("alice", "bob");
    for (Asset asset : List.of(SHARES, CASH)) {
      Leg leg = new Leg(asset, new Amount(isShort ? 10_000_000 / inside.accounts() : 1));
      sim.clients().instruct(sim.clients().prepare(ALICE, new Order.Move(last, reserve, leg)));
    }
    List<SimulatedParty> late = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      sim.runFor(700);
      boolean sells = i % 2 == 0;
      Deal deal = agree(sim, inside, 7_000L * (i + 1), 70_000L * (i + 1), sells);
      if (i >= 2) {
        deal = deal.byName(new ByName(i < 4 ? new CommonId("late-" + i) : null, 0, 0, 0));
      }
      late.add(sells ? deal.maker() : deal.taker());
      late.getLast().defer(0, !isShort);
      sim.clients().instruct(deal);
    }
    sim.runFor(9_000);
    assertThat(late).allMatch(party -> party.isAccepted() && !party.isOver());
    // The receipts of the last two came before their matches.
    assertThat(late.subList(0, 4))
        .extracting(party -> party.known().orElseThrow().status())
        .containsOnly(isShort ? Status.SHORT : Status.HELD);
  }

  private static Optional<String> firstDifference(List<String> one, List<String> other) {
    int at = Arrays.mismatch(one.toArray(), other.toArray());
    return at < 0
        ? Optional.empty()
        : Optional.of(
            at < other.size()
                ? other.get(at) + " for " + one.get(Math.min(at, one.size() - 1))
                : "it ends early");
  }

  /** Every packet, log line, file and figure at every machine but Alice's. */
  private static List<String> outside(long seed, Inside inside, Consumer<Simulation> leak) {
    return outside(seed, leak.andThen(sim -> act(sim, inside, new Dice(seed))));
  }

  private static List<String> outside(long seed, Consumer<Simulation> story) {
    return outside(new Simulation(Scripts.aliceAndBob(), seed), story);
  }

  private static Simulation withPayingLedger() {
    TopologyBuilder sketch = TopologyBuilder.ofInstitutions("alice", "bob");
    return new Simulation(
        Layout.of(sketch.institution("payer", TopologyBuilder.DEPOSITORY, "bob-bank")), 1);
  }

  private static List<String> outside(Simulation sim, Consumer<Simulation> story) {
    holdTimingEqual(sim);
    List<SimulatedMachine> strangers = new ArrayList<>(sim.cluster().machines());
    strangers.removeAll(sim.group("alice"));
    Recorder recorder = new Recorder(sim.world().timeline());
    strangers.forEach(machine -> machine.watch(recorder));

    story.accept(sim);
    for (SimulatedMachine machine : strangers) {
      machine.drive().contents().forEach((name, text) -> recorder.add(machine, name + " " + text));
    }
    return recorder.lines;
  }

  /** Response time is a stated limit, so Alice's machines take none, and her wires never vary. */
  private static void holdTimingEqual(Simulation sim) {
    for (SimulatedMachine from : sim.group("alice")) {
      from.setSyncMicros(0);
      sim.group("alice")
          .forEach(to -> sim.world().wires().between(from.id(), to.id()).setLatency(500, 0));
    }
  }

  private static void prepare(Simulation sim, Inside inside, AccountPath... more) {
    sim.boot();
    sim.open(Map.of(ALICE, Stream.concat(inside.paths().stream(), Stream.of(more)).toList()));
    sim.fund(
        List.of(
            DealSide.of(ALICE, inside.spread(SHARES, 10_000_000)),
            DealSide.of(ALICE, inside.spread(CASH, 10_000_000))));
    sim.fund("bob", SHARES, 1_000_000);
    sim.fund("bob", CASH, 1_000_000);
  }

  private static void act(Simulation sim, Inside inside, Dice dice) {
    prepare(sim, inside);
    dealByName(sim, inside, dice.fork("by name"));
    List<Deal> deals = Stream.generate(() -> agree(sim, inside, dice)).limit(DEALS).toList();
    for (Deal deal : deals) {
      sim.clients().instruct(deal);
      for (int reads = 0; reads < 3; reads++) {
        sim.runFor(dice.between(5, 40));
        sim.clients().read(ALICE, dice.pick(sim.group("alice")), null);
      }
      if (deals.indexOf(deal) % 4 == 1) {
        Fault crash =
            sim.faults()
                .cutPower(sim.leader(dice.pick(List.of("alice", "alice-bank", "alice-custodian"))));
        sim.runFor(3_000);
        crash.heal();
        sim.runFor(2_000);
      }
      if (deals.indexOf(deal) == DEALS - 2) {
        sim.faults().cutUplink(sim.leader("alice"), sim.cluster().machines(), true, true);
      }
    }
    sim.runFor(12_000);
    assertThat(deals).allMatch(Deal::isSettled);
    dealInside(sim, inside);
    holdBack(sim, inside);
    sim.finish();
  }

  private static Deal agree(Simulation sim, Inside inside, Dice dice) {
    return agree(
        sim, inside, dice.between(1_000, 5_000), dice.between(1_000, 5_000), dice.nextBoolean());
  }

  private static Deal agree(
      Simulation sim, Inside inside, long quantity, long amount, boolean sells) {
    DealSide alice =
        new DealSide(
            ALICE, inside.spread(SHARES, quantity), inside.spread(CASH, amount), inside.depth());
    DealSide bob =
        stake(sim.ledger("bob"), Simulation.mainAccount(sim.ledger("bob")), quantity, amount);
    Deadline deadline = sim.deadlineIn(60_000);
    return sells
        ? sim.clients().agree(alice, bob, deadline)
        : sim.clients().agree(bob, alice, deadline);
  }

  /** By guess and by notes, with a rotation between, and one that is alleged and withdrawn. */
  private static void dealByName(Simulation sim, Inside inside, Dice dice) {
    sim.exchangeCards("alice", "bob");
    for (int i = 0; i < DEALS / 2; i++) {
      CommonId id = i % 3 == 0 ? new CommonId("execution-" + i) : null;
      Deal deal = agree(sim, inside, dice).byName(new ByName(id, 0, 0, 0));
      sim.clients().instruct(deal);
      sim.runFor(1_000);
      assertThat(deal.isSettled()).isTrue();
      if (i == 1) {
        Introductions cards = sim.clients().cards();
        cards.rotate(ALICE, () -> cards.add(sim.ledger("bob"), ALICE, 2));
        sim.runFor(1_000);
      }
    }
    Deal lone = agree(sim, inside, dice).byName(ByName.PLAIN);
    SimulatedParty alices = lone.maker().ledger().equals(ALICE) ? lone.maker() : lone.taker();
    sim.clients().instruct(alices);
    sim.clients().cancel(alices);
    sim.runFor(1_000);
    assertThat(alices.outcome()).contains(Status.CANCELLED);
  }

  private static void dealInside(Simulation sim, Inside inside) {
    List<SimulatedParty> parties = new ArrayList<>();
    if (inside.accounts() > 1) {
      AccountPath one = inside.paths().getFirst();
      AccountPath other = inside.paths().getLast();
      Deal trade =
          sim.clients()
              .agree(stake(ALICE, one, 5, 50), stake(ALICE, other, 5, 50), sim.deadlineIn(10_000));
      SimulatedParty move =
          sim.clients().prepare(ALICE, new Order.Move(one, other, new Leg(CASH, new Amount(9))));
      parties.addAll(List.of(trade.maker(), trade.taker(), move));
    }
    parties.forEach(sim.clients()::instruct);
    sim.runFor(2_000);
    assertThat(parties).allMatch(SimulatedParty::isSettled);
  }

  /**
   * Network trades that are held or dated and then cancelled, and a credential for each account.
   */
  private static void holdBack(Simulation sim, Inside inside) {
    List<SimulatedParty> sellers = new ArrayList<>();
    for (AccountPath account : inside.paths().stream().skip(1).toList()) {
      DealSide bob = stake(sim.ledger("bob"), Simulation.mainAccount(sim.ledger("bob")), 5, 50);
      SimulatedParty seller =
          sim.clients().agree(stake(ALICE, account, 5, 50), bob, sim.deadlineIn(60_000)).maker();
      boolean held = sellers.size() % 2 == 0;
      seller.defer(held ? 0 : sim.deadlineIn(30_000).epochMillis(), held);
      sim.clients().instruct(seller);
      sim.clients().prioritise(seller, 7);
      sellers.add(seller);
      String name = "desk-" + sellers.size();
      Grant grant =
          new Grant(
              new CredentialName(name),
              new ClientId(name),
              Rights.TRADER,
              new Subtree(account),
              "%064x".formatted(sellers.size()));
      sim.clients()
          .submit(
              ALICE, List.of(new Access.Issue(grant), new Access.Revoke(grant.name())), _ -> {});
    }
    sim.runFor(2_000);
    sim.clients().read(ALICE, sim.leader("alice"), null);
    sim.runFor(500);
    sellers.forEach(sim.clients()::cancel);
    sim.runFor(2_000);
    assertThat(sellers).allMatch(seller -> seller.outcome().equals(Optional.of(Status.CANCELLED)));
  }

  private static DealSide stake(
      LedgerName ledger, AccountPath account, long quantity, long amount) {
    return new DealSide(
        ledger,
        Split.of(SHARES, new Amount(quantity), account),
        Split.of(CASH, new Amount(amount), account),
        0);
  }

  private static final class Recorder implements SimulatedMachine.Watcher {
    private final Scheduler timeline;
    private final List<String> lines = new ArrayList<>();

    Recorder(Scheduler timeline) {
      this.timeline = timeline;
    }

    @Override
    public void received(SimulatedMachine machine, HostId from, byte[] packet) {
      add(machine, "packet from " + from + " " + HexFormat.of().formatHex(packet));
    }

    @Override
    public void logged(SimulatedMachine machine, String line) {
      add(machine, "log " + line);
    }

    /** These three are all that a node's metrics and health are made from. */
    @Override
    public void turned(SimulatedMachine machine, Host host) {
      for (Replica replica : host.replicas()) {
        add(
            machine,
            host.stats()
                + " "
                + replica.status()
                + " "
                + replica.inspect().health(timeline.wallMillis()));
      }
    }

    void add(SimulatedMachine machine, String what) {
      lines.add(timeline.micros() + " " + machine + " " + what);
    }
  }
}
