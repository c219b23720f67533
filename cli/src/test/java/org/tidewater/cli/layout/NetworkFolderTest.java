package org.tidewater.cli.layout;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NetworkFolderTest {
  private static final int COMMANDS = 4;

  @Test
  void onlyOneOfSeveralCommandsAtOnceGetsANewFolder(@TempDir Path parent)
      throws InterruptedException {
    CyclicBarrier together = new CyclicBarrier(COMMANDS);
    try (ExecutorService threads = Executors.newFixedThreadPool(COMMANDS)) {
      for (int round = 0; round < 200; round++) {
        NetworkFolder folder = new NetworkFolder(parent.resolve("network-" + round));
        Callable<NetworkFolder> command =
            () -> {
              together.await();
              folder.createEmpty();
              return folder;
            };

        assertThat(threads.invokeAll(Collections.nCopies(COMMANDS, command)))
            .extracting(Future::state)
            .containsOnlyOnce(Future.State.SUCCESS);
      }
    }
  }
}
