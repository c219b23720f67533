package org.tidewater.replica.link;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tidewater.ledger.Ledger;
import org.tidewater.replica.Rig;

class DescentGaugeTest {
  private long syncMillis;
  private long nowMillis;
  private final DescentGauge gauge =
      new DescentGauge(new Ledger(Rig.ledger(Rig.RESERVE)), () -> syncMillis, 0);

  /** A widening would take ten seconds from each trade that is open. */
  @Test
  void syncsThatTheLadderHasRoomForDoNotLengthenADescent() {
    int quickMillis = descentMillis(2, 0);

    assertThat(descentMillis(102, 100)).isEqualTo(quickMillis);
  }

  @Test
  void slowerOnesDo() {
    int quickMillis = descentMillis(2, 0);

    assertThat(descentMillis(152, 150)).isEqualTo(quickMillis + 6 * 150);
  }

  @Test
  void aSyncHidesNoDistance() {
    int distantMillis = descentMillis(110, 0);

    assertThat(descentMillis(110, 100)).isEqualTo(distantMillis);
  }

  private int descentMillis(long tripMillis, long ceaselessSyncMillis) {
    syncMillis = ceaselessSyncMillis;
    for (int second = 0; second < 30; second++) {
      nowMillis += 1_000;
      gauge.noteGroup(tripMillis, nowMillis);
    }
    return requireNonNull(gauge.descent()).millis();
  }
}
