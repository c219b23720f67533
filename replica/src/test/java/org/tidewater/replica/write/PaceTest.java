package org.tidewater.replica.write;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
  @Test
  void steadyMessagesGetOneEntryABeatAfterAShortBurst() {
    assertThat(entriesInThreeSeconds(1, false)).isEqualTo(202);
  }

  @Test
  void aClientAloneIsNeverHeldBack() {
    assertThat(entriesInThreeSeconds(0, false)).isEqualTo(3_000);
  }

  @Test
  void thePaceDoesNotLimitHowMuchALedgerCarries() {
    assertThat(entriesInThreeSeconds(5_000, false)).isEqualTo(3_000);
    assertThat(entriesInThreeSeconds(1, true)).isEqualTo(3_000);
  }

  @Test
  void anEntryInFlightDelaysTheNextByOneBeatAtMost() {
    Pace pace = new Pace(false);
    pace.proposed(false, false, 3_001);

    assertThat(pace.dueMillis(1, 0)).isEqualTo(3_015);
    assertThat(pace.dueMillis(8, 5_000)).isEqualTo(Long.MAX_VALUE);
  }

  private static int entriesInThreeSeconds(int messages, boolean full) {
    Pace pace = new Pace(false);
    int entries = 0;
    for (long nowMillis = 3_000; nowMillis < 6_000; nowMillis++) {
      if (nowMillis >= pace.dueMillis(0, messages)) {
        pace.proposed(messages > 0, full, nowMillis);
        entries++;
      }
    }
    return entries;
  }
}
