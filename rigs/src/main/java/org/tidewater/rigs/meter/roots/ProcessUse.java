package org.tidewater.rigs.meter.roots;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tidewater.cli.local.NodeProcess;

/**
 * What a node's process has used so far, as Linux tells it.
 *
 * @param queuedNanos how long its loop has waited for a core
 * @param sentBytes on the connections that are open now
 */
record ProcessUse(long loopNanos, long queuedNanos, long processNanos, long sentBytes) {
  private static final Pattern SOCKET = Pattern.compile("pid=(\\d+).*bytes_sent:(\\d+)");

  /** Linux keeps so much of a thread's name. */
  private static final int NAME_LENGTH = 15;

  static List<ProcessUse> of(List<NodeProcess> processes) throws IOException {
    Map<Long, Long> sent = sentByProcess();
    List<ProcessUse> uses = new ArrayList<>();
    for (NodeProcess process : processes) {
      long pid = process.pid().orElseThrow(() -> new IOException(process + " has stopped"));
      String[] times = Files.readString(loopOf(process, pid).resolve("schedstat")).split(" ", 3);
      uses.add(
          new ProcessUse(
              Long.parseLong(times[0]),
              Long.parseLong(times[1]),
              process.cpuTime().toNanos(),
              sent.getOrDefault(pid, 0L)));
    }
    return uses;
  }

  /** The oldest thread that has the host's name. */
  private static Path loopOf(NodeProcess process, long pid) throws IOException {
    String name = process.name().substring(0, Math.min(process.name().length(), NAME_LENGTH));
    Path tasks = Path.of("/proc/" + pid + "/task");
    try (Stream<Path> threads = Files.list(tasks)) {
      for (long id :
          threads.mapToLong(it -> Long.parseLong("" + it.getFileName())).sorted().toArray()) {
        Path thread = tasks.resolve(Long.toString(id));
        if (Files.exists(thread) && Files.readString(thread.resolve("comm")).startsWith(name)) {
          return thread;
        }
      }
    }
    throw new IOException(process + " has no thread named " + name);
  }

  private static Map<Long, Long> sentByProcess() throws IOException {
    Map<Long, Long> sent = new HashMap<>();
    try (InputStream listing = new ProcessBuilder("ss", "-tinpHO").start().getInputStream()) {
      Matcher socket = SOCKET.matcher(new String(listing.readAllBytes(), UTF_8));
      while (socket.find()) {
        sent.merge(Long.parseLong(socket.group(1)), Long.parseLong(socket.group(2)), Long::sum);
      }
    }
    return sent;
  }

  /** For each of so many trades, since a reading so many seconds earlier. */
  String describe(ProcessUse before, long trades, int seconds) {
    return String.format(
        Locale.ROOT,
        "%8.2f %8.2f %8.2f %8d %8.0f",
        (loopNanos - before.loopNanos) / 1e3 / trades,
        (queuedNanos - before.queuedNanos) / 1e3 / trades,
        (processNanos - before.processNanos) / 1e3 / trades,
        (sentBytes - before.sentBytes) / trades,
        (loopNanos - before.loopNanos) / 1e7 / seconds);
  }
}
