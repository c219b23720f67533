package org.tidewater.protocol.ladder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Deadline;

class LadderTest {
  private static final Ladder LADDER = Ladder.DEFAULT;

  @Test
  void theDefaultDescentIsAtMostSixSeconds() {
    assertThat(LADDER.descentMillis()).isLessThanOrEqualTo(6_000);
    assertThat(LADDER.admits(0, new Deadline(10_000))).isTrue();
  }

  @Property
  void anAttemptThatMayOpenCanLockAndEveryRungIsBeforeTheDeadline(
      @ForAll @LongRange(max = 100_000) long leftMillis) {
    Deadline deadline = new Deadline(leftMillis);
    if (LADDER.admits(0, deadline)) {
      Cutoff cutoff = LADDER.cutoff(0, deadline);
      assertThat(LADDER.admits(0, cutoff, deadline)).isTrue();
      assertThat(cutoff.epochMillis())
          .isBetween(LADDER.shortestAttemptMillis(), LADDER.longestAttemptMillis());
      assertThat(LADDER.rungMillis(cutoff, Ladder.MAX_ROUTE)).isLessThan(leftMillis);
    } else {
      assertThat(leftMillis)
          .isLessThanOrEqualTo(LADDER.descentMillis() + LADDER.shortestAttemptMillis());
    }
  }

  @Test
  void marginsThatCannotWorkAreRefusedAtStartUp() {
    assertThatThrownBy(() -> new Ladder(250, 1_500, 1_000, 250, 10_000))
        .hasMessageContaining("shortest attempt");
  }
}
