package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.TestNetwork.Hop;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Terms;

/** A trade in four trips, and rules 13 to 16. "alpha" sells to "beta"; "gamma" meddles. */
class BidTest {
  private static final long WAIT_MILLIS = Ladder.DEFAULT.bidWaitMillis();
  private static final Tag FORGED = new Tag(7);

  private final TestNetwork net = TestNetwork.standard();
  private Handle seller;
  private Handle buyer;

  @BeforeEach
  void fund() {
    net.bids = true;
    net.fund("alpha", SHARE, 100);
    net.fund("beta", EURO, 5_000);
    net.fund("gamma", EURO, 5_000);
    net.fund("gamma", SHARE, 100);
    net.hops.clear();
  }

  private void sell() {
    seller = net.sell("alpha", 40, 1_000);
    net.run();
  }

  private void buy() {
    buyer = net.buy("beta", seller);
    net.run();
  }

  private List<String> transcript() {
    return net.work().stream().map(Hop::toString).toList();
  }

  private <M extends Message> M first(Class<M> type) {
    return net.hops.stream()
        .map(Hop::message)
        .filter(type::isInstance)
        .map(type::cast)
        .findFirst()
        .orElseThrow();
  }

  private Terms terms(Leg leg) {
    return new Terms(Kind.TRADE, Scope.NETWORK, leg, seller.ticket().deadline());
  }

  private void forgeBid(Attempt attempt) {
    net.forge("gamma", "bank1", new Message.Lock(attempt, terms(seller.ticket().cash()), FORGED));
    net.run();
  }

  private void assertTradeSettles() {
    net.ledgers.keySet().forEach(net::restoreTwin);
    net.release();
    net.pass(WAIT_MILLIS + 100);
    assertThat(List.of(seller.status(), buyer.status())).containsOnly(Status.SETTLED);
    assertThat(List.of(net.balance("alpha", EURO), net.balance("beta", SHARE)))
        .containsExactly(1_000L, 40L);
    net.assertAtRest("gamma");
  }

  @Test
  void aTradeTakesFourTrips() {
    sell();
    buy();
    assertThat(transcript())
        .containsExactlyInAnyOrder(
            "alpha>bank1 Expect", "bank1>C Expect",
            "beta>bank2 Lock", "bank2>C Lock",
            "beta>cust2 Expect", "cust2>M Expect",
            "C>bank1 Locked", "bank1>alpha Locked",
            "alpha>cust1 Lock", "cust1>M Lock",
            "alpha>bank1 Claim", "bank1>C Claim",
            "M>cust2 Locked", "cust2>beta Locked",
            "M>C Matched", "C>M Decided",
            "C>bank1 Settled", "bank1>alpha Settled",
            "C>bank2 Settled", "bank2>beta Settled",
            "M>cust1 Settled", "cust1>alpha Settled",
            "M>cust2 Settled", "cust2>beta Settled");
    assertTradeSettles();
  }

  @Test
  void aBidWaitsForASellerThatHasFurtherToCome() {
    net.hold(hop -> hop.from().equals("alpha"));
    sell();
    buy();
    net.pass(WAIT_MILLIS - 1);
    assertTradeSettles();
    assertThat(transcript()).doesNotContain("C>bank2 Refunded", "C>bank1 Ready");
  }

  @Test
  void aSellerThatIsAwayCostsTheBuyerOneWaitAndThenNothingIsLocked() {
    net.hold(hop -> hop.from().equals("alpha"));
    sell();
    buy();
    assertRefundedAfterTheWait();
    net.pass(20_000);
    assertThat(net.locked("beta", EURO)).isZero();
    assertTradeSettles();
    assertThat(transcript()).contains("C>bank1 Ready");
  }

  @Test
  void aSellerThatIsShortLooksLikeOneThatIsAway() {
    sell();
    Handle receiver = net.expect("gamma", SHARE, 90);
    net.run();
    net.buy("alpha", receiver);
    net.run();
    buy();
    assertThat(transcript()).contains("bank1>C Decline", "bank1>alpha Refunded");
    net.restoreTwin("C");
    assertRefundedAfterTheWait();
    net.assertEverythingEnds();
  }

  private void assertRefundedAfterTheWait() {
    net.pass(WAIT_MILLIS - 1);
    assertThat(net.locked("beta", EURO)).isEqualTo(1_000);
    net.pass(1);
    assertThat(net.locked("beta", EURO)).isZero();
  }

  @Test
  void aClaimWaitsForMatched() {
    net.hold(hop -> hop.message() instanceof Message.Matched);
    sell();
    buy();
    assertThat(transcript()).contains("bank1>C Claim").doesNotContain("C>M Decided");
    assertTradeSettles();
  }

  @Test
  void matchedWaitsForTheClaim() {
    net.hold(hop -> hop.message() instanceof Message.Claim);
    sell();
    buy();
    assertThat(transcript()).contains("M>C Matched").doesNotContain("C>M Decided");
    assertTradeSettles();
  }

  @Test
  void aMatchedThatComesAfterTheCutoffPaysNothing() {
    net.hold(hop -> hop.message() instanceof Message.Matched);
    sell();
    buy();
    net.pass(10_000);
    assertThat(List.of(net.locked("beta", EURO), net.balance("alpha", EURO))).containsOnly(0L);
    assertTradeSettles();
  }

  @Test
  void sharesThatGoToAnotherAreNotPaidForByTheBidder() {
    sell();
    Terms shares = terms(seller.ticket().securities());
    net.forge("gamma", "cust1", new Message.Expect(seller.ticket().hash(), shares, FORGED));
    net.run();
    buy();
    assertThat(transcript()).contains("M>C Matched", "bank1>C Claim").doesNotContain("C>M Decided");
    net.pass(10_200);
    assertThat(net.balance("gamma", SHARE)).isEqualTo(100);
    assertTradeSettles();
  }

  @Test
  void sharesLockedUnderAnotherCutoffDoNotPayTheBid() {
    net.hold(hop -> hop.from().equals("alpha") && hop.to().equals("cust1"));
    sell();
    buy();
    Attempt other = new Attempt(seller.ticket().hash(), new Cutoff(net.nowMillis + 5_000));
    net.forge("gamma", "cust1", new Message.Lock(other, terms(seller.ticket().securities())));
    net.run();
    assertThat(transcript()).contains("M>C Matched").doesNotContain("C>M Decided");
    assertTradeSettles();
  }

  @Test
  void aRetryHasNoTag() {
    net.hold(hop -> hop.from().equals("alpha"));
    sell();
    buy();
    net.pass(WAIT_MILLIS);
    net.hops.clear();
    assertTradeSettles();
    assertThat(first(Message.Expect.class).tag()).isEqualTo(Tag.NONE);
    assertThat(first(Message.Matched.class).tag()).isEqualTo(Tag.NONE);
  }

  @Test
  void aBidCannotTakeAnExpectThatReadyHasBound() {
    net.bids = false;
    net.hold(hop -> hop.from().equals("alpha") && hop.message() instanceof Message.Lock);
    sell();
    buy();
    Attempt bound = first(Message.Ready.class).attempt();
    forgeBid(bound);
    forgeBid(new Attempt(bound.hash(), new Cutoff(bound.cutoff().epochMillis() - 1)));
    assertThat(transcript()).doesNotContain("C>bank1 Locked");
    assertTradeSettles();
  }

  @Test
  void aBidCannotTakeAUsedCutoffOrOneBeyondTheLadder() {
    net.hold(hop -> hop.from().equals("alpha"));
    sell();
    Attempt used = new Attempt(seller.ticket().hash(), new Cutoff(net.nowMillis + 5_000));
    forgeBid(used);
    net.pass(WAIT_MILLIS);
    net.release();
    forgeBid(used);
    forgeBid(new Attempt(used.hash(), new Cutoff(net.nowMillis + 10_001)));
    assertThat(transcript()).doesNotContain("C>bank1 Locked");
    buy();
    assertTradeSettles();
  }

  @Test
  void aBidOnOtherTermsFindsNoSellerWhicheverComesFirst() {
    net.hold(hop -> hop.from().equals("alpha"));
    sell();
    for (int round = 1; round <= 2; round++) {
      Attempt attempt = new Attempt(seller.ticket().hash(), new Cutoff(net.nowMillis + 5_000));
      net.forge(
          "gamma", "bank1", new Message.Lock(attempt, terms(new Leg(EURO, new Amount(1))), FORGED));
      net.run();
      net.release();
      net.pass(WAIT_MILLIS);
    }
    assertThat(transcript()).doesNotContain("C>bank1 Locked");
    buy();
    assertTradeSettles();
  }

  @Test
  void aBuyerThatPaysBeforeLockedComesStaysLockedAndSaysNothing() {
    net.hold(hop -> hop.to().equals("beta") && hop.from().equals("cust2"));
    sell();
    buy();
    buyer.cancel();
    long paidMillis = net.nowMillis;
    net.pass(61_000);
    assertThat(net.balance("beta", EURO)).isEqualTo(4_000);
    assertThat(buyer.status()).isEqualTo(Status.LOCKED);
    assertThat(buyer.now().dueMillis()).isEqualTo(paidMillis + 1_000);
    assertTradeSettles();
    assertThat(transcript()).doesNotContain("beta>cust2 Withdraw", "beta>cust2 Decline");
  }

  @Test
  void aSellerWhoseSharesFindNoBuyerDeclinesAfterItsClaim() {
    net.hold(hop -> hop.from().equals("beta") && hop.to().equals("cust2"));
    sell();
    buy();
    net.pass(Ladder.DEFAULT.hopMillis() - 1);
    assertThat(transcript()).doesNotContain("bank1>C Decline");
    assertThat(net.locked("beta", EURO)).isEqualTo(1_000);
    net.pass(1);
    assertThat(net.locked("beta", EURO)).isZero();
    assertThat(transcript()).containsSubsequence("bank1>C Claim", "bank1>C Decline");
    assertThat(buyer.status()).isEqualTo(Status.PENDING);
    assertTradeSettles();
  }

  @Test
  void sharesThatOvertakeTheirBuyersExpectSettleAtTheFirstAttempt() {
    net.hold(hop -> hop.from().equals("beta") && hop.to().equals("cust2"));
    sell();
    buy();
    net.pass(Ladder.DEFAULT.hopMillis() - 1);

    assertTradeSettles();
    assertThat(transcript()).noneMatch(hop -> hop.endsWith("Decline") || hop.endsWith("Ready"));
  }

  @Test
  void datedPurchasesThatWaitTheirTurnMakeNoBids() {
    long dateMillis = net.nowMillis + 1_000;
    List<Handle> buyers = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      Order.Settle purchase =
          TestNetwork.answer(net.sell("alpha", 1, 1).ticket(), Scope.NETWORK, 0);
      buyers.add(net.instruct("beta", purchase.deferred(dateMillis, false)));
    }
    net.pass(5_000);
    assertThat(buyers).allMatch(one -> one.status() == Status.SETTLED);
    assertThat(transcript()).contains("M>C Matched", "C>bank1 Ready");
  }

  @Test
  void theCutoffDoesNotSayWhenInASecondTheBidWasMade() {
    net.pass(345);
    sell();
    buy();
    assertThat(first(Message.Lock.class).attempt().cutoff().epochMillis())
        .isEqualTo(net.nowMillis / 1_000 * 1_000 + 10_000);
  }
}
