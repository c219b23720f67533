package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.LOCKED;
import static org.tidewater.ledger.command.Status.PENDING;
import static org.tidewater.ledger.command.Status.SETTLED;
import static org.tidewater.ledger.command.Status.SHORT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.Scope;

/** What a right of way asks of those who do not have it. */
class RightOfWayTest {
  private static final long BALANCE = 100_000;
  private static final long DAY_MILLIS = 86_400_000;
  private static final long APART_MILLIS = 125;

  private final TestNetwork net = TestNetwork.standard();
  private final SlowLinks links = new SlowLinks(net, 40);

  @Test
  void aBuyerThatMayNotBidKeepsItsCashFromALowerPriority() {
    net.bids = true;
    net.fund("alpha", EURO, BALANCE);
    net.fund("beta", SHARE, 1);
    List<Handle> earlier = new ArrayList<>(List.of(pay(split(EURO, BALANCE), 1, true)));
    for (int round = 0; round < 35; round++) {
      net.pass(APART_MILLIS);
      earlier.add(buy(1, 1, true));
    }
    earlier.forEach(Handle::cancel);
    links.pass(1_000);

    net.bids = false;
    Handle high = buy(BALANCE, 9, false);
    assertThat(high.status()).as("with no bid").isEqualTo(PENDING);
    Handle low = pay(split(EURO, BALANCE), 0, false);
    net.restoreTwin("alpha");
    links.pass(5_000);

    assertThat(List.of(high.status(), low.status())).containsExactly(SETTLED, SHORT);
  }

  @Test
  void aBlockGivesWayForAtMostASecondInAll() {
    List<AccountPath> accounts = Orders.open(net, "alpha", "cash/%d", 4);
    Orders.fund(net, "alpha", Orders.spread(EURO, accounts, BALANCE));
    // A receiver that never answers keeps a part of each locked.
    Handle silent = net.expect("gamma", EURO, 4_000);
    net.run();
    net.hold(hop -> hop.from().equals("gamma"));
    Handle stuck =
        net.instruct("alpha", Orders.payment(Orders.spread(EURO, accounts, 1_000), silent, 0));
    for (AccountPath account : accounts) {
      pay(Orders.spread(EURO, List.of(account), BALANCE), 0, false);
      payTinySums(accounts, 500);
    }
    payTinySums(accounts, 1_500);

    Handle block = pay(Orders.spread(EURO, accounts, 100), 0, false);
    assertThat(block.status()).as("as it gives way").isEqualTo(PENDING);
    payTinySums(accounts, 500);
    net.restoreTwin("alpha");
    payTinySums(accounts, 500);

    assertThat(List.of(block.status(), stuck.status())).containsExactly(SETTLED, LOCKED);
  }

  @Test
  void aFundsPaymentsToItsInstitutionGiveWayToo() {
    net.fund("fund1", EURO, BALANCE);
    Order.Settle receipt = Orders.receipt(split(EURO, BALANCE), net.in(45_000));
    Handle late = net.instruct("beta", receipt.deferred(net.nowMillis + 15_000, false));
    Handle whole = net.instruct("fund1", Orders.payment(split(EURO, BALANCE), late, 1));

    for (int round = 0; round < 300; round++) {
      links.pass(APART_MILLIS);
      Order.Settle inside =
          new Order.Settle(
              Side.RECEIVE, null, split(EURO, 1), net.in(DAY_MILLIS), new Scope(0), 0, null);
      Handle absent = net.instruct("alpha", inside.deferred(0, true));
      net.instruct("fund1", TestNetwork.answer(absent.ticket(), new Scope(1), 1));
    }

    assertThat(whole.status()).isEqualTo(SETTLED);
  }

  @Test
  void aReceiptHasNoPartInIt() {
    net.bids = true;
    net.fund("alpha", EURO, BALANCE);
    buy(1, 0, true);
    Handle whole = pay(split(EURO, BALANCE), 0, false);

    for (int round = 0; round < 30; round++) {
      buy(1, 0, true);
      Handle receipt = net.expect("alpha", EURO, 1);
      net.pass(APART_MILLIS);
      receipt.cancel();
    }

    assertThat(whole.status()).isNotEqualTo(SHORT);
  }

  private void payTinySums(List<AccountPath> accounts, long millis) {
    for (long left = millis; left > 0; left -= APART_MILLIS) {
      accounts.forEach(one -> pay(Orders.spread(EURO, List.of(one), 1), 0, true));
      net.pass(APART_MILLIS);
    }
  }

  private Handle pay(Split cash, int priority, boolean isReceiverAway) {
    Order.Settle receipt =
        Orders.receipt(split(EURO, cash.leg().amount().units()), net.in(DAY_MILLIS));
    Handle receiver = net.instruct("beta", receipt.deferred(0, isReceiverAway));
    return net.instruct("alpha", Orders.payment(cash, receiver, priority));
  }

  private Handle buy(long cents, int priority, boolean isSellerAway) {
    Split cash = split(EURO, cents);
    Order.Settle sale =
        new Order.Settle(
            Side.DELIVER, split(SHARE, 1), cash, net.in(DAY_MILLIS), Scope.NETWORK, 0, null);
    Handle seller = net.instruct("beta", sale.deferred(0, isSellerAway));
    return net.instruct("alpha", Orders.purchase(cash, seller, priority));
  }
}
