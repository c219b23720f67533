package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;

/** Each shows one of the known issues. Its name is that of its file in the journal. */
class KnownIssuesTest {

  private final TestNetwork net = TestNetwork.standard();

  @Test
  @ExpectedToFail(value = "one-leg-past-deadline", withExceptions = AssertionError.class)
  void aBuyerThatHasPaidHasItsSharesByTheDeadline() {
    tradeUnheardBy("cust2");

    assertThat(net.balance("beta", SHARE) == 40).isEqualTo(net.balance("beta", EURO) == 0);
  }

  @Test
  @ExpectedToFail(value = "partition-keeps-locks", withExceptions = AssertionError.class)
  void noLockOutlastsItsDeadline() {
    tradeUnheardBy("cust2", "bank2");

    assertThat(net.locked("beta", EURO)).isZero();
  }

  @Test
  @ExpectedToFail(value = "probing-trades", withExceptions = AssertionError.class)
  void aCounterpartySeesTheSameWhateverTheSplit() {
    assertThat(purchaseOf80WhenTheDeskHas(50)).isEqualTo(purchaseOf80WhenTheDeskHas(90));
  }

  @Test
  @ExpectedToFail(value = "side-channels", withExceptions = AssertionError.class)
  void aNearlyFullLedgerTakesTwoTradesWhateverTheirSplit() {
    assertThat(isTakenAmong(100)).isEqualTo(isTakenAmong(1));
  }

  /** The trade settles, and these parents of the buyer cannot tell it so. */
  private void tradeUnheardBy(String... parents) {
    net.fund("alpha", SHARE, 40);
    net.fund("beta", EURO, 1_000);
    net.hold(
        hop -> hop.message() instanceof Message.Settled && List.of(parents).contains(hop.from()));
    net.buy("beta", net.sell("alpha", 40, 1_000));
    net.pass(120_000);
  }

  private static Status purchaseOf80WhenTheDeskHas(long ofAHundred) {
    TestNetwork net = TestNetwork.standard();
    net.fund("alpha", SHARE, 100);
    net.fund("beta", EURO, 1);
    AccountPath other = new AccountPath("other");
    net.apply("alpha", new Command.Open(other));
    net.instruct(
        "alpha", new Order.Move(MAIN, other, new Leg(SHARE, new Amount(100 - ofAHundred))));
    Handle purchase = net.buy("beta", net.sell("alpha", 80, 1));
    net.pass(120_000);
    return purchase.status();
  }

  private static boolean isTakenAmong(int accounts) {
    Limits usual = Limits.DEFAULT;
    TestNetwork net =
        new TestNetwork(
            new Limits(
                1_000,
                5,
                1_000,
                usual.keepMillis(),
                9,
                9,
                9,
                9,
                usual.postingsMillis(),
                usual.pageBytes(),
                0));
    List<Allocation> shares =
        IntStream.range(0, accounts)
            .mapToObj(n -> new Allocation(new AccountPath("a" + n), new Amount(100 / accounts)))
            .toList();
    shares.forEach(share -> net.apply("M", new Command.Open(share.account())));
    Order receipt =
        new Order.Settle(
            Side.RECEIVE, new Split(SHARE, shares), null, net.in(60_000), Scope.NETWORK, 0, null);
    net.instruct("M", receipt);
    return net.submit("M", receipt) instanceof Result.Accepted;
  }
}
