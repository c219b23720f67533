package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.SHORT;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Order;

/** Waits that two promises at odds leave. Each test is a known issue. */
class KnownWaitsTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final TestNetwork net = TestNetwork.standard();

  @Test
  @ExpectedToFail(value = "absent-party-holds-funds", withExceptions = AssertionError.class)
  void aPausedSaleWithNoBuyerSoonMakesWay() {
    Orders.giveADesk(net, "alpha");
    Order sale = Orders.sale(split(SHARE, 100), net.in(HOUR_MILLIS), 0);
    net.instruct("alpha", sale);
    Handle present = net.instruct("alpha", sale);
    net.fund("beta", EURO, 1);
    net.buy("beta", present);
    net.fund("alpha", SHARE, 100);
    net.pass(5_000);

    assertThat(present.status()).isNotEqualTo(SHORT);
  }

  @Test
  @ExpectedToFail(
      value = "urgent-payments-starve-a-large-one",
      withExceptions = AssertionError.class)
  void aLargePaymentGetsItsTurnAmongSmallOnesThatCannotWaitForTheNextCredit() {
    Handle large = pay(120, 24 * HOUR_MILLIS);
    for (int round = 0; round < 60 && large.status() == SHORT; round++) {
      net.fund("alpha", EURO, 100);
      pay(100, 30_000);
      net.pass(60_000);
    }

    assertThat(large.status()).isNotEqualTo(SHORT);
  }

  private Handle pay(long cents, long termMillis) {
    Handle receiver = net.instruct("beta", Orders.receipt(split(EURO, cents), net.in(termMillis)));
    net.run();
    return net.instruct("alpha", Orders.payment(split(EURO, cents), receiver, 0));
  }
}
