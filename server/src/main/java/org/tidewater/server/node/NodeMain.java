package org.tidewater.server.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.server.disk.DiskFailedException;
import org.tidewater.server.loop.Errors;

/**
 * Runs a node as the whole process. It has no orderly shutdown: all that it acknowledged is already
 * on disk, so every stop takes the same, well-tested path as a crash.
 */
public final class NodeMain {
  /** The exit status after a disk failed or an invariant broke. */
  public static final int HALTED = 70;

  private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);

  private NodeMain() {}

  /** Takes the configuration file. It starts faster than the CLI, so local networks use it. */
  public static void main(String[] arguments) throws InterruptedException {
    try {
      run(Path.of(arguments[0]));
    } catch (IOException e) {
      LOG.error("cannot start: {}", e.toString());
      System.exit(1);
    }
  }

  /** Never returns, unless the node cannot start for another reason than a failed disk. */
  public static void run(Path configFile) throws IOException, InterruptedException {
    haltOnAnyError();
    try (Node _ = Node.start(configFile, NodeMain::halt)) {
      new CountDownLatch(1).await();
    } catch (IOException | RuntimeException e) {
      if (DiskFailedException.isBehind(e)) {
        halt(e);
      }
      throw e;
    }
  }

  public static void haltOnAnyError() {
    Errors.escalateWhatNettyLogs();
    Thread.setDefaultUncaughtExceptionHandler((thread, cause) -> {
      if (cause instanceof Error) {
        halt(cause);
      }
      LOG.error("the thread {} failed", thread.getName(), cause);
    });
  }

  public static void halt(Throwable cause) {
    try {
      LOG.error("halted", cause);
    } finally {
      Runtime.getRuntime().halt(HALTED);
    }
  }
}
