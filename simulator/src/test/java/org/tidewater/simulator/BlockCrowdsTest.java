package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.Tuning;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.DealSide;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.fault.Fault;

/** One event concerns a crowd of the largest blocks. The oracle bounds the work of each entry. */
class BlockCrowdsTest {
  private static final LedgerName ALICE = new LedgerName("alice");
  private static final LedgerName BOB = new LedgerName("bob");
  private static final int BLOCKS = 100;

  private final Simulation sim =
      Simulation.start(Scripts.aliceAndBob().with(new Tuning(1 << 22, 1 << 26, 64, 20_000)), 1);
  private final List<AccountPath> accounts =
      IntStream.range(0, Split.MAX_ALLOCATIONS)
          .mapToObj(n -> new AccountPath(ClientHistory.marker(ALICE) + "x/" + n))
          .toList();

  @BeforeEach
  void open() {
    sim.open(Map.of(ALICE, accounts));
    sim.fund("bob", CASH, BLOCKS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void oneCreditFundsThemAll(int priority) {
    List<Deal> sales = sales(BOB, priority, sim.deadlineIn(30_000));
    sales.forEach(sim.clients()::instruct);
    sim.runFor(1_000);

    fund();

    assertAllSettle(sales);
  }

  @Test
  void aDateOpensThemAllWithTheirBuyersInTheOppositeOrder() {
    fund();
    List<Deal> sales = sales(BOB, 5, sim.deadlineIn(30_000));
    long dateMillis = sim.deadlineIn(3_000).epochMillis();
    for (Deal sale : sales) {
      sale.maker().defer(dateMillis, false);
      sale.taker().defer(dateMillis, false);
      sim.clients().instruct(sale.maker());
    }
    sim.runFor(1_000);
    sales.reversed().forEach(sale -> sim.clients().instruct(sale.taker()));

    assertAllSettle(sales);
  }

  @Test
  void theyAllExpireWithTheirLiens() {
    fund();
    Fault outage = sim.faults().cutPower(sim.ledger("alice-bank"));
    sim.trade("alice", "bob", 1, 1);
    sim.runFor(4_000);
    List<Deal> sales = sales(BOB, 5, sim.deadlineIn(9_000));
    sales.forEach(sale -> sim.clients().instruct(sale.maker()));
    sim.runFor(9_000);
    outage.heal();

    sim.finish();
    assertThat(sales).allMatch(sale -> sale.maker().isAccepted() && sale.maker().isOver());
  }

  @Test
  void internalOnesFallDueAndAreDecidedInTheSameEntries() {
    fund();
    sim.fund("alice", CASH, BLOCKS);
    List<Deal> sales = sales(ALICE, 5, sim.deadlineIn(30_000));
    long dateMillis = sim.deadlineIn(3_000).epochMillis();
    sales.forEach(sale -> sale.taker().defer(dateMillis, false));
    sales.forEach(sim.clients()::instruct);

    assertAllSettle(sales);
  }

  @Test
  void theirBuyersAllComeAtOnce() {
    fund();
    List<Deal> sales = sales(BOB, 5, sim.deadlineIn(30_000));
    instructSellers(sales);

    sales.forEach(sale -> sim.clients().instruct(sale.taker()));

    assertAllSettle(sales);
  }

  @Test
  void theyAreAllReleasedHeldAndCancelledAtOnce() {
    fund();
    List<Deal> sales = sales(BOB, 5, sim.deadlineIn(30_000));
    sales.forEach(sale -> sale.maker().defer(0, true));
    instructSellers(sales);

    List<Consumer<SimulatedParty>> controls =
        List.of(sim.clients()::release, sim.clients()::hold, sim.clients()::cancel);
    for (Consumer<SimulatedParty> control : controls) {
      sales.forEach(sale -> control.accept(sale.maker()));
      sim.runFor(1_000);
    }

    sim.finish();
    assertThat(sales).allMatch(sale -> sale.maker().outcome().orElseThrow() == Status.CANCELLED);
  }

  @Test
  void internalOnesMeetTheirSmallBuyersAllAtOnce() {
    fund();
    sim.fund("alice", CASH, BLOCKS);
    List<Deal> sales = sales(ALICE, 5, sim.deadlineIn(30_000));
    instructSellers(sales);

    sales.forEach(sale -> sim.clients().instruct(sale.taker()));

    assertAllSettle(sales);
  }

  private void instructSellers(List<Deal> sales) {
    sales.forEach(sale -> sim.clients().instruct(sale.maker()));
    sim.runUntil("all are accepted", () -> sales.stream().allMatch(it -> it.maker().isAccepted()));
  }

  private void assertAllSettle(List<Deal> deals) {
    sim.finish();
    assertThat(deals).allMatch(Deal::isSettled);
  }

  private void fund() {
    sim.fund(List.of(DealSide.of(ALICE, spread(BLOCKS))));
  }

  private Split spread(long sharesEach) {
    return new Split(
        SHARES, accounts.stream().map(one -> new Allocation(one, new Amount(sharesEach))).toList());
  }

  private List<Deal> sales(LedgerName buyer, int priority, Deadline deadline) {
    DealSide selling = new DealSide(ALICE, spread(1), atMain(ALICE, CASH, 1), priority);
    DealSide buying =
        new DealSide(buyer, atMain(buyer, SHARES, accounts.size()), atMain(buyer, CASH, 1), 0);
    return IntStream.range(0, BLOCKS)
        .mapToObj(_ -> sim.clients().agree(selling, buying, deadline))
        .toList();
  }

  private static Split atMain(LedgerName ledger, Asset asset, long units) {
    return Split.of(asset, new Amount(units), Simulation.mainAccount(ledger));
  }
}
