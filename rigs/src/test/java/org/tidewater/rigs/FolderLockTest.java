package org.tidewater.rigs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.cli.command.FolderLock;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.manual.Overtaking;
import org.tidewater.cli.manual.Terminal;
import org.tidewater.network.topology.Topology;

@Timeout(300)
class FolderLockTest {
  private static final Topology SHAPE = Topology.example();
  private static final String WORKLOAD = "workload tiny busy";

  @TempDir Path home;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "up --dir busy",
        "down --dir busy",
        "restart --ledger alder --dir busy",
        "host start here --dir busy",
        "host stop here --dir busy",
        "bench --workload absent --out busy",
        "chaos --size tiny --seconds 20 --out busy",
        "scenario margins --out busy",
        "package busy",
        WORKLOAD
      })
  void aCommandWaitsForTheFolderThatItWouldChange(String command) throws IOException {
    Path busy = home.resolve("busy");
    try (LocalNetwork network =
            LocalNetwork.create(busy, SHAPE, Packing.unpacked(SHAPE, 3), Settings.DEFAULT);
        var _ = FolderLock.take(busy);
        Terminal terminal = new Terminal(home)) {
      Files.copy(
          network.folder().planFile(),
          Files.createDirectories(busy.resolve("hosts")).resolve("here.json"));
      String[] before = busy.toFile().list();

      assertThat(Overtaking.start(terminal, "./tidewater " + command))
          .contains("Waiting for another command");
      assertThat(busy.toFile().list()).containsExactlyInAnyOrder(before);
    } finally {
      try (LocalNetwork network = LocalNetwork.open(busy)) {
        network.stop();
      }
    }
  }

  @Test
  void itGoesOnOnceTheOtherHasEndedAndLeavesNoLockBehind() throws IOException {
    Path busy = home.resolve("busy");
    try (Terminal terminal = new Terminal(home)) {
      try (var _ = FolderLock.take(busy)) {
        assertThat(Overtaking.start(terminal, "./tidewater " + WORKLOAD)).contains("Waiting");
      }
      terminal.type("wait $!");
    }

    assertThat(busy.toFile().list())
        .containsExactlyInAnyOrder("ledgers.csv", "holdings.csv", "trades.csv");
  }
}
