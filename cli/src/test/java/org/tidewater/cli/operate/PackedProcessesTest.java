package org.tidewater.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.OperatorClient;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.layout.Traffic;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.harness.generate.Networks;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;

/** Commands on a network whose ledgers all share three processes, and that "up" did not make. */
@Timeout(300)
class PackedProcessesTest {
  @TempDir Path folder;
  private LocalNetwork network;
  private List<LedgerName> ledgers;

  @BeforeEach
  void start() throws IOException, InterruptedException {
    Topology shape = Networks.tiny();
    network =
        LocalNetwork.create(
            folder, shape, Packing.toFit(shape, 3, 1, Traffic.even(shape)), Settings.DEFAULT);
    for (NodeProcess process : network.processes()) {
      Files.writeString(
          process.home().resolve(NetworkFolder.JVM_OPTIONS), "-Xmx4g\n", StandardOpenOption.APPEND);
    }
    network.startAndAwait(_ -> {});
    ledgers = network.processes().getFirst().ledgers();
  }

  @AfterEach
  void stop() throws IOException {
    network.close();
  }

  @Test
  void raisesMustFitTheHeapTogether() {
    String raise = "limits --raise memory_mib=1000 --ledger ";

    assertThat(run(raise + ledgers.getFirst()).exitCode()).isZero();
    assertThat(run(raise + ledgers.getLast()).err()).contains("a memory limit of 2000 MiB");
  }

  @Test
  void aRaiseSeesOneThatAnotherProcessHasJustTaken() throws IOException {
    try (Connector connector = new Connector(1)) {
      OperatorClient first = operator(connector, ledgers.getFirst(), 1);
      OperatorClient second = operator(connector, ledgers.getLast(), 0);
      first.freshCondition().join();
      second.freshCondition().join();

      first.raiseLimit("memory_mib", 1000).join();

      assertThatThrownBy(() -> second.raiseLimit("memory_mib", 1000).join())
          .hasMessageContaining("a memory limit of 2000 MiB");
    }
  }

  @Test
  void raisesMustFitEveryHeapTogether() throws IOException, InterruptedException {
    NodeProcess largest = network.processes().getFirst();
    largest.kill();
    Files.writeString(
        largest.home().resolve(NetworkFolder.JVM_OPTIONS), "-Xmx6g\n", StandardOpenOption.APPEND);
    network.startAndAwait(_ -> {});
    String raise = "limits --replica 0 --raise memory_mib=1000 --ledger ";

    assertThat(run(raise + ledgers.getFirst()).exitCode()).isZero();
    assertThat(run(raise + ledgers.getLast()).err())
        .contains("replica 1 has a heap of 4096 MiB", "a memory limit of 2000 MiB");
  }

  @Test
  void aRaiseIsRefusedWhileARunningReplicaCannotCheckItButNotOnceThatIsDown() throws Exception {
    Path issued = folder.resolve("ops.json");
    String issue = "credential issue ops --role operator --out " + issued;
    assertThat(run(issue + " --ledger " + ledgers.getFirst()).exitCode()).isZero();
    NodeProcess deaf = network.processes().getLast();
    deaf.kill();
    Path config = deaf.home().resolve("node.json");
    Files.writeString(
        config, Files.readString(config).replaceAll("(\"peerListen\" ?: ?\")[^:]+", "$1127.0.0.9"));
    network.start();
    String raise = "limits --raise memory_mib=1000 --ledger " + ledgers.getFirst();
    try (Connector connector = new Connector(1)) {
      connector
          .client(network.profile(ledgers.getFirst()), ClientOptions.DEFAULT.pinnedTo(2))
          .status(false)
          .join();
    }

    assertThat(run(raise).err()).contains("its limit cannot be learned now");
    assertThat(
            CommandRun.of(List.of("limits", "--raise=memory_mib=1000", "--profile=" + issued))
                .err())
        .contains("replica 2 runs but cannot check its heap");

    deaf.kill();
    assertThat(run(raise).exitCode()).isZero();
  }

  @Test
  void norIsOnePassedOverThatOutlastsAShortTimeout() {
    network.processes().subList(0, 2).forEach(NodeProcess::kill);

    assertThat(
            run("limits --raise memory_mib=1000 --timeout 2 --ledger " + ledgers.getFirst()).err())
        .contains("replica 2 runs but cannot check its heap");
  }

  @Test
  void norOneThatIsPausedForLongerThanAHandshakeMayTake() throws IOException {
    NodeProcess paused = network.processes().getLast();
    paused.pause();
    try {
      assertThat(
              run("limits --raise memory_mib=1000 --timeout 30 --ledger " + ledgers.getFirst())
                  .err())
          .contains("replica 2 runs but cannot check its heap");
    } finally {
      paused.resume();
    }
  }

  @Test
  void butOneWhoseMachineIsSilentIs() throws IOException {
    network.processes().getLast().kill();
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket first = new Socket();
        Socket second = new Socket()) {
      // With its backlog full it drops every dial, as a machine that is off does.
      first.connect(silent.getLocalSocketAddress());
      second.connect(silent.getLocalSocketAddress());
      readdressLast(silent.getLocalPort());

      CommandRun raise = run("limits --raise memory_mib=1000 --ledger " + ledgers.getFirst());

      assertThat(raise.exitCode()).as(raise.err()).isZero();
    }
  }

  @Test
  void andSoIsOneThatItsProxyGivesUpOn() throws IOException {
    network.processes().getLast().kill();
    try (ServerSocket proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> hangUpAtTheFirstByte(proxy));
      readdressLast(proxy.getLocalPort());

      CommandRun raise = run("limits --raise memory_mib=1000 --ledger " + ledgers.getFirst());

      assertThat(raise.exitCode()).as(raise.err()).isZero();
    }
  }

  private static void hangUpAtTheFirstByte(ServerSocket proxy) {
    while (!proxy.isClosed()) {
      try (Socket caller = proxy.accept()) {
        var _ = caller.getInputStream().read();
      } catch (IOException _) {
        // The caller has gone, or the test is over.
      }
    }
  }

  @Test
  void aRaiseIsRefusedWhileARunningReplicaIsOutOfTheOperatorsReach() throws IOException {
    try (Socket unheard = new Socket()) {
      unheard.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      readdressLast(unheard.getLocalPort());

      assertThat(run("limits --raise memory_mib=1000 --ledger " + ledgers.getFirst()).exitCode())
          .isOne();
    }
  }

  @Test
  @ExpectedToFail(value = "raise-skips-unreachable-replica", withExceptions = AssertionError.class)
  void noRaiseOutgrowsTheHeapOfAReplicaThatNobodyCanReach() throws Exception {
    giveMoreHeapToAllButTheLast();
    network.processes().getLast().kill();

    assertThat(run("limits --raise memory_mib=2000 --ledger " + ledgers.getFirst()).exitCode())
        .isOne();
  }

  @Test
  @ExpectedToFail(value = "raise-skips-unsure-replica", withExceptions = AssertionError.class)
  void norDoesOneThatIsSentWithoutBeingPrepared() throws Exception {
    giveMoreHeapToAllButTheLast();
    try (Connector connector = new Connector(1)) {
      OperatorClient roomy = operator(connector, ledgers.getFirst(), 0);

      assertThatThrownBy(() -> roomy.raiseLimit("memory_mib", 2000).join())
          .hasMessageContaining("has a heap of");
    }
  }

  private void giveMoreHeapToAllButTheLast() throws IOException, InterruptedException {
    for (NodeProcess process : network.processes().subList(0, 2)) {
      process.kill();
      Files.writeString(
          process.home().resolve(NetworkFolder.JVM_OPTIONS), "-Xmx6g\n", StandardOpenOption.APPEND);
    }
    network.startAndAwait(_ -> {});
  }

  private void readdressLast(int port) throws IOException {
    ClientProfile real = network.profile(ledgers.getFirst());
    List<String> addresses = new ArrayList<>(real.addresses());
    addresses.set(2, "127.0.0.1:" + port);
    new ClientProfile(real.ledger(), addresses, real.caFile(), real.token())
        .write(network.folder().profileFile(ledgers.getFirst()));
  }

  @Test
  void aRaiseThatALargerHeapWouldAllowIsNoMiscall() {
    CommandRun raise = run("limits --raise memory_mib=3000 --ledger " + ledgers.getFirst());

    assertThat(raise.err()).contains("has a heap of");
    assertThat(raise.exitCode()).isOne();
    assertThat(run("limits --raise memory=3000 --ledger " + ledgers.getFirst()).exitCode())
        .isEqualTo(2);
  }

  private OperatorClient operator(Connector connector, LedgerName ledger, int replica)
      throws IOException {
    return connector
        .client(network.profile(ledger), ClientOptions.DEFAULT.pinnedTo(replica))
        .operator();
  }

  @Test
  void aReplacementNeedsWordFromEveryLedger() throws IOException {
    ClientProfile last = network.profile(ledgers.getLast());
    new ClientProfile(last.ledger(), last.addresses(), last.caFile(), "not-its-token")
        .write(network.folder().profileFile(ledgers.getLast()));

    assertThat(run("replace --replica 0 --host 127.0.0.9 --ledger " + ledgers.getFirst()).err())
        .contains("only 0 of the other replicas");
  }

  @Test
  void upIssuesNothing() {
    assertThat(run("up").exitCode()).isZero();

    assertThat(run("balances --ledger alder").out()).doesNotContain("USD");
  }

  private CommandRun run(String command) {
    return CommandRun.of(List.of((command + " --dir " + folder).split(" ", -1)));
  }
}
