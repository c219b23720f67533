package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.SETTLED;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.link.Link;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;

/** An instruction concerns only the links that it needs, and only they concern it. */
class RouteTest {
  private final TestNetwork net = TestNetwork.standard();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tradesBetweenTwoFundsSendNothingAboveTheirInstitution(boolean hasASaleOpenAbove) {
    net.fund("fund1", SHARE, 201);
    net.fund("fund2", EURO, 200);
    if (hasASaleOpenAbove) {
      net.sell("fund1", 1, 1);
    }
    net.pass(3_000);
    net.hops.clear();

    for (int left = 200; left > 0; left--) {
      Handle sale = net.sell("fund1", 1, 1, Scope.internal(1));
      net.instruct("fund2", TestNetwork.answer(sale.ticket(), Scope.internal(1), 0));
      net.pass(20);
    }

    assertThat(net.balance("fund2", SHARE)).isEqualTo(200);
    assertThat(net.hops).noneMatch(hop -> List.of("cust1", "bank1").contains(hop.to()));
  }

  @ParameterizedTest
  @CsvSource({
    "C, alpha", "C, fund1", "bank1, alpha", "bank1, fund1",
    "M, alpha", "M, fund1", "cust1, alpha", "cust1, fund1"
  })
  void datedTransfersSettleWhileTheOtherTreeIsDown(String down, String payer) {
    Asset asset = List.of("C", "bank1").contains(down) ? SHARE : EURO;
    net.fund(payer, SHARE, 1_000);
    net.fund(payer, EURO, 1_000);
    takeDown(down);
    long dateMillis = net.nowMillis + 3_000;
    // Trades that fall due with them, and before them in line, do need that tree.
    for (int n = 0; n < 100; n++) {
      Order.Settle sale = Orders.sale(split(SHARE, 1), net.in(22_000), 0);
      net.instruct(payer, sale.deferred(dateMillis, false));
    }
    List<Handle> ready = new ArrayList<>();
    Split one = split(asset, 1);
    for (int n = 0; n < 400; n++) {
      boolean isHeld = n % 5 == 0;
      Handle receiver =
          net.instruct("beta", Orders.receipt(one, net.in(23_000)).deferred(0, isHeld));
      Handle payment =
          net.instruct(payer, Orders.payment(one, receiver, 0).deferred(dateMillis, false));
      if (!isHeld) {
        ready.add(payment);
      }
    }

    net.pass(3_100);
    net.ledgers.keySet().forEach(net::restoreTwin);
    net.pass(3_000);

    assertThat(ready.stream().filter(payment -> payment.status() != SETTLED).count()).isZero();
    net.ledgers.keySet().forEach(net::restoreTwin);
  }

  private void takeDown(String ledger) {
    net.hold(hop -> hop.from().equals(ledger) || hop.to().equals(ledger));
    for (Link link : net.ledgers.get(ledger).links().all()) {
      net.apply(link.neighbour().value(), new Command.LinkState(new LedgerName(ledger), true));
    }
  }
}
