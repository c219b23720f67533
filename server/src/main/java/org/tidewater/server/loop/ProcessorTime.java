package org.tidewater.server.loop;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.StringTokenizer;

/** Where this machine's processor time has lately gone. */
final class ProcessorTime {
  private static final int PERIOD_MILLIS = 5_000;
  private static final int BUSY_PERIOD_MILLIS = 500;

  /** Leaders slow down as the machine fills, and with a shorter memory they would swing. */
  private static final double BUSY_MEMORY_MILLIS = 1_500;

  private static final int FIRST_LINE_BYTES = 256;

  // Places in the first line of Linux's /proc/stat.
  private static final int IDLE = 3;
  private static final int WAITING_FOR_DISK = 4;
  private static final int STOLEN = 7;

  /** A nearly idle machine loses a large share of very little, which delays nobody. */
  private static final int LEAST_WANTED_PERCENT = 25;

  private record Ticks(long all, long wanted, long stolen) {}

  private final Path counters;
  private Ticks last = new Ticks(0, 0, 0);
  private long dueMillis;
  private int percent;
  private Ticks lastForBusy;
  private long busyReadMillis;
  private double busyPercent;

  /** A system without that file seems idle, and never robbed. */
  ProcessorTime(Path counters) {
    this.counters = counters;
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
    long passedMillis = nowMillis - busyReadMillis;
    if (passedMillis >= BUSY_PERIOD_MILLIS) {
      busyReadMillis = nowMillis;
      Ticks now = read();
      if (now.all > lastForBusy.all) {
        double latest = 100.0 * (now.wanted - lastForBusy.wanted) / (now.all - lastForBusy.all);
        double weight = Math.min(1, passedMillis / BUSY_MEMORY_MILLIS);
        busyPercent += weight * (Math.clamp(latest, 0, 100) - busyPercent);
        lastForBusy = now;
      }
    }
    return (int) Math.round(busyPercent);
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
    try (InputStream in = Files.newInputStream(counters)) {
      var words = new StringTokenizer(new String(in.readNBytes(FIRST_LINE_BYTES), US_ASCII));
      words.nextToken();
      long[] ticks = new long[STOLEN + 1];
      long all = 0;
      for (int place = 0; place < ticks.length; place++) {
        ticks[place] = Long.parseLong(words.nextToken());
        all += ticks[place];
      }
      return new Ticks(all, all - ticks[IDLE] - ticks[WAITING_FOR_DISK], ticks[STOLEN]);
    } catch (IOException e) {
      // As when the process is out of descriptors. It is only a hint, so it reads as no loss.
      return last;
    }
  }
}
