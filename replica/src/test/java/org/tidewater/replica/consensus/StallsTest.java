package org.tidewater.replica.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What a failure leaves behind does not slow the next failover. */
class StallsTest {
  private final Stalls stalls = new Stalls();

  @Test
  void aBacklogLengthensTheWaitOnlyWhileItLasts() {
    flood(10_000, 10_400);
    stalls.note(700, 10_400);

    assertThat(stalls.patienceMillis(10_400)).isEqualTo(700);
    assertThat(stalls.patienceMillis(12_000)).isEqualTo(Stalls.LEAST_PATIENCE_MILLIS);
  }

  @Test
  void aLastingFloodIsRemembered() {
    flood(10_000, 13_000);

    assertThat(stalls.patienceMillis(18_000)).isEqualTo(550);
  }

  @Test
  void stallsAreLearntOnlyIfTheyGoOn() {
    stalls.note(400, 10_000);
    stalls.note(400, 10_500);
    stalls.note(400, 11_500);
    assertThat(stalls.patienceMillis(11_500)).isEqualTo(Stalls.LEAST_PATIENCE_MILLIS);

    stalls.note(400, 14_000);
    assertThat(stalls.patienceMillis(19_000)).isEqualTo(400);
  }

  private void flood(long fromMillis, long untilMillis) {
    for (long now = fromMillis; now <= untilMillis; now += 50) {
      stalls.noteFlood(now);
    }
  }
}
