package org.tidewater.rigs.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tidewater.harness.generate.Load;
import org.tidewater.harness.generate.Recipe;
import org.tidewater.ledger.config.Limit;

class WorkloadLimitsTest {
  @Test
  void limitsFollowWhatCanBeOpenAtOnceAndNotTheLengthOfTheRun() {
    Map<Limit, Integer> limits = WorkloadLimits.of(Recipe.TINY.generate(1, new Load(100, 200)));

    assertThat(limits.get(Limit.LOCKS_PER_CHILD))
        .as("25 s of trades, and half as many again")
        .isBetween(3_750, 4_200);
    assertThat(limits.get(Limit.OPEN_INSTRUCTIONS)).isBetween(2_500, 4_400);
  }
}
