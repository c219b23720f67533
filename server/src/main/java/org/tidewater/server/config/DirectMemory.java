package org.tidewater.server.config;

import java.nio.file.Path;

/** Memory outside the heap, which connections and the indexes of outcomes share. */
public final class DirectMemory {
  /** Their buffers are pooled in pieces of up to 8 MiB, so even a few take much of this. */
  static final long CONNECTIONS_BYTES = 40 << 20;

  private static final int LEAST_MIB = 48;

  private DirectMemory() {}

  /** The JVM's limit, which is the heap's unless one is set. */
  public static long ownBytes() {
    long bytes = Heap.option("MaxDirectMemorySize");
    return bytes > 0 ? bytes : Runtime.getRuntime().maxMemory();
  }

  /** With less, ordinary requests would halt the process, and no refusal could prevent that. */
  public static void requireEnough(Path configFile) throws ConfigException {
    if (ownBytes() >> 20 < LEAST_MIB) {
      throw new ConfigException(
          configFile,
          "a node needs %d MiB of direct memory, and this process has %d; put -XX:MaxDirectMemorySize=%dm or more in %s"
              .formatted(LEAST_MIB, ownBytes() >> 20, LEAST_MIB, Heap.JVM_OPTIONS),
          null);
    }
  }
}
