package org.tidewater.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EntropyTest {
  private final Entropy entropy = new Entropy();

  @Test
  void noBytesAreGivenOutTwiceAcrossPagesAndThreads() {
    long[] words =
        IntStream.range(0, 10_000).parallel().boxed().flatMapToLong(_ -> draw()).toArray();

    assertThat(LongStream.of(words).distinct().count()).isEqualTo(50_000);
  }

  private LongStream draw() {
    return LongStream.generate(entropy::nextLong).limit(5);
  }
}
