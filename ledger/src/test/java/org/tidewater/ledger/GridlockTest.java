package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.SETTLED;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.Deadline;

/** Both sides of a funded crowd have room for 40 EXPECTs, and instructed it in opposite orders. */
class GridlockTest {
  private static final int TRADES = 200;

  private final TestNetwork net =
      new TestNetwork(TestNetwork.limits(100, 1_000, 100_000, 1_000), "alpha M C", "beta M C");
  private final long dateMillis = net.nowMillis + 1_000;
  private final Deadline deadline = net.in(60_000);

  @BeforeEach
  void fundBoth() {
    net.bids = true;
    net.fund("alpha", SHARE, 1_000);
    net.fund("beta", EURO, 1_000);
  }

  @Test
  void aDatedCrowdSettles() {
    assertSettlesWithin(6_000, buy(sell(TRADES, deadline), false));
  }

  @Test
  void soDoesOneThatIsReleased() {
    List<Handle> purchases = buy(sell(TRADES, deadline), true);
    net.pass(1_000);
    for (Handle purchase : purchases) {
      Revision seen = purchase.now().standing().holdRevision();
      net.apply("beta", new Control.Hold(CLIENT, purchase.first.reference(), false, seen));
      net.run();
    }
    assertSettlesWithin(6_000, purchases);
  }

  @Test
  void andOneBehindSalesThatAreMoreUrgentAndHaveNoBuyers() {
    sell(TRADES / 2, net.in(59_000));
    assertSettlesWithin(40_000, buy(sell(TRADES, deadline), false));
  }

  @Test
  void aPriorityKeepsItsSharesIfItsBuyerHasRoom() {
    assertThat(contestsLostBehind("beta", 0, dateMillis)).isZero();
  }

  @Test
  void andWhileItsBuyerWaitsForRoom() {
    assertThat(contestsLostBehind("beta", TRADES, dateMillis)).isZero();
  }

  @Test
  void andWhileItWaitsForRoomItself() {
    assertThat(contestsLostBehind("alpha", TRADES, dateMillis)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"alpha", "beta"})
  void evenIfThoseThatHaveTheRoomAskedAsTheyArrived(String crowded) {
    assertThat(contestsLostBehind(crowded, TRADES, 0)).isZero();
  }

  @Test
  void andIfTheReceiptsWereInstructedFirst() {
    Order receipt = Orders.receipt(split(SHARE, 1), deadline).deferred(dateMillis, false);
    for (int i = 0; i < TRADES; i++) {
      net.instruct("beta", receipt);
    }
    assertThat(lost(contests())).isZero();
  }

  @Test
  @ExpectedToFail(value = "no-room-loses-priority", withExceptions = AssertionError.class)
  void andBehindPurchasesWhoseSellersAreOnHold() {
    Order held = Orders.sale(split(SHARE, 1), deadline, 0).deferred(dateMillis, true);
    buy(Stream.generate(() -> net.instruct("alpha", held)).limit(TRADES).toList(), false);
    assertThat(lost(contests())).isZero();
  }

  /** On each of fifteen accounts, sales of priority 1 and 9 need one share. Returns the latter. */
  private List<Handle> contests() {
    List<Handle> higher = new ArrayList<>();
    for (AccountPath account : Orders.open(net, "alpha", "desk/%d", 15)) {
      Split share = Orders.spread(SHARE, List.of(account), 1);
      net.instruct("alpha", new Order.Move(TestNetwork.MAIN, account, share.leg()));
      List<Handle> sales =
          Stream.of(1, 9)
              .map(priority -> Orders.sale(share, deadline, priority))
              .map(sale -> net.instruct("alpha", sale.deferred(dateMillis + 2_000, false)))
              .toList();
      buy(sales, false);
      higher.add(sales.getLast());
    }
    return higher;
  }

  private long contestsLostBehind(String crowded, int unmatchedReceipts, long dueMillis) {
    List<Handle> higher = contests();
    Order receipt =
        Orders.receipt(split(crowded.equals("beta") ? SHARE : EURO, 1), deadline)
            .deferred(dueMillis, false);
    long accepted =
        Stream.generate(() -> net.submit(crowded, receipt))
            .limit(unmatchedReceipts)
            .filter(Result.Accepted.class::isInstance)
            .count();
    assertThat(accepted).isEqualTo(unmatchedReceipts);
    return lost(higher);
  }

  private long lost(List<Handle> higher) {
    net.pass(50_000);
    return higher.stream().filter(sale -> sale.status() != SETTLED).count();
  }

  private List<Handle> sell(int count, Deadline by) {
    Order sale = Orders.sale(split(SHARE, 1), by, 0).deferred(dateMillis, false);
    return Stream.generate(() -> net.instruct("alpha", sale)).limit(count).toList();
  }

  private List<Handle> buy(List<Handle> sales, boolean held) {
    return sales.reversed().stream()
        .map(sale -> Orders.purchase(split(EURO, 1), sale, 0).deferred(dateMillis, held))
        .map(order -> net.instruct("beta", order))
        .toList();
  }

  private void assertSettlesWithin(long millis, List<Handle> purchases) {
    for (long passed = 0; passed < millis; passed += 500) {
      net.pass(500);
      net.ledgers.keySet().forEach(net::restoreTwin);
    }
    assertThat(purchases).extracting(Handle::status).containsOnly(SETTLED);
    net.assertEverythingEnds();
  }
}
