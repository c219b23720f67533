package org.tidewater.server.http.caller;

import java.util.Optional;
import java.util.function.Supplier;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;

/**
 * What one credential may take of its replica, so that no client can exhaust the heap or hold up
 * the loop.
 */
public final class Quota {
  private static final long MAX_HELD_BYTES = 32 << 20;

  private final LoopShare time = new LoopShare(2);
  private long heldBytes;

  /**
   * Counts heads until they are answered, bodies until they are carried out, and replies that the
   * client has not taken.
   */
  public void hold(long bytes) {
    heldBytes += bytes;
  }

  public void release(long bytes) {
    heldBytes -= bytes;
  }

  public boolean isFull() {
    return heldBytes > MAX_HELD_BYTES;
  }

  /** Runs a read that may be long, unless this credential has had its share. */
  <T> Optional<T> spend(Supplier<T> read) {
    return isFull() ? Optional.empty() : time.spend(read);
  }

  /** The same for a step that gives nothing. Returns whether it ran. */
  public boolean allow(Runnable step) {
    return !isFull() && time.allow(step);
  }

  public static ApiException exceeded() {
    return new ApiException(
        ErrorCode.OVERLOADED,
        null,
        "this credential has too much in progress here; try again shortly");
  }
}
