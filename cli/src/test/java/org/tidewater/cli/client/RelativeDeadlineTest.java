package org.tidewater.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelativeDeadlineTest {
  @ParameterizedTest
  @CsvSource({
    "10m, 0, 10m, true",
    "10m, 10, 10m, true",
    "1h, 0, 60m, true",
    "10m, 0, 2d, false",
    "2d, 0, 10m, false",
    "10m, 10, 9m, false",
    "600m, 0, 601m, false",
    "30s, 0, 40s, false"
  })
  void aSecondRunKeepsTheDeadlineOnlyIfItGivesTheSameTerm(
      String first, int delaySeconds, String second, boolean same) {
    Instant sent = Instant.parse("2030-01-31T09:00:00.250Z");
    Instant deadline = RelativeDeadline.parse(first).from(sent);

    assertThat(
            RelativeDeadline.parse(second)
                .gave(deadline, sent.plusSeconds(delaySeconds), Duration.ofSeconds(10)))
        .isEqualTo(same);
  }
}
