package org.tidewater.cli.network;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.layout.DriversKey;
import org.tidewater.cli.layout.JvmOptions;
import org.tidewater.cli.layout.KeeperFolder;
import org.tidewater.cli.layout.KeeperPlacement;
import org.tidewater.cli.layout.LedgerSize;
import org.tidewater.cli.layout.LoopPlan;
import org.tidewater.cli.layout.Machine;
import org.tidewater.cli.layout.MachinePlacement;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Plan;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.layout.Provisioner;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.layout.Traffic;
import org.tidewater.files.csv.CsvOutput;
import org.tidewater.files.csv.CsvTable;
import org.tidewater.network.topology.Topology;
import org.tidewater.network.topology.TopologyFile;
import org.tidewater.network.topology.TrafficSample;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.Address;
import org.tidewater.server.translate.Fields;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidewater provision}. */
@Command(
    name = "provision",
    description = "Writes keys and a folder for each process of a network on separate machines.")
public final class ProvisionCommand extends Subcommand {
  private static final String PLACEMENT = "placement.csv";

  @Option(names = "--network", required = true, paramLabel = "FILE", description = "A ledgers.csv.")
  Path network = Path.of("");

  @Option(
      names = "--hosts-file",
      paramLabel = "FILE",
      description = "The machines, as a CSV file of host,cores,memory_gb and optionally site.")
  @Nullable Path hostsFile;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description = "Instead of the file: the names or IP addresses of machines that are alike.")
  List<String> hosts = List.of();

  @Option(
      names = "--host-cores",
      paramLabel = "N",
      description = "The cores of each of --hosts (default: ${DEFAULT-VALUE}).")
  int hostCores = 4;

  @Option(
      names = "--host-memory",
      paramLabel = "GB",
      description = "The memory of each of --hosts (default: ${DEFAULT-VALUE}).")
  int hostMemoryGb = 8;

  @Option(
      names = "--traffic",
      paramLabel = "DIR",
      description = "A workload that shows how busy each ledger is (default: institutions alike).")
  @Nullable Path sample;

  @Option(
      names = "--neighbours-apart",
      description = "Keeps a ledger's replicas in one site, and its neighbours in other sites.")
  boolean neighboursApart;

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "A new folder.")
  Path directory = Path.of("");

  @Option(names = "--replicas", paramLabel = "N", description = "3 (the default) or 5.")
  int replicas = 3;

  @Option(
      names = "--first-port",
      paramLabel = "PORT",
      description = "Each machine's ports count up from here (default: ${DEFAULT-VALUE}).")
  int firstPort = 7_400;

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description = "The address that every process listens on (default: its machine's name).")
  @Nullable String listen;

  @Option(
      names = "--pack",
      paramLabel = "CORES",
      description = "For test rigs only: lets operators share processes, to fit this many cores.")
  @Nullable Integer cores;

  @Option(
      names = "--memory-limit",
      paramLabel = "MIB",
      description =
          "Sizes every heap for a ledger of at least this much (default: each ledger's limit follows from its heaps).")
  @Nullable Integer memoryMib;

  @Option(
      names = "--size",
      paramLabel = "LEDGER=ACCOUNTS,HOLDINGS,SIDES",
      description =
          "Sizes that ledger's limits and heaps for so many accounts, holdings, and sides of trades a day. May be repeated.")
  Map<String, String> sizeTexts = new LinkedHashMap<>();

  private final Map<LedgerName, LedgerSize> sizes = new HashMap<>();

  @Override
  public Integer call() throws IOException {
    if (cores != null) {
      refuseIdle("with --pack, whose ledgers share their heaps", "--memory-limit", "--size");
    }
    if (memoryMib != null && memoryMib < 1) {
      throw new IllegalArgumentException("--memory-limit must be 1 or more");
    }
    if (hostsFile != null) {
      refuseIdle("with --hosts-file, which says it of each host", "--host-cores", "--host-memory");
    }
    Topology topology = TopologyFile.read(network);
    sizeTexts.forEach((name, text) -> {
      if (topology.names().stream().noneMatch(ledger -> ledger.value().equals(name))) {
        throw new IllegalArgumentException("--size: the network has no ledger " + name);
      }
      sizes.put(new LedgerName(name), Fields.required("--size", text, LedgerSize::parse));
    });
    List<Machine> machines = machines();
    if (listen != null) {
      var _ = Address.parse(listen + ":" + firstPort);
    }
    Traffic traffic =
        sample == null
            ? Traffic.even(topology)
            : Traffic.of(topology, TrafficSample.read(sample, topology));
    Packing packing =
        cores == null
            ? Packing.unpacked(topology, replicas)
            : Packing.toFit(topology, replicas, cores, traffic);
    MachinePlacement placing = new MachinePlacement(packing, traffic, machines, firstPort);
    if (neighboursApart) {
      placing.keepNeighboursApart(topology);
    }
    Plan plan = placing.place();
    write(topology, plan, machines, traffic, placing);
    System.out.println(plan.describe());
    placing.describe().forEach(System.out::println);
    System.out.println("Copy to each HOST what hosts/HOST.files lists, and run there:");
    System.out.println("  tidewater host start HOST --dir FOLDER");
    System.out.println("Each operator has a keeper, in keepers/, which that starts too.");
    System.out.println("Once all run, this lets the institutions trade by name:");
    System.out.println("  tidewater counterparty exchange --dir " + directory);
    System.out.println(
        topology.possiblePayingLedgers().isEmpty()
            ? "No dividend can be paid until an institution joins directly under the depository."
            : "Dividends are paid from the account paying-agent of an institution directly under the depository, such as "
                + topology.possiblePayingLedgers().getFirst());
    System.out.println("Which host runs which process: " + directory.resolve(PLACEMENT));
    return 0;
  }

  private int leastMemoryMib(ProcessPlan process) {
    LedgerSize size = sizes.get(process.ledgers().getFirst());
    return Math.max(memoryMib == null ? 0 : memoryMib, size == null ? 0 : size.memoryMib());
  }

  private Settings settings() {
    return memoryMib == null ? Settings.DEFAULT : Settings.DEFAULT.withMemoryAtLeast(memoryMib);
  }

  private List<Machine> machines() throws IOException {
    if (hosts.isEmpty() == (hostsFile == null)) {
      throw new IllegalArgumentException("give either --hosts or --hosts-file");
    }
    return hostsFile != null
        ? Machine.readAll(hostsFile)
        : hosts.stream().map(name -> Machine.of(name, hostCores, hostMemoryGb, "")).toList();
  }

  private void write(
      Topology topology,
      Plan plan,
      List<Machine> machines,
      Traffic traffic,
      MachinePlacement placing)
      throws IOException {
    Map<String, List<ProcessPlan>> placed =
        plan.processes().stream().collect(groupingBy(ProcessPlan::machine));
    Map<ProcessPlan, List<String>> options = new HashMap<>();
    for (Machine machine : machines) {
      List<ProcessPlan> own = placed.getOrDefault(machine.name(), List.of());
      JvmOptions jvm =
          new JvmOptions(
              machine,
              own,
              each ->
                  each.loops().stream().map(LoopPlan::ledgers).mapToDouble(traffic::cost).sum());
      if (memoryMib != null || !sizes.isEmpty()) {
        jvm.makeRoomFor(this::leastMemoryMib);
      }
      for (ProcessPlan each : own) {
        double steps = traffic.stepsASecond(each.ledgers().getFirst());
        options.put(each, cores == null ? jvm.unpacked(each, steps) : jvm.packed(each));
      }
    }
    NetworkFolder folder = new NetworkFolder(directory);
    KeeperPlacement keepers = new KeeperPlacement(plan, placing.keepers(), firstPort);
    new Provisioner(folder, topology, plan, settings(), listen)
        .sizing(sizes)
        .leading(placing.leaders())
        .write(
            process -> requireNonNull(options.get(process)),
            () -> keepers.placeAll(folder, listen));
    keepers.warnings().forEach(this::note);
    new DriversKey(folder).draw();
    folder.writePlansOf(machines.stream().map(Machine::name).toList(), plan);
    writePlacement(folder, plan);
  }

  private static void writePlacement(NetworkFolder folder, Plan plan) throws IOException {
    List<List<String>> rows = new ArrayList<>();
    plan.processes().forEach(process -> rows.add(List.of(process.machine(), process.name())));
    for (KeeperFolder keeper : folder.keepers()) {
      rows.add(List.of(keeper.settings().address().host(), keeper.name()));
    }
    CsvOutput.write(
        folder.path().resolve(PLACEMENT), CsvTable.of("host", "process"), rows, List::copyOf);
  }
}
