package org.tidewater.server.node;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import org.tidewater.server.disk.DataDirectory;

/** Halts a process that has lost a file which it seldom touches, or any file while it is idle. */
final class DiskWatch implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final Thread thread;

  DiskWatch(DataDirectory data, Consumer<Throwable> onHalt) {
    thread = Thread.ofPlatform().name("disk-watch").daemon().unstarted(() -> run(data, onHalt));
  }

  void start() {
    thread.start();
  }

  private static void run(DataDirectory data, Consumer<Throwable> onHalt) {
    try {
      while (true) {
        Thread.sleep(PERIOD);
        data.checkSomeFiles();
      }
    } catch (IOException e) {
      if (!Thread.currentThread().isInterrupted()) {
        onHalt.accept(e);
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
