package org.tidewater.rigs.meter;

import static java.util.Objects.requireNonNull;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Builds take short turns on one thread, so that a busy machine slows them alike. */
final class Race {
  private static final String ALL = "all";

  private Race() {}

  /** Prints a column for each, and each time over the first one's. */
  static void run(List<Contestant> contestants, PrintWriter out) {
    List<Contestant> running = new ArrayList<>(contestants);
    RandomGenerator order = new SplittableRandom(1);
    while (!running.isEmpty()) {
      // A fixed order would keep step with the ledgers' own periods.
      Collections.shuffle(running, order);
      running.removeIf(one -> !one.takeTurn());
    }
    printTimes(contestants.stream().map(Race::microsWithTotal).toList(), out);
    printDigests(contestants.stream().map(Contestant::digests).toList(), out);
  }

  private static Map<String, Double> microsWithTotal(Contestant contestant) {
    Map<String, Double> micros = new LinkedHashMap<>(contestant.micros());
    micros.put(ALL, micros.values().stream().mapToDouble(Double::doubleValue).sum());
    return micros;
  }

  private static void printTimes(List<Map<String, Double>> columns, PrintWriter out) {
    out.println("Microseconds a trade at one replica, and their ratio to the first build's:");
    columns
        .getFirst()
        .forEach((tier, first) -> {
          out.printf("  %-13s", tier);
          for (Map<String, Double> column : columns) {
            double micros = requireNonNull(column.get(tier));
            out.printf(Locale.ROOT, " %9.2f (%4.2f)", micros, micros / first);
          }
          out.println();
        });
  }

  private static void printDigests(List<Map<String, String>> columns, PrintWriter out) {
    out.println("Sides that settled, and digests:");
    for (String name : columns.getFirst().keySet()) {
      List<String> values = columns.stream().map(one -> requireNonNull(one.get(name))).toList();
      out.printf("  %-13s", name);
      values.forEach(value -> out.printf(" %16s", value));
      out.println(Set.copyOf(values).size() == 1 ? "  same" : "  DIFFERENT");
    }
  }
}
