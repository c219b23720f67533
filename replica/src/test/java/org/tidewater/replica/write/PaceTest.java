package org.tidewater.replica.write;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
  @Test
  void steadyMessagesGetOneEntryABeatAfterAShortBurst() {
    assertThat(entriesInThreeSeconds(near(), 1, false)).isEqualTo(3_000 / 6 + 7);
  }

  @Test
  void aClientAloneIsNeverHeldBack() {
    assertThat(entriesInThreeSeconds(near(), 0, false)).isEqualTo(3_000);
  }

  @Test
  void thePaceDoesNotLimitHowMuchALedgerCarries() {
    assertThat(entriesInThreeSeconds(near(), 5_000, false)).isEqualTo(3_000);
    assertThat(entriesInThreeSeconds(near(), 1, true)).isEqualTo(3_000);
  }

  @Test
  void anEntryInFlightDelaysTheNextByOneBeatAtMost() {
    Pace pace = near();
    pace.proposed(0, false, 3_001);

    assertThat(pace.dueMillis(1, 0)).isEqualTo(3_006);
    assertThat(pace.dueMillis(8, 5_000)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aLeaderFarFromItsFollowersWaitsLess() {
    assertThat(entriesInThreeSeconds(new Pace(Pace.Place.HUB, () -> 20), 1, false))
        .isEqualTo(3_000 / 2 + 7);
  }

  private static Pace near() {
    return new Pace(Pace.Place.HUB, () -> 1);
  }

  private static int entriesInThreeSeconds(Pace pace, int messages, boolean full) {
    int entries = 0;
    for (long nowMillis = 3_000; nowMillis < 6_000; nowMillis++) {
      if (nowMillis >= pace.dueMillis(0, messages)) {
        pace.proposed(messages, full, nowMillis);
        entries++;
      }
    }
    return entries;
  }
}
