package org.tidewater.cli.layout;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ToIntFunction;

/** Tells a user what was planned for each site. */
final class PlacementSummary {
  private PlacementSummary() {}

  static List<String> of(List<Filling> all) {
    List<String> lines = new ArrayList<>();
    all.stream()
        .collect(groupingBy(Filling::site, LinkedHashMap::new, toList()))
        .forEach((name, site) -> {
          lines.add(
              String.format(
                  Locale.ROOT,
                  "%s: %d hosts with %d cores take %d replicas, of which %d lead, and %d keepers.",
                  name.isEmpty() ? "One site" : name,
                  site.size(),
                  sum(site, each -> each.machine.cores()),
                  sum(site, each -> each.processes),
                  sum(site, each -> each.leaders),
                  sum(site, each -> each.keepers)));
          lines.add(
              String.format(
                  Locale.ROOT,
                  "  If all of them led, a spike would take about %.0f%% of the site, and %.0f%% of its fullest host.",
                  100
                      * site.stream().mapToDouble(each -> each.work).sum()
                      / sum(site, each -> each.machine.cores()),
                  100 * site.stream().mapToDouble(each -> each.loadWith(0)).max().orElse(0)));
          List<String> alone =
              site.stream().map(each -> each.owner).filter(Objects::nonNull).sorted().toList();
          if (!alone.isEmpty()) {
            lines.add("  These have a host to themselves: " + String.join(", ", alone) + ".");
          }
        });
    return lines;
  }

  private static int sum(List<Filling> site, ToIntFunction<Filling> count) {
    return site.stream().mapToInt(count).sum();
  }
}
