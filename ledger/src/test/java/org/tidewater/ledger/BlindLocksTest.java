package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.SETTLED;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;

/** Locks for absent counterparties overlap, and one that needs the whole account still settles. */
class BlindLocksTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final TestNetwork net = TestNetwork.standard();

  @Test
  void aTinyPriorityDoesNotTakeALargePaymentsTurnAmongBids() {
    SmallBids bids = new SmallBids(net);
    bids.pass(1_000);
    Split all = split(EURO, SmallBids.BALANCE);
    Handle receiver = net.instruct("beta", Orders.receipt(all, net.in(60_000)));
    net.run();
    Handle large = net.instruct("alpha", Orders.payment(all, receiver, 0));
    for (int round = 0; round < 5; round++) {
      Order.Settle receipt = Orders.receipt(split(EURO, 1), net.in(HOUR_MILLIS));
      Handle absent = net.instruct("beta", receipt.deferred(0, true));
      net.instruct("alpha", Orders.payment(split(EURO, 1), absent, 1));
      bids.pass(10_000);
    }

    assertThat(large.status()).isEqualTo(SETTLED);
  }

  @Test
  void aPaymentWhoseReceiverIsVeryLateGetsItsTryAmongBidsOfItsOwnPriority() {
    assertThat(veryLatePaymentAmongBidsOf(1, HOUR_MILLIS).status()).isEqualTo(SETTLED);
  }

  @Test
  void andAmongBidsOfAHigherOne() {
    assertThat(veryLatePaymentAmongBidsOf(2, HOUR_MILLIS).status()).isEqualTo(SETTLED);
  }

  @Test
  void andAmongLowerBidsThatAreAboutToExpire() {
    assertThat(veryLatePaymentAmongBidsOf(0, 13_000).status()).isEqualTo(SETTLED);
  }

  private Handle veryLatePaymentAmongBidsOf(int priority, long termMillis) {
    SmallBids bids = new SmallBids(net);
    Order.Settle receipt = Orders.receipt(split(EURO, SmallBids.BALANCE), net.in(70_000));
    Handle late = net.instruct("beta", receipt.deferred(net.nowMillis + 30_000, false));
    Handle payment = net.instruct("alpha", Orders.payment(split(EURO, SmallBids.BALANCE), late, 1));
    bids.pass(70_000, priority, termMillis);
    return payment;
  }

  @Test
  void aPurchaseSettlesAmongFortyAbsentPaymentsOnASlowRoute() {
    assertThat(NaiveAllocator.breachesOf(new Contest(10_376).play())).isEmpty();
  }

  /** Set {@code dins} to the last seed for a longer search. */
  static Stream<Din> dins() {
    return LongStream.rangeClosed(1, Long.getLong("dins", 40)).mapToObj(Din::drawn);
  }

  @ParameterizedTest
  @MethodSource("dins")
  void oneThatNeedsTheWholeAccountSettlesAmongTinyAbsentees(Din din) {
    assertThat(din.play()).isEqualTo(SETTLED);
  }

  @Test
  void aHigherPaymentThatOutranItsReceiverDoesNotMakeWay() {
    assertThat(NaiveAllocator.breachesOf(new Contest(1_149).play())).isEmpty();
  }

  @Test
  void aPurchaseOfTheWholeAccountSettlesAmongEverNewPaymentsThatOutrankIt() {
    Din din = new Din(Din.Large.PURCHASE, 0, Din.Tiny.PAYMENTS, 1, 13_000, false, false, 1_224);

    assertThat(din.play()).isEqualTo(SETTLED);
  }

  @Test
  void aPaymentNearItsDeadlineKeepsItsFundsAsLongAsAnyOther() {
    assertThat(NaiveAllocator.breachesOf(new Contest(21_107).play())).isEmpty();
  }

  @Test
  void aPaymentThatOutrunsItsReceiverKeepsItsRankAmongAbsentees() {
    assertThat(NaiveAllocator.breachesOf(new Contest(2_556).play())).isEmpty();
  }

  @Test
  void hurriedPaymentsThatMeetAStallDoNotTakeTurnsWithinOneCommand() {
    assertThat(NaiveAllocator.breachesOf(new Contest(2_527).play())).isEmpty();
  }

  @Test
  void absentSellersAreAskedTogetherAndNotBidForInTurn() {
    assertThat(NaiveAllocator.breachesOf(new Contest(6_300).play())).isEmpty();
  }

  @Test
  void anAbsentPayersRetryLeavesTheEndOfAPauseClear() {
    assertThat(NaiveAllocator.breachesOf(new Contest(5_498).play())).isEmpty();
  }

  @Test
  void oneThatIsShortStopsNoBid() {
    SmallBids bids = new SmallBids(net);
    Split tooMuch = split(EURO, SmallBids.BALANCE + 1);
    Handle receiver = net.instruct("beta", Orders.receipt(tooMuch, net.in(HOUR_MILLIS)));
    net.instruct("alpha", Orders.payment(tooMuch, receiver, 0));

    for (int round = 0; round < 200; round++) {
      bids.pass(125);
      assertThat(net.health("alpha").locks()).isPositive();
    }
  }
}
