package org.tidewater.replica.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MeterTest {
  private final Meter meter = new Meter();

  @Test
  void batchesThatComeTogetherShareOneCredit() {
    assertThat(passed(400, 800, 0)).isEqualTo(400);
    assertThat(passed(400, 800, 0)).isEqualTo(132);
    assertThat(passed(400, 800, 0)).isZero();
  }

  @Test
  void aFloodPassesAtALittleOverThePace() {
    passed(1_000, 800, 0);

    assertThat(IntStream.rangeClosed(1, 100).mapToLong(n -> passed(500, 800, 10L * n)).sum())
        .isEqualTo(1_000);
  }

  @Test
  void aPaceThatFallsLeavesNoDebt() {
    passed(100_000, 80_000, 0);

    assertThat(passed(100, 80, 100)).isEqualTo(10);
  }

  @Test
  void aLongRestSavesUpOnlyHalfASecond() {
    passed(1_000, 800, 0);

    assertThat(passed(5_000, 800, 3_600_000)).isEqualTo(532);
  }

  private long passed(int sales, long paceASecond, long nowMillis) {
    return IntStream.range(0, sales).filter(_ -> meter.tryPass(paceASecond, nowMillis)).count();
  }
}
