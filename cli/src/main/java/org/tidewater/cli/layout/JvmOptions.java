package org.tidewater.cli.layout;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The options that a node's JVM is given, by how much it has to do. */
public final class JvmOptions {
  private static final List<String> ALWAYS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+ExitOnOutOfMemoryError",
          // Writing these counters to a mapped file can block a collection behind the log's syncs.
          "-XX:+PerfDisableSharedMem",
          "-Dio.netty.leakDetection.level=disabled");

  /** The share of a machine's memory that all its large heaps together may grow to. */
  private static final int HEAP_PERCENT = 80;

  private static final long MAX_INITIAL_MIB = 4_096;
  private static final int MAX_COLLECTORS = 8;
  private static final Path HUGE_PAGES = Path.of("/sys/kernel/mm/transparent_hugepage");

  private JvmOptions() {}

  /** For one of many on a machine: one collector thread, and only the quick compiler. */
  public static List<String> small() {
    return with("-XX:+UseSerialGC", "-Xms32m", "-Xmn16m", "-XX:TieredStopAtLevel=1");
  }

  /** For a busy process, on a machine that runs this many. */
  public static List<String> large(int processes) {
    int memoryPercent = Math.max(1, HEAP_PERCENT / processes);
    return with("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=50", "-XX:MaxRAMPercentage=" + memoryPercent);
  }

  /**
   * For a packed process on this machine, whose share of memory is its share of the loops. Left to
   * meet a pause goal, G1 shrinks the young generation until it copies the trades in flight over
   * and over, so here its size is fixed.
   */
  public static List<String> packed(ProcessPlan process, Plan plan) {
    long machineMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    int loops = plan.processes().stream().mapToInt(each -> each.loops().size()).sum();
    long heapMib = machineMib * HEAP_PERCENT / 100 * process.loops().size() / loops;
    long initialMib = Math.min(MAX_INITIAL_MIB, heapMib * 3 / 5);
    int collectors = Math.min(MAX_COLLECTORS, Runtime.getRuntime().availableProcessors());
    List<String> options =
        with(
            "-XX:+UseG1GC",
            "-XX:ParallelGCThreads=" + collectors,
            "-Xms" + initialMib + "m",
            "-Xmx" + heapMib + "m",
            "-Xmn" + initialMib / 2 + "m",
            "-XX:MaxTenuringThreshold=1");
    return Files.isDirectory(HUGE_PAGES)
        ? Stream.concat(options.stream(), Stream.of("-XX:+UseTransparentHugePages")).toList()
        : options;
  }

  private static List<String> with(String... options) {
    return Stream.concat(ALWAYS.stream(), Stream.of(options)).toList();
  }
}
