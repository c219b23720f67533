package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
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
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;

/** Each shows one of the README's known issues. Its name is that of its file in the journal. */
class KnownIssuesTest {
  private static final LedgerName GAMMA = new LedgerName("gamma");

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
  @ExpectedToFail(value = "backup-cannot-resume", withExceptions = AssertionError.class)
  void aBackupFromBeforeTheLastTradeServes() {
    net.apply("beta", new Command.Restored());
    net.apply("beta", new Command.Compared(new LedgerName("cust2"), 1, 1));
    net.apply("beta", new Command.Compared(new LedgerName("bank2"), 1, 1));

    assertThat(net.ledgers.get("beta").recovery().isServing()).isTrue();
  }

  @Test
  @ExpectedToFail(value = "gone-child-blocks-restore", withExceptions = AssertionError.class)
  void aRestoredLedgerCanDoWithoutAChildThatHadOpenWork() {
    net.expect("gamma", SHARE, 1);
    net.run();
    net.apply("cust1", new Command.Restored());

    assertThat(net.ledgers.get("cust1").recovery().whyNotExcusable(GAMMA)).isNull();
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

  @Test
  @ExpectedToFail(value = "uncounted-memory", withExceptions = AssertionError.class)
  void theAttemptsThatARootRemembersCountAsMemory() {
    net.fund("alpha", SHARE, 500);
    net.fund("beta", EURO, 500);
    IntStream.range(0, 500).forEach(_ -> net.buy("beta", net.sell("alpha", 1, 1)));
    net.pass(500);
    net.acknowledgeAll();
    long remembering = net.ledgers.get("C").usedBytes();

    net.pass(30_000);
    net.acknowledgeAll();

    assertThat(remembering - net.ledgers.get("C").usedBytes()).isGreaterThan(500 * 32);
  }

  @Test
  @ExpectedToFail(value = "internal-trades-ping-parents", withExceptions = AssertionError.class)
  void tradesBetweenTwoFundsSendNothingAboveTheirInstitution() {
    net.fund("fund1", SHARE, 200);
    net.fund("fund2", EURO, 200);
    net.pass(3_000);
    net.hops.clear();

    for (int left = 200; left > 0; left--) {
      Handle sale = net.sell("fund1", 1, 1, Scope.internal(1));
      net.instruct("fund2", TestNetwork.answer(sale.ticket(), Scope.internal(1), 0));
      net.pass(20);
    }

    assertThat(
            net.hops.stream().filter(hop -> List.of("cust1", "bank1").contains(hop.to())).count())
        .isZero();
  }

  @Test
  @ExpectedToFail(value = "outage-stops-the-other-tree", withExceptions = AssertionError.class)
  void datedTransfersOfSharesSettleWhileTheCashRootIsDown() {
    net.fund("alpha", SHARE, 200);
    net.hold(hop -> hop.from().equals("C") || hop.to().equals("C"));
    List<Handle> ready = new ArrayList<>();
    for (int n = 0; n < 200; n++) {
      Split one = TestNetwork.split(SHARE, 1);
      Handle receiver =
          net.instruct("beta", Orders.receipt(one, net.in(43_000)).deferred(0, n % 5 == 0));
      Handle payer =
          net.instruct(
              "alpha", Orders.payment(one, receiver, 0).deferred(net.nowMillis + 3_000, false));
      if (n % 5 != 0) {
        ready.add(payer);
      }
    }

    net.pass(50_000);

    assertThat(ready.stream().filter(payer -> payer.status() != Status.SETTLED).count()).isZero();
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
