package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.PENDING;
import static org.tidewater.ledger.command.Status.SETTLED;
import static org.tidewater.ledger.command.Status.SHORT;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;

/** Alpha starts with no shares and sells to beta. Which sales does each credit pay for? */
class WaitingTest {
  /** A quarter of the time that these instructions have. */
  private static final long LONGEST_PAUSE_MILLIS = 12_500;

  private final TestNetwork net = TestNetwork.standard();

  @BeforeEach
  void fundTheBuyer() {
    net.fund("beta", EURO, 1_000_000);
  }

  @AfterEach
  void everythingEnds() {
    net.assertEverythingEnds();
  }

  @Test
  void aCreditWakesOnlyWhatItCanFundSmallestFirst() {
    List<Handle> sales = List.of(sale(50, 0), sale(20, 0), sale(10, 0), sale(20, 0));
    credit(35);
    assertThat(statuses(sales)).containsExactly(SHORT, SETTLED, SETTLED, SHORT);
    assertThat(attempts()).isEqualTo(2);
  }

  @Test
  void higherPriorityGoesFirstButDoesNotBlockWhatItCannotUse() {
    List<Handle> sales = List.of(sale(10, 0), sale(5, 0), sale(30, 5), sale(500, 9));
    credit(35);
    assertThat(statuses(sales)).containsExactly(SHORT, SETTLED, SETTLED, SHORT);
  }

  @Test
  void aNewcomerDoesNotSpendACreditThatHasWokenAnother() {
    Handle waiting = sale(10, 0);
    net.hold(hop -> hop.message() instanceof Message.Ready);
    credit(10);
    Handle newcomer = sale(10, 0);
    assertThat(newcomer.status()).isEqualTo(SHORT);

    net.release();
    assertThat(waiting.status()).isEqualTo(SETTLED);
    assertThat(attempts()).isEqualTo(1);
  }

  /** The root refunds each lock within the command that made it, which lets the other try. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void twoPayersAtARootWhoseReceiversAreLateDoNotTakeTurnsForEver() {
    net.hold(hop -> hop.message() instanceof Message.Expect);
    Handle smaller = net.buy("M", net.expect("beta", SHARE, 100));
    Handle larger = net.buy("M", net.expect("gamma", SHARE, 101));
    net.instruct("M", new Order.Issue(TestNetwork.MAIN, new Leg(SHARE, new Amount(200))));

    net.release();
    net.pass(1_000 + LONGEST_PAUSE_MILLIS);
    assertThat(statuses(List.of(smaller, larger))).containsExactlyInAnyOrder(SETTLED, SHORT);
  }

  @Test
  void twentyAbsentBuyersDelayAPresentOneByLessThanASecond() {
    for (int absent = 0; absent < 20; absent++) {
      offer(10, 0);
    }
    Handle present = sale(10, 0);
    credit(10);
    assertThat(present.status()).isEqualTo(SHORT);
    pass(750);
    assertThat(present.status()).isEqualTo(SETTLED);
  }

  @Test
  void earmarksLastLongerWhileTheNetworkIsSlow() {
    credit(20);
    net.hold(hop -> hop.toString().equals("cust1>alpha Settled"));
    for (int slow = 0; slow < 20; slow++) {
      sale(1, 0);
    }
    pass(1_000);
    net.release();

    offer(10, 0);
    Handle next = sale(10, 0);
    credit(10);
    pass(500);
    assertThat(next.status()).isEqualTo(SHORT);
    pass(1_500);
    assertThat(next.status()).isEqualTo(SETTLED);
  }

  @Test
  void aBuyerWhoComesAfterTheEarmarkLapsedIsStillServed() {
    Handle early = offer(10, 0);
    credit(10);
    pass(5_000);
    assertThat(early.status()).isEqualTo(PENDING);
    net.buy("beta", early);
    net.run();
    assertThat(early.status()).isEqualTo(SETTLED);
  }

  @Test
  void cancellingAWokenSalePassesItsCreditOn() {
    Handle absent = offer(10, 0);
    Handle next = sale(10, 0);
    credit(10);
    absent.cancel();
    net.run();
    assertThat(next.status()).isEqualTo(SETTLED);
  }

  @Test
  void needsOfSixtyThreeBitsOverflowNothing() {
    for (int absent = 0; absent < 3; absent++) {
      offer(Long.MAX_VALUE, 0);
    }
    Handle present = sale(Long.MAX_VALUE, 0);
    credit(Long.MAX_VALUE);
    pass(1_000);
    assertThat(present.status()).isEqualTo(SETTLED);
  }

  @Test
  void aLargeSaleGetsItsTurnInAFastStreamOfSmallOnes() {
    Handle large = sale(100, 0);
    List<Handle> small = stream(35, 20, 0);
    assertThat(large.status()).isEqualTo(SETTLED);

    credit(100);
    assertThat(statuses(small)).containsOnly(SETTLED);
  }

  @Test
  void inASlowStreamItIsPassedMoreOftenFirst() {
    Handle large = sale(50, 0);
    assertThat(statuses(stream(35, 500, 0))).containsOnly(SETTLED);
    stream(20, 500, 0);
    assertThat(large.status()).isEqualTo(SETTLED);
  }

  @Test
  void aSaleThatTheStreamCouldNeverPayHoldsNobodyUp() {
    sale(1_000_000, 9);
    assertThat(statuses(stream(60, 20, 0))).containsOnly(SETTLED);
  }

  @Test
  void aTurnNeverHoldsBackAHigherPriority() {
    Handle large = sale(100, 0);
    assertThat(statuses(stream(60, 20, 1))).containsOnly(SETTLED);
    assertThat(large.status()).isEqualTo(SHORT);
  }

  @Test
  void aTurnEndsWhenCreditsDryUp() {
    Handle large = sale(100, 0);
    List<Handle> small = stream(24, 20, 0);
    assertThat(statuses(small)).contains(SHORT);
    pass(500);
    assertThat(statuses(small)).doesNotContain(SHORT);
    pass(LONGEST_PAUSE_MILLIS);
    assertThat(statuses(small)).containsOnly(SETTLED);
    assertThat(large.status()).isEqualTo(SHORT);
  }

  @Test
  void aTurnEndsWhenTheCounterpartyIsAbsent() {
    Handle large = offer(100, 0);
    List<Handle> small = stream(32, 20, 0);
    assertThat(large.status()).isEqualTo(PENDING);
    assertThat(statuses(small)).contains(SHORT);
    pass(500);
    assertThat(statuses(small)).doesNotContain(SHORT);
    pass(LONGEST_PAUSE_MILLIS);
    assertThat(statuses(small)).containsOnly(SETTLED);
  }

  @Test
  void turnsAreRationedSoThatLargeSalesDoNotStarveSmallOnes() {
    List<Handle> large = Stream.generate(() -> sale(100, 0)).limit(5).toList();
    stream(150, 20, 0);
    assertThat(statuses(large)).containsExactly(SETTLED, SHORT, SHORT, SHORT, SHORT);
  }

  /** Sales of ten shares, each followed by the credit that could pay for it. */
  private List<Handle> stream(int count, long everyMillis, int priority) {
    List<Handle> sales = new ArrayList<>();
    while (sales.size() < count) {
      sales.add(sale(10, priority));
      credit(10);
      pass(everyMillis);
    }
    return sales;
  }

  private Handle offer(long shares, int priority) {
    return net.instruct(
        "alpha",
        new Order.Settle(
            Side.DELIVER,
            split(SHARE, shares),
            split(EURO, 1),
            net.in(60_000),
            Scope.NETWORK,
            priority,
            null));
  }

  private Handle sale(long shares, int priority) {
    Handle sale = offer(shares, priority);
    net.buy("beta", sale);
    net.run();
    return sale;
  }

  private void credit(long shares) {
    net.fund("alpha", SHARE, shares);
  }

  /** Every state that a line passes through must survive a snapshot. */
  private void pass(long millis) {
    net.restoreTwin("alpha");
    net.pass(millis);
  }

  private long attempts() {
    return net.hops.stream().filter(hop -> hop.toString().equals("C>bank1 Ready")).count();
  }

  private static List<Status> statuses(List<Handle> handles) {
    return handles.stream().map(Handle::status).toList();
  }
}
