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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;

/**
 * A priority keeps its funds through a slow or silent route, and not for an absent counterparty.
 */
class AbsenceTest {
  private static final long TERM_MILLIS = 60_000;

  private final TestNetwork net =
      new TestNetwork(
          Limits.DEFAULT,
          "cust M -",
          "bank1 - C",
          "bank2 - bank1",
          "bank3 - bank2",
          "other - C",
          "alpha cust bank3",
          "beta cust other",
          "fund alpha alpha");

  @BeforeEach
  void fundTheBuyer() {
    net.fund("beta", EURO, 1_000);
  }

  /** Nobody has yet called the link stalled, and the quiet has let its round trip be forgotten. */
  @ParameterizedTest
  @CsvSource({
    "alpha, bank3, 400", "alpha, bank3, 1500", "alpha, bank3, 12000", "alpha, bank1, 3000",
    "fund, bank3, 3000", "fund, bank1, 12000", "fund, C, 1900", "fund, C, 3000"
  })
  void aDatedSaleKeepsItsSharesWhileItsRouteIsSilent(String seller, String silent, long millis) {
    net.fund(seller, SHARE, 100);
    Handle high = datedSale(seller);
    net.buy("beta", high);
    Handle low = datedTransfer(seller);
    net.pass(990);

    net.hold(hop -> hop.to().equals(silent));
    net.pass(millis / 2);
    net.restoreTwin(seller);
    net.pass(millis / 2);
    assertThat(low.status()).isEqualTo(SHORT);
    net.release();
    net.pass(15_000);

    assertThat(List.of(high.status(), low.status())).containsExactly(SETTLED, SHORT);
    net.assertEverythingEnds();
  }

  @ParameterizedTest
  @ValueSource(strings = {"alpha", "fund"})
  void butForUnderTwoSecondsIfItHasNoBuyer(String seller) {
    net.fund(seller, SHARE, 100);
    datedSale(seller);
    Handle low = datedTransfer(seller);

    net.pass(1_000 + 2_000);

    assertThat(low.status()).isNotEqualTo(SHORT);
  }

  @Test
  void aPriorityThatIsAnsweredAtOnceSendsNoPing() {
    net.fund("alpha", SHARE, 100);
    net.buy("beta", datedSale("alpha"));
    net.hops.clear();

    net.pass(5_000);

    assertThat(net.balance("beta", SHARE)).isEqualTo(100);
    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Ping);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alpha", "fund"})
  void aPaymentWithNoReceiverMakesWayAfterTwoSeconds(String payer) {
    net.fund(payer, EURO, 100);
    Handle absent = pay(payer, receipt(true), 5);
    Handle present = pay(payer, receipt(false), 0);
    net.pass(1_700);
    assertThat(present.status()).isEqualTo(SHORT);
    net.restoreTwin(payer);

    net.pass(300);
    assertThat(present.status()).isNotEqualTo(SHORT);
    net.pass(15_000);

    assertThat(List.of(present.status(), absent.status())).containsExactly(SETTLED, SHORT);
  }

  @Test
  void andForOneThatWouldExpire() {
    net.fund("alpha", EURO, 100);
    pay("alpha", receipt(true), 5);
    net.pass(4_200);
    Handle receiver = net.instruct("beta", Orders.receipt(split(EURO, 100), net.in(10_000)));
    Handle urgent = pay("alpha", receiver, 0);

    net.pass(3_000);

    assertThat(urgent.status()).isEqualTo(SETTLED);
  }

  @ParameterizedTest
  @CsvSource({"alpha, 3000", "alpha, 34500", "fund, 29000"})
  void butNotWhileAStallFurtherUpRefusesIt(String payer, long millis) {
    net.fund(payer, EURO, 100);
    Handle highs = receipt(false);
    Handle lows = receipt(false);
    stallTheCashRoot(true);
    Handle high = pay(payer, highs, 5);
    Handle low = pay(payer, lows, 0);
    for (long passed = 0; passed < millis; passed += 500) {
      net.pass(500);
      assertThat(List.of(high.status(), low.status())).containsExactly(PENDING, SHORT);
    }
    stallTheCashRoot(false);
    net.pass(15_000);

    assertThat(List.of(high.status(), low.status())).containsExactly(SETTLED, SHORT);
  }

  @Test
  void manyPaymentsWithNoReceiverMakeWayToo() {
    net.fund("alpha", EURO, 100);
    for (int i = 0; i < 40; i++) {
      Order.Settle receipt = Orders.receipt(split(EURO, 100), net.in(3_600_000));
      pay("alpha", net.instruct("beta", receipt.deferred(0, true)), 5);
    }
    Handle present = pay("alpha", receipt(false), 0);

    net.pass(TERM_MILLIS);

    assertThat(present.status()).isEqualTo(SETTLED);
  }

  @Test
  void whatIsGivenUpForAnUrgentPaymentGoesToNoOther() {
    net.fund("alpha", EURO, 100);
    pay("alpha", receipt(true), 9);
    Handle later = net.instruct("beta", Orders.receipt(split(EURO, 60), net.in(3_600_000)));
    Handle idle = net.instruct("alpha", Orders.payment(split(EURO, 60), later, 0));
    pay("alpha", net.instruct("beta", Orders.receipt(split(EURO, 100), net.in(15_000))), 0);

    net.pass(10_000);

    assertThat(idle.status()).isEqualTo(SHORT);
  }

  @Test
  void severalSalesWithNoBuyerKeepTheSharesNoLongerThanOne() {
    net.fund("alpha", SHARE, 100);
    for (int priority = 9; priority > 6; priority--) {
      Order.Settle sale = Orders.sale(split(SHARE, 100), net.in(TERM_MILLIS), priority);
      net.instruct("alpha", sale.deferred(net.nowMillis + 1_000, false));
    }
    Handle low = datedTransfer("alpha");

    net.pass(1_000 + 2_000);

    assertThat(low.status()).isNotEqualTo(SHORT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alpha", "fund"})
  void pingsDoNotShowWhetherASaleSharesItsAccountWithOneThatIsShort(String seller) {
    assertThat(sentInAStall(seller, true)).isEqualTo(sentInAStall(seller, false));
  }

  /** A counterparty keeps its funds after a stall only for as long as a rest can be. */
  @Test
  void manyLocksThatLapseTogetherAreAllRetriedWithinTheLongestRest() {
    int count = 2_000;
    net.fund("beta", EURO, count);
    net.fund("alpha", SHARE, count);
    net.hold(hop -> hop.message() instanceof Message.Claim);
    List<Handle> sales = Stream.generate(() -> net.sell("alpha", 1, 1)).limit(count).toList();
    sales.forEach(sale -> net.buy("beta", sale));
    net.run();
    net.hold(hop -> hop.message() instanceof Message.Claim || hop.to().equals("alpha"));
    net.pass(11_000);

    net.release();
    net.pass(4_200);

    assertThat(sales).extracting(Handle::status).containsOnly(SETTLED);
  }

  @Test
  void aPaymentWhoseReceiverIsVeryLateStillGetsItsTryAmongLowerBids() {
    SmallBids bids = new SmallBids(net);
    Split all = split(EURO, SmallBids.BALANCE);
    Order.Settle receipt = Orders.receipt(all, net.in(70_000));
    Handle late = net.instruct("beta", receipt.deferred(net.nowMillis + 30_000, false));
    Handle high = net.instruct("alpha", Orders.payment(all, late, 9));

    bids.pass(45_000);

    assertThat(high.status()).isEqualTo(SETTLED);
  }

  private static List<String> sentInAStall(String seller, boolean sharesAccount) {
    AbsenceTest test = new AbsenceTest();
    TestNetwork net = test.net;
    List<AccountPath> other = Orders.open(net, seller, "other/%d", 1);
    net.fund(seller, SHARE, 100);
    Split tooMany = sharesAccount ? split(SHARE, 500) : Orders.spread(SHARE, other, 500);
    net.instruct(seller, Orders.sale(tooMany, net.in(TERM_MILLIS), 0));
    net.pass(7);
    net.instruct(seller, Orders.sale(split(SHARE, 100), net.in(TERM_MILLIS), 5));
    net.run();
    test.stallTheCashRoot(true);
    List<String> sent = new ArrayList<>();
    for (int millis = 0; millis < 12_000; millis++) {
      net.hops.clear();
      net.pass(1);
      for (TestNetwork.Hop hop : net.hops) {
        sent.add(millis + " " + hop + " " + hop.message());
      }
    }
    return sent;
  }

  private void stallTheCashRoot(boolean stalled) {
    net.apply("bank1", new Command.LinkState(new LedgerName("C"), stalled));
  }

  private Handle datedSale(String seller) {
    net.idle(seller, 300_000);
    net.pass(1);
    Order.Settle sale = Orders.sale(split(SHARE, 100), net.in(TERM_MILLIS), 9);
    return net.instruct(seller, sale.deferred(net.nowMillis + 1_000, false));
  }

  private Handle datedTransfer(String seller) {
    Handle receiver = net.expect("beta", SHARE, 100);
    Order.Settle transfer = Orders.payment(split(SHARE, 100), receiver, 0);
    return net.instruct(seller, transfer.deferred(net.nowMillis + 1_000, false));
  }

  private Handle receipt(boolean isHeld) {
    Order.Settle receipt = Orders.receipt(split(EURO, 100), net.in(TERM_MILLIS));
    Handle receiver = net.instruct("beta", receipt.deferred(0, isHeld));
    net.run();
    return receiver;
  }

  private Handle pay(String payer, Handle receiver, int priority) {
    Handle payment = net.instruct(payer, Orders.payment(split(EURO, 100), receiver, priority));
    net.run();
    return payment;
  }
}
