package org.tidewater.rigs.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.tidewater.cli.layout.LoopPlan;
import org.tidewater.cli.local.KeeperProcess;
import org.tidewater.cli.local.LocalProcess;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.replica.port.HostId;

/** What a network's threads have used. Only Linux tells it, and elsewhere all is zero. */
final class ThreadTimes {
  /** Linux keeps so much of a thread's name. */
  private static final int NAME_LENGTH = 15;

  private static final long TICK_NANOS = 10_000_000;
  private static final Path MACHINE = Path.of("/proc/stat");
  private static final Path SOCKETS = Path.of("/proc/net/dev");

  // Places among the fields that follow the name in a thread's stat file, and in other lines.
  private static final int USER_TICKS = 11;
  private static final int SYSTEM_TICKS = 12;
  private static final int IDLE_TICKS = 4;
  private static final int DISK_WAIT_TICKS = 5;
  private static final int STOLEN_TICKS = 8;
  private static final int WRITTEN_SECTORS = 6;
  private static final int FLUSHES = 15;
  private static final int FLUSH_MILLIS = 16;

  private static final int SECTOR_BYTES = 512;

  /** A running total, in nanoseconds unless its name says otherwise. */
  sealed interface Counter {
    record Kind(String name) implements Counter {}

    record Ran(HostId loop) implements Counter {}

    record AwaitedCore(HostId loop) implements Counter {}

    enum Whole implements Counter {
      SERVERS,
      DRIVER,
      IDLE,
      STOLEN,
      WRITTEN_BYTES,
      FLUSHES,
      FLUSH_MILLIS,
      SENT_BYTES
    }
  }

  private record Source(Path path, Counter counter) {}

  private final Map<Source, Long> last = new HashMap<>();
  private final Map<Counter, Long> totals = new HashMap<>();

  /** The totals so far, with those of threads that have ended since an earlier call. */
  Map<Counter, Long> read(List<LocalProcess> processes, Path folder) {
    for (LocalProcess process : processes) {
      process.pid().ifPresent(pid -> read(process, Path.of("/proc/" + pid)));
    }
    try {
      long idle = field(MACHINE, "cpu ", IDLE_TICKS) + field(MACHINE, "cpu ", DISK_WAIT_TICKS);
      totals.put(Counter.Whole.IDLE, idle * TICK_NANOS);
      totals.put(Counter.Whole.STOLEN, field(MACHINE, "cpu ", STOLEN_TICKS) * TICK_NANOS);
      totals.put(Counter.Whole.SENT_BYTES, field(SOCKETS, "lo:", 1));
      Path device = deviceOf(folder);
      totals.put(Counter.Whole.WRITTEN_BYTES, field(device, "", WRITTEN_SECTORS) * SECTOR_BYTES);
      totals.put(Counter.Whole.FLUSHES, field(device, "", FLUSHES));
      totals.put(Counter.Whole.FLUSH_MILLIS, field(device, "", FLUSH_MILLIS));
    } catch (IOException _) {
      // Not Linux, or the folder is on no disk.
    }
    return new HashMap<>(totals);
  }

  /** A process's own count has a whole piece of the cache for each page that it writes there. */
  private static Path deviceOf(Path folder) throws IOException {
    long device = (Long) Files.getAttribute(folder, "unix:dev");
    long major = (device >> 8) & 0xfff;
    long minor = (device & 0xff) | ((device >> 12) & 0xfff00);
    return Path.of("/sys/dev/block/" + major + ":" + minor, "stat");
  }

  private void read(LocalProcess process, Path folder) {
    try (Stream<Path> threads = Files.list(folder.resolve("task"))) {
      for (Path thread : threads.toList()) {
        readThread(process, thread);
      }
    } catch (IOException | UncheckedIOException _) {
      // The process or a thread has ended. The next reading makes up for the others.
    }
  }

  private void readThread(LocalProcess process, Path thread) throws IOException {
    String stat = Files.readString(thread.resolve("stat"));
    int nameEnd = stat.lastIndexOf(')');
    String[] fields = stat.substring(nameEnd + 2).split(" ", SYSTEM_TICKS + 2);
    long ticks = Long.parseLong(fields[USER_TICKS]) + Long.parseLong(fields[SYSTEM_TICKS]);
    String name = stat.substring(stat.indexOf('(') + 1, nameEnd);
    String kind = process instanceof KeeperProcess ? "keepers" : kindOf(process.name(), name);
    note(thread, new Counter.Kind(kind), ticks * TICK_NANOS);
    if (process instanceof NodeProcess node) {
      for (LoopPlan loop : node.plan().loops()) {
        if (name.equals(shortened(loop.host().value()))) {
          note(thread, new Counter.Ran(loop.host()), ticks * TICK_NANOS);
          note(
              thread,
              new Counter.AwaitedCore(loop.host()),
              field(thread.resolve("schedstat"), "", 1));
        }
      }
    }
  }

  private void note(Path path, Counter counter, long total) {
    Long before = last.put(new Source(path, counter), total);
    totals.merge(counter, before == null ? total : total - before, Long::sum);
  }

  /** The number at that place in the first line that starts so. */
  private static long field(Path file, String start, int place) throws IOException {
    for (String line : Files.readAllLines(file)) {
      if (line.strip().startsWith(start)) {
        String[] fields = line.strip().split("[: ]+", -1);
        return place < fields.length ? Long.parseLong(fields[place]) : 0;
      }
    }
    return 0;
  }

  private static String shortened(String name) {
    return name.substring(0, Math.min(name.length(), NAME_LENGTH));
  }

  static String kindOf(String process, String thread) {
    if (thread.startsWith(shortened(process))) {
      return thread.indexOf('-', process.length()) >= 0 ? "disks" : "loops";
    } else if (thread.startsWith("GC ") || thread.startsWith("G1 ") || thread.startsWith("VM ")) {
      return "collectors";
    }
    return thread.startsWith("C1 ") || thread.startsWith("C2 ") ? "compilers" : "others";
  }
}
