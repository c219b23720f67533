package org.tidewater.rigs.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.cli.command.FolderLock;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.layout.Traffic;
import org.tidewater.harness.audit.ResultFiles;
import org.tidewater.harness.drivers.Drivers;
import org.tidewater.harness.replay.Pairing;
import org.tidewater.harness.replay.PreparedReplay;
import org.tidewater.harness.replay.WarmUp;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.harness.workload.WorkloadFiles;
import org.tidewater.network.client.Clients;
import org.tidewater.protocol.value.Tree;
import org.tidewater.server.config.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Replays a workload on real processes, and checks the results. */
@Command(
    name = "bench",
    sortOptions = false,
    description =
        "Starts a workload's network, funds it, replays its trades and checks the results.")
@SuppressWarnings("NullAway.Init")
public final class BenchCommand extends Subcommand {
  private static final List<String> LOCAL_OPTIONS =
      List.of(
          "--unpacked",
          "--alone",
          "--faults",
          "--kill-leader",
          "--lose-site",
          "--cut-site",
          "--wipe",
          "--roll",
          "--replicas",
          "--keep");

  private static final int MOST_READS = 20_000;

  @Option(
      names = "--workload",
      paramLabel = "DIR",
      required = true,
      description = "Holds ledgers.csv, holdings.csv and trades.csv.")
  Path workloadFolder;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description =
          "Gets outcomes.csv, expired.csv, balances.csv, omnibus.csv, timeline.csv and loops.csv.")
  Path outFolder;

  @Option(
      names = "--by-name",
      description = "Each side names the other and gives the trade's id, in place of a ticket.")
  boolean byName;

  @Option(
      names = "--no-ids",
      description = "With --by-name, gives no id, so every trade is matched by notes.")
  boolean noIds;

  @Option(
      names = "--parts",
      description = "With --by-name, every institution allows partial settlement.")
  boolean parts;

  @Option(
      names = "--small-parts",
      description = "With --parts, each trade's least part is a sixteenth, whatever that is worth.")
  boolean smallParts;

  @Option(names = "--no-pause", description = "Every institution turns the pause off.")
  boolean noPause;

  @Option(names = "--unpacked", description = "Gives each replica its own process.")
  boolean unpacked;

  @Option(
      names = "--alone",
      paramLabel = "LEDGER",
      description =
          "Gives its replicas processes of their own, so that its loops' shares are its cost."
              + " Named as for --kill-leader.")
  @Nullable String alone;

  @Option(
      names = "--faults",
      paramLabel = "SEED",
      description = "Kills or pauses a replica about every five seconds.")
  @Nullable Long faultSeed;

  @Option(
      names = "--keeper-faults",
      description = "With --faults: also kills, pauses or slows a keeper about every ten seconds.")
  boolean strikesKeepers;

  @Option(
      names = "--kill-leader",
      split = ",",
      paramLabel = "LEDGER",
      description =
          "Kills each one's leader in turn, and reports the wait over the next ten seconds."
              + " A name, or depository, central-bank or largest-custodian.")
  List<String> killed = List.of();

  @Option(
      names = "--lose-site",
      description = "Kills one replica of every ledger at once, for the middle third of the run.")
  boolean losesSite;

  @Option(
      names = "--cut-site",
      description = "The same, but they only fall silent, and so do a third of the keepers.")
  boolean cutsSite;

  @Option(
      names = "--wipe",
      paramLabel = "LEDGER",
      description =
          "A third of the way through, destroys its machines and runs 'tidewater recover'."
              + " Named as for --kill-leader. Outcomes may then be late.")
  @Nullable String wiped;

  @Option(
      names = "--wipe-keeper",
      description =
          "With --wipe: its keeper's last ten seconds are lost too, so it is rebuilt from its neighbours, and its instructions are sent again.")
  boolean keeperWiped;

  @Option(
      names = "--roll",
      paramLabel = "RELEASE",
      description =
          "During the replay, upgrades each operator to the release that is unpacked there.")
  @Nullable Path rolledTo;

  @Option(
      names = "--due",
      paramLabel = "SECONDS",
      description = "Gives every trade a settlement date this long after time zero.")
  int dueSeconds;

  @Option(
      names = "--reads",
      paramLabel = "N",
      description = "Also makes N fresh balance reads a second, and checks each.")
  int readsPerSecond;

  @Option(
      names = "--every",
      paramLabel = "SECONDS",
      description = "Reports this often, with the nodes' elections, heap, disk and CPU.")
  @Nullable Integer everySeconds;

  @Option(names = "--replicas", paramLabel = "N", description = "3, the default, or 5.")
  int replicas = 3;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Trading before time zero. Default: 2 to 60, by the workload's size.")
  @Nullable Integer warmUpSeconds;

  @Option(names = "--keep", description = "Keeps the network's disks and logs under --out.")
  boolean keep;

  @Option(
      names = "--running",
      paramLabel = "DIR",
      description = "Drives a running network, whose profiles are DIR/clients/LEDGER.json.")
  @Nullable Path running;

  @Option(
      names = "--drivers",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "With --running: sends the instructions from these, each a 'tidewater driver'.")
  List<String> drivers = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkOptions();
    try (var _ = FolderLock.take(outFolder)) {
      return bench();
    }
  }

  private int bench() throws IOException, InterruptedException {
    PrintWriter out = out();
    ResultFiles results = new ResultFiles(outFolder);
    results.clear();
    Workload workload = WorkloadFiles.read(workloadFolder);
    out.println("Read " + workload.describe());
    Duration warmUp =
        warmUpSeconds == null ? WarmUp.suitableFor(workload) : Duration.ofSeconds(warmUpSeconds);
    Probes probes =
        new Probes(readsPerSecond, everySeconds == null ? null : Duration.ofSeconds(everySeconds));
    Bench bench = new Bench(workload, results, warmUp, probes, out::println);
    bench.pair(pairing());
    bench.choose(new Bench.Liquidity(parts, smallParts, !noPause));
    bench.dueAt(Duration.ofSeconds(dueSeconds));
    Summary summary =
        running != null
            ? runOn(new NetworkFolder(running), bench, workload)
            : bench.runLocally(
                packing(workload),
                Settings.DEFAULT.withLimitsAtLeast(WorkloadLimits.of(workload)),
                scenario(workload),
                keep);
    summary.lines().forEach(out::println);
    return summary.holds() ? 0 : 1;
  }

  private Summary runOn(NetworkFolder network, Bench bench, Workload workload)
      throws IOException, InterruptedException {
    if (drivers.isEmpty()) {
      return bench.runOn(network);
    }
    try (Drivers others = new Drivers(drivers, new DriverTls(network)::dial, workload, pairing())) {
      bench.sendThrough(
          new Bench.Sender() {
            @Override
            public PreparedReplay prepare(List<Trade> trades, Clients clients) {
              return others.prepare(trades);
            }

            // Funding's streams would bring every outcome to this machine too.
            @Override
            public void takeOver(Clients clients) {
              clients.unfollow();
            }
          });
      return bench.runOn(network);
    }
  }

  private Pairing pairing() {
    return noIds ? Pairing.WITHOUT_IDS : byName ? Pairing.BY_NAME : Pairing.BY_TICKET;
  }

  private void checkOptions() {
    require(
        alone == null || (!unpacked && wiped == null),
        "--alone does not go with --unpacked or --wipe");
    require(byName || !noIds, "--no-ids needs --by-name");
    require(byName || !parts, "--parts needs --by-name");
    require(parts || !smallParts, "--small-parts needs --parts");
    require(
        !parts || (!noIds && !keeperWiped && drivers.isEmpty() && readsPerSecond == 0),
        "--parts does not go with --no-ids, --wipe-keeper, --drivers or --reads");
    require(drivers.isEmpty() || running != null, "--drivers needs --running");
    require(Set.copyOf(drivers).size() == drivers.size(), "--drivers names one twice");
    drivers.forEach(Address::parse);
    for (String option : LOCAL_OPTIONS) {
      require(running == null || !isGiven(option), option + " does not go with --running");
    }
    require(warmUpSeconds == null || warmUpSeconds >= 0, "--warm-up must be 0 or more");
    require(wiped != null || !keeperWiped, "--wipe-keeper needs --wipe");
    require(rolledTo == null || wiped == null, "--roll does not go with --wipe");
    require(
        rolledTo == null || Files.isExecutable(Roll.launcherOf(rolledTo)),
        "--roll: " + rolledTo + " is not an unpacked release, since it has no bin/tidewater");
    require(dueSeconds >= 0, "--due must be 0 or more");
    require(dueSeconds == 0 || drivers.isEmpty(), "--due does not go with --drivers");
    require(everySeconds == null || everySeconds > 0, "--every must be 1 or more");
    require(
        readsPerSecond >= 0 && readsPerSecond <= MOST_READS,
        "--reads must be from 0 to " + MOST_READS);
    require(faultSeed == null || killed.isEmpty(), "--kill-leader does not go with --faults");
    require(
        wiped == null || (faultSeed == null && killed.isEmpty()),
        "--wipe does not go with --faults or --kill-leader");
    require(
        !losesSite || (faultSeed == null && killed.isEmpty() && wiped == null),
        "--lose-site does not go with --faults, --kill-leader or --wipe");
    require(
        !cutsSite || (faultSeed == null && killed.isEmpty() && wiped == null && !losesSite),
        "--cut-site does not go with --faults, --kill-leader, --wipe or --lose-site");
    require(faultSeed != null || !strikesKeepers, "--keeper-faults needs --faults");
    require(
        rolledTo == null || !(strikesKeepers || cutsSite),
        "--roll does not go with --keeper-faults or --cut-site");
  }

  private Packing packing(Workload workload) {
    if (unpacked) {
      return Packing.unpacked(workload.topology(), replicas);
    }
    int cores = Runtime.getRuntime().availableProcessors();
    Traffic traffic = Traffic.of(workload.topology(), workload.traffic());
    Packing packing = Packing.toFit(workload.topology(), replicas, cores, traffic);
    if (alone != null) {
      packing = packing.withOwnProcesses(LeaderKills.find(workload, alone));
    }
    if (rolledTo != null && packing.operators().size() == 1) {
      // Or no two neighbours would ever be of different releases.
      return packing.withOwnProcesses(workload.topology().root(Tree.CASH));
    }
    return wiped == null ? packing : packing.withOwnProcesses(LeaderKills.find(workload, wiped));
  }

  private Scenario scenario(Workload workload) {
    return rolledTo == null ? faults(workload) : new Roll(workload, rolledTo, faults(workload));
  }

  private Scenario faults(Workload workload) {
    if (wiped != null) {
      return new Wipe(workload, LeaderKills.find(workload, wiped), keeperWiped);
    } else if (!killed.isEmpty()) {
      return new LeaderKills(workload, killed);
    } else if (losesSite) {
      return new SiteLoss(workload);
    } else if (cutsSite) {
      return new SiteCut(workload);
    } else if (faultSeed == null) {
      return Scenario.CALM;
    }
    Scenario ofReplicas = new RandomFaults(workload.topology(), faultSeed);
    return strikesKeepers ? new KeeperFaults(ofReplicas, faultSeed) : ofReplicas;
  }
}
