package org.tidewater.replica.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkBudgetTest {
  private final WorkBudget budget = new WorkBudget();
  private final List<String> woken = new ArrayList<>();
  private final WorkBudget.Share alder = budget.newShare(() -> woken.add("alder"));
  private final WorkBudget.Share birch = budget.newShare(() -> woken.add("birch"));
  private final WorkBudget.Share cedar = budget.newShare(() -> woken.add("cedar"));

  private void alderTakesAllAndBirchWaits() {
    assertThat(alder.admits(1_000, 0)).isTrue();
    alder.proposed(1, 0, 1_000, 0);
    assertThat(birch.admits(1_000, 0)).isFalse();
    budget.endTurn(0, 999);
    assertThat(woken).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"20, 1", "200, 2", "5000, 3"})
  void aHostWhoseEntriesTakeLongToConfirmHasMoreUnderWay(long tookMillis, int batches) {
    long now = 0;
    for (int index = 1; index <= 200; index++) {
      alder.proposed(index, 1, 0, now);
      now += tookMillis;
      alder.confirmed(index, now);
    }

    int admitted = 0;
    while (birch.admits(1_000, now)) {
      admitted++;
    }

    assertThat(admitted).isEqualTo(batches);
  }

  @Test
  void aFollowerTakesOverWithRoomForAsMuchAsItHasBeenApplying() {
    for (int turn = 0; turn < 100; turn++) {
      budget.followed(50_000);
      budget.endTurn(100, 200L * turn);
    }

    assertThat(alder.roomForMessages()).isBetween(49_000L, 50_000L);
  }

  @Test
  void theSmallestBatchGoesFirstOnceThereIsRoom() {
    alderTakesAllAndBirchWaits();
    assertThat(cedar.admits(100, 0)).isFalse();
    alder.confirmed(1, 999);
    budget.endTurn(0, 999);

    assertThat(woken).containsExactly("cedar", "birch");
    assertThat(birch.admits(1_000, 999)).isTrue();
    assertThat(alder.admits(1_000, 999)).isFalse();
  }

  @Test
  void aLedgerThatIsInMostTradesGetsHalfOfTheRoomBesideManySmallOnes() {
    alder.noteBacklog(16_000);

    assertThat(aldersBatchesInACrowd(40)).isBetween(20, 40);
  }

  @Test
  void aLargeBatchThatIsRefusedKeepsItsPlace() {
    birch.noteBacklog(16_000);

    assertThat(aldersBatchesInACrowd(1_000)).isPositive();
  }

  /** Alder's batch is refused after ten turns, and comes again. Birch and 250 others never rest. */
  private int aldersBatchesInACrowd(int turns) {
    List<WorkBudget.Share> shares = new ArrayList<>();
    IntStream.range(0, 250).forEach(_ -> shares.add(budget.newShare(() -> {})));
    shares.addAll(List.of(birch, alder));
    int batches = 0;
    for (int turn = 0; turn < turns; turn++) {
      if (turn % 10 == 0) {
        alder.leaveLine();
      }
      for (WorkBudget.Share share : shares) {
        int batch = share.equals(alder) ? 1_000 : 100;
        while (share.admits(batch, turn)) {
          share.proposed(turn, 0, batch, turn);
          batches += share.equals(alder) ? 1 : 0;
        }
      }
      for (WorkBudget.Share share : shares) {
        share.confirmed(turn, turn);
      }
      budget.endTurn(0, turn);
    }
    return batches;
  }

  @Test
  void aFewRequestsAtAQuietLedgerDoNotWait() {
    alderTakesAllAndBirchWaits();

    assertThat(cedar.admits(32, 0)).isTrue();
    assertThat(cedar.admits(1, 0)).isFalse();
  }

  @Test
  void aGroupThatCannotCommitHoldsUpOthersForOnlyASecond() {
    alderTakesAllAndBirchWaits();
    budget.endTurn(0, 1_000);

    assertThat(woken).containsExactly("birch");
  }

  @Test
  void aLeaderWhoseTermEndsGivesItsPartBack() {
    alderTakesAllAndBirchWaits();
    alder.end();
    budget.endTurn(0, 999);

    assertThat(woken).containsExactly("birch");
  }

  @Test
  void noBatchGoesWhileMessagesWaitForRoom() {
    alder.proposed(1, alder.roomForMessages(), 0, 0);
    alder.noteWaiting(1);
    assertThat(birch.admits(100, 0)).isFalse();
    budget.endTurn(0, 1);
    assertThat(woken).isEmpty();
    assertThat(cedar.roomForMessages()).as("another ledger's own part").isPositive();

    alder.confirmed(1, 2);
    alder.noteWaiting(1);
    budget.endTurn(0, 2);
    assertThat(woken).containsExactly("birch");
  }

  @Test
  void theBudgetFollowsTheSpeedOfTheHost() {
    assertThat(budgetAfterWorkingAt(200)).isBetween(19_000L, 20_000L);
    assertThat(budgetAfterWorkingAt(20)).isBetween(2_000L, 2_100L);
  }

  @ParameterizedTest
  @CsvSource({"10, 2000", "30, 12000"})
  void theBudgetGrowsOnlyWhereMessagesWaitBesideAnIdleHost(long turnMillis, long room) {
    for (int turn = 0; turn < 400; turn++) {
      alder.proposed(turn, 200, 0, turn * turnMillis);
      alder.confirmed(turn, turn * turnMillis);
      alder.noteWaiting(1_000_000);
      budget.worked(6);
      budget.endTurn(4, turn * turnMillis);
    }

    assertThat(alder.roomForMessages()).isBetween(room, room + room / 20);
  }

  private long budgetAfterWorkingAt(int inputsAMillisecond) {
    for (int turn = 0; turn < 200; turn++) {
      alder.proposed(turn, 10L * inputsAMillisecond, 0, 0);
      alder.confirmed(turn, 0);
      budget.endTurn(10, 0);
    }
    return alder.roomForMessages();
  }
}
