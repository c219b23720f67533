package org.tidewater.rigs.bench;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.tidewater.rigs.bench.ThreadTimes.Counter;
import org.tidewater.rigs.bench.ThreadTimes.Counter.Whole;

/** Where the machine's time and bytes went, while so many trades settled. */
record Spending(CpuMeter.Use use, int settled) {
  List<String> lines() {
    List<String> lines = new ArrayList<>();
    lines.add("CPU:      " + describeCpu());
    if (settled > 0 && !kinds().isEmpty()) {
      lines.add(
          "Threads:  "
              + byKind(kind -> String.format(Locale.ROOT, "%.0f", aTrade(kind) / 1e3))
              + " microseconds a trade");
      lines.add(
          String.format(
              Locale.ROOT,
              "Cores:    %s; driver %.1f; idle %.1f, stolen %.1f",
              byKind(kind -> String.format(Locale.ROOT, "%.1f", use.cores(kind))),
              use.cores(Whole.DRIVER),
              use.cores(Whole.IDLE),
              use.cores(Whole.STOLEN)));
      lines.add(
          String.format(
              Locale.ROOT,
              "Bytes:    %.1f KB a trade written, and %.1f KB sent; %d flushes a second, of %.1f ms",
              aTrade(Whole.WRITTEN_BYTES) / 1e3,
              aTrade(Whole.SENT_BYTES) / 1e3,
              1_000 * use.of(Whole.FLUSHES) / Math.max(1, use.millis()),
              (double) use.of(Whole.FLUSH_MILLIS) / Math.max(1, use.of(Whole.FLUSHES))));
    }
    return lines;
  }

  private String describeCpu() {
    if (settled == 0) {
      return "no trade settled";
    }
    double servers = aTrade(Whole.SERVERS) / 1e6;
    double driver = aTrade(Whole.DRIVER) / 1e6;
    return servers == 0
        ? String.format(Locale.ROOT, "%.3f ms a trade in the driver; servers not measured", driver)
        : String.format(
            Locale.ROOT,
            "%.3f ms a trade: %.3f in the servers and %.3f in the driver",
            servers + driver,
            servers,
            driver);
  }

  private List<Counter.Kind> kinds() {
    return use.counts().keySet().stream()
        .filter(Counter.Kind.class::isInstance)
        .map(Counter.Kind.class::cast)
        .sorted(Comparator.<Counter.Kind>comparingLong(use::of).reversed())
        .toList();
  }

  private String byKind(Function<Counter, String> figure) {
    return kinds().stream()
        .map(kind -> kind.name() + " " + figure.apply(kind))
        .collect(Collectors.joining(", "));
  }

  private double aTrade(Counter counter) {
    return (double) use.of(counter) / settled;
  }
}
