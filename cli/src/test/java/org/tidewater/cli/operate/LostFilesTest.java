package org.tidewater.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.harness.generate.Networks;
import org.tidewater.server.disk.Folders;

/** Files that go from under running processes. */
@SuppressWarnings("NullAway.Init")
class LostFilesTest {
  @TempDir static Path folder;
  private static LiveNetwork live;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    live =
        LiveNetwork.start(folder.resolve(NetworkFolder.DEFAULT), Networks.tiny(), Settings.DEFAULT);
  }

  @AfterAll
  static void stop() throws IOException {
    live.close();
  }

  @Test
  void noWriteIsAcknowledgedOnceEveryReplicasDataIsGone() throws Exception {
    live.succeed("open --ledger alder opened/before");
    List<NodeProcess> replicas = live.network().processesOf(ALDER);
    for (NodeProcess replica : replicas) {
      Path away = replica.home().resolve("away");
      Folders.deleteIfExists(Files.move(replica.dataDirectory(), away));
    }

    live.fail("open --ledger alder opened/after --timeout 3");

    for (NodeProcess replica : replicas) {
      assertHalts(replica);
    }
  }

  @Test
  void aReplicaThatLosesAFileWhichItIsNotUsingHaltsAndItsPeersCarryOn() throws Exception {
    NodeProcess replica = live.network().processesOf(BIRCH).getFirst();
    for (Path file : Folders.filesIn(replica.dataDirectory().resolve(replica.name()))) {
      if (file.getFileName().toString().startsWith("manifest-")) {
        Files.delete(file);
      }
    }

    assertHalts(replica);
    live.succeed("open --ledger birch opened/meanwhile");

    replica.start();
    LiveNetwork.await(
        "it has caught up",
        () -> live.run("balances --ledger birch --replica 0 opened/meanwhile").exitCode() == 0);
  }

  private static void assertHalts(NodeProcess replica) throws IOException, InterruptedException {
    LiveNetwork.await(replica + " halts", () -> replica.pid().isEmpty());
    assertThat(replica.log()).content().contains("halted", "has been deleted, moved, replaced");
  }
}
