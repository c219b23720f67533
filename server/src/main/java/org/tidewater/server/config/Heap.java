package org.tidewater.server.config;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.config.Limits;

/** How a process's heap and its ledgers' memory limits follow from each other. */
public final class Heap {
  /** Beside each {@code node.json}. */
  public static final String JVM_OPTIONS = "jvm.options";

  private static final Logger LOG = LoggerFactory.getLogger(Heap.class);

  private static final int NEARLY_FULL_PERCENT = 75;

  /** For connections, requests and the young generation. */
  private static final int FIXED_MIB = 64;

  /**
   * A snapshot may come to share no page with its ledger, and a replica that installs a copy has
   * two ledgers for a moment. The rest is for the end of the log, and for the collector.
   */
  private static final int PERCENT_OF_LIMIT = 250;

  /**
   * A limit is never lowered, so one that nobody asked for must not tie a ledger to a huge heap.
   */
  public static final int MOST_UNASKED_MIB = 4_096;

  private static final Pattern MOST = Pattern.compile("-Xmx(\\d{1,15})([kKmMgG]?)");

  private Heap() {}

  public static long neededMib(long memoryMib) {
    return FIXED_MIB + Math.ceilDiv(memoryMib * PERCENT_OF_LIMIT, 100);
  }

  /** The most memory limit that such a heap holds. */
  public static long heldMib(long heapMib) {
    return (heapMib - FIXED_MIB) * 100 / PERCENT_OF_LIMIT;
  }

  /** The most heap that one copy of so many counted bytes takes, with requests beside it. */
  public static long busyBytes(long countedBytes) {
    return (((long) FIXED_MIB << 20) + countedBytes * PERCENT_OF_LIMIT / 100) / 2;
  }

  /**
   * The memory limit for a ledger whose replicas run alone, with these JVM options. It is {@link
   * Limits#NO_MEMORY_LIMIT} if any of them sets no heap.
   */
  public static int limitFitting(List<List<String>> replicasOptions) {
    long leastMib = replicasOptions.stream().mapToLong(Heap::mibIn).min().orElse(0);
    return Math.clamp(heldMib(leastMib), Limits.NO_MEMORY_LIMIT, MOST_UNASKED_MIB);
  }

  /** For books that an earlier release filled, which knew no limit or counted less. */
  public static void warnIfFull(LedgerReader ledger) {
    if (ledger.usedBytes() >= ledger.limits().memoryBytes() / 100 * NEARLY_FULL_PERCENT) {
      LOG.warn(
          "{} uses {} MiB of its memory limit of {}, so it may refuse new accounts and instructions;"
              + " see 'Raise a limit' in docs/operate/operations.md",
          ledger.config().name(),
          Math.ceilDiv(ledger.usedBytes(), 1 << 20),
          ledger.limits().memoryMib());
    }
  }

  /** A process's JVM options, or none unless it runs just one ledger. */
  public static List<String> optionsIfAlone(Path configFile, NodeConfig node) throws IOException {
    Path options = configFile.resolveSibling(JVM_OPTIONS);
    boolean alone = node.loops().stream().mapToInt(loop -> loop.ledgers().size()).sum() == 1;
    return alone && Files.exists(options) ? Files.readAllLines(options) : List.of();
  }

  private static long mibIn(List<String> options) {
    long bytes = 0;
    for (String option : options) {
      Matcher most = MOST.matcher(option.strip());
      if (most.matches()) {
        int power = " kmg".indexOf(most.group(2).toLowerCase(Locale.ROOT));
        bytes = Long.parseLong(most.group(1)) << (10 * power);
      }
    }
    return bytes >> 20;
  }

  public static String whyTooSmall(long memoryMib) {
    return "a memory limit of %d MiB needs a heap of %d MiB, and this process has %d; put -Xmx%dm in %s"
        .formatted(memoryMib, neededMib(memoryMib), ownMib(), neededMib(memoryMib), JVM_OPTIONS);
  }

  /** {@link Runtime#maxMemory} leaves out a survivor space, and so differs from {@code -Xmx}. */
  public static long ownMib() {
    return option("MaxHeapSize") >> 20;
  }

  /** The JVM's limit on memory outside the heap, which is the heap's unless one is set. */
  public static long ownDirectMib() {
    long bytes = option("MaxDirectMemorySize");
    return bytes > 0 ? bytes >> 20 : ownMib();
  }

  private static long option(String name) {
    var vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return Long.parseLong(vm.getVMOption(name).getValue());
  }
}
