package org.tidewater.cli.network;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.disk.Sync;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.layout.Traffic;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.network.client.Introductions;
import org.tidewater.network.topology.Topology;
import org.tidewater.network.topology.TopologyFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tidewater up}. */
@Command(
    name = "up",
    description = "Starts a funded network on this machine, or restarts one from its disks.")
public final class UpCommand implements Callable<Integer> {
  private static final int MOST_UNPACKED_PROCESSES = 48;

  /** Marks a network that this command made. No other is ever given money. */
  private static final String UNFUNDED = "unfunded";

  @Mixin FolderOption folder = new FolderOption();

  @Option(
      names = "--network",
      paramLabel = "FILE",
      description =
          "A ledgers.csv (default: two institutions, a custodian, a bank, a paying ledger and the roots).")
  @Nullable Path shape;

  @Option(names = "--replicas", paramLabel = "N", description = "3 (the default) or 5.")
  @Nullable Integer replicas;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NetworkFolder files = new NetworkFolder(folder.path);
    if (files.holdsNetwork()) {
      checkShape(files);
      start(files);
    } else {
      // The new network keeps its ports from other rigs until its processes have taken them.
      try (var _ = create()) {
        WholeFile.save(files.path().resolve(UNFUNDED), "");
        start(files);
      }
    }
    System.out.println("The network is up, in " + files.path());
    return 0;
  }

  private void start(NetworkFolder files) throws IOException, InterruptedException {
    try (var _ = files.lock();
        LocalNetwork network = LocalNetwork.open(files.path())) {
      Path funding = files.path().resolve("funding");
      if (Files.exists(funding)) {
        // Funding it again would double whatever had already arrived.
        throw new IOException(
            files.path() + " was stopped while it was being funded; delete it and start afresh");
      }
      network.prepareToStart();
      if (!network.isDown()) {
        // The ledgers that are serving may come to rely on what this starts.
        network.detach();
      }
      System.out.println("Starting " + network.plan().describe());
      try {
        network.startAndAwait(System.out::println);
      } catch (LocalNetwork.Halted e) {
        network.detach();
        throw new IOException(
            e.getMessage() + folder.asArgument() + ". The processes are left running", e);
      }
      // An operator that has joined has its own folder, and does not know the network's shape.
      if (Files.exists(files.topologyFile())) {
        StarterHoldings starter = new StarterHoldings(TopologyFile.read(files.topologyFile()));
        if (Files.exists(files.path().resolve(UNFUNDED))) {
          Files.move(files.path().resolve(UNFUNDED), funding);
          Sync.one(files.path());
          network.fund(starter.holdings(), System.out::println);
          Introductions.exchange(starter.introduced(), network::profile);
          Files.move(funding, files.path().resolve("funded"));
          Sync.one(files.path());
          network.awaitCovered();
        }
        starter.consoles(files).forEach(System.out::println);
        starter.suggestions(folder.asArgument()).forEach(System.out::println);
      }
      network.detach();
    }
  }

  private LocalNetwork create() throws IOException {
    Topology topology = shape == null ? StarterHoldings.example() : TopologyFile.read(shape);
    int count = replicas == null ? 3 : replicas;
    int cores = Runtime.getRuntime().availableProcessors();
    Packing packing =
        topology.members().size() * count <= MOST_UNPACKED_PROCESSES
            ? Packing.unpacked(topology, count)
            : Packing.toFit(topology, count, cores, Traffic.even(topology));
    return LocalNetwork.create(folder.path, topology, packing, Settings.DEFAULT);
  }

  private void checkShape(NetworkFolder files) throws IOException {
    List<String> addresses =
        files.readProfile(files.readPlan().ledgers().toList().getFirst()).addresses();
    boolean otherShape =
        shape != null
            && !Set.copyOf(TopologyFile.read(shape).members())
                .equals(Set.copyOf(TopologyFile.read(files.topologyFile()).members()));
    if (otherShape || (replicas != null && replicas != addresses.size())) {
      throw new IOException(
          files.path() + " already holds another network; choose a new folder with --dir");
    }
  }
}
