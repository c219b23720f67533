package org.tidewater.ledger;

import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.Random;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Scope;

/**
 * One instruction needs a whole account, amid a stream of tiny ones whose counterparties are
 * absent. Nothing else can settle, so it is covered throughout.
 *
 * @param termMillis of the tiny ones
 * @param hasTinyPriority whether a payment of one unit and a high priority is refused every 10 s
 */
record Din(
    Large large,
    int largePriority,
    Tiny tiny,
    int tinyPriority,
    long termMillis,
    boolean hasTinyPriority,
    boolean pauses,
    long seed) {
  enum Large {
    PAYMENT,
    PAYMENT_TO_A_LATE_RECEIVER,
    PURCHASE
  }

  enum Tiny {
    BIDS,
    PAYMENTS
  }

  private static final long BALANCE = 100_000;
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long HOP_MILLIS = 20;

  /** Tiny payments never outrank the large one here, since each would have its try first. */
  static Din drawn(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    int largePriority = random.nextInt(2);
    Tiny tiny = Tiny.values()[random.nextInt(2)];
    return new Din(
        Large.values()[random.nextInt(3)],
        largePriority,
        tiny,
        random.nextInt(tiny == Tiny.BIDS ? 3 : largePriority + 1),
        random.nextBoolean() ? 13_000 : HOUR_MILLIS,
        random.nextBoolean(),
        random.nextBoolean(),
        seed);
  }

  Status play() {
    TestNetwork net = TestNetwork.standard();
    SlowLinks links = new SlowLinks(net, HOP_MILLIS);
    Random random = new Random(seed);
    net.entropy = new Random(seed);
    net.bids = true;
    if (pauses) {
      Orders.giveADesk(net, "alpha");
    }
    net.fund("alpha", EURO, BALANCE);
    net.fund("beta", SHARE, 1);
    boolean isLate = large == Large.PAYMENT_TO_A_LATE_RECEIVER;
    long startMillis = net.nowMillis + (isLate ? 0 : 5_000);
    long priorityMillis = hasTinyPriority ? net.nowMillis + 1_000 : Long.MAX_VALUE;
    Handle whole = null;
    while (whole == null
        || (whole.status() != Status.SETTLED && whole.status() != Status.EXPIRED)) {
      if (whole == null && net.nowMillis >= startMillis) {
        long readyMillis = isLate ? net.nowMillis + 30_000 : 0;
        boolean isPayment = large != Large.PURCHASE;
        whole = enter(net, isPayment, BALANCE, largePriority, 70_000, readyMillis, false);
      }
      if (net.nowMillis >= priorityMillis) {
        priorityMillis += 10_000;
        enter(net, true, 1, 9, HOUR_MILLIS, 0, true);
      }
      enter(net, tiny == Tiny.PAYMENTS, 1, tinyPriority, termMillis, 0, true);
      links.pass(random.nextLong(50, 200));
      if (random.nextInt(100) == 0) {
        net.restoreTwin("alpha");
      }
    }
    return whole.status();
  }

  private static Handle enter(
      TestNetwork net,
      boolean isPayment,
      long cents,
      int priority,
      long termMillis,
      long readyMillis,
      boolean isHeld) {
    Split cash = split(EURO, cents);
    Deadline deadline = net.in(termMillis);
    Order.Settle theirs =
        isPayment
            ? Orders.receipt(cash, deadline)
            : new Order.Settle(
                Side.DELIVER, split(SHARE, 1), cash, deadline, Scope.NETWORK, 0, null);
    Handle other = net.instruct("beta", theirs.deferred(readyMillis, isHeld));
    return net.instruct(
        "alpha",
        isPayment ? Orders.payment(cash, other, priority) : Orders.purchase(cash, other, priority));
  }
}
