package org.tidewater.server.loop;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.tidewater.replica.port.Clock;

/** The machine's clocks. The monotonic one starts at zero. */
public final class SystemClock implements Clock {
  private static final Path UPTIME = Path.of("/proc/uptime");

  private final long originNanos = System.nanoTime();
  private final StolenTime stolen = new StolenTime(Path.of("/proc/stat"));

  @Override
  public long monotonicMillis() {
    return (System.nanoTime() - originNanos) / 1_000_000;
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long uptimeMillis() {
    try {
      return Math.round(1_000 * Double.parseDouble(Files.readString(UPTIME).split(" ", 2)[0]));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Only for the thread of the host that has this clock. */
  @Override
  public int stolenPercent() {
    return stolen.percent(monotonicMillis());
  }
}
