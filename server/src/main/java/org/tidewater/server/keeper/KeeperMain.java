package org.tidewater.server.keeper;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.server.node.NodeMain;

/**
 * Runs a keeper as the whole process. Unlike a node it has runs to close, so it has an orderly
 * stop, on SIGTERM. After any other end its open runs count as broken.
 */
public final class KeeperMain {
  private static final Logger LOG = LoggerFactory.getLogger(KeeperMain.class);

  private KeeperMain() {}

  /** Takes the configuration file. It starts faster than the CLI, so local networks use it. */
  public static void main(String[] arguments) throws InterruptedException {
    try {
      run(Path.of(arguments[0]));
    } catch (IOException e) {
      LOG.error("cannot start: {}", e.toString());
      System.exit(1);
    }
  }

  /** Never returns, unless the keeper cannot start. */
  public static void run(Path configFile) throws IOException, InterruptedException {
    NodeMain.haltOnAnyError();
    RunningKeeper keeper = RunningKeeper.start(configFile, NodeMain::halt);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(keeper)));
    new CountDownLatch(1).await();
  }

  private static void stop(RunningKeeper keeper) {
    try {
      keeper.close();
      LOG.info("stopped, with every run closed and on disk");
    } catch (IOException e) {
      NodeMain.halt(e);
    }
  }
}
