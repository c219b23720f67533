package org.tidewater.server.config;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Memory outside the heap, which connections use. */
public final class DirectMemory {
  private static final Logger LOG = LoggerFactory.getLogger(DirectMemory.class);

  /** With less, no refusal could keep a busy process from halting, and a quiet one runs well. */
  private static final int SAFE_MIB = 48;

  private DirectMemory() {}

  /** The JVM's limit, which is the heap's unless one is set. */
  static long ownBytes() {
    long bytes = Heap.option("MaxDirectMemorySize");
    return bytes > 0 ? bytes : Runtime.getRuntime().maxMemory();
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
