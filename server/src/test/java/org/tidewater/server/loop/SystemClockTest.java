package org.tidewater.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SystemClockTest {
  private static final int PRINTED_MILLIS = 10;

  @Test
  void uptimeIsWhatTheKernelPrints() throws IOException {
    SystemClock clock = new SystemClock();
    long before = printedMillis();
    long uptime = clock.uptimeMillis();

    assertThat(uptime).isBetween(before, printedMillis() + PRINTED_MILLIS);
  }

  private static long printedMillis() throws IOException {
    String seconds = Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0];
    return Math.round(1_000 * Double.parseDouble(seconds));
  }
}
