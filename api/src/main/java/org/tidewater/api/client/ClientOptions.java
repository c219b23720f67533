package org.tidewater.api.client;

import java.time.Duration;
import java.util.OptionalInt;
import org.tidewater.api.json.Wire;

/**
 * How hard a client tries.
 *
 * @param timeout for one call, with all its retries
 * @param silence how long a replica may send nothing, not even a heartbeat, before it is given up
 * @param retries if false, each call is sent once, and fails with whatever happened to it
 * @param pinned the only replica to use, as a place in the profile's addresses
 */
public record ClientOptions(
    Duration timeout, Duration silence, boolean retries, OptionalInt pinned) {
  /** As good as for ever, which would overflow a timer's nanoseconds. */
  private static final Duration LONGEST = Duration.ofDays(36_500);

  public static final ClientOptions DEFAULT =
      new ClientOptions(
          Duration.ofSeconds(30),
          Duration.ofMillis(3 * Wire.HEARTBEAT_MILLIS),
          true,
          OptionalInt.empty());

  public ClientOptions {
    if (!timeout.isPositive() || silence.toMillis() <= Wire.HEARTBEAT_MILLIS) {
      throw new IllegalArgumentException(
          "timeout must be positive, and silence more than " + Wire.HEARTBEAT_MILLIS + " ms");
    }
    timeout = timeout.compareTo(LONGEST) > 0 ? LONGEST : timeout;
  }

  public ClientOptions withTimeout(Duration timeout) {
    return new ClientOptions(timeout, silence, retries, pinned);
  }

  public ClientOptions withoutRetries() {
    return new ClientOptions(timeout, silence, false, pinned);
  }

  public ClientOptions pinnedTo(int replica) {
    return new ClientOptions(timeout, silence, retries, OptionalInt.of(replica));
  }
}
