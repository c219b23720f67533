package org.tidewater.replica.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchWindowTest {
  @ParameterizedTest
  @CsvSource({"2, 1, 64", "320, 1, 64", "700, 1, 64", "2, 100, 4", "320, 100, 4"})
  void itGrowsWithTheLinksWidthWhateverItsDistance(int tripMillis, int millisASlice, int slices) {
    FetchWindow window = new FetchWindow();
    for (int round = 0; round < 20; round++) {
      window.begin(0);
      window.end(tripMillis + (long) millisASlice * window.slices());
    }

    assertThat(window.slices()).isEqualTo(slices);
  }

  @ParameterizedTest
  @CsvSource({"0.1, 64, 0", "3, 8, 24"})
  void aGentleOneKeepsASlowPeersRoundsShortAndRestsBetweenThem(
      double millisASlice, int slices, int restMillis) {
    FetchWindow window = new FetchWindow();
    window.setGentle(true);
    for (int round = 0; round < 20; round++) {
      window.begin(0);
      window.end(20 + (long) (millisASlice * window.slices()));
    }

    assertThat(window.slices()).isEqualTo(slices);
    assertThat(window.restMillis()).isEqualTo(restMillis);
  }
}
