package org.tidewater.rigs.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tidewater.cli.local.KeeperProcess;
import org.tidewater.cli.local.LocalProcess;

/** The CPU time of a network's threads, by kind. Only Linux tells it, and elsewhere it is empty. */
final class ThreadTimes {
  /** Linux keeps so much of a thread's name. */
  private static final int NAME_LENGTH = 15;

  private static final Duration TICK = Duration.ofMillis(10);

  // Places among the fields that follow the name in a thread's stat file.
  private static final int USER_TICKS = 11;
  private static final int SYSTEM_TICKS = 12;

  private final Map<Path, Long> lastTicks = new HashMap<>();
  private final Map<String, Duration> byKind = new TreeMap<>();

  /** The totals so far, with those of threads that have ended since an earlier call. */
  Map<String, Duration> read(List<LocalProcess> processes) {
    for (LocalProcess process : processes) {
      process.pid().ifPresent(pid -> read(process, Path.of("/proc/" + pid + "/task")));
    }
    return Map.copyOf(byKind);
  }

  private void read(LocalProcess process, Path tasks) {
    try (Stream<Path> threads = Files.list(tasks)) {
      for (Path thread : threads.toList()) {
        String stat = Files.readString(thread.resolve("stat"));
        int nameEnd = stat.lastIndexOf(')');
        String[] fields = stat.substring(nameEnd + 2).split(" ", SYSTEM_TICKS + 2);
        long ticks = Long.parseLong(fields[USER_TICKS]) + Long.parseLong(fields[SYSTEM_TICKS]);
        String name = stat.substring(stat.indexOf('(') + 1, nameEnd);
        byKind.merge(
            process instanceof KeeperProcess ? "keepers" : kindOf(process.name(), name),
            TICK.multipliedBy(ticks - lastTicks.getOrDefault(thread, 0L)),
            Duration::plus);
        lastTicks.put(thread, ticks);
      }
    } catch (IOException | UncheckedIOException _) {
      // The process or a thread has ended. The next reading makes up for the others.
    }
  }

  /** The loops of packed processes go by their operator, and hold one tier of the network each. */
  static String kindOf(String process, String thread) {
    if (thread.startsWith(process.substring(0, Math.min(process.length(), NAME_LENGTH)))) {
      if (thread.indexOf('-', process.length()) >= 0) {
        return "disks";
      }
      return process.startsWith("rig") ? process.substring(0, process.lastIndexOf('-')) : "loops";
    } else if (thread.startsWith("GC ") || thread.startsWith("G1 ") || thread.startsWith("VM ")) {
      return "collectors";
    }
    return thread.startsWith("C1 ") || thread.startsWith("C2 ") ? "compilers" : "others";
  }
}
