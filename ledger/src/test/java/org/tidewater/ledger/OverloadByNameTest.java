package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.LoadModel.Bottleneck;
import org.tidewater.ledger.LoadModel.Trade;
import org.tidewater.ledger.command.Allegement;

/**
 * The loads that {@link OverloadTest} sends only by ticket, with common ids and without. A trade
 * may be refused, but one that both sides have entered must settle.
 */
class OverloadByNameTest {
  @ParameterizedTest
  @CsvSource({
    "CASH_ROOT, true",
    "CASH_ROOT, false",
    "LONG_TURNS, true",
    "LONG_TURNS, false",
    "BUYERS_CUSTODIAN, true",
    "BUYERS_CUSTODIAN, false"
  })
  void aLastRetryAfterAStallIsNotTakenWithTooLittleTime(Bottleneck bottleneck, boolean hasIds) {
    LoadModel model = new LoadModel(6, bottleneck, 1_000, 15).byName(hasIds);
    model.restsTogether = true;
    model.offer(850, 2_300);
    model.stallAll(850, 2_000);
    model.offer(850, 12_000);

    assertNoneIsLostOrLate(model);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStallThatLeavesTheHostsAtHalfSpeed(boolean hasIds) {
    LoadModel model = new LoadModel(6, Bottleneck.ALL_PROCESSORS, 1_000, 15).byName(hasIds);
    model.restsTogether = true;
    model.offer(500, 4_000);
    model.stall("cust0", 500, 3_000);
    model.slowSpell(2, 500, 10_000);
    model.offer(500, 12_000);

    assertNoneIsLostOrLate(model);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFailoverOfTheCashRoot(boolean hasIds) {
    LoadModel model = new LoadModel(6, Bottleneck.ALL_PROCESSORS, 2_000, 15).byName(hasIds);
    model.offer(1_000, 2_000);
    model.stall("C", 1_000, 1_000);
    model.offer(1_000, 3_000);

    assertNoneIsLostOrLate(model);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesForALaterDayHoldUpNoTradeOfToday(boolean hasIds) {
    LoadModel model = new LoadModel(2, Bottleneck.ALL_PROCESSORS, 50_000, 60).byName(hasIds);
    model.buyersWhoRoundUp = hasIds ? 100 : 0;
    model.addDate(20_000, 1, 2 * 86_400_000).forEach(model.trades::remove);
    model.offerTo("i1", 4, 30_000);

    assertNoneIsLostOrLate(model);
    assertThat(model.trades).allMatch(Trade::isSettled);
  }

  /** Its guess lasts for over four seconds, and is reviewed each second. */
  @Test
  void aBuyerWithLittleTimeHintsOnlyOnce() {
    LoadModel model = new LoadModel(2, Bottleneck.ALL_PROCESSORS, 2_000, 15).byName(true);
    model.termMillis = 16_000;
    model.absentSellers = 100;
    model.offerTo("i1", 100, 15);
    model.offer(0, 1_800);
    long afterOneReview = model.notesHeard;
    model.offer(0, 2_400);

    assertThat(afterOneReview).isPositive();
    assertThat(model.notesHeard).isEqualTo(afterOneReview);
  }

  /** The outage was remembered as a queue for twice its length, and guesses stayed quiet. */
  @ParameterizedTest
  @ValueSource(ints = {9_000, 14_000, 19_000})
  void everySaleWithNoBuyerIsAllegedWithinFifteenSecondsOfAnOutage(int outageMillis) {
    LoadModel model = new LoadModel(2, Bottleneck.ALL_PROCESSORS, 2_000, 15).byName(true);
    model.termMillis = 32_000;
    model.offer(40, 3_000);
    model.stall("cust0", 40, outageMillis);
    long backMillis = model.net.nowMillis;
    model.absentBuyers = 30;
    Map<Long, Long> waits = new HashMap<>();
    for (int second = 0; second < 40; second++) {
      model.offer(second < 15 ? 40 : 0, 1_000);
      for (String buyer : List.of("i0", "i1")) {
        for (Allegement one : model.net.ledgers.get(buyer).allegements(0, 1_000)) {
          long soldMillis = one.terms().deadline().epochMillis() - model.termMillis;
          if (soldMillis >= backMillis) {
            waits.put(one.terms().commonId(), one.receivedMillis() - soldMillis);
          }
        }
      }
    }

    assertThat(Collections.max(waits.values())).isLessThan(15_000);
    assertThat(waits).hasSizeGreaterThanOrEqualTo(model.salesWithNoBuyer);
  }

  /** A lost site: elections, and then commits so slow that their lag is that of an overload. */
  @Test
  void slowCommitsAfterElectionsRefuseNothingThatCanStillBeCarried() {
    LoadModel model = loseASite(0);

    assertNoneIsLostOrLate(model);
    assertThat(model.trades).allMatch(Trade::isSettled);
  }

  @Test
  void andLoseNoTradeWhoseSidesComeFarApart() {
    assertNoneIsLostOrLate(loseASite(5));
  }

  private static LoadModel loseASite(int lateSides) {
    LoadModel model = new LoadModel(12, Bottleneck.ALL_PROCESSORS, 700, 40).byName(true);
    model.restsTogether = true;
    model.termMillis = 25_000;
    model.lateSides = lateSides;
    model.offer(500, 8_000);
    model.stallAll(500, 2_000);
    model.slowCommits(5, 500, 25_000);
    model.offer(500, 5_000);
    return model;
  }

  @Test
  void aColdStartAtEightTimesWhatItFirstCarries() {
    assertNoneIsLostOrLate(startCold(10));
  }

  @Test
  void andOneAtTwelveTimes() {
    assertNoneIsLostOrLate(startCold(15));
  }

  @Test
  @ExpectedToFail(value = "cold-start-expires", withExceptions = AssertionError.class)
  void andOneAtTwentyFourTimes() {
    assertNoneIsLostOrLate(startCold(30));
  }

  @Test
  @ExpectedToFail(value = "near-miss-expires-in-lag", withExceptions = AssertionError.class)
  void aFloodInWhichSomeAmountsDiffer() {
    LoadModel model = new LoadModel(6, Bottleneck.ALL_PROCESSORS, 500, 15).byName(true);
    model.restsTogether = true;
    model.buyersWhoRoundUp = 2;
    model.offer(1_500, 20_000);

    assertNoneIsLostOrLate(model);
  }

  /** Most of these ledgers settle too little to know that the network is overloaded. */
  @Test
  void aColdStartAmongManyLightLedgers() {
    LoadModel model = new LoadModel(100, Bottleneck.LONG_TURNS, 250, 60).byName(true);
    model.restsTogether = true;
    model.termMillis = 25_000;
    model.absentBuyers = 4;
    model.offer(2_000, 20_000);
    model.offer(0, 32_000);

    assertThat(model.trades.stream().filter(OverloadTest::wasLost)).isEmpty();
    assertThat(model.trades)
        .noneMatch(
            one -> one.toldMillis != Long.MAX_VALUE && one.toldMillis > one.dueMillis + 25_000);
    assertThat(model.settledASecond(0, 25_000)).isGreaterThan(250 / 2);
  }

  @Test
  void lightAndBusyLedgersRefuseMostlyTheSameTrades() {
    LoadModel model = new LoadModel(60, Bottleneck.LONG_TURNS, 1_000, 30).byName(true);
    model.restsTogether = true;
    model.offer(700, 5_000);
    model.offer(2_000, 25_000);

    assertNoneIsLostOrLate(model);
    long alone = model.trades.stream().filter(one -> one.isSold != one.isBought).count();
    long paired = 2 * model.trades.stream().filter(one -> one.isSold && one.isBought).count();
    assertThat(100 * alone / (alone + paired)).as("percent of accepted sides").isLessThan(20);
  }

  private static LoadModel startCold(int parts) {
    LoadModel model = new LoadModel(24, Bottleneck.LONG_TURNS, 1_000, 30).byName(true);
    model.restsTogether = true;
    model.slowSpell(parts, 800, 10_000);
    model.slowSpell(3, 800, 10_000);
    model.offer(800, 8_000);
    return model;
  }

  /** A dated trade needs notes even if it has an id. */
  @Test
  void aDateThatOpensOnANetworkThatOthersOverload() {
    List.of(false, true).forEach(hasIds -> assertNoneIsLostOrLate(openDateInOverload(hasIds)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thatDateLosesAtMostAboutAThirdOfWhatItSettles(boolean hasIds) {
    assertLosesAtMost(35, openDateInOverload(hasIds));
  }

  private static LoadModel openDateInOverload(boolean hasIds) {
    LoadModel model = new LoadModel(6, Bottleneck.ALL_PROCESSORS, 500, 15).byName(hasIds);
    var _ = model.addDate(2_000, 1, 4_000);
    model.offer(1_000, 19_000);
    return model;
  }

  @ParameterizedTest
  @CsvSource({
    "BUYERS_BANK, 6, true",
    "BUYERS_BANK, 6, false",
    "BUYERS_CUSTODIAN, 3, true",
    "BUYERS_CUSTODIAN, 6, false"
  })
  void aFloodOfABuyingBranch(Bottleneck bottleneck, int times, boolean hasIds) {
    LoadModel model = new LoadModel(2, bottleneck, 500, 15).byName(hasIds);
    model.offer(times * 500, 26_000);

    assertNoneIsLostOrLate(model);
  }

  /** The seller sees no lag, and must not give up its guesses while their buyers are in line. */
  @ParameterizedTest
  @ValueSource(ints = {6, 10})
  void evenAtManyTimesWhatItsCustodianCanCarry(int times) {
    aFloodOfABuyingBranch(Bottleneck.BUYERS_CUSTODIAN, times, true);
  }

  @ParameterizedTest
  @CsvSource({"true, 1200", "false, 1200", "false, 1000", "false, 800"})
  void oneInWhichMostSellersAreAway(boolean hasIds, int rate) {
    assertNoneIsLostOrLate(floodWithMostSellersAway(hasIds, rate));
  }

  @Test
  void andAStillGreaterOneWithNoIds() {
    List.of(1_500, 2_000, 3_000)
        .forEach(rate -> assertNoneIsLostOrLate(floodWithMostSellersAway(false, rate)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1_500, 2_000, 3_000})
  void thatFloodSettlesMoreThanItLoses(int rate) {
    assertLosesAtMost(90, floodWithMostSellersAway(false, rate));
  }

  private static LoadModel floodWithMostSellersAway(boolean hasIds, int rate) {
    LoadModel model = new LoadModel(2, Bottleneck.BUYERS_BANK, 200, 15).byName(hasIds);
    model.absentSellers = 90;
    model.offer(rate, 26_000);
    return model;
  }

  private static void assertNoneIsLostOrLate(LoadModel model) {
    assertLosesAtMost(0, model);
  }

  /** An expected failure is satisfied by a loss of any size, so each has such a bound beside it. */
  private static void assertLosesAtMost(int percentOfSettled, LoadModel model) {
    model.offer(0, 22_000);

    long settled = model.trades.stream().filter(Trade::isSettled).count();
    assertThat(settled).isPositive();
    assertThat(model.trades.stream().filter(OverloadTest::wasToldLate).count()).as("late").isZero();
    assertThat(model.trades.stream().filter(one -> OverloadTest.wasLost(one) && !one.sale.held()))
        .as("lost")
        .hasSizeLessThanOrEqualTo((int) (settled * percentOfSettled / 100));
  }
}
