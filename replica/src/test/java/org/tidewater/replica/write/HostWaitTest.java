package org.tidewater.replica.write;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HostWaitTest {
  private final HostWait wait = new HostWait();

  @Test
  void aStandingQueueIsJudgedByItsLength() {
    wait.note(1_000, 1_000);

    assertThat(wait.millis(0)).isZero();
    assertThat(wait.millis(1_500)).isEqualTo(1_500);
  }

  @Test
  void aSuddenCrowdAtALightLedgerIsNoQueue() {
    wait.note(2, 100);

    assertThat(wait.millis(500)).isEqualTo(200);
  }
}
