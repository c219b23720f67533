package org.tidewater.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.cli.local.KeeperProcess;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.local.Polling;
import org.tidewater.harness.generate.Networks;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.KeptBy;
import org.tidewater.server.trust.Known;

@Timeout(300)
class NewLedgerTest {
  @TempDir Path folder;
  @TempDir Path aside;

  @Test
  void itServesWithNoParentButNotOnceItsDisksAreEmptied() throws Exception {
    try (LocalNetwork network =
        LocalNetwork.create(
            folder, Networks.tiny(), Packing.unpacked(Networks.tiny(), 3), Settings.DEFAULT)) {
      List<NodeProcess> replicas = network.processesOf(new LedgerName("alder"));
      try {
        // With a keeper, answers wait until the referee, which is a parent, holds a tag.
        for (NodeProcess replica : replicas) {
          Files.move(replica.home().resolve(KeptBy.FILE), aside.resolve(replica.name()));
          replica.start();
        }
        assertThat(open("60").exitCode()).isZero();

        replicas.forEach(NodeProcess::kill);
        startEmptyKeepers(network);
        for (NodeProcess replica : replicas) {
          NetworkFolder.deleteTree(replica.dataDirectory());
          Files.move(aside.resolve(replica.name()), replica.home().resolve(KeptBy.FILE));
          replica.start();
        }
        assertRefusedWith("gone back in time");

        replicas.forEach(NodeProcess::kill);
        for (NodeProcess replica : replicas) {
          NetworkFolder.deleteTree(replica.dataDirectory());
          deleteMarks(replica);
          replica.start();
        }
        assertRefusedWith("waits for its parents");
      } finally {
        network.stop();
      }
    }
  }

  @Test
  @ExpectedToFail(value = "new-ledger-serves-nobody", withExceptions = AssertionError.class)
  void oneThatHasAKeeperServesWithNoParentToo() throws Exception {
    try (LocalNetwork network =
        LocalNetwork.create(
            folder, Networks.tiny(), Packing.unpacked(Networks.tiny(), 3), Settings.DEFAULT)) {
      try {
        for (NodeProcess replica : network.processesOf(new LedgerName("alder"))) {
          replica.start();
        }
        assertThat(open("20").exitCode()).isZero();
      } finally {
        network.stop();
      }
    }
  }

  @Test
  void aFolderOfAnEarlierReleaseIsNotTakenForANewLedgers() throws Exception {
    try (LocalNetwork network =
        LocalNetwork.create(
            folder, Networks.tiny(), Packing.unpacked(Networks.tiny(), 3), Settings.DEFAULT)) {
      try {
        startEmptyKeepers(network);
        for (NodeProcess replica : network.processesOf(new LedgerName("alder"))) {
          NetworkFolder.deleteTree(replica.home().resolve(Known.FOLDER));
          replica.start();
        }
        assertRefusedWith("waits for its parents");
      } finally {
        network.stop();
      }
    }
  }

  /** Wiped disks wait for their keeper, so it must say that it has nothing for them. */
  private static void startEmptyKeepers(LocalNetwork network) throws IOException {
    for (KeeperProcess keeper : network.keepers()) {
      keeper.start();
    }
  }

  private static void deleteMarks(NodeProcess replica) throws IOException {
    try (var marks = Files.newDirectoryStream(replica.home().resolve(Known.FOLDER), "*.marks")) {
      for (Path file : marks) {
        Files.delete(file);
      }
    }
  }

  private void assertRefusedWith(String words) throws Exception {
    CommandRun refused =
        new Polling(LocalNetwork.START_TIMEOUT)
            .poll(() -> open("3"), run -> run.exitCode() == 0 || run.err().contains(words));
    assertThat(refused.err()).contains(words);
  }

  private CommandRun open(String seconds) {
    return CommandRun.of(
        List.of(
            "open", "a", "--ledger", "alder", "--timeout", seconds, "--dir", folder.toString()));
  }
}
