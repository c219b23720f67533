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

/** Funds that are kept for an instruction which will not use them. Each test is a known issue. */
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
}
