package org.tidewater.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.server.disk.Folders;
import org.tidewater.server.http.route.HealthChecks;

/**
 * A process that expects to be busy practises when it starts, and until then is not ready. It
 * serves all the while, and stops practising as soon as it has real work.
 */
public final class SelfWarming {
  /**
   * The seconds of practice, or none if it is unset. It is set only for processes that will be
   * busy, since it takes a few cores for that long. See journal/cold-starts.md.
   */
  public static final String PROPERTY = "tidewater.warm-up";

  /** More than idle ledgers log in the whole of the practice. */
  private static final long BYTES_OF_REAL_WORK = 4 << 20;

  private static final int TRADES_A_ROUND = 200;
  private static final Logger LOG = LoggerFactory.getLogger(SelfWarming.class);

  private SelfWarming() {}

  /** It exists until the practice is over. */
  public static Path folderBeside(Path configFile) {
    return configFile.resolveSibling("practice");
  }

  static void start(Path configFile, LongSupplier loggedBytes) {
    int seconds = Integer.getInteger(PROPERTY, 0);
    if (seconds > 0) {
      HealthChecks.setWarming(true);
      Practice.Course course =
          new Practice.Course(
              Integer.MAX_VALUE,
              TRADES_A_ROUND,
              Duration.ofSeconds(seconds),
              () -> loggedBytes.getAsLong() < BYTES_OF_REAL_WORK);
      Thread.ofPlatform()
          .daemon()
          .name("practice")
          .start(() -> run(folderBeside(configFile), course));
    }
  }

  private static void run(Path scratch, Practice.Course course) {
    LOG.info("warming up on a network of its own, whose names all begin with 'practice'");
    try {
      Folders.deleteIfExists(scratch);
      Files.createDirectory(scratch);
      Practice.runIn(scratch, course);
    } catch (IOException | RuntimeException e) {
      LOG.warn("the warm-up ended early: {}", e.toString());
    } finally {
      HealthChecks.setWarming(false);
    }
  }
}
