package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;

/** Honest parties, from steps 1 to 9 to every way that an attempt can be late. */
class TradeTest {
  private final TestNetwork net = TestNetwork.standard();

  @BeforeEach
  void fund() {
    net.fund("alpha", SHARE, 100);
    net.fund("beta", EURO, 5_000);
    net.hops.clear();
  }

  @AfterEach
  void everythingEnds() {
    net.assertEverythingEnds();
  }

  @Test
  void aTradeFollowsTheNineSteps() {
    Handle seller = net.sell("alpha", 40, 1_000);
    Handle buyer = net.buy("beta", seller);
    net.run();

    assertThat(net.work().stream().map(Object::toString))
        .containsSubsequence(
            "alpha>bank1 Expect",
            "beta>cust2 Expect",
            "cust2>M Expect",
            "M>C Wanted",
            "C>bank1 Ready",
            "bank1>alpha Ready",
            "alpha>cust1 Lock",
            "cust1>M Lock",
            "M>cust2 Locked",
            "cust2>beta Locked",
            "beta>bank2 Lock",
            "bank2>C Lock",
            "C>bank1 Locked",
            "bank1>alpha Locked",
            "alpha>bank1 Claim",
            "bank1>C Claim",
            "C>M Decided",
            "M>cust2 Settled",
            "cust2>beta Settled")
        .hasSize(28);
    assertThat(List.of(seller.status(), buyer.status())).containsOnly(Status.SETTLED);
    assertThat(
            List.of(
                net.balance("alpha", SHARE),
                net.balance("alpha", EURO),
                net.balance("beta", SHARE),
                net.balance("beta", EURO)))
        .containsExactly(60L, 1_000L, 40L, 4_000L);
  }

  @Test
  void oneCustodianAndOneBankMayHoldBothSides() {
    net.fund("gamma", EURO, 700);
    Handle buyer = net.buy("gamma", net.sell("alpha", 100, 700));
    net.run();
    assertThat(buyer.status()).isEqualTo(Status.SETTLED);
    assertThat(net.balance("gamma", SHARE)).isEqualTo(100);
  }

  @Test
  void anAbsentBuyerLocksNothingAndExpiresWellBeforeTheDeadline() {
    Handle absent = net.sell("alpha", 100, 1_000);
    net.pass(1_000);
    assertThat(net.locked("alpha", SHARE)).isZero();

    Handle resold = net.buy("beta", net.sell("alpha", 100, 900));
    net.run();
    assertThat(resold.status()).isEqualTo(Status.SETTLED);
    net.pass(53_000);
    assertThat(absent.status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void aShortBuyerWaitsUnlockedAndSettlesOnItsCredit() {
    Handle seller = net.sell("alpha", 10, 6_000);
    Handle buyer = net.buy("beta", seller);
    net.pass(5_000);
    assertThat(List.of(seller.status(), buyer.status()))
        .containsExactly(Status.PENDING, Status.SHORT);

    net.fund("beta", EURO, 1_000);
    assertThat(List.of(seller.status(), buyer.status())).containsOnly(Status.SETTLED);
  }

  @Test
  void aDeclinedAttemptIsRetriedInMilliseconds() {
    Handle first = net.buy("beta", net.sell("alpha", 10, 4_000));
    Handle second = net.buy("beta", net.sell("alpha", 10, 4_000));
    net.run();
    assertThat(List.of(first.status(), second.status()))
        .containsExactly(Status.SETTLED, Status.SHORT);
    assertThat(net.locked("alpha", SHARE)).isZero();

    net.fund("beta", EURO, 3_000);
    net.pass(10);
    assertThat(second.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void aLateClaimRefundsBothLegsAndTheNextAttemptSettles() {
    net.hold(hop -> hop.message() instanceof Message.Claim && hop.to().equals("C"));
    Handle buyer = net.buy("beta", net.sell("alpha", 40, 1_000));
    net.pass(9_000);
    assertThat(List.of(net.locked("alpha", SHARE), net.locked("beta", EURO)))
        .containsExactly(40L, 1_000L);
    net.pass(1_500);
    assertThat(List.of(net.locked("alpha", SHARE), net.locked("beta", EURO))).containsOnly(0L);

    net.release();
    assertThat(buyer.status()).isEqualTo(Status.SETTLED);
    assertThat(net.balance("beta", SHARE)).isEqualTo(40);
  }

  @Test
  void aDepositoryThatIsCutOffKeepsTheLockAndBooksTheSameOutcome() {
    net.hold(hop -> hop.message() instanceof Message.Decided);
    Handle seller = net.sell("alpha", 40, 1_000);
    Handle buyer = net.buy("beta", seller);
    net.pass(120_000);
    assertThat(buyer.now().isOverdue(net.nowMillis)).isTrue();
    assertThat(net.health("M").overdueLocks()).isEqualTo(2);
    assertThat(net.ledgers.get("M").syncTarget(Tree.SECURITIES, null))
        .isEqualTo(new LedgerName("C"));

    net.release();
    assertThat(List.of(seller.status(), buyer.status())).containsOnly(Status.SETTLED);
  }

  @Test
  void theDepositoryLocksNothingWhileTheWatermarkIsStale() {
    net.hold(hop -> hop.message() instanceof Message.Watermark);
    net.pass(3_000);
    net.buy("beta", net.sell("alpha", 40, 1_000));
    net.pass(1_000);
    assertThat(net.hops)
        .anyMatch(hop -> hop.toString().equals("M>cust1 Refunded"))
        .noneMatch(hop -> hop.message() instanceof Message.Locked);
  }

  @Test
  void aFundedTradeTenSecondsBeforeItsDeadlineSettles() {
    Handle seller = sellDueInTenSeconds();
    net.buy("beta", seller);
    net.run();
    assertThat(seller.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void aCancelEndsAnUnlockedTradeAtOnceAndFreesTheTicket() {
    Handle seller = net.sell("alpha", 40, 1_000);
    Handle mistake = net.buy("beta", seller);
    mistake.cancel();
    assertThat(mistake.status()).isEqualTo(Status.CANCELLED);

    Handle corrected = net.buy("beta", seller);
    net.pass(100);
    assertThat(corrected.status()).isEqualTo(Status.SETTLED);
    assertThat(net.balance("beta", SHARE)).isEqualTo(40);
  }

  @Test
  void aCancelDoesNotUndoALiveAttempt() {
    net.hold(hop -> hop.message() instanceof Message.Claim);
    Handle buyer = net.buy("beta", net.sell("alpha", 40, 1_000));
    net.run();
    buyer.cancel();
    assertThat(buyer.status()).isEqualTo(Status.LOCKED);
    net.release();
    assertThat(buyer.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void aTransfersPayerRetriesUntilTheReceiverIsThere() {
    net.hold(hop -> hop.message() instanceof Message.Expect);
    Handle payer = net.buy("alpha", net.expect("beta", SHARE, 30));
    net.pass(2_000);
    assertThat(payer.status()).isEqualTo(Status.PENDING);
    net.release();
    net.pass(1_100);
    assertThat(net.balance("beta", SHARE)).isEqualTo(30);
  }

  @Test
  void aTradeInsideAnInstitutionNeverReachesItsCustodianOrBank() {
    net.fund("fund2", EURO, 500);
    net.fund("fund1", SHARE, 5);
    net.hops.clear();
    net.hold(hop -> hop.message() instanceof Message.Claim);
    Handle betweenFunds =
        net.instruct(
            "fund2",
            TestNetwork.answer(
                net.sell("fund1", 5, 200, Scope.internal(1)).ticket(), Scope.internal(1), 0));
    Handle withOwner =
        net.instruct(
            "fund2",
            TestNetwork.answer(
                net.sell("alpha", 7, 300, Scope.internal(0)).ticket(), Scope.internal(1), 0));
    net.run();
    assertThat(net.ledgers.get("fund2").syncTarget(Tree.CASH, null))
        .isEqualTo(new LedgerName("alpha"));
    assertThat(net.ledgers.get("alpha").syncTarget(Tree.CASH, null)).isNull();

    net.release();
    assertThat(List.of(betweenFunds.status(), withOwner.status())).containsOnly(Status.SETTLED);
    assertThat(net.balance("fund2", SHARE)).isEqualTo(12);
    assertThat(net.hops)
        .allMatch(hop -> hop.from().startsWith("fund") || hop.to().startsWith("fund"));
  }

  @Test
  void theAnswerToATradeThatSettlesAtOnceIsWhatALookUpGives() {
    net.fund("alpha", EURO, 300);
    Ticket ticket = net.sell("alpha", 7, 300, Scope.internal(0)).ticket();
    Handle buyer = net.instruct("alpha", TestNetwork.answer(ticket, Scope.internal(0), 0));

    assertThat(buyer.first.status()).isEqualTo(Status.SETTLED);
    assertThat(buyer.first).isEqualTo(buyer.now());
  }

  @Test
  void aFundsReadDuringAnInternalTradeSendsNoSyncOutsideEvenIfItsOwnerIsBusy() {
    Ledger owner = net.ledgers.get("alpha");
    net.fund("fund1", SHARE, 5);
    net.sell("alpha", 1, 1);
    net.sell("fund1", 5, 200, Scope.internal(1));
    net.run();
    assertThat(owner.syncTarget(Tree.CASH, null)).isEqualTo(new LedgerName("bank1"));
    assertThat(owner.syncTarget(Tree.CASH, new LedgerName("fund1"))).isNull();

    net.sell("fund1", 5, 200);
    net.run();
    assertThat(owner.syncTarget(Tree.CASH, new LedgerName("fund1")))
        .isEqualTo(new LedgerName("bank1"));
  }

  @Test
  void retriesNearTheDeadlineNeverShareACutOff() {
    net.hold(hop -> hop.message() instanceof Message.Watermark);
    net.pass(3_000);
    net.buy("beta", sellDueInTenSeconds());
    net.pass(1_000);
    assertThat(net.hops.stream().filter(hop -> hop.toString().equals("C>bank1 Ready")))
        .hasSizeGreaterThan(3)
        .doesNotHaveDuplicates();
  }

  @Test
  void aBlockIsOneTradeOutside() {
    AccountPath desk = new AccountPath("fund/desk/a");
    net.apply("beta", new Command.Open(desk));
    Ticket ticket = net.sell("alpha", 40, 1_000).ticket();
    Split shares =
        new Split(
            SHARE,
            List.of(
                new Allocation(desk, new Amount(15)),
                new Allocation(TestNetwork.MAIN, new Amount(25))));
    net.instruct(
        "beta",
        new Order.Settle(
            Side.RECEIVE,
            shares,
            TestNetwork.split(EURO, 1_000),
            ticket.deadline(),
            Scope.NETWORK,
            0,
            ticket));
    net.run();
    assertThat(net.work()).hasSize(28);
    assertThat(net.holding("beta", desk, SHARE).balance().units()).isEqualTo(15);
    assertThat(net.holding("beta", new AccountPath("fund"), SHARE).balance().units()).isEqualTo(40);
  }

  private Handle sellDueInTenSeconds() {
    return net.instruct(
        "alpha",
        new Order.Settle(
            Side.DELIVER,
            TestNetwork.split(SHARE, 1),
            TestNetwork.split(EURO, 1),
            net.in(10_000),
            Scope.NETWORK,
            0,
            null));
  }
}
