package org.tidewater.ledger.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;

/** The default window at full rates, against a network that is just a delay and a bottleneck. */
class AttemptWindowTest {
  private static final int STEP_MILLIS = 10;
  private static final int STEPS_A_SECOND = 1_000 / STEP_MILLIS;
  private static final LedgerName BANK = new LedgerName("bank");
  private static final int UNLIMITED = Integer.MAX_VALUE;

  private record Running(int slot, long sinceMillis) {}

  private final Context context =
      new Context(
          new LedgerConfig(
              new LedgerName("C"),
              Role.CENTRAL_BANK,
              null,
              new Branch(null, 1, List.of(BANK)),
              new LedgerName("M"),
              Ladder.DEFAULT,
              Limits.DEFAULT),
          Salt.NONE);
  private final Admission admission = new Admission(context);
  private final Queue<Running> network = new ArrayDeque<>();
  private int trades;
  private int mostQueued;
  private int crowded;
  private int claims;
  private long slowestMillis;

  @Test
  void aHealthyNetworkIsNotHeldBackEvenFromIdle() {
    run(5, 50_000, 0, UNLIMITED, 800);
    run(5, 25_000, 0, UNLIMITED, 300);

    assertThat(List.of(mostQueued, crowded)).containsOnly(0);
  }

  @Test
  void attemptsThatAreNeverClaimedHoldNobodyBack() {
    run(12, 5_000, 10_000, UNLIMITED, 300);

    assertThat(List.of(mostQueued, crowded)).containsOnly(0);
  }

  @Test
  void aHiccupDoesNotLetIdleAttemptsFillTheWindow() {
    run(3, 500, 2_200, UNLIMITED, 300);
    run(2, 500, 2_200, UNLIMITED, 1_500);
    run(3, 500, 2_200, UNLIMITED, 300);
    mostQueued = 0;

    run(10, 500, 2_200, UNLIMITED, 300);

    assertThat(mostQueued).isZero();
  }

  @Test
  void overloadKeepsTheNetworkFullAndItsClaimsQuick() {
    run(15, 15_000, 0, 5_000, 300);
    assertThat(slowestMillis).as("at the onset").isLessThan(Ladder.DEFAULT.longestAttemptMillis());
    claims = 0;
    slowestMillis = 0;
    run(10, 15_000, 0, 5_000, 300);

    assertThat(claims).isEqualTo(10 * 5_000);
    assertThat(slowestMillis).isLessThan(2_500);
    assertThat(crowded).isPositive();
  }

  @Test
  void aFloodIsCalledCrowdedWithinTwoSeconds() {
    run(2, 45_000, 0, 15_000, 300);

    assertThat(crowded).isPositive();
  }

  @Test
  void aFloodOnAQuickNetworkIsCalledCrowdedBeforeAnyClaimIsSlow() {
    run(1, 90_000, 0, 15_000, 100);

    assertThat(slowestMillis).isLessThan(Ladder.DEFAULT.promptMillis());
    assertThat(crowded).isPositive();
  }

  @Test
  void theBacklogOfAFailoverIsNotAFlood() {
    run(5, 25_000, 0, UNLIMITED, 300);
    run(1, 25_000, 0, 0, 300);
    run(5, 25_000, 0, 50_000, 300);

    assertThat(List.of(mostQueued, crowded)).containsOnly(0);
  }

  @Test
  void aBurstAfterAnOverloadFindsTheWindowOpenAgain() {
    run(4, 15_000, 0, 5_000, 300);
    run(12, 0, 0, 5_000, 300);
    assertThat(mostQueued).isPositive();
    mostQueued = 0;

    run(2, 50_000, 0, UNLIMITED, 800);

    assertThat(mostQueued).isZero();
  }

  /** Rates are a second. Idlers share the others' lane, and are never claimed. */
  private void run(int seconds, int rate, int idlers, int capacity, long roundTripMillis) {
    for (int step = 0; step < seconds * STEPS_A_SECOND; step++) {
      context.advanceTo(context.nowMillis() + STEP_MILLIS);
      admission.runTimers();
      for (int i = 0; i < capacity / STEPS_A_SECOND && isDue(roundTripMillis); i++) {
        Running attempt = network.remove();
        slowestMillis = Math.max(slowestMillis, context.nowMillis() - attempt.sinceMillis());
        claims++;
        admission.claimed(attempt.slot());
      }
      for (int i = 0; i < (rate + idlers) / STEPS_A_SECOND; i++) {
        admission.enqueue(2 * ++trades + (i < rate / STEPS_A_SECOND ? 0 : 1), BANK);
      }
      for (Admission.Turn turn = admission.next(); turn != null; turn = admission.next()) {
        crowded += turn.crowded() ? 1 : 0;
        if (turn.slot() % 2 == 0) {
          network.add(new Running(turn.slot(), context.nowMillis()));
        }
      }
      mostQueued = Math.max(mostQueued, admission.tally().queued());
    }
  }

  private boolean isDue(long roundTripMillis) {
    return !network.isEmpty()
        && network.element().sinceMillis() + roundTripMillis <= context.nowMillis();
  }
}
