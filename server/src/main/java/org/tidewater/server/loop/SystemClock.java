package org.tidewater.server.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.port.ThreadTime;

/** The machine's clocks. The monotonic one starts at zero. */
public final class SystemClock implements Clock {
  /**
   * Linux's number for it. A service may not be allowed to see /proc/uptime, which has the same.
   */
  private static final int CLOCK_BOOTTIME = 7;

  @SuppressWarnings("restricted")
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));

  private final long originNanos = System.nanoTime();
  private final ProcessorTime processors = new ProcessorTime(Path.of("/proc"));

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
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment time = arena.allocate(JAVA_LONG, 2);
      if (readClock(time) != 0) {
        throw new IllegalStateException("this system has no CLOCK_BOOTTIME");
      }
      return time.getAtIndex(JAVA_LONG, 0) * 1_000 + time.getAtIndex(JAVA_LONG, 1) / 1_000_000;
    }
  }

  private static int readClock(MemorySegment time) {
    try {
      return (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, time);
    } catch (Throwable e) {
      Errors.escalate(e);
      throw new IllegalStateException("a call into the C library throws nothing", e);
    }
  }

  /** Only for the thread of the host that has this clock. */
  @Override
  public int stolenPercent() {
    return processors.stolenPercent(monotonicMillis());
  }

  /** Only for that thread too. */
  @Override
  public int busyPercent() {
    return processors.busyPercent(monotonicMillis());
  }

  /** Only for that thread too. */
  @Override
  public int fullPercent() {
    return processors.fullPercent(monotonicMillis());
  }

  /** Only for that thread too. */
  @Override
  public ThreadTime threadTime() {
    return processors.threadTime(monotonicMillis());
  }
}
