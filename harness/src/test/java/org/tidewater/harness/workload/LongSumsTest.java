package org.tidewater.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LongSumsTest {
  @Test
  void agreesWithAMapAsItGrows() {
    SplittableRandom random = new SplittableRandom(1);
    LongSums tally = new LongSums();
    Map<Long, Long> plain = new HashMap<>();
    for (int step = 0; step < 100_000; step++) {
      long key = random.nextLong(300) << Integer.SIZE | random.nextInt(100);
      assertThat(tally.get(key)).isEqualTo(plain.getOrDefault(key, 0L));
      long change = random.nextLong(-3, 4);
      tally.add(key, change);
      plain.merge(key, change, Long::sum);
    }
  }
}
