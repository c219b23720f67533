package org.tidewater.server.node;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ServiceLoader;
import java.util.function.BooleanSupplier;
import org.tidewater.server.disk.Folders;

/** Runs a node's code on made-up work, so that it is compiled before real work comes. */
public interface Practice {
  /** So many rounds, each of up to so many trades, for as long as they are wanted. */
  record Course(int rounds, int trades, Duration longest, BooleanSupplier isWanted) {}

  /** The folder is empty or absent. Throws unless its trades settle. */
  void run(Path scratch, Course course) throws IOException;

  /** Deletes the folder afterwards. */
  static void runIn(Path scratch, Course course) throws IOException {
    try {
      ServiceLoader.load(Practice.class).findFirst().orElseThrow().run(scratch, course);
    } finally {
      Folders.deleteIfExists(scratch);
    }
  }
}
