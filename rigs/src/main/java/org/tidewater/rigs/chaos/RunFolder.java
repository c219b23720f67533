package org.tidewater.rigs.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.tidewater.harness.history.History;

/** Where a run puts things. */
record RunFolder(Path path) {
  Path history() {
    return path.resolve(History.FILE_NAME);
  }

  Path verdict() {
    return path.resolve("verdict.txt");
  }

  /** All that the operators held. */
  Path machines() {
    return path.resolve("machines");
  }

  Path network() {
    return machines().resolve("network");
  }

  /** Copies of disks, and the disks that were taken away. */
  Path diskCopies() {
    return machines().resolve("disk-copies");
  }

  /** The evidence of a failed run cannot be made again, so it is never overwritten. */
  void prepare() throws IOException {
    if (Files.exists(machines())) {
      throw new IOException(
          machines() + " is from an earlier run; delete it, or name another --out");
    }
    Files.deleteIfExists(verdict());
  }
}
