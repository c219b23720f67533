package org.tidewater.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.server.config.Address;

@Tag("alone")
class PortLeaseTest {
  @Test
  void thePortsOfANetworkThatIsDownAreLeftForIt(@TempDir Path folder) throws IOException {
    List<Address> reserved;
    try (PortLease lease = new PortLease()) {
      lease.take(1_000);
      lease.reserveFor(folder);
      reserved = Stream.generate(lease::next).limit(1_000).toList();
    }

    try (PortLease later = new PortLease()) {
      later.take(2_000);
      assertThat(Stream.generate(later::next).limit(2_000)).doesNotContainAnyElementsOf(reserved);
    }
  }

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
