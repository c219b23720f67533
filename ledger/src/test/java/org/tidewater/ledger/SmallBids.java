package org.tidewater.ledger;

import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Order;

/** Bids that find no seller, so that a little of alpha's cash is always locked. */
record SmallBids(TestNetwork net) {
  static final long BALANCE = 100;
  private static final long APART_MILLIS = 125;

  SmallBids {
    net.bids = true;
    net.fund("alpha", EURO, BALANCE);
  }

  void pass(long millis) {
    pass(millis, 0, 3_600_000);
  }

  void pass(long millis, int priority, long termMillis) {
    for (long left = millis; left > 0; left -= APART_MILLIS) {
      Order.Settle sale = Orders.sale(split(SHARE, 1), net.in(termMillis), 0);
      Handle absent = net.instruct("beta", sale.deferred(0, true));
      net.instruct("alpha", Orders.purchase(split(EURO, 1), absent, priority));
      net.pass(APART_MILLIS);
    }
  }
}
