package org.tidewater.server.config;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Memory outside the heap, which connections and the indexes of outcomes share. */
public final class DirectMemory {
  private static final Logger LOG = LoggerFactory.getLogger(DirectMemory.class);

  /** Their buffers are pooled in pieces of up to 8 MiB, so even a few take much of this. */
  private static final long CONNECTIONS_BYTES = 40 << 20;

  /** With less, no refusal could keep a busy process from halting, and a quiet one runs well. */
  private static final int SAFE_MIB = 48;

  private DirectMemory() {}

  /** The JVM's limit, which is the heap's unless one is set. */
  static long ownBytes() {
    long bytes = Heap.option("MaxDirectMemorySize");
    return bytes > 0 ? bytes : Runtime.getRuntime().maxMemory();
  }

  /** What is left of a limit once connections have theirs, if it can spare that. */
  static long besideConnections(long limitBytes) {
    return isSafe(limitBytes) ? limitBytes - CONNECTIONS_BYTES : limitBytes;
  }

  /** What the room for requests is a part of. Their bodies and replies wait in direct memory. */
  public static long ownBytesForRequests() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return isSafe(ownBytes()) ? Math.min(heapBytes, ownBytes()) : heapBytes;
  }

  public static void warnIfLittle() {
    if (!isSafe(ownBytes())) {
      LOG.warn(
          "this process has {} MiB of direct memory, and may halt under load; put -XX:MaxDirectMemorySize={}m or more in {}",
          ownBytes() >> 20,
          SAFE_MIB,
          Heap.JVM_OPTIONS);
    }
  }

  private static boolean isSafe(long limitBytes) {
    return limitBytes >> 20 >= SAFE_MIB;
  }
}
