package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.Ledger;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.EntryWeight;
import org.tidewater.replica.log.Requests;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.write.Intake;
import org.tidewater.replica.write.WorkBudget;

/** A lone request reaches a slow leader just after the four batches that an upload keeps there. */
class BehindAFileTest {
  private static final int FILE_BATCHES = 4;
  private static final int ROWS = 500;
  private static final int TERM = 1;

  private final Ledger ledger = new Ledger(Rig.ledger(Rig.SELLER));
  private final WorkBudget budget = new WorkBudget();
  private final WorkBudget.Share share = budget.newShare(() -> {});
  private final Intake intake = new Intake(TERM, 100_000, share);
  private final List<PeerMessage> refusals = new ArrayList<>();
  private long nowMillis;
  private long index;

  @Test
  void itIsTakenWithinTheFilesBatches() {
    assertThat(entriesUntilTaken(400)).isBetween(1, FILE_BATCHES + 1);
    assertThat(refusals).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "upload-delays-trades", withExceptions = AssertionError.class)
  void andWaitsForOnlyOneOfThem() {
    assertThat(entriesUntilTaken(400)).isBetween(1, 2);
  }

  @Test
  @ExpectedToFail(value = "upload-delays-trades", withExceptions = AssertionError.class)
  void andIsNotRefusedWhereEntriesTakeLonger() {
    entriesUntilTaken(1_100);

    assertThat(refusals).isEmpty();
  }

  /** Or 0, if it is refused. */
  private int entriesUntilTaken(long entryMillis) {
    for (int turn = 0; turn < 30; turn++) {
      confirm(ROWS, entryMillis, false);
    }
    for (int batch = 0; batch <= FILE_BATCHES; batch++) {
      boolean isLone = batch == FILE_BATCHES;
      Requests requests = Requests.of(Collections.nCopies(isLone ? 1 : ROWS, Orders.open("a")));
      var forward = new PeerMessage.Forward(TERM, 0, batch, batch, index, requests);
      assertThat(intake.offer(isLone ? 1 : 0, forward, index, nowMillis)).isNull();
    }
    for (int entries = 1; !intake.isEmpty(); entries++) {
      admit();
      long taken = intake.contribute(new EntryBody(), new EntryWeight(ledger.scales(), false));
      if (taken % ROWS == 1) {
        return entries;
      }
      confirm(taken, entryMillis, true);
    }
    return 0;
  }

  private void admit() {
    intake.admit((_, refusal) -> refusals.add(refusal), nowMillis);
  }

  private void confirm(long inputs, long entryMillis, boolean areRequests) {
    share.proposed(++index, areRequests ? 0 : inputs, areRequests ? inputs : 0, nowMillis);
    nowMillis += entryMillis;
    admit();
    share.confirmed(index, nowMillis);
    budget.endTurn(entryMillis, nowMillis);
  }
}
