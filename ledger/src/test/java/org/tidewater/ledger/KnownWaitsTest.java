package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.SETTLED;
import static org.tidewater.ledger.command.Status.SHORT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.config.Limit;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;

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

  @Test
  @ExpectedToFail(value = "absent-party-holds-funds", withExceptions = AssertionError.class)
  void soDoesAPaymentWithAPriorityAndNoReceiver() {
    net.fund("alpha", EURO, 100);
    Order held = Orders.receipt(split(EURO, 100), net.in(HOUR_MILLIS)).deferred(0, true);
    net.instruct("alpha", Orders.payment(split(EURO, 100), net.instruct("beta", held), 5));
    Handle present = net.buy("alpha", net.expect("beta", EURO, 100));
    net.pass(60_000);

    assertThat(present.status()).isEqualTo(SETTLED);
  }

  @Test
  @ExpectedToFail(value = "full-ledger-keeps-block-pause", withExceptions = AssertionError.class)
  void aBlockThatCannotBePaidLeavesItsPauseInAFullLedger() {
    Orders.giveADesk(net, "alpha");
    net.apply("alpha", new Command.RaiseLimit(Limit.MEMORY_MIB, 1));
    List<AccountPath> both = Orders.open(net, "alpha", "f/%d", 10_000).subList(0, 2);
    Split shares = Orders.spread(SHARE, both, 100);
    Handle block = net.instruct("alpha", Orders.sale(shares, net.in(60_000), 0));
    Orders.fund(net, "alpha", shares);
    net.instruct("alpha", new Order.Move(both.getLast(), MAIN, new Leg(SHARE, new Amount(1))));

    assertThat(block.status()).isEqualTo(SHORT);
  }
}
