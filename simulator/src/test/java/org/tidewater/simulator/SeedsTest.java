package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.seed.Aim;
import org.tidewater.simulator.seed.Campaign;
import org.tidewater.simulator.seed.LostBooks;
import org.tidewater.simulator.seed.RunCounts;
import org.tidewater.simulator.seed.SeedRun;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Violation.Promise;

class SeedsTest {
  private static final int THREADS = Math.max(2, Runtime.getRuntime().availableProcessors() / 2);
  private static final int BATCH = 16;

  @Test
  void aQuickShareOfSeedsKeepsEveryPromiseUnderEveryKindOfFault() throws InterruptedException {
    Campaign campaign = new Campaign(1, 100, Aim.NONE, 1, _ -> {}, new Campaign.Progress() {});
    campaign.run(THREADS);

    assertThat(campaign.failures()).isEmpty();
    RunCounts tally = campaign.tally();
    assertThat(tally.seeds()).isEqualTo(100);
    assertThat(
            List.of(
                tally.settlements(),
                tally.refunds(),
                tally.refundedAttempts(),
                tally.reads(),
                tally.seedsWithDeadlines()))
        .allMatch(count -> count > 0);
    // A judge that found no pair quiet would pass in silence.
    assertThat(tally.views().made()).isGreaterThan(tally.views().skipped() / 2);
    assertThat(tally.faults().keySet())
        .containsAll(EnumSet.complementOf(EnumSet.of(FaultKind.LEG_HANDED_DOWN)));
  }

  @Test
  void anUnmatchedInstructionStandsBehindEveryAllegement() {
    assertThat(new SeedRun(70288).run().settlements()).isPositive();
  }

  /**
   * Too rare to count on in a hundred seeds. Each batch runs whole, so which seeds must pass does
   * not depend on which finishes first.
   */
  @Test
  void someSeedHasAnOperatorHandALegDown() {
    assertThat(
            IntStream.rangeClosed(1, 500)
                .boxed()
                .gather(Gatherers.windowFixed(BATCH))
                .anyMatch(seeds ->
                    seeds.parallelStream().map(SeedsTest::handsALegDown).toList().contains(true)))
        .isTrue();
  }

  private static boolean handsALegDown(int seed) {
    LostBooks run = new LostBooks(new Dice(seed));
    run.run();
    return run.simulation().faults().counts().containsKey(FaultKind.LEG_HANDED_DOWN);
  }

  @Test
  void everyPromiseHoldsWhereFeaturesMeet() throws InterruptedException {
    Campaign campaign =
        new Campaign(1, 24, Aim.parse("together,small"), 1, _ -> {}, new Campaign.Progress() {});
    campaign.run(THREADS);

    assertThat(campaign.failures()).isEmpty();
    assertThat(campaign.tally().faults())
        .containsKeys(
            FaultKind.PARTLY_SETTLED,
            FaultKind.DIVIDEND,
            FaultKind.PAYOUT_HELD,
            FaultKind.CLAIM,
            FaultKind.SWITCH_OF_RELEASE);
  }

  @Test
  void aRebuiltBankAgreesWithItsParent() {
    new LostBooks(new Dice(162)).run();
  }

  @Test
  void theCashRootAndABankThatAreRebuiltTogetherLeaveNoDebitInSuspense() {
    new LostBooks(new Dice(329)).run();
  }

  @ParameterizedTest
  @ValueSource(longs = {260, 338})
  void aFundsWordLeavesNothingInItsInstitutionsSuspense(long seed) {
    assertThat(new SeedRun(seed).run().faults()).containsKey(FaultKind.REBUILD);
  }

  @Test
  void everyPromiseHoldsWhileEveryLedgerRelapses() throws InterruptedException {
    Campaign campaign =
        new Campaign(1, 10, Aim.parse("relapses"), 1, _ -> {}, new Campaign.Progress() {});
    campaign.run(THREADS);

    assertThat(campaign.failures()).isEmpty();
    assertThat(campaign.tally().faults().get(FaultKind.CORRUPT_DISK)).isGreaterThan(200);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aSeedReplaysExactlyWhetherOrNotItIsTraced(long seed) {
    SeedRun first = new SeedRun(seed);
    SeedRun second = new SeedRun(seed);
    List<String> story = new ArrayList<>();
    second.simulation().world().trace().tell(story::add);

    RunCounts tally = first.run();
    assertThat(second.run()).isEqualTo(tally);
    assertThat(new SeedRun(-seed).run().digest()).isNotEqualTo(tally.digest());
    assertThat(story).anyMatch(line -> line.contains("FAULT"));
  }

  @Test
  void aFailingSeedIsReportedAndStopsTheCampaign() throws InterruptedException {
    Consumer<SeedRun> sabotage =
        run ->
            run.simulation()
                .world()
                .timeline()
                .afterMillis(
                    1,
                    () -> {
                      throw Promise.PRIVACY.broken("planted");
                    });
    Campaign campaign = new Campaign(7, 20, Aim.NONE, 2, sabotage, new Campaign.Progress() {});
    campaign.run(1);

    assertThat(campaign.failures()).extracting(Campaign.Failure::seed).containsExactly(7L, 8L);
  }
}
