package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.command.Status.LOCKED;
import static org.tidewater.ledger.command.Status.SETTLED;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;

/** What one neighbour may hold, and what happens around a ledger that has stopped. */
class StallTest {
  private static final int EXPECTS = 600;
  private static final int LOCKS = 40;

  private final TestNetwork net =
      TestNetwork.standard(TestNetwork.limits(EXPECTS, LOCKS, 1_000, 1_000));

  @BeforeEach
  void fund() {
    for (String party : List.of("alpha", "beta", "gamma", "fund1")) {
      net.fund(party, SHARE, 1_000);
      net.fund(party, EURO, 1_000);
    }
    net.hops.clear();
  }

  @AfterEach
  void everythingEnds() {
    net.assertEverythingEnds();
  }

  @Test
  void aStalledCustodiansBuyersAreWithdrawnSoNoSellerLocksForThem() {
    Handle seller = net.sell("alpha", 1_500, 10);
    net.buy("beta", seller);
    net.run();
    stall("cust2");
    net.fund("alpha", SHARE, 500);
    net.pass(20_000);
    assertThat(attempts()).isZero();

    resume("cust2");
    assertThat(seller.status()).isEqualTo(SETTLED);
  }

  @Test
  void aSellerBelowAStalledCustodianAsksForNoAttempt() {
    stall("cust2");
    Handle buyer = net.buy("alpha", net.sell("beta", 10, 10));
    net.restoreTwin("beta");
    net.pass(20_000);
    assertThat(attempts()).isZero();

    resume("cust2");
    assertThat(buyer.status()).isEqualTo(SETTLED);
  }

  @Test
  void aBuyerBelowAStalledBankCostsItsSellerOneAttemptAtMost() {
    Handle seller = net.sell("alpha", 1_500, 10);
    net.buy("beta", seller);
    net.run();
    stall("bank2");
    net.fund("alpha", SHARE, 500);
    net.pass(20_000);
    assertThat(attempts()).isEqualTo(1);
    assertThat(net.locked("alpha", SHARE)).isZero();

    resume("bank2");
    assertThat(seller.status()).isEqualTo(SETTLED);
  }

  @Test
  void furtherBelowAStallAttemptsDieAwayAndHoldNothing() {
    stall("cust1");
    Handle buyer = net.buy("beta", net.sell("fund1", 10, 10));
    net.pass(20_000);
    assertThat(attempts()).isBetween(10L, 15L);
    assertThat(net.locked("fund1", SHARE)).isZero();

    resume("cust1");
    net.pass(4_100);
    assertThat(buyer.status()).isEqualTo(SETTLED);
  }

  @Test
  void locksBehindAStallLeaveTheRestOfTheBalanceFree() {
    Handle stuck = net.sell("alpha", 600, 10);
    net.buy("beta", stuck);
    Handle other = net.buy("gamma", net.sell("alpha", 400, 10));
    net.hold(hop -> hop.to().equals("cust2") && hop.message() instanceof Message.Locked);
    net.run();
    assertThat(List.of(stuck.status(), other.status())).containsExactly(LOCKED, SETTLED);

    net.pass(10_200);
    assertThat(net.locked("alpha", SHARE)).isZero();
  }

  @Test
  void aChildAtItsLimitOfLocksLeavesRoomForItsSiblings() {
    net.hold(hop -> hop.to().equals("cust2") && hop.message() instanceof Message.Locked);
    List<Handle> stuck = trades(LOCKS + 10, "alpha", "beta");
    assertThat(net.health("cust1").locks()).isEqualTo(LOCKS - 2);

    Handle sibling = net.buy("gamma", net.expect("M", SHARE, 1));
    net.run();
    assertThat(sibling.status()).isEqualTo(SETTLED);

    net.release();
    net.pass(5_000);
    assertThat(stuck).allMatch(buyer -> buyer.status() == SETTLED);
  }

  @Test
  void aChildThatStopsAnsweringIsSentNoLocksPastItsLimit() {
    List<Handle> receivers =
        Stream.generate(() -> net.expect("beta", SHARE, 1)).limit(LOCKS + 10).toList();
    net.run();
    net.hold(hop -> hop.to().equals("cust2"));
    net.instruct("M", new Order.Issue(TestNetwork.MAIN, new Leg(SHARE, new Amount(LOCKS + 10))));
    receivers.forEach(receiver -> net.buy("M", receiver));
    net.pass(1_000);
    assertThat(net.locked("M", SHARE)).isEqualTo(LOCKS);
    assertThat(net.health("M").expects()).isZero();

    net.release();
    net.pass(5_000);
    assertThat(receivers).allMatch(receiver -> receiver.status() == SETTLED);
  }

  @Test
  void aChildsExpectsPastItsLimitWaitAtHome() {
    // No advice gets through until they have all left, so only the bank's own bound holds.
    List<Handle> sellers =
        Stream.generate(() -> net.sell("beta", 1, 1)).limit(EXPECTS + 5).toList();
    net.run();
    assertThat(net.health("bank2").expects()).isEqualTo(EXPECTS * 4 / 5);

    for (Handle seller : sellers) {
      net.buy("alpha", seller);
      net.run();
    }
    net.pass(1_000);
    assertThat(sellers).allMatch(seller -> seller.status() == SETTLED);
  }

  private List<Handle> trades(int count, String seller, String buyer) {
    return Stream.generate(
            () -> {
              Handle purchase = net.buy(buyer, net.sell(seller, 1, 1));
              net.run();
              return purchase;
            })
        .limit(count)
        .toList();
  }

  private void stall(String ledger) {
    net.hold(hop -> hop.to().equals(ledger) || hop.from().equals(ledger));
    tellNeighbours(ledger, true);
    net.run();
  }

  private void resume(String ledger) {
    tellNeighbours(ledger, false);
    net.release();
    net.pass(10);
  }

  private void tellNeighbours(String ledger, boolean stalled) {
    for (LedgerName neighbour : net.ledgers.get(ledger).config().neighbours()) {
      net.apply(neighbour.value(), new Command.LinkState(new LedgerName(ledger), stalled));
    }
  }

  private long attempts() {
    return net.hops.stream()
        .filter(hop -> hop.from().equals("C") && hop.message() instanceof Message.Ready)
        .count();
  }
}
