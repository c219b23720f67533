package org.tidewater.server.loop;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tidewater.replica.port.ThreadTime;

/** Where the time of the processors that this process may use has lately gone. */
final class ProcessorTime {
  private static final int PERIOD_MILLIS = 5_000;
  private static final int BUSY_PERIOD_MILLIS = 500;

  /** Leaders slow down as the machine fills, and with a shorter memory they would swing. */
  private static final double BUSY_MEMORY_MILLIS = 1_500;

  private static final String ALLOWED = "Cpus_allowed_list:";

  // Places in a processor's line of Linux's /proc/stat.
  private static final int IDLE = 3;
  private static final int WAITING_FOR_DISK = 4;
  private static final int STOLEN = 7;

  /** A nearly idle machine loses a large share of very little, which delays nobody. */
  private static final int LEAST_WANTED_PERCENT = 25;

  private record Ticks(long all, long wanted, long stolen) {}

  private record Nanos(long ran, long waited) {}

  private final Path counters;
  private final Path ownCounters;

  /** The names of the lines that count. */
  private final Set<String> allowed;

  private Ticks last = new Ticks(0, 0, 0);
  private long dueMillis;
  private int percent;
  private Ticks lastForBusy;
  private long busyReadMillis;
  private double busyPercent;
  private Nanos own = new Nanos(0, 0);
  private ThreadTime threadTime = ThreadTime.NONE;
  private double ownPercent;

  /** A system without that folder seems idle, and never robbed. */
  ProcessorTime(Path proc) {
    counters = proc.resolve("stat");
    ownCounters = proc.resolve("thread-self/schedstat");
    allowed = readAllowed(proc.resolve("self/status"));
    if (Files.isReadable(counters)) {
      last = read();
      dueMillis = PERIOD_MILLIS;
    } else {
      dueMillis = Long.MAX_VALUE;
      busyReadMillis = Long.MAX_VALUE;
    }
    lastForBusy = last;
  }

  /** The share of all its time that it wanted, whether it got it or not. */
  int busyPercent(long nowMillis) {
    readIfDue(nowMillis);
    return (int) Math.round(busyPercent);
  }

  /** Of the calling thread. */
  ThreadTime threadTime(long nowMillis) {
    readIfDue(nowMillis);
    return threadTime;
  }

  private void readIfDue(long nowMillis) {
    long passedMillis = nowMillis - busyReadMillis;
    if (passedMillis < BUSY_PERIOD_MILLIS) {
      return;
    }
    busyReadMillis = nowMillis;
    double weight = Math.min(1, passedMillis / BUSY_MEMORY_MILLIS);
    Nanos before = own;
    own = readOwn();
    long ranNanos = own.ran - before.ran;
    long waitedNanos = own.waited - before.waited;
    double wanted = 100.0 * (ranNanos + waitedNanos) / MILLISECONDS.toNanos(passedMillis);
    ownPercent += weight * (Math.clamp(wanted, 0, 100) - ownPercent);
    Ticks now = read();
    // Linux counts stolen time for no thread, so this one bears it in step with what it ran.
    long stolen = now.stolen - lastForBusy.stolen;
    double stolenAUsed = (double) stolen / Math.max(1, now.wanted - lastForBusy.wanted - stolen);
    threadTime =
        new ThreadTime(
            nowMillis,
            threadTime.ranMicros() + ranNanos / 1_000,
            threadTime.deniedMicros() + (waitedNanos + (long) (stolenAUsed * ranNanos)) / 1_000);
    if (now.all > lastForBusy.all) {
      double latest = 100.0 * (now.wanted - lastForBusy.wanted) / (now.all - lastForBusy.all);
      busyPercent += weight * (Math.clamp(latest, 0, 100) - busyPercent);
      lastForBusy = now;
    }
  }

  /**
   * That, or the share in which the calling thread ran or waited to. One loop can be full on an
   * idle machine, or held to a container's quota.
   */
  int fullPercent(long nowMillis) {
    return Math.max(busyPercent(nowMillis), (int) Math.round(ownPercent));
  }

  /**
   * The share of what it wanted that went to other tenants. Each period counts twice as much as the
   * one before.
   */
  int stolenPercent(long nowMillis) {
    if (nowMillis >= dueMillis) {
      dueMillis = nowMillis + PERIOD_MILLIS;
      Ticks now = read();
      long wanted =
          Math.max(now.wanted - last.wanted, (now.all - last.all) * LEAST_WANTED_PERCENT / 100);
      long latest = 100 * (now.stolen - last.stolen) / Math.max(1, wanted);
      percent = (percent + Math.clamp(latest, 0, 100)) / 2;
      last = now;
    }
    return percent;
  }

  private Ticks read() {
    try (BufferedReader in = Files.newBufferedReader(counters, US_ASCII)) {
      long[] ticks = new long[STOLEN + 1];
      for (String line; (line = in.readLine()) != null && line.startsWith("cpu"); ) {
        var words = new StringTokenizer(line);
        if (allowed.contains(words.nextToken())) {
          for (int place = 0; place < ticks.length; place++) {
            ticks[place] += Long.parseLong(words.nextToken());
          }
        }
      }
      long all = LongStream.of(ticks).sum();
      return new Ticks(all, all - ticks[IDLE] - ticks[WAITING_FOR_DISK], ticks[STOLEN]);
    } catch (IOException e) {
      // As when the process is out of descriptors. It is only a hint, so it reads as no loss.
      return last;
    }
  }

  private Nanos readOwn() {
    try {
      var words = new StringTokenizer(Files.readString(ownCounters, US_ASCII));
      return new Nanos(Long.parseLong(words.nextToken()), Long.parseLong(words.nextToken()));
    } catch (IOException _) {
      return own;
    }
  }

  /** From a list such as {@code 0-3,8}. Without one, the line that adds them all up. */
  private static Set<String> readAllowed(Path status) {
    try (Stream<String> lines = Files.lines(status, ISO_8859_1)) {
      Set<String> names =
          lines
              .filter(line -> line.startsWith(ALLOWED))
              .flatMap(line -> Stream.of(line.substring(ALLOWED.length()).strip().split(",")))
              .flatMap(ProcessorTime::namesIn)
              .collect(Collectors.toSet());
      return names.isEmpty() ? Set.of("cpu") : names;
    } catch (IOException _) {
      return Set.of("cpu");
    }
  }

  private static Stream<String> namesIn(String range) {
    String[] ends = range.split("-", -1);
    return IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
        .mapToObj(number -> "cpu" + number);
  }
}
