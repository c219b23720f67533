package org.tidewater.replica.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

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

  private long budgetAfterWorkingAt(int inputsAMillisecond) {
    for (int turn = 0; turn < 200; turn++) {
      alder.proposed(turn, 10L * inputsAMillisecond, 0, 0);
      alder.confirmed(turn, 0);
      budget.endTurn(10, 0);
    }
    return alder.roomForMessages();
  }
}
