package org.tidewater.replica;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.HostStats;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Ports;

/**
 * One event loop's replicas. It has no thread, clock or I/O of its own, and the same inputs give
 * the same outputs.
 *
 * <p>Its driver, on one thread, feeds it packets, client calls and background completions, and then
 * calls {@link #turn}. A turn writes one batch to the shared log, syncs once, and only then lets
 * out messages and answers.
 */
public final class Host implements AutoCloseable {
  private Host() {}

  /** Recovers from the disk, which may be empty. Nothing is sent before the first turn. */
  public static Host open(HostConfig config, Ports ports) throws IOException {
    return new Host();
  }

  /** In the order of the configuration. */
  public List<Replica> replicas() {
    return List.of();
  }

  public @Nullable Replica replica(LedgerName ledger) {
    return null;
  }

  /**
   * Takes a packet, which may hold any bytes. The caller has authenticated {@code from}; the host
   * checks that each frame's sender is a member or a neighbour that lives there.
   */
  public void receive(HostId from, byte[] packet) {}

  /**
   * Does all that is due.
   *
   * @return the monotonic time at which to turn again if no input comes first
   */
  public long turn() {
    return Long.MAX_VALUE;
  }

  public HostStats stats() {
    return new HostStats(0, 0, 0, 0, 0, 0);
  }

  /** Closes its files and stops. Skipping this is just a crash, and loses nothing. */
  @Override
  public void close() throws IOException {}
}
