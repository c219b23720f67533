package org.tidewater.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.server.node.Practice;

class PracticeNetworkTest {
  @Test
  void itStopsOnceItIsNotWantedAndLeavesNothing(@TempDir Path folder) throws IOException {
    AtomicInteger asked = new AtomicInteger();

    Practice.runIn(
        folder.resolve("practice"),
        new Practice.Course(100, 100, Duration.ofHours(1), () -> asked.incrementAndGet() < 4));

    assertThat(asked).hasValue(4);
    assertThat(folder).isEmptyDirectory();
  }
}
