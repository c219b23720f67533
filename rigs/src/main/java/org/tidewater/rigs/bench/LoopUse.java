package org.tidewater.rigs.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.tidewater.cli.layout.LoopPlan;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.local.GroupStatus;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.files.csv.CsvOutput;
import org.tidewater.files.csv.CsvTable;
import org.tidewater.harness.audit.ResultFiles;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;
import org.tidewater.rigs.bench.ThreadTimes.Counter;

/**
 * One loop's share of a core during a replay.
 *
 * @param waited the share of the time for which it was ready to run, and had no core
 * @param held its ledgers, busiest first
 * @param led how many of them it led afterwards
 */
record LoopUse(HostId host, double ran, double waited, List<LedgerName> held, long led) {
  private static final int MOST_SHOWN = 6;

  /** Those that wanted a core most come first. */
  static List<LoopUse> ofAll(LocalNetwork network, CpuMeter.Use use) {
    Map<LedgerName, GroupStatus> groups = network.survey().ask(network.plan().ledgers().toList());
    List<LoopUse> loops = new ArrayList<>();
    for (ProcessPlan process : network.plan().processes()) {
      for (LoopPlan loop : process.loops()) {
        long led =
            loop.ledgers().stream()
                .flatMap(ledger -> requireNonNull(groups.get(ledger)).leader().stream())
                .filter(leader -> leader.replica() == process.replica())
                .count();
        double ran = use.cores(new Counter.Ran(loop.host()));
        double waited = use.cores(new Counter.AwaitedCore(loop.host()));
        loops.add(new LoopUse(loop.host(), ran, waited, loop.ledgers(), led));
      }
    }
    loops.sort(Comparator.comparingDouble(loop -> -loop.ran - loop.waited));
    return loops;
  }

  static void write(List<LoopUse> loops, ResultFiles results) throws IOException {
    CsvOutput.write(
        results.loops(),
        CsvTable.of("loop", "ran_percent", "waited_percent", "leads", "ledgers", "busiest"),
        loops,
        loop ->
            List.of(
                loop.host,
                Math.round(100 * loop.ran),
                Math.round(100 * loop.waited),
                loop.led,
                loop.held.size(),
                loop.held.getFirst()));
  }

  static List<String> lines(List<LoopUse> loops) {
    if (loops.stream().allMatch(loop -> loop.ran == 0)) {
      return List.of();
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "Loops:    %d ran for %.1f cores, and waited for %.1f. The busiest:",
            loops.size(),
            loops.stream().mapToDouble(LoopUse::ran).sum(),
            loops.stream().mapToDouble(LoopUse::waited).sum()));
    loops.stream().limit(MOST_SHOWN).forEach(loop -> lines.add("  " + loop));
    return lines;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%s ran %.2f, waited %.2f, leads %d of %d: %s",
        host,
        ran,
        waited,
        led,
        held.size(),
        held.getFirst());
  }
}
