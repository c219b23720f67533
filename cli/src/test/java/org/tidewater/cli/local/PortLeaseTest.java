package org.tidewater.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PortLeaseTest {
  @Test
  void twoRigsGetDifferentPortsBeforeEitherListens() throws IOException {
    try (PortLease first = new PortLease();
        PortLease second = new PortLease()) {
      first.take(2_000);
      second.take(2_000);

      List<Integer> ports =
          Stream.of(first, second)
              .flatMap(lease -> Stream.generate(() -> lease.next().port()).limit(2_000))
              .toList();
      assertThat(ports).doesNotHaveDuplicates().allMatch(port -> port < 32_768);
    }
  }
}
