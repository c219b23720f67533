package org.tidewater.server.metrics;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.Comparator;
import java.util.Objects;
import java.util.Set;
import org.tidewater.api.json.ProcessFigures;
import org.tidewater.server.config.Heap;

/** What this process takes of its machine. */
public final class ProcessUse {
  private static final Set<String> HEAP_POOLS =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .map(MemoryPoolMXBean::getName)
          .collect(toUnmodifiableSet());

  private ProcessUse() {}

  public static ProcessFigures figures(int term) {
    return new ProcessFigures(term, cpuTime().toMillis(), heapAfterGcBytes(), Heap.ownMib() << 20);
  }

  /** After the last collection of any kind, so it counts old garbage until that is collected. */
  static long heapAfterGcBytes() {
    return ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
        .map(GarbageCollectorMXBean::getLastGcInfo)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(GcInfo::getEndTime))
        .stream()
        .flatMap(collection -> collection.getMemoryUsageAfterGc().entrySet().stream())
        .filter(pool -> HEAP_POOLS.contains(pool.getKey()))
        .mapToLong(pool -> pool.getValue().getUsed())
        .sum();
  }

  static Duration cpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
