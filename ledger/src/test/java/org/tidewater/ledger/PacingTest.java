package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.SETTLED;

import java.util.BitSet;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.admission.Pacer;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Until;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;

/** What a ledger does about lag. {@link OverloadTest} has what that comes to under load. */
class PacingTest {
  private final TestNetwork net = TestNetwork.standard();

  @BeforeEach
  void fund() {
    for (String party : List.of("alpha", "beta", "fund1")) {
      net.fund(party, SHARE, 100_000);
      net.fund(party, EURO, 100_000);
      taken(party, 64);
      net.run();
    }
    net.pass(3_000);
  }

  @AfterEach
  void everythingEnds() {
    net.release();
    net.pass(61_000);
    net.assertAtRest("cust2");
  }

  @Test
  void aShortQueuePacesNobody() {
    lagAlpha(370);

    assertThat(begun("alpha", 5_000)).isEqualTo(5_000);
  }

  @Test
  void locksThatPileUpBehindACounterpartyPaceNobody() {
    Stream.generate(() -> net.buy("beta", net.instruct("alpha", sale(60_000))))
        .limit(3_000)
        .forEach(_ -> {});
    net.hold(hop -> hop.to().equals("cust2") && hop.message() instanceof Message.Locked);
    net.pass(2_000);

    assertThat(net.locked("alpha", SHARE)).isEqualTo(3_000);
    assertThat(taken("alpha", 3_000)).isEqualTo(3_000);
  }

  @Test
  void aLongQueuePacesThoseBehindItAndThenWearsOff() {
    lagAlpha(600);
    net.restoreTwin("alpha");

    assertThat(begun("alpha", 200)).isOne();
    assertThat(taken("alpha", 1_000)).isBetween(32L, 400L);
    assertThat(taken("beta", 1_000)).isEqualTo(1_000);
    net.restoreTwin("alpha");
    net.release();
    for (int step = 0; step < 30; step++) {
      net.pass(100);
      assertThat(taken("alpha", 1)).isEqualTo(1);
    }
    assertThat(begun("alpha", 1_000)).isEqualTo(1_000);
  }

  @Test
  void aQueueBetweenTheRootsIsHeardAtTheBottomOfTheTree() {
    net.hold(hop -> hop.from().equals("M") && hop.to().equals("C"));
    trade(64);
    net.pass(900);
    trade(64);
    trade(64);
    trade(64);
    net.pass(1);
    net.restoreTwin("M");

    assertThat(begun("fund1", 1_000)).isLessThan(200);
  }

  @Test
  void aParentThatIsAlwaysFarAwayPacesNobody() {
    net.pass(300_000);
    for (int round = 0; round < 3; round++) {
      lagAlpha(240);
      net.release();
    }
    lagAlpha(600);

    assertThat(taken("alpha", 2_000)).isEqualTo(2_000);
  }

  @Test
  void aPacedLedgerStillTakesBuyersAndInternalTrades() {
    lagAlpha(600);
    taken("alpha", 1_000);

    Handle buyer = net.buy("alpha", net.sell("beta", 1, 1));
    Handle seller = net.sell("alpha", 1, 1, Scope.internal(0));
    net.instruct("fund1", TestNetwork.answer(seller.ticket(), Scope.internal(1), 0));
    net.release();

    assertThat(List.of(buyer.status(), seller.status())).containsOnly(SETTLED);
  }

  @Test
  void aSaleThatWouldExpireOnItsWayIsPutOffOnlyWhileTheQueueLasts() {
    lagAlpha(600);
    assertThat(net.submit("alpha", sale(15_000))).isInstanceOf(Result.Accepted.class);
    assertThat(net.submit("alpha", sale(10_000))).isInstanceOf(Result.Refused.class);

    net.release();
    net.pass(500);
    Handle buyer = net.buy("beta", net.instruct("alpha", sale(10_000)));
    net.run();

    assertThat(buyer.status()).isEqualTo(SETTLED);
  }

  @Test
  void oneThatHasNoSecondForItsNotesIsPutOffOnlyAfterAQueue() {
    Cards.add(net, "alpha", Cards.of("beta", 1, "BETAGB2L"));
    PartyNames byNotes = new PartyNames(null, new PartyName("beta"), ByName.PLAIN);
    assertThat(net.submit("alpha", sale(7_749).named(byNotes))).isInstanceOf(Result.Accepted.class);
    lagAlpha(600);
    net.release();
    net.pass(6_000);

    Reference hurried = new Reference("hurried");
    assertThat(net.apply("alpha", request(hurried, sale(7_749).named(byNotes))))
        .isEqualTo(new Result.Refused(Refusal.OVERLOADED, Field.NONE));
    assertThat(net.apply("alpha", request(hurried, sale(7_750).named(byNotes))))
        .isInstanceOf(Result.Accepted.class);
  }

  @Test
  void theLagOfOneFailoverIsNoReasonToPutOffASaleWithNoId() {
    Cards.add(net, "alpha", Cards.of("beta", 1, "BETAGB2L"));
    PartyNames byNotes = new PartyNames(null, new PartyName("beta"), ByName.PLAIN);
    lagAlpha(300);

    assertThat(net.submit("alpha", sale(10_000).named(byNotes)))
        .isInstanceOf(Result.Accepted.class);
  }

  @Test
  void anOutageThatHasJustEndedIsNoReasonToPutOffAnUrgentSale() {
    endAnOutageOfAlpha();

    Handle buyer = net.buy("beta", net.instruct("alpha", sale(10_000)));
    net.run();

    assertThat(buyer.status()).isEqualTo(SETTLED);
  }

  /** An idle log stands still, so the last lag that its books heard of stays fresh there. */
  @Test
  void norDoesTheScreenGoByALagThatTheLogWouldHaveForgotten() {
    endAnOutageOfAlpha();
    net.apply("alpha", request(new Reference("first"), sale(60_000)));
    List<Command.Instruct> urgent = List.of(request(new Reference("urgent"), sale(11_000)));

    assertThat(
            net.ledgers
                .get("alpha")
                .wouldPutOff(urgent, net.nowMillis + 1_000, Pacer.Ahead.NOTHING))
        .isEqualTo(new BitSet());
  }

  @Test
  void norByHowLongTheTradesThatWaitedOutAnOutageTook() {
    net.hold(hop -> hop.to().equals("alpha") && hop.message() instanceof Message.Settled);
    for (int left = 20; left > 0; left--) {
      net.buy("alpha", net.instruct("beta", sale(60_000)));
    }
    net.run();
    endAnOutageOfAlpha(hop -> hop.to().equals("alpha"));
    List<Command.Instruct> urgent = List.of(request(new Reference("urgent"), sale(11_000)));

    BitSet foreseen =
        net.ledgers.get("alpha").wouldPutOff(urgent, net.nowMillis + 1_000, Pacer.Ahead.NOTHING);
    net.pass(1_000);

    assertThat(net.apply("alpha", urgent.getFirst())).isInstanceOf(Result.Accepted.class);
    assertThat(foreseen).isEqualTo(new BitSet());
  }

  @Test
  void theScreenPutsOffWhatTheLedgerWouldButNeverARepeat() {
    Handle earlier = net.sell("alpha", 1, 1);
    lagAlpha(600);
    List<Command.Instruct> batch =
        Stream.concat(
                IntStream.range(0, 1_000)
                    .mapToObj(i -> request(new Reference("s" + i), sale(60_000))),
                Stream.of(request(earlier.first.reference(), earlier.first.order())))
            .toList();

    List<Integer> foreseen =
        net.ledgers.get("alpha").wouldPutOff(batch, net.nowMillis, Pacer.Ahead.NOTHING).stream()
            .boxed()
            .toList();

    assertThat(foreseen)
        .isNotEmpty()
        .isEqualTo(
            IntStream.range(0, batch.size())
                .filter(place -> net.apply("alpha", batch.get(place)) instanceof Result.Refused)
                .boxed()
                .toList())
        .doesNotContain(1_000);
  }

  @Test
  void theScreenCountsSalesOnTheirWayToTheLogButNeverPutsOffARepeat() {
    Handle earlier = net.sell("alpha", 1, 1);
    lagAlpha(600);
    List<Command.Instruct> batch =
        List.of(
            request(new Reference("new"), sale(60_000)),
            request(earlier.first.reference(), earlier.first.order()));
    Ledger alpha = net.ledgers.get("alpha");

    assertThat(alpha.wouldPutOff(batch, net.nowMillis, new Pacer.Ahead(300, 0)).stream()).isEmpty();
    assertThat(alpha.wouldPutOff(batch, net.nowMillis, new Pacer.Ahead(600, 0)).stream())
        .containsExactly(0);
  }

  @Test
  void aBusyHostPutsOffTheHighestRanksBeforeItMustGiveUpWholeBatches() {
    Cards.add(net, "alpha", Cards.of("beta", 1, "BETAGB2L"));
    List<Command.Instruct> batch =
        IntStream.range(0, 100)
            .mapToObj(n -> new ByName(new CommonId("t" + n), 0, 0, 0))
            .map(id ->
                request(
                    new Reference(id.commonId().value()),
                    sale(600_000).named(new PartyNames(null, new PartyName("beta"), id))))
            .toList();
    LongFunction<List<Integer>> putOffAt =
        millis ->
            net
                .ledgers
                .get("alpha")
                .wouldPutOff(batch, net.nowMillis, new Pacer.Ahead(0, millis))
                .stream()
                .boxed()
                .toList();

    assertThat(putOffAt.apply(800)).isEmpty();
    assertThat(putOffAt.apply(1_100)).hasSizeBetween(20, 40).isSubsetOf(putOffAt.apply(1_500));
    assertThat(putOffAt.apply(1_900)).hasSize(100);
  }

  @Test
  void theScreenPassesASaleWhoseDayIsOverSinceItWaitsForTheNext() {
    BusinessCalendar usual = BusinessCalendar.ALWAYS_OPEN;
    BusinessCalendar.Hours past = new BusinessCalendar.Hours(0, 60, 60, 60);
    net.apply(
        "M",
        new Command.Publish(
            new BusinessCalendar("UTC", usual.offsets(), usual.weekdays(), List.of(), past),
            Revision.ANY));
    net.pass(1_000);
    lagAlpha(600);
    SettlementDate today = SettlementDate.ofDay(net.nowMillis / SettlementDate.DAY_MILLIS);
    Order.Settle undated =
        sale(2 * SettlementDate.DAY_MILLIS)
            .named(new PartyNames(null, new PartyName("beta"), new ByName(null, 0, 0, 0)));
    List<Command.Instruct> batch =
        List.of(
            request(new Reference("undated"), undated),
            request(
                new Reference("dated"),
                undated.deferred(today, false).ending(new Until.CutOff(today))));
    Pacer.Ahead endless = new Pacer.Ahead(1_000_000_000, 0);

    assertThat(net.ledgers.get("alpha").wouldPutOff(batch, net.nowMillis, endless).stream())
        .containsExactly(0);
  }

  @Test
  void aSaleThatHasExpiredIsToldSoAndNotToTryAgain() {
    lagAlpha(600);
    taken("alpha", 1_000);
    List<Command.Instruct> late = List.of(request(new Reference("late"), sale(1_000)));

    assertThat(net.ledgers.get("alpha").wouldPutOff(late, net.nowMillis, Pacer.Ahead.NOTHING))
        .isEqualTo(new BitSet());
  }

  @Test
  void aQueueLeavesRoomForWhatTheUsualFlowWouldSettleInTimeAndEachSaleThatEndsForOneMore() {
    for (int left = 100; left > 0; left--) {
      net.buy("beta", net.sell("alpha", 1, 1));
    }
    net.run();
    net.pass(30_000);
    lagAlpha(600);
    Handle first = net.sell("alpha", 1, 1);

    assertThat(taken("alpha", 3_000)).as("26 s of 100 a second").isBetween(2_600L, 2_700L);
    net.restoreTwin("alpha");
    first.cancel();
    assertThat(taken("alpha", 1_000)).isEqualTo(1);
  }

  @Test
  void salesWhoseBuyersStayAwayGiveUpTheirRoom() {
    lagAlpha(600);
    assertThat(begun("alpha", 2)).isOne();

    net.pass(8_000);

    assertThat(begun("alpha", 200)).isGreaterThanOrEqualTo(30);
  }

  @Test
  void butNoFasterThanTwiceInNineSeconds() {
    lagAlpha(600);
    int before = net.health("alpha").expects();
    for (int second = 0; second < 8; second++) {
      taken("alpha", 200);
      net.pass(1_000);
    }
    taken("alpha", 200);

    assertThat(net.health("alpha").expects() - before).isBetween(33, 2 * 32);
  }

  @Test
  void aSaleThatIsDatedOrHeldIsNeverPutOff() {
    lagAlpha(600);
    taken("alpha", 1_000);

    assertThat(
            List.of(
                net.submit("alpha", sale(60_000).deferred(0, true)),
                net.submit("alpha", sale(60_000).deferred(net.nowMillis + 1_000, false))))
        .allMatch(Result.Accepted.class::isInstance);
  }

  @Test
  void aMassReleaseStartsInTurnAndLetsANewTradePass() {
    int before = net.health("alpha").expects();
    List<Handle> held =
        Stream.generate(() -> net.instruct("alpha", sale(60_000).deferred(0, true)))
            .limit(1_000)
            .toList();
    for (Handle one : held) {
      net.apply(
          "alpha",
          new Control.Hold(
              CLIENT, one.first.reference(), false, one.now().standing().holdRevision()));
    }
    held.getLast().cancel();
    Handle bystander = net.buy("beta", net.sell("alpha", 1, 1));
    net.run();
    net.restoreTwin("alpha");

    assertThat(bystander.status()).isEqualTo(SETTLED);
    assertThat(net.health("alpha").expects() - before).isBetween(1, 100);
    net.pass(1_000);
    assertThat(net.health("alpha").expects() - before).isEqualTo(999);
  }

  @Test
  void aCrowdThatGivesWayStillKeepsWhatItsDeadlineNeedsOpen() {
    long dateMillis = net.nowMillis + 1_000;
    Stream.generate(() -> net.instruct("alpha", sale(20_000).deferred(dateMillis, false)))
        .limit(4_000)
        .forEach(_ -> {});
    lagAlpha(600);
    int before = net.health("alpha").expects();

    net.pass(600);

    assertThat(net.health("alpha").expects() - before).isBetween(200, 300);
  }

  @Test
  void aLittleLagDoesNotPutACrowdBehindItsDeadline() {
    long dateMillis = net.nowMillis + 100;
    Stream.generate(() -> net.instruct("alpha", sale(20_000).deferred(dateMillis, false)))
        .limit(4_000)
        .forEach(_ -> {});
    int before = net.health("alpha").expects();

    net.hold(hop -> hop.from().equals("alpha") && hop.to().equals("bank1"));
    net.pass(170);
    int early = net.health("alpha").expects() - before;
    net.pass(100);

    assertThat(net.health("alpha").expects() - before - early).isGreaterThan(20);
  }

  @Test
  void buyersBehindAStallSettleSoonAfterIt() {
    net.bids = true;
    lagAlpha(3_500);
    List<Handle> buyers =
        Stream.generate(() -> net.buy("alpha", net.sell("beta", 1, 1))).limit(100).toList();

    net.release();
    net.pass(2_000);

    assertThat(buyers).allMatch(buyer -> buyer.status() == SETTLED);
  }

  @Test
  void buyersWhoseSellersAreAwayDoNotKeepTheLineWaiting() {
    settlesSoonBehindAbsentees(600);
  }

  @Test
  @ExpectedToFail(value = "overload-waits-longer", withExceptions = AssertionError.class)
  void norDoAThousand() {
    settlesSoonBehindAbsentees(1_000);
  }

  @Test
  void aBuyerThatAThousandHaveCrowdedOutIsTakenAtItsFirstRetry() {
    net.bids = true;
    lagAlpha(600);
    offerToBuyFromAbsentSellers(1_000);
    Handle seller = net.sell("beta", 1, 1);
    net.release();
    net.pass(1_000);

    Handle last = net.buy("alpha", seller);
    net.pass(4_000);

    assertThat(last.status()).isEqualTo(SETTLED);
  }

  private void settlesSoonBehindAbsentees(int absentees) {
    net.bids = true;
    lagAlpha(600);
    buyFromAbsentSellers(absentees);
    Handle last = net.buy("alpha", net.sell("beta", 1, 1));
    assertThat(net.locked("alpha", EURO)).isOne();
    net.restoreTwin("alpha");
    net.release();

    net.pass(5_000);

    assertThat(last.status()).isEqualTo(SETTLED);
  }

  @Test
  void norAfterALongStall() {
    net.bids = true;
    lagAlpha(600);
    offerToBuyFromAbsentSellers(1_000);
    net.pass(9_000);
    net.release();
    net.pass(3_000);

    Handle next = net.buy("alpha", net.sell("beta", 1, 1));
    net.run();

    assertThat(next.status()).isEqualTo(SETTLED);
  }

  @Test
  void norWhileTheLagLasts() {
    assertThat(bidsRefundedInALastingLag(5_000)).isEqualTo(692);
  }

  @Test
  @ExpectedToFail(value = "overload-waits-longer", withExceptions = AssertionError.class)
  void andThenForOnlyASecondAndAHalf() {
    assertThat(bidsRefundedInALastingLag(1_500)).isEqualTo(692);
  }

  private long bidsRefundedInALastingLag(long millis) {
    net.bids = true;
    net.apply("M", new Command.LinkState(new LedgerName("C"), true));
    for (int level = 0; level < 3; level++) {
      buyFromAbsentSellers(64);
      net.pass(200);
    }
    buyFromAbsentSellers(500);
    assertThat(net.locked("alpha", EURO)).isLessThan(500);

    net.pass(millis);

    long refunded = net.health("C").refundedLocks();
    net.apply("M", new Command.LinkState(new LedgerName("C"), false));
    return refunded;
  }

  /** Those whose turns would come too late are refused. */
  private void offerToBuyFromAbsentSellers(int purchases) {
    long taken =
        Stream.generate(() -> net.instruct("beta", sale(60_000).deferred(0, true)).ticket())
            .limit(purchases)
            .map(ticket -> net.submit("alpha", TestNetwork.answer(ticket, Scope.NETWORK, 0)))
            .filter(Result.Accepted.class::isInstance)
            .count();
    assertThat(taken).isGreaterThan(600);
  }

  private void buyFromAbsentSellers(int purchases) {
    for (int left = purchases; left > 0; left--) {
      net.buy("alpha", net.instruct("beta", sale(60_000).deferred(0, true)));
    }
  }

  /** A PING would move the link of a drained ledger, and so outdate its backup. */
  @Test
  void aLagThatIsLongPastSendsNoPing() {
    net.hold(hop -> hop.from().equals("alpha"));
    taken("alpha", 65);
    net.forge("bank1", "alpha", new Message.Pong(600));
    net.run();
    net.release();
    net.pass(10_000);
    net.hops.clear();

    net.apply("alpha", new Command.Open(new AccountPath("later")));
    net.run();

    assertThat(net.hops).noneMatch(hop -> hop.from().equals("alpha"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChildIsToldOfABusyRouteOnlyFromTheFourthLevel(boolean isPromised) {
    if (isPromised) {
      net.ledgers.keySet().forEach(name -> net.apply(name, new Command.Levelling.Promise()));
      net.run();
    }
    net.hold(hop -> hop.from().equals("bank1") && hop.to().equals("C"));
    taken("alpha", 300);
    net.run();
    net.forge("C", "bank1", new Message.Pong(0));
    net.run();
    net.hops.clear();

    taken("alpha", 64);
    net.run();

    assertThat(net.hops)
        .filteredOn(hop -> hop.to().equals("alpha") && hop.message() instanceof Message.Pong)
        .isNotEmpty()
        .allMatch(hop -> ((Message.Pong) hop.message()).isBusy() == isPromised);
  }

  @Test
  void anUrgentInstructionGoesAheadOfACrowdThatHasTime() {
    long dateMillis = net.nowMillis + 1_000;
    Stream.generate(() -> net.instruct("alpha", sale(60_000).deferred(dateMillis, false)))
        .limit(3_000)
        .forEach(_ -> {});
    Handle urgent =
        net.buy("beta", net.instruct("alpha", sale(12_000).deferred(dateMillis + 100, false)));

    net.pass(1_200);

    assertThat(urgent.status()).isEqualTo(SETTLED);
    assertThat(net.health("alpha").expects()).isLessThan(1_000);
  }

  @Test
  void aRetryDoesNotWaitBehindTheOpeningOfADate() {
    net.bids = true;
    long dateMillis = net.nowMillis + 200;
    Stream.generate(() -> net.instruct("beta", sale(60_000).deferred(dateMillis, false)))
        .limit(30_000)
        .forEach(_ -> {});
    Handle seller = net.instruct("alpha", sale(60_000).deferred(dateMillis + 100, false));
    Handle buyer = net.buy("beta", seller);

    net.pass(350);

    assertThat(buyer.status()).isEqualTo(SETTLED);
  }

  @Test
  void aBidWaitsForASellerWhoseLinkIsQueueing() {
    net.bids = true;
    lagAlpha(600);
    taken("alpha", 1);
    net.release();
    trade(64);
    net.run();
    net.restoreTwin("C");
    net.hold(hop -> hop.from().equals("alpha"));
    Handle buyer = net.buy("beta", net.sell("alpha", 1, 1));
    net.pass(1_000);
    net.release();

    assertThat(buyer.status()).isEqualTo(SETTLED);
    assertThat(net.health("C").refundedLocks()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"200, 0", "300, 1"})
  void aSellersLockWaitsOnlyAMarginForItsBuyerWhateverTheQueue(long lateMillis, long refunds) {
    net.bids = true;
    net.forge("cust2", "M", new Message.Ping(300));
    Handle seller = net.sell("alpha", 1, 1);
    net.run();
    net.hold(hop -> hop.from().equals("beta") && hop.to().equals("cust2"));
    Handle buyer = net.buy("beta", seller);
    net.run();
    net.restoreTwin("M");
    net.pass(lateMillis);
    net.release();
    net.pass(1_000);

    assertThat(buyer.status()).isEqualTo(SETTLED);
    assertThat(net.health("M").refundedLocks()).isEqualTo(refunds);
  }

  @Test
  void aChildThatLiesAboutItsQueueHoldsABidForAQuarterOfItsTimeAtMost() {
    net.bids = true;
    net.forge("bank1", "C", new Message.Ping(Integer.MAX_VALUE));
    net.run();
    Handle seller = net.instruct("alpha", sale(10_750).deferred(0, true));
    net.buy("beta", seller);

    net.pass(1_200);
    assertThat(net.locked("beta", EURO)).isEqualTo(1);
    net.pass(100);
    assertThat(net.locked("beta", EURO)).isZero();
  }

  @Test
  void aChildCannotReportLagToItsParent() {
    net.forge("beta", "cust2", new Message.Pong(60_000));
    net.run();

    assertThat(net.health("cust2").alarms()).containsOnlyKeys(Alarm.NEIGHBOUR_MISBEHAVED);
    assertThat(taken("beta", 1_000)).isEqualTo(1_000);
  }

  @Test
  void oneThatLapsesAloneIsRetriedAtOnceHoweverManyAreUnmatched() {
    IntStream.range(0, 2_400).forEach(_ -> net.expect("alpha", SHARE, 1));
    Handle buyer = pileUp(1).getFirst();
    net.pass(10_500);
    net.release();
    net.pass(1_000);

    assertThat(buyer.status()).isEqualTo(SETTLED);
  }

  @Test
  void attemptsThatLapseTogetherAreNotRetriedTogether() {
    List<Handle> buyers = pileUp(500);
    net.pass(10_500);
    net.release();
    net.pass(1_000);

    assertThat(buyers).filteredOn(buyer -> buyer.status() == SETTLED).hasSizeBetween(200, 300);
    net.pass(2_000);
    assertThat(buyers).allMatch(buyer -> buyer.status() == SETTLED);
  }

  /** Alpha's bank takes nothing from it for so long. */
  private void lagAlpha(long millis) {
    net.hold(hop -> hop.from().equals("alpha") && hop.to().equals("bank1"));
    taken("alpha", 64);
    net.pass(millis);
    net.apply("alpha", new Command.Tick());
  }

  private void endAnOutageOfAlpha() {
    endAnOutageOfAlpha(hop -> hop.from().equals("alpha") && hop.to().equals("bank1"));
  }

  /** Nothing follows its PING, so the last lag that it hears of is the whole outage. */
  private void endAnOutageOfAlpha(Predicate<TestNetwork.Hop> cutOff) {
    net.hold(cutOff);
    Link link = net.ledgers.get("alpha").links().get(new LedgerName("bank1"));
    do {
      taken("alpha", 1);
    } while (!(link.after(link.sent() - 1, 1).getFirst() instanceof Message.Ping));
    net.pass(5_000);
    net.release();
  }

  private void trade(int trades) {
    for (int left = trades; left > 0; left--) {
      net.buy("fund1", net.sell("beta", 1, 1));
    }
    net.run();
  }

  /** Alpha sells this many lots, and its locks go nowhere. Returns the buyers. */
  private List<Handle> pileUp(int trades) {
    net.hold(hop -> hop.from().equals("alpha") && hop.message() instanceof Message.Lock);
    List<Handle> buyers =
        Stream.generate(() -> net.buy("beta", net.instruct("alpha", sale(60_000))))
            .limit(trades)
            .toList();
    net.run();
    return buyers;
  }

  /** How many of so many sales send their EXPECTs at once. */
  private int begun(String ledger, int sales) {
    net.apply(ledger, new Command.Tick());
    int before = net.health(ledger).expects();
    taken(ledger, sales);
    return net.health(ledger).expects() - before;
  }

  private long taken(String ledger, int sales) {
    return IntStream.range(0, sales)
        .filter(_ -> net.submit(ledger, sale(60_000)) instanceof Result.Accepted)
        .count();
  }

  private Order.Settle sale(long termMillis) {
    return new Order.Settle(
        Side.DELIVER, split(SHARE, 1), split(EURO, 1), net.in(termMillis), Scope.NETWORK, 0, null);
  }

  private Command.Instruct request(Reference reference, Order order) {
    return new Command.Instruct(CLIENT, reference, order, net.drawSecret());
  }
}
