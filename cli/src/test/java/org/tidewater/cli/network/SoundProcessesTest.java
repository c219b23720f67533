package org.tidewater.cli.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.manual.Terminal;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.RunningRules;

/** No command that starts processes stops a sound one, whatever goes wrong. */
@Timeout(300)
class SoundProcessesTest {
  @TempDir Path folder;
  private Path network;

  @BeforeEach
  void up() throws IOException {
    network = folder.resolve(NetworkFolder.DEFAULT);
    Path shape =
        Files.writeString(
            folder.resolve("ledgers.csv"),
            """
            name,kind,securities_parent,cash_parent
            meridian,depository,,
            caldera,central-bank,,
            """);
    assertThat(run("up", "--network", shape.toString()).exitCode()).isZero();
  }

  @AfterEach
  void down() {
    run("down");
  }

  @Test
  void aRestartThatIsKilledLeavesWhatItStartedRunning() throws IOException {
    try (Terminal terminal = new Terminal(folder)) {
      terminal.type(
          """
          pids() { cat .tidewater/nodes/meridian-*/node.pid | sort; }
          pids >before
          ./tidewater restart --ledger meridian &
          until started=$(pids | comm -13 before - | head -1); [ -n "$started" ]; do sleep 0.01; done
          kill -9 $!
          wait $! || true
          ./tidewater up
          pids | grep -x "$started"
          """);
    }
  }

  @Test
  void anotherReleasesRestartKillsNothing() throws IOException {
    giveOtherRules("meridian-0");
    List<Optional<Long>> before = pids();

    CommandRun restart = run("restart", "--ledger", "meridian", "--wait", "5");

    assertThat(restart.err()).contains("another release wrote this network");
    assertThat(pids()).isEqualTo(before);
  }

  @Test
  void aHostStartsItsSoundProcessesBesideBadOnesAndEmptyPidFiles() throws IOException {
    NetworkFolder files = new NetworkFolder(network);
    Files.copy(
        files.planFile(), Files.createDirectories(network.resolve("hosts")).resolve("here.json"));
    Files.writeString(network.resolve("nodes/meridian-1/node.pid"), "");
    assertThat(run("host", "stop", "here").exitCode()).isZero();
    assertThat(pids()).allMatch(Optional::isEmpty);
    NetworkFolder.deleteTree(network.resolve("nodes/caldera-0"));
    Files.writeString(network.resolve("nodes/caldera-1/node.json"), "{");
    giveOtherRules("caldera-2");

    CommandRun start = run("host", "start", "here");

    assertThat(start.exitCode()).isOne();
    assertThat(start.err())
        .contains("caldera-0", "caldera-1", "caldera-2", "other 3 processes are running");
    assertThat(pids()).allMatch(Optional::isPresent);
  }

  private void giveOtherRules(String host) throws IOException {
    Path recorded = network.resolve("nodes/" + host + "/data/" + host + ".json");
    Files.writeString(
        recorded,
        Files.readString(recorded).replace(RunningRules.RULES.toString(), "0123456789abcdef"));
  }

  private List<Optional<Long>> pids() throws IOException {
    try (LocalNetwork opened = LocalNetwork.open(network)) {
      return opened.processesOf(new LedgerName("meridian")).stream().map(NodeProcess::pid).toList();
    }
  }

  private CommandRun run(String... arguments) {
    return CommandRun.of(
        Stream.concat(Stream.of(arguments), Stream.of("--dir", network.toString())).toList());
  }
}
