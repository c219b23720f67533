package org.tidewater.cli.network;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.operator.Card;
import org.tidewater.cli.Tidewater;
import org.tidewater.cli.layout.KeeperFolder;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.harness.generate.Networks;
import org.tidewater.ledger.config.Limits;
import org.tidewater.network.topology.TopologyFile;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.Heap;
import org.tidewater.server.config.KeptBy;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.keeper.RunningKeeper;
import org.tidewater.server.trust.Directory;
import org.tidewater.server.trust.NodeTls;
import org.tidewater.server.trust.Operator;

class ProvisionTest {
  @TempDir Path folder;

  @Test
  void aProcessIsGivenOnlyItsOwnKeyAndItsNeighboursNames() throws IOException {
    assertThat(provision("a.example,b.example,c.example,192.0.2.4")).isZero();

    NetworkFolder network = new NetworkFolder(folder.resolve("out"));
    Path home = network.path().resolve("nodes/quay-custody-1");
    StringBuilder everything = new StringBuilder();
    try (Stream<Path> files = Files.walk(home)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        everything.append(home.relativize(file)).append(Files.readString(file));
      }
    }
    assertThat(Networks.small().names().stream().map(LedgerName::value))
        .filteredOn(everything.toString()::contains)
        .containsExactlyInAnyOrder("quay-custody", "harbor-custody", "jetty-custody", "dogwood");
    assertThat(everything)
        .containsOnlyOnce("BEGIN PRIVATE KEY")
        .doesNotContain(network.readProfile(new LedgerName("quay-custody")).token());
    assertThat(Files.getPosixFilePermissions(home.resolve("node.key")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    NodeConfig config = ConfigFiles.readNode(home.resolve(NetworkFolder.CONFIG));
    assertThat(loadKeys(config, home).expiry()).isInTheFuture();
  }

  @Test
  void noTwoReplicasShareAMachineAndNoTwoLoopsAPort() throws IOException {
    assertThat(provision("a.example,b.example,c.example,192.0.2.4")).isZero();

    Set<String> taken = new HashSet<>();
    for (ProcessPlan process : new NetworkFolder(folder.resolve("out")).readPlan().processes()) {
      taken.add(process.operator() + " on " + process.machine());
      taken.add(process.loops().getFirst().peer().toString());
      taken.add(process.loops().getFirst().api().toString());
    }
    assertThat(taken).hasSize(3 * 45);
  }

  @Test
  void everyKeeperIsListedAndEachThatSharesAMachineIsWarnedOf() throws IOException {
    Path ledgers = folder.resolve("ledgers.csv");
    TopologyFile.write(Networks.small(), ledgers);
    NetworkFolder network = new NetworkFolder(folder.resolve("out"));

    CommandRun run =
        CommandRun.of(
            List.of(
                "provision",
                "--network=" + ledgers,
                "--hosts=a.example,b.example,c.example",
                "--host-memory=64",
                "--dir=" + network.path()));

    assertThat(run.exitCode()).as(run.err()).isZero();
    List<String> placement = Files.readAllLines(network.path().resolve("placement.csv"));
    assertThat(placement).hasSize(1 + 45 + 15);
    for (ProcessPlan process : network.readPlan().processes()) {
      KeptBy kept = requireNonNull(network.keeperOf(process));
      assertThat(placement).contains(kept.address().host() + "," + kept.keeper());
      assertThat(run.err()).contains("the keeper of " + process.operator() + " shares a machine");
    }
  }

  @Test
  void eachOperatorsKeeperIsApartFromItsReplicasAndKnowsOnlyThem() throws IOException {
    assertThat(provision("a.example,b.example,c.example,192.0.2.4")).isZero();

    NetworkFolder network = new NetworkFolder(folder.resolve("out"));
    assertThat(network.keeperAddresses()).hasSize(15).doesNotHaveDuplicates();
    for (ProcessPlan process : network.readPlan().processes()) {
      KeptBy kept = requireNonNull(network.keeperOf(process));
      KeeperFolder keeper = network.keeper(kept.keeper());
      assertThat(kept.address().host()).isNotEqualTo(process.machine());
      assertThat(network.keeperAddresses())
          .doesNotContain(process.loops().getFirst().peer(), process.loops().getFirst().api());
      assertThat(keeper.settings().operators()).containsOnlyKeys(process.operator());
      assertThat(keeper.path().resolve(LedgerKeys.FILE)).doesNotExist();
      assertThat(network.path().resolve("hosts/" + kept.address().host() + ".files"))
          .content()
          .contains("keepers/" + keeper.name());
    }
  }

  @Test
  void anotherLedgersKeeperIsRefusedByName() throws IOException {
    assertThat(provision("a.example,b.example,c.example,192.0.2.4")).isZero();
    Path home = replicasOf("dogwood").getFirst();
    Files.copy(
        replicasOf("quay-custody").getFirst().resolve(KeptBy.FILE),
        home.resolve(KeptBy.FILE),
        StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(() ->
            KeptBy.beside(home.resolve(NetworkFolder.CONFIG), List.of(new LedgerName("dogwood"))))
        .hasMessageContaining("quay-custody-keeper is another ledger's keeper");

    KeeperFolder keeper = new NetworkFolder(folder.resolve("out")).keeper("dogwood-keeper");
    Files.createDirectories(keeper.path().resolve("data/quay-custody"));

    assertThatThrownBy(() -> RunningKeeper.start(keeper.config(), _ -> {}))
        .hasMessageContaining("is another keeper's, with the runs of quay-custody");
  }

  @Test
  void badHostsAreRefusedBeforeAnythingIsWritten() throws IOException {
    assertThat(provision("a.example,b.example")).isOne();
    assertThat(provision("a.example,b.example,a.example")).isOne();
    assertThat(provision("a.example,b.example,c example")).isOne();

    assertThat(folder.resolve("out")).doesNotExist();
  }

  @Test
  void aLedgersMemoryLimitFitsItsSmallestHeap() throws IOException {
    assertThat(provision("a.example,b.example,c.example,192.0.2.4")).isZero();

    List<Path> homes = replicasOf("dogwood");
    int limit = memoryMib(homes.getFirst());
    long leastHeap = Long.MAX_VALUE;
    for (Path home : homes) {
      assertThat(memoryMib(home)).isEqualTo(limit);
      leastHeap = Math.min(leastHeap, heapMib(home));
    }
    assertThat(leastHeap).isBetween(Heap.neededMib(limit), Heap.neededMib(limit + 1));
  }

  @Test
  void heapsAreSizedForALimitThatIsAskedForOrNothingIsWritten() throws IOException {
    String hosts = "a.example,b.example,c.example";
    assertThat(provision(hosts, "--memory-limit=110", "--host-memory=7")).isOne();
    assertThat(folder.resolve("out")).doesNotExist();

    assertThat(provision(hosts, "--memory-limit=110", "--host-memory=8")).isZero();
    for (LedgerName ledger : Networks.small().names()) {
      for (Path home : replicasOf(ledger.value())) {
        assertThat(memoryMib(home)).isGreaterThanOrEqualTo(110);
        assertThat(heapMib(home)).isGreaterThanOrEqualTo(Heap.neededMib(memoryMib(home)));
      }
    }
  }

  @Test
  void aLedgerThatIsGivenASizeGetsLimitsAndHeapsForIt() throws IOException {
    String hosts = "a.example,b.example,c.example";
    String large = Networks.small().names().getLast().value();
    String size = "--size=" + large + "=40000000,40000000,500000000";
    assertThat(provision(hosts, size, "--host-memory=16")).isOne();
    assertThat(provision(hosts, "--size=" + large + "=many", "--host-memory=128")).isNotZero();
    assertThat(folder.resolve("out")).doesNotExist();

    assertThat(provision(hosts, size, "--host-memory=128")).isZero();
    for (Path home : replicasOf(large)) {
      Limits limits = ConfigFiles.readNode(home.resolve("node.json")).limits();
      assertThat(limits.accounts()).isEqualTo(60_000_000);
      assertThat(limits.keptInstructions()).isEqualTo(750_000_000);
      assertThat(limits.memoryBytes()).isGreaterThan(40_000_000L * (128 + 56) * 4 / 3);
      assertThat(heapMib(home)).isGreaterThanOrEqualTo(Heap.neededMib(limits.memoryMib()));
    }
  }

  private List<Path> replicasOf(String ledger) {
    return Stream.of(0, 1, 2).map(n -> folder.resolve("out/nodes/" + ledger + "-" + n)).toList();
  }

  private static int memoryMib(Path home) throws IOException {
    return ConfigFiles.readNode(home.resolve(NetworkFolder.CONFIG)).limits().memoryMib();
  }

  private static long heapMib(Path home) throws IOException {
    String options = Files.readString(home.resolve(Heap.JVM_OPTIONS));
    return Long.parseLong(options.replaceAll("(?s).*-Xmx(\\d+)m.*", "$1"));
  }

  private int provision(String hosts, String... options) throws IOException {
    Path shape = folder.resolve(TopologyFile.NAME);
    TopologyFile.write(Networks.small(), shape);
    Stream<String> usual =
        Stream.of(
            "provision", "--network=" + shape, "--hosts=" + hosts, "--dir=" + folder + "/out");
    return Tidewater.commandLine()
        .execute(Stream.concat(usual, Stream.of(options)).toArray(String[]::new));
  }

  private static NodeTls loadKeys(NodeConfig config, Path home) throws IOException {
    LoopConfig loop = config.loops().getFirst();
    Directory.Listener deaf =
        new Directory.Listener() {
          @Override
          public void save(List<Card> cards) {}

          @Override
          public void changed(Operator operator, Set<HostId> replaced) {}
        };
    return new NodeTls(config, loop.host(), home, new Directory(config, loop, home, deaf));
  }
}
