package org.tidewater.server.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Whole trees of files. */
public final class Folders {
  private Folders() {}

  /** Deletes a file, or a folder and all that is in it. It follows no link. */
  public static void deleteIfExists(Path root) throws IOException {
    if (Files.exists(root, LinkOption.NOFOLLOW_LINKS)) {
      try (Stream<Path> tree = Files.walk(root)) {
        for (Path file : tree.toList().reversed()) {
          Files.delete(file);
        }
      }
    }
  }
}
