package org.tidewater.server.loop;

import org.tidewater.replica.port.Clock;

/** The machine's clocks. The monotonic one starts at zero. */
public final class SystemClock implements Clock {
  private final long originNanos = System.nanoTime();

  @Override
  public long monotonicMillis() {
    return (System.nanoTime() - originNanos) / 1_000_000;
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }
}
