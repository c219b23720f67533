package org.tidewater.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.local.LocalProcess;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.local.Polling;
import org.tidewater.harness.generate.Networks;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.Heap;

class MemoryRaiseTest {
  @Test
  void aRaiseNeedsEveryHeapAndThenSoDoesAStart(@TempDir Path folder) throws Exception {
    try (LiveNetwork live =
        LiveNetwork.start(
            folder.resolve(NetworkFolder.DEFAULT), Networks.tiny(), Settings.DEFAULT)) {
      List<NodeProcess> replicas = live.network().processesOf(new LedgerName("alder"));
      NodeProcess last = replicas.getLast();
      int limit =
          ConfigFiles.readNode(last.home().resolve(NetworkFolder.CONFIG)).limits().memoryMib() + 10;
      long heap = Heap.neededMib(limit);
      String raise = "limits --ledger alder --replica 0 --raise memory_mib=" + limit;
      for (NodeProcess replica : replicas) {
        restartWithHeap(replica, replica.equals(last) ? heap - 10 : heap);
      }
      live.awaitWhole();
      assertThat(live.fail(raise)).contains("replica 2 has a heap of", "-Xmx" + heap + "m");

      restartWithHeap(last, heap);
      live.awaitWhole();
      assertThat(live.succeed(raise)).containsPattern("memory_mib +" + limit);

      // A replica replays only what it knows to be committed, which a later entry tells it.
      live.succeed("open --ledger alder --replica 2 later");
      restartWithHeap(last, heap - 10);
      Polling.KEEN.poll(last::state, LocalProcess.State.CRASHED::equals);
      assertThat(last.lastWords()).contains("limit of " + limit + " MiB needs a heap of " + heap);
      restartWithHeap(last, heap);
      live.awaitWhole();

      // It is down for the next raise, and learns of it only once it has started.
      for (NodeProcess replica : replicas) {
        restartWithHeap(replica, replica.equals(last) ? heap : Heap.neededMib(limit + 10));
      }
      live.awaitWhole();
      last.kill();
      live.succeed("limits --ledger alder --replica 0 --raise memory_mib=" + (limit + 10));
      last.start();
      Polling.KEEN.await(() ->
          logOf(last).contains("not ready: a memory limit")
              ? Optional.empty()
              : Optional.of("a warning"));
    }
  }

  private static String logOf(NodeProcess process) {
    try {
      return process.lastWords();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void restartWithHeap(NodeProcess process, long mib) throws IOException {
    process.kill();
    Files.writeString(
        process.home().resolve(NetworkFolder.JVM_OPTIONS),
        "-Xmx" + mib + "m\n",
        StandardOpenOption.APPEND);
    process.start();
  }
}
