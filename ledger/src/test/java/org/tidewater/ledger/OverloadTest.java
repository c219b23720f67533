package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.EnumSource.Mode.EXCLUDE;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.LoadModel.Bottleneck;
import org.tidewater.ledger.LoadModel.Trade;

/** What pacing is for, on a network with a capacity, in virtual time. */
class OverloadTest {
  private static final int CAPACITY = 2_000;

  private static final List<Bottleneck> SHARED =
      List.of(Bottleneck.CASH_ROOT, Bottleneck.ALL_PROCESSORS, Bottleneck.LONG_TURNS);

  private static LoadModel model(Bottleneck bottleneck) {
    return new LoadModel(6, bottleneck, CAPACITY, 15);
  }

  @Test
  void aSpikeThatSlowCommitsCanStillCarryIsNotPaced() {
    LoadModel model = new LoadModel(6, Bottleneck.CASH_ROOT, 20_000, 35);
    model.offer(12_000, 1_000);
    model.offer(24_000, 1_000);
    model.offer(0, 1_500);

    assertThat(model.putOffs()).isZero();
    assertThat(model.p99(_ -> true)).isBetween(500L, 1_000L);
  }

  @ParameterizedTest
  @EnumSource(
      mode = EXCLUDE,
      names = {"BUYERS_BANK", "BUYERS_CUSTODIAN"})
  void threeTimesTheCapacitySettlesAtCapacity(Bottleneck bottleneck) {
    LoadModel model = model(bottleneck);
    model.offer(3 * CAPACITY, 16_000);

    assertThat(model.settledASecond(6_000, 16_000)).isGreaterThan(CAPACITY * 9 / 10);
    assertThat(model.net.health("C").attempts().lapsed()).isZero();
    assertThat(model.slowestClaimMillis(10_000)).isLessThan(2_500);
    if (bottleneck != Bottleneck.LONG_TURNS) {
      assertThat(share(model, "i5")).isGreaterThan(share(model, "i0"));
    }
    assertThat(share(model, "i3", "i4", "i5")).isGreaterThan(share(model, "i0"));
    for (String light : List.of("i1", "i2", "i3", "i4", "i5")) {
      assertThat(share(model, light)).isGreaterThan(0.8 * share(model, "i0"));
    }
    assertThat(model.net.health("C").expects()).as("three seconds' work").isLessThan(3 * CAPACITY);
    assertThat(model.openInstructions())
        .as("both sides of eight seconds' work, with those that wait in line")
        .isLessThan(16 * CAPACITY);
  }

  @Test
  void andFavoursTheLightestSellerWhereTurnsAreLong() {
    LoadModel model = model(Bottleneck.LONG_TURNS);
    model.offer(3 * CAPACITY, 16_000);

    assertThat(share(model, "i5")).isGreaterThan(share(model, "i0"));
  }

  @Test
  @ExpectedToFail(value = "overload-waits-longer", withExceptions = AssertionError.class)
  void andKeepsOnlyThreeSecondsOfWorkOpen() {
    for (Bottleneck bottleneck : SHARED) {
      LoadModel model = model(bottleneck);
      model.offer(3 * CAPACITY, 16_000);

      assertThat(model.openInstructions()).isLessThan(6 * CAPACITY);
    }
  }

  @ParameterizedTest
  @EnumSource(
      mode = EXCLUDE,
      names = {"BUYERS_BANK", "BUYERS_CUSTODIAN"})
  void aFloodIsNoticedWithinTwoSeconds(Bottleneck bottleneck) {
    LoadModel model = model(bottleneck);
    model.offer(3 * CAPACITY, 1_900);

    assertThat(model.putOffs()).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void theBacklogOfAFailoverIsNotAFlood(Bottleneck bottleneck) {
    LoadModel model = model(bottleneck);
    model.offer(CAPACITY / 2, 2_000);
    model.stall("C", CAPACITY / 2, 1_000);
    model.offer(CAPACITY / 2, 3_000);
    model.offer(0, 1_000);

    assertThat(model.putOffs()).isZero();
    assertThat(model.trades).allMatch(Trade::isSettled);
  }

  @Test
  void aStallIsSoonForgottenAndLosesNoTrade() {
    LoadModel model = model(Bottleneck.ALL_PROCESSORS);
    model.offer(CAPACITY / 2, 2_000);
    model.stall("cust0", CAPACITY / 2, 3_000);
    long endMillis = model.now();
    model.offer(CAPACITY / 2, 12_000);
    model.offer(0, 1_000);

    assertThat(model.putOffs()).isZero();
    assertThat(model.lastSlowMillis()).isLessThan(endMillis + 5_000);
    assertThat(model.trades).allMatch(Trade::isSettled);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aDateOpensNearCapacityAndOtherTradesStayQuick(int pairs) {
    LoadModel model = model(Bottleneck.ALL_PROCESSORS);
    List<Trade> dated = model.openDate(8 * CAPACITY, pairs, CAPACITY / 50, 10_000);

    assertThat(model.trades).allMatch(Trade::isSettled);
    assertThat(dated).allMatch(trade -> trade.waitMillis() <= 10_000);
    assertThat(model.p99(trade -> trade.sale.date().encodedMillis() == 0)).isLessThan(1_000);
  }

  @Test
  void aDateWhoseSidesCameInUnrelatedOrdersSettlesSteadilyFromItsFirstSecond() {
    LoadModel model = model(Bottleneck.ALL_PROCESSORS);
    model.shufflesBuyers = true;
    long dateMillis = model.addDateAmongAll(5 * CAPACITY);
    model.offer(0, 4_000);

    for (long from = dateMillis; from < dateMillis + 4_000; from += 1_000) {
      assertThat(model.settledASecond(from, from + 1_000)).isGreaterThan(CAPACITY * 2 / 3);
    }
  }

  /** The backlog of a stall of s seconds at load L takes s L / (1 - L) to drain. */
  @ParameterizedTest
  @EnumSource(mode = EXCLUDE, names = "BUYERS_CUSTODIAN")
  void aStallNearCapacityRefusesNothingAndIsOverWhenItsBacklogIs(Bottleneck bottleneck) {
    int rate = CAPACITY * 85 / 100;
    LoadModel model = model(bottleneck);
    model.restsTogether = true;
    model.offer(rate, 2_300);
    model.stallAll(rate, 2_000);
    long endMillis = model.now();
    model.offer(rate, 12_000);
    model.offer(0, 1_000);

    assertThat(model.putOffs()).isZero();
    assertThat(model.lastSlowMillis()).isLessThan(endMillis + 2_000 * 85 / 15);
    assertThat(model.trades).allMatch(Trade::isSettled);
  }

  /** The bids that the stall held up all fail there, so it takes longer. */
  @Test
  void aStallNearTheCapacityOfABuyersCustodianLosesNoTrade() {
    int rate = CAPACITY * 85 / 100;
    LoadModel model = model(Bottleneck.BUYERS_CUSTODIAN);
    model.offer(rate, 2_300);
    model.stallAll(rate, 2_000);
    model.offer(rate, 12_000);
    model.offer(0, 10_000);

    assertThat(model.putOffs()).isZero();
    assertThat(count(model, trade -> !trade.isSettled())).isZero();
  }

  /** None of them sends enough for the usual PING. */
  @Test
  void aDateAmongManyLightLedgersLeavesOtherTradesQuick() {
    LoadModel model = new LoadModel(120, Bottleneck.ALL_PROCESSORS, CAPACITY, 15);
    model.openDate(4 * CAPACITY, 60, CAPACITY / 50, 5_000);

    assertThat(model.trades).allMatch(Trade::isSettled);
    assertThat(model.p99(trade -> trade.sale.date().encodedMillis() == 0)).isLessThan(1_000);
  }

  @Test
  void aDateOpensInTimeOnANetworkThatOthersOverload() {
    LoadModel model = model(Bottleneck.ALL_PROCESSORS);
    List<Trade> dated = model.addDate(2 * CAPACITY, 1, 4_000);
    model.offer(2 * CAPACITY, 19_000);

    assertThat(dated.stream().filter(Trade::isSettled).count()).isEqualTo(dated.size());
  }

  /** Its trades are offered at twice what its bank can carry, and their seller sees no queue. */
  @Test
  void aBuyerBehindASlowBankGoesOnSettling() {
    LoadModel model = new LoadModel(2, Bottleneck.BUYERS_BANK, CAPACITY / 4, 15);
    model.offerTo("i1", CAPACITY / 2, 40_000);

    assertThat(model.settledASecond(25_000, 40_000)).isGreaterThan(CAPACITY / 4 * 9 / 10);
  }

  @Test
  void whatASlowBankCannotCarryIsRefusedAndNotLeftToExpire() {
    LoadModel model = new LoadModel(2, Bottleneck.BUYERS_BANK, CAPACITY / 4, 15);
    model.offerTo("i1", CAPACITY / 2, 40_000);
    model.offer(0, 30_000);

    assertThat(
            model.trades.stream().filter(trade -> trade.putOffs == 0 && !trade.isSettled()).count())
        .isZero();
  }

  /** Sellers cannot see such a flood, so it is the buyers' ledger that must hold it back. */
  @ParameterizedTest
  @CsvSource({"BUYERS_BANK, 3", "BUYERS_BANK, 6", "BUYERS_CUSTODIAN, 3", "BUYERS_CUSTODIAN, 6"})
  void aFloodOfABuyingBranchSettlesAtCapacityAndTellsNobodyLate(Bottleneck bottleneck, int times) {
    int capacity = CAPACITY / 4;
    LoadModel model = new LoadModel(2, bottleneck, capacity, 15);
    model.offer(times * capacity, 1_900);
    assertThat(model.net.health("i1").expects())
        .as("some wait their turn within two seconds")
        .isLessThan(model.net.health("i1").openInstructions());
    model.offer(times * capacity, 24_100);
    assertThat(model.net.health("i1").locks()).isLessThan(8 * capacity);
    model.offer(0, 21_000);

    assertThat(model.settledASecond(6_000, 26_000)).isGreaterThan(capacity * 9 / 10);
    assertThat(model.net.health("C").attempts().lapsed()).isZero();
    assertThat(count(model, trade -> trade.toldMillis > trade.dueMillis + 20_000)).isZero();
    assertThat(count(model, trade -> trade.isBought && !trade.isSettled())).isZero();
  }

  /** Those who wait for their sellers fill the window, and leave the route with no lag. */
  @ParameterizedTest
  @CsvSource({"BUYERS_BANK, 90", "BUYERS_CUSTODIAN, 60"})
  void soDoesOneInWhichMostSellersAreAway(Bottleneck bottleneck, int percent) {
    LoadModel model = new LoadModel(2, bottleneck, 200, 15);
    model.absentSellers = percent;
    model.offer(1_200, 26_000);
    model.offer(0, 21_000);

    assertThat(count(model, OverloadTest::wasToldLate)).isZero();
    assertThat(count(model, trade -> trade.isBought && !trade.sale.held() && !trade.isSettled()))
        .isLessThan(count(model, Trade::isSettled) / 100);
  }

  @ParameterizedTest
  @CsvSource({"BUYERS_BANK, 1200", "BUYERS_CUSTODIAN, 600", "BUYERS_CUSTODIAN, 1200"})
  void oneThatFollowsAFloodWithNoSellersTellsNobodyLate(Bottleneck bottleneck, int rate) {
    LoadModel model = new LoadModel(2, bottleneck, 200, 15);
    model.absentSellers = 100;
    model.offer(rate, 10_000);
    model.absentSellers = 0;
    model.offer(rate, 16_000);
    model.offer(0, 21_000);

    assertThat(count(model, OverloadTest::wasToldLate)).isZero();
    assertThat(count(model, Trade::isSettled)).isPositive();
  }

  @Test
  void purchasesThatHaveTimeWaitTheirTurnAndAreNotRefused() {
    LoadModel model = new LoadModel(2, Bottleneck.BUYERS_BANK, CAPACITY / 4, 15);
    model.termMillis = 120_000;
    model.offer(CAPACITY, 10_000);
    model.offer(0, 35_000);

    assertThat(model.putOffs()).isZero();
    assertThat(count(model, trade -> !trade.isSettled())).isZero();
  }

  /** As while a JVM compiles the paths that its first stall has taken. */
  @Test
  void aStallThatLeavesTheHostsAtHalfSpeedLosesNoTrade() {
    LoadModel model = new LoadModel(6, Bottleneck.ALL_PROCESSORS, 1_000, 15);
    model.restsTogether = true;
    model.offer(500, 4_000);
    model.stall("cust0", 500, 3_000);
    model.slowSpell(2, 500, 10_000);
    model.offer(500, 12_000);
    model.offer(0, 22_000);

    assertThat(count(model, trade -> !trade.isSettled())).isZero();
  }

  @Test
  void aSpellAtAThirdOfTheSpeedLosesNoTradeThatBothSidesHadEntered() {
    assertThat(count(afterASlowSpell(3), trade -> trade.isBought && !trade.isSettled())).isZero();
  }

  @Test
  void oneAtAFifthTellsNobodyLate() {
    assertThat(count(afterASlowSpell(5), OverloadTest::wasToldLate)).isZero();
  }

  @Test
  void norDoesItLoseATrade() {
    assertThat(count(afterASlowSpell(5), trade -> trade.isBought && !trade.isSettled())).isZero();
  }

  /**
   * Those that wait in line settle by READY, which costs an eighth more, and a quarter at the root.
   * With no id a trade is 75 inputs against 32, and a seller refuses many that a slow buyer takes.
   */
  @ParameterizedTest
  @CsvSource({
    "CASH_ROOT, true, 60",
    "ALL_PROCESSORS, true, 75",
    "LONG_TURNS, true, 75",
    "BUYERS_BANK, true, 90",
    "CASH_ROOT, false, 60",
    "ALL_PROCESSORS, false, 32",
    "LONG_TURNS, false, 32",
    "BUYERS_BANK, false, 50"
  })
  void threeTimesTheCapacityByNameLosesNoTradeThatBothSidesHadEntered(
      Bottleneck bottleneck, boolean hasIds, int percent) {
    LoadModel model = floodedByName(bottleneck, hasIds);
    model.offer(0, 21_000);

    assertThat(model.settledASecond(4_000, 20_000)).isGreaterThan(5L * percent);
    assertThat(count(model, OverloadTest::wasLost)).isZero();
    assertThat(count(model, OverloadTest::wasToldLate)).isZero();
  }

  @Test
  @ExpectedToFail(value = "overload-waits-longer", withExceptions = AssertionError.class)
  void andSettlesAtCapacity() {
    for (Bottleneck bottleneck : SHARED) {
      assertThat(floodedByName(bottleneck, true).settledASecond(4_000, 20_000))
          .isGreaterThan(5L * 90);
    }
  }

  private static LoadModel floodedByName(Bottleneck bottleneck, boolean hasIds) {
    LoadModel model = new LoadModel(6, bottleneck, 500, 15).byName(hasIds);
    model.restsTogether = true;
    model.offer(1_500, 20_000);
    return model;
  }

  /** Guesses that had waited gave way to notes, just before their counterparties' turns came. */
  @Test
  void aLongSpellAtAFifthAmongManyLedgersLosesNoTradeByName() {
    assertThat(count(afterALongSpellAtAFifth(false, true), OverloadTest::wasLost)).isZero();
  }

  /** A sale's guess is in vain if its buyer has given no id, and notes are slow here. */
  @Test
  void aLightNetworkThatKeepsStallingAfterACutStillMatchesEveryTrade() {
    assertThat(unsettledAfterStalls(20_000)).isZero();
  }

  @Test
  void evenWithDeadlinesFifteenSecondsAway() {
    assertThat(unsettledAfterStalls(15_000)).isZero();
  }

  @Test
  void soDoesOneWhoseAmountsDifferUnderOneId() {
    assertThat(unsettledAfterStalls(17_000, model -> model.buyersWhoRoundUp = 30)).isZero();
  }

  @Test
  void evenIfAllDoWithDeadlinesFifteenSecondsAway() {
    assertThat(unsettledAfterStalls(15_000, model -> model.buyersWhoRoundUp = 100)).isZero();
  }

  @Test
  @ExpectedToFail(value = "near-miss-expires-in-lag", withExceptions = AssertionError.class)
  void orFourteen() {
    assertThat(unsettledAfterStalls(14_000, model -> model.buyersWhoRoundUp = 100)).isZero();
  }

  /** Of about 320. */
  @Test
  void twoThirdsOfThoseSettleAllTheSame() {
    assertThat(unsettledAfterStalls(14_000, model -> model.buyersWhoRoundUp = 100)).isLessThan(108);
  }

  private static long unsettledAfterStalls(long termMillis) {
    return unsettledAfterStalls(termMillis, model -> model.buyersWithNoId = 30);
  }

  private static long unsettledAfterStalls(long termMillis, Consumer<LoadModel> flaw) {
    LoadModel model = new LoadModel(6, Bottleneck.ALL_PROCESSORS, CAPACITY, 80).byName(true);
    flaw.accept(model);
    model.termMillis = 30_000;
    model.offer(10, 3_000);
    model.stall("cust0", 10, 12_000);
    model.offer(10, 5_000);
    model.trades.clear();
    model.termMillis = termMillis;
    for (int stalls = 0; stalls < 15; stalls++) {
      model.stallAll(10, 600);
      model.offer(10, 1_500);
    }
    model.offer(0, 24_000);
    return count(model, trade -> !trade.isSettled());
  }

  /** Their syncs are slow too, but more open trades would only make them slower. */
  @Test
  void norDoesOneOfDisksThatAreShortOfBandwidth() {
    assertThat(count(afterALongSpellAtAFifth(true, true), OverloadTest::wasLost)).isZero();
  }

  /** With no ids the same load is an overload even before the spell. */
  @Test
  void withNoIdsEitherLosesUnderOneTradeInAThousand() {
    for (boolean ofTheDisks : List.of(false, true)) {
      LoadModel model = afterALongSpellAtAFifth(ofTheDisks, false);

      assertThat(count(model, OverloadTest::wasLost))
          .isLessThan(count(model, Trade::isSettled) / 1_000);
    }
  }

  @Test
  void norDoesEitherWithNoIds() {
    assertNoneWithNoIdIsLostInALongSpell(5);
  }

  @Test
  @ExpectedToFail(value = "flood-without-ids-expires", withExceptions = AssertionError.class)
  void norDoesOneAtATenth() {
    assertNoneWithNoIdIsLostInALongSpell(10);
  }

  private static void assertNoneWithNoIdIsLostInALongSpell(int parts) {
    for (boolean ofTheDisks : List.of(false, true)) {
      assertThat(count(afterALongSpell(parts, ofTheDisks, false), OverloadTest::wasLost)).isZero();
    }
  }

  private static LoadModel afterALongSpellAtAFifth(boolean ofTheDisks, boolean hasIds) {
    return afterALongSpell(5, ofTheDisks, hasIds);
  }

  private static LoadModel afterALongSpell(int parts, boolean ofTheDisks, boolean hasIds) {
    LoadModel model = new LoadModel(24, Bottleneck.LONG_TURNS, 1_000, 30).byName(hasIds);
    model.restsTogether = true;
    model.waitsForDisks = ofTheDisks;
    model.termMillis = 25_000;
    model.absentBuyers = 4;
    model.offer(700, 3_000);
    model.slowSpell(parts, 800, 20_000);
    model.offer(800, 8_000);
    model.offer(0, 24_000);
    return model;
  }

  @Test
  void norDoesAFloodOfTradesThatAllNeedNotes() {
    LoadModel model = new LoadModel(6, Bottleneck.ALL_PROCESSORS, 1_000, 15).byName(false);
    model.restsTogether = true;
    model.offer(1_300, 20_000);
    model.offer(0, 21_000);

    assertThat(count(model, OverloadTest::wasLost)).isZero();
    assertThat(count(model, OverloadTest::wasToldLate)).isZero();
  }

  /** No link lags here: the pair's channel is what cannot carry them. */
  @ParameterizedTest
  @ValueSource(ints = {15, 20, 30})
  void norDoesOneBetweenTwoDesks(int commitMillis) {
    LoadModel model =
        new LoadModel(2, Bottleneck.ALL_PROCESSORS, 20_000, commitMillis).byName(false);
    model.restsTogether = true;
    model.offerTo("i1", 3_300, 12_000);
    model.offer(0, 21_000);

    assertThat(count(model, OverloadTest::wasLost)).isZero();
    assertThat(model.settledASecond(2_000, 12_000)).isGreaterThan(12_000 / commitMillis);
  }

  @ParameterizedTest
  @CsvSource({"2, true", "3, true", "5, true", "2, false", "3, false", "5, false"})
  void norDoesASlowSpellByName(int parts, boolean hasIds) {
    LoadModel model = new LoadModel(6, Bottleneck.LONG_TURNS, 1_000, 15).byName(hasIds);

    assertThat(count(afterASlowSpell(model, parts), OverloadTest::wasLost)).isZero();
  }

  /** Slow disks look like a queue, but one that a smaller window does not shorten. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowCommitsLoseNoTradeAndDoNotShutTheWindow(boolean byName) {
    LoadModel model = new LoadModel(6, Bottleneck.ALL_PROCESSORS, CAPACITY, 15);
    afterSlowCommits(byName ? model.byName(true) : model, 20);

    assertThat(count(model, OverloadTest::wasLost)).isZero();
    assertThat(model.settledASecond(13_000, 23_000)).isGreaterThan(byName ? 150 : 300);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void syncsOfATenthOfASecondRefuseNothingAndLoseNothing(boolean byName) {
    LoadModel model = new LoadModel(6, Bottleneck.ALL_PROCESSORS, CAPACITY, 15);
    model.waitsForDisks = true;
    afterSlowCommits(byName ? model.byName(true) : model, 20);

    assertThat(model.putOffs()).isZero();
    assertThat(count(model, trade -> !trade.isSettled())).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoSlowerOnes(boolean ofTheDisks) {
    LoadModel model = new LoadModel(6, Bottleneck.ALL_PROCESSORS, CAPACITY, 15).byName(true);
    model.waitsForDisks = ofTheDisks;
    afterSlowCommits(model, 50);

    assertThat(count(model, OverloadTest::wasLost)).isZero();
  }

  /** Slow commits narrow a pair's channel, so here some are refused. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowCommitsLoseNoTradeWithNoId(boolean ofTheDisks) {
    assertThat(lostWithNoIds(ofTheDisks, 20)).isZero();
  }

  @Test
  @ExpectedToFail(value = "flood-without-ids-expires", withExceptions = AssertionError.class)
  void norDoSlowerOnesWithNoId() {
    assertThat(lostWithNoIds(true, 50)).isZero();
  }

  private static long lostWithNoIds(boolean ofTheDisks, int times) {
    LoadModel model = new LoadModel(6, Bottleneck.ALL_PROCESSORS, CAPACITY, 15).byName(false);
    model.waitsForDisks = ofTheDisks;
    afterSlowCommits(model, times);
    return count(model, OverloadTest::wasLost);
  }

  private static void afterSlowCommits(LoadModel model, int times) {
    model.restsTogether = true;
    model.termMillis = 25_000;
    model.offer(1_700, 3_000);
    model.slowCommits(times, 1_700, 20_000);
    model.offer(1_700, 5_000);
    model.offer(0, 26_000);
  }

  static boolean wasLost(Trade trade) {
    return trade.isSold && trade.isBought && !trade.isSettled();
  }

  private static LoadModel afterASlowSpell(int parts) {
    return afterASlowSpell(new LoadModel(6, Bottleneck.LONG_TURNS, 1_000, 15), parts);
  }

  private static LoadModel afterASlowSpell(LoadModel model, int parts) {
    model.restsTogether = true;
    model.offer(850, 4_000);
    model.slowSpell(parts, 850, 15_000);
    model.offer(850, 12_000);
    model.offer(0, 22_000);
    return model;
  }

  static boolean wasToldLate(Trade trade) {
    return trade.toldMillis != Long.MAX_VALUE && trade.toldMillis > trade.dueMillis + 20_000;
  }

  private static long count(LoadModel model, Predicate<Trade> which) {
    return model.trades.stream().filter(which).count();
  }

  private static double share(LoadModel model, String... sellers) {
    return model.trades.stream()
        .filter(trade -> List.of(sellers).contains(trade.seller))
        .mapToInt(trade -> trade.isSettled() ? 1 : 0)
        .average()
        .orElseThrow();
  }
}
