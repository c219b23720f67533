package org.tidewater.server.http.caller;

import java.util.concurrent.atomic.AtomicLong;
import org.tidewater.server.memory.MemoryBudget;

/** What all credentials together may hold of a process's heap. Any thread may use it. */
public final class RequestRoom {
  /** One for the process, as its loops share a heap. */
  public static final RequestRoom SHARED = new RequestRoom(MemoryBudget.OWN.requestBytes());

  static final long LITTLE_BYTES = 64 << 10;

  private final long capacity;
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicLong refusals = new AtomicLong();

  RequestRoom(long capacity) {
    this.capacity = capacity;
  }

  public long capacity() {
    return capacity;
  }

  long heldBytes() {
    return heldBytes.get();
  }

  void noteRefusal() {
    refusals.incrementAndGet();
  }

  long refusals() {
    return refusals.get();
  }

  void add(long bytes) {
    heldBytes.addAndGet(bytes);
  }

  /**
   * Those that hold much are refused first, and as much room again is left for those that hold
   * little. An operator that holds little is never refused.
   */
  boolean isFullFor(long ownBytes, boolean operator, long ignoredBytes) {
    long bytes = heldBytes.get() - ignoredBytes;
    return ownBytes - ignoredBytes > LITTLE_BYTES
        ? bytes > capacity
        : !operator && bytes > 2 * capacity;
  }
}
