package org.tidewater.rigs.meter.roots;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.tidewater.api.client.Connector;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.layout.JvmOptions;
import org.tidewater.cli.layout.Machine;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.LocalProcess;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.loop.EventLoop;
import org.tidewater.server.loop.SystemClock;
import org.tidewater.server.node.StandIn;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * What a trade costs the two roots. Their six replicas are real processes, each with the options of
 * a 4-core machine, and they share one keeper. Their children are mocks in this process.
 */
@Command(
    name = "root-load",
    description = "Loads the two roots, as real processes, from mock custodians and banks.")
@SuppressWarnings("NullAway.Init")
public final class RootLoad extends Subcommand {
  private static final List<LedgerName> ROOTS =
      List.of(MockMarket.CASH_ROOT, MockMarket.DEPOSITORY);
  private static final Pattern STEP = Pattern.compile("([1-9]\\d{0,6}):([1-9]\\d{0,3})");
  private static final int CORES = 4;
  private static final int GIB = 5;

  private record Step(int rate, int seconds) {}

  @Parameters(
      index = "0",
      paramLabel = "DIR",
      description = "An empty or absent folder for the network, on the disk to be measured.")
  Path folder;

  @Parameters(
      index = "1..*",
      paramLabel = "RATE:SECONDS",
      description = "Steps of load. Default: 20000:5 60000:10 40000:5 100000:10 180000:5.")
  List<String> steps = List.of("20000:5", "60000:10", "40000:5", "100000:10", "180000:5");

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Step> plan = steps.stream().map(this::step).toList();
    MockMarket market = new MockMarket();
    Topology topology = market.topology();
    List<StandIn> standIns = new ArrayList<>();
    try (LocalNetwork network =
            LocalNetwork.create(
                folder,
                topology,
                Packing.unpacked(topology, 3),
                Settings.DEFAULT,
                _ -> RootLoad::jvmOptions);
        EventLoop banks = new EventLoop("banks", new SystemClock(), this::report);
        EventLoop custodians = new EventLoop("custodians", new SystemClock(), this::report)) {
      for (LedgerName root : ROOTS) {
        EventLoop loop = root.equals(MockMarket.CASH_ROOT) ? banks : custodians;
        for (MockChild child : market.childrenOf(root)) {
          standIns.addAll(child.listen(network, loop, this::report));
        }
      }
      run(network, market, plan);
    } finally {
      for (StandIn standIn : standIns) {
        standIn.close();
      }
    }
    return 0;
  }

  private Step step(String text) {
    Matcher step = STEP.matcher(text);
    require(step.matches(), "a step is RATE:SECONDS, such as 20000:5, not " + text);
    return new Step(Integer.parseInt(step.group(1)), Integer.parseInt(step.group(2)));
  }

  private void report(Throwable failure) {
    note("A mock failed: " + failure);
  }

  private static List<String> jvmOptions(ProcessPlan process) {
    JvmOptions machine =
        new JvmOptions(Machine.of("own", CORES, GIB, ""), List.of(process), _ -> 1);
    List<String> options = new ArrayList<>(machine.unpacked(process, 1e5));
    options.add("-XX:ActiveProcessorCount=" + CORES);
    // The first steps do that.
    options.removeIf(option -> option.contains("warm-up"));
    return options;
  }

  private void run(LocalNetwork network, MockMarket market, List<Step> plan)
      throws IOException, InterruptedException {
    List<NodeProcess> roots =
        ROOTS.stream().flatMap(root -> network.processesOf(root).stream()).toList();
    List<LocalProcess> real =
        Stream.<LocalProcess>concat(network.keepers().stream(), roots.stream()).toList();
    Thread onInterrupt = new Thread(() -> LocalProcess.killAll(real));
    Runtime.getRuntime().addShutdownHook(onInterrupt);
    try (Connector connector = new Connector(1)) {
      for (LocalProcess process : real) {
        process.start();
      }
      network.awaitCovered(ROOTS);
      for (LedgerName root : ROOTS) {
        market.fund(root, connector.client(network.profile(root)));
      }
      for (Step step : plan) {
        measure(step, market, roots);
      }
    } finally {
      LocalProcess.killAll(real);
      Runtime.getRuntime().removeShutdownHook(onInterrupt);
    }
  }

  private void measure(Step step, MockMarket market, List<NodeProcess> roots) throws IOException {
    List<ProcessUse> before = ProcessUse.of(roots);
    MockMarket.Tally tally = market.offer(step.rate(), step.seconds());
    List<ProcessUse> after = ProcessUse.of(roots);
    Histogram waits = tally.settledWaitMillis();
    PrintWriter out = out();
    out.printf(
        Locale.ROOT,
        "Offered %,d a second: settled %,d a second, with %,d bids and %,d sales refunded;"
            + " p50 %d ms, p99 %d ms%n",
        step.rate(),
        waits.getTotalCount() / step.seconds(),
        tally.refundedBids(),
        tally.refundedSales(),
        waits.getValueAtPercentile(50),
        waits.getValueAtPercentile(99));
    out.printf(
        "  %-20s %8s %8s %8s %8s %8s%n",
        "a trade", "loop us", "queued", "all us", "sent B", "loop %");
    for (int i = 0; i < roots.size() && waits.getTotalCount() > 0; i++) {
      out.printf(
          "  %-20s %s%n",
          roots.get(i).name(),
          after.get(i).describe(before.get(i), waits.getTotalCount(), step.seconds()));
    }
    out.flush();
  }
}
