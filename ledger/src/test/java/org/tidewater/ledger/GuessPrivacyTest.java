package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;

/** A bank sees which purchases bid, so that must not follow from what one fund has met. */
class GuessPrivacyTest {
  private static final int LATE_SALES = 30;

  @Test
  void whetherAGuessBidsDoesNotShowWhichFundsSellersWereLate() {
    assertThat(bidsOfLaterPurchasesBy("fund2")).isEqualTo(bidsOfLaterPurchasesBy("fund1"));
  }

  /** They follow a run of fund1's purchases, whose seller came late. */
  private static long bidsOfLaterPurchasesBy(String fund) {
    TestNetwork net =
        Cards.withInstitutionKeys(
            new TestNetwork(
                Limits.DEFAULT, "alpha M C", "beta M C", "fund1 beta beta", "fund2 beta beta"));
    net.bids = true;
    net.fund("alpha", SHARE, 1_000);
    for (String buyer : List.of("fund1", "fund2")) {
      net.fund(buyer, EURO, 1_000);
      Cards.exchange(net, "alpha", buyer);
    }
    net.pass(3_000);
    for (int n = 0; n < LATE_SALES; n++) {
      trade(net, "fund1", n, 300);
    }
    net.hops.clear();
    for (int n = LATE_SALES; n < LATE_SALES + 20; n++) {
      trade(net, fund, n, 0);
    }
    net.pass(30_000);
    assertThat(net.balance("alpha", EURO)).isEqualTo(LATE_SALES + 20);
    return net.hops.stream()
        .filter(hop -> hop.from().equals("beta"))
        .filter(hop -> hop.message() instanceof Message.Lock lock && lock.tag().isPresent())
        .count();
  }

  private static void trade(TestNetwork net, String fund, int id, long lateMillis) {
    net.instruct(fund, order(net, Side.RECEIVE, "alpha", id));
    net.pass(lateMillis);
    net.instruct("alpha", order(net, Side.DELIVER, fund, id));
    net.pass(10);
  }

  private static Order order(TestNetwork net, Side side, String counterparty, int id) {
    ByName byName = new ByName(new CommonId("X" + id), 0, 0, 0);
    return new Order.Settle(
            side, split(SHARE, 1), split(EURO, 1), net.in(60_000), Scope.NETWORK, 0, null)
        .named(new PartyNames(null, new PartyName(counterparty), byName));
  }
}
