package org.tidewater.cli.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.Connector;
import org.tidewater.api.json.BalancePage;
import org.tidewater.cli.Tidewater;
import org.tidewater.cli.layout.KeeperFolder;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.manual.Overtaking;
import org.tidewater.cli.manual.Terminal;
import org.tidewater.protocol.value.LedgerName;

class UpAndDownTest {
  private static final LedgerName ALDER = new LedgerName("alder");

  @TempDir Path folder;

  @AfterEach
  void stop() {
    run("down");
  }

  @Test
  void aNetworkKeepsItsBooksAcrossAPowerCutAndAWipedDisk() throws IOException {
    assertThat(run("up", "--network", smallestShape().toString())).isZero();
    assertThat(run("status")).isZero();
    List<BalancePage.Holding> funded = totals();
    assertThat(funded).extracting(BalancePage.Holding::balance).contains("20000", "2000000.00");
    assertThat(run("node", "--config", network() + "/nodes/alder-0/node.json"))
        .as("a second process on the same data")
        .isOne();

    assertThat(run("down")).isZero();
    assertThat(run("status")).isOne();
    assertThat(ProcessHandle.current().children()).isEmpty();
    try (LocalNetwork network = LocalNetwork.open(network())) {
      NetworkFolder.deleteTree(network.processesOf(ALDER).getFirst().dataDirectory());
    }

    assertThat(run("up", "--replicas", "5")).as("another shape in the same folder").isOne();
    assertThat(run("up")).isZero();
    assertThat(totals()).isEqualTo(funded);
  }

  @Test
  @Timeout(200)
  void upLeavesAHaltedLedgerRunningForRecover() throws IOException {
    assertThat(run("up", "--network", smallestShape().toString())).isZero();
    assertThat(run("down")).isZero();
    try (LocalNetwork network = LocalNetwork.open(network())) {
      for (NodeProcess replica : network.processesOf(ALDER)) {
        NetworkFolder.deleteTree(replica.dataDirectory());
      }
      for (KeeperFolder keeper : network.folder().keepers()) {
        NetworkFolder.deleteTree(keeper.config().resolveSibling(keeper.settings().dataDirectory()));
      }
    }

    CommandRun up = CommandRun.of(List.of("up", "--dir", network().toString()));

    assertThat(up.exitCode()).isOne();
    assertThat(up.err()).contains("alder is halted", "next-step --ledger alder --dir");
    assertThat(
            CommandRun.of(List.of("next-step", "--ledger", "alder", "--dir", network().toString()))
                .out())
        .contains("alder is halted", "recover");
  }

  @Test
  void aReplicaRestartedByHandBelongsToTheNetwork() throws IOException, InterruptedException {
    assertThat(run("up", "--network", smallestShape().toString())).isZero();
    try (LocalNetwork network = LocalNetwork.open(network())) {
      network.processesOf(ALDER).getFirst().kill();
    }
    Process byHand = startByHand("nodes/alder-0/node.json");
    try {
      assertThat(run("up")).isZero();
      try (LocalNetwork network = LocalNetwork.open(network())) {
        assertThat(network.processesOf(ALDER).getFirst().pid()).contains(byHand.pid());
      }

      assertThat(run("down")).isZero();
      assertThat(byHand.waitFor(Duration.ofSeconds(30))).as("it has ended").isTrue();
    } finally {
      byHand.destroyForcibly();
    }
  }

  @Test
  void aSecondUpWaitsForTheFirstToFinishFunding() throws IOException {
    String up = "./tidewater up --dir " + Terminal.quoted(network());
    try (Terminal terminal = new Terminal(folder)) {
      terminal.type(
          """
          %s --network %s &
          first=$!
          while kill -0 $first && [ ! -e */fund[ei]* ]; do sleep 0.01; done
          kill -STOP $first || true
          """
              .formatted(up, Terminal.quoted(smallestShape())));
      Overtaking.start(terminal, up);
      terminal.type("kill -CONT $first || true; wait $first; wait $! || { cat fast.out; false; }");
    }

    assertThat(totals()).extracting(BalancePage.Holding::balance).contains("20000", "2000000.00");
  }

  @Test
  void aFolderWithOtherFilesIsLeftAlone() throws IOException {
    Path notes = Files.writeString(Files.createDirectory(network()).resolve("notes.txt"), "mine");

    assertThat(run("up")).isOne();

    try (Stream<Path> files = Files.list(network())) {
      assertThat(files).containsExactly(notes);
    }
  }

  private Path smallestShape() throws IOException {
    return Files.writeString(
        folder.resolve("ledgers.csv"),
        """
        name,kind,securities_parent,cash_parent
        meridian,depository,,
        caldera,central-bank,,
        alder,institution,meridian,caldera
        """);
  }

  private Process startByHand(String config) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    ProcessBuilder builder =
        new ProcessBuilder(java, Tidewater.class.getName(), "node", "--config", config)
            .directory(network().toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.DISCARD);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder.start();
  }

  private List<BalancePage.Holding> totals() throws IOException {
    try (Connector connector = new Connector(1)) {
      return connector
          .client(new NetworkFolder(network()).readProfile(ALDER))
          .balances(BalanceRequest.TOTALS)
          .join()
          .totals();
    }
  }

  private int run(String... arguments) {
    Stream<String> where =
        arguments[0].equals("node") ? Stream.of() : Stream.of("--dir", network().toString());
    return Tidewater.commandLine()
        .execute(Stream.concat(Stream.of(arguments), where).toArray(String[]::new));
  }

  private Path network() {
    return folder.resolve("a network");
  }
}
