package org.tidewater.replica.config;

import java.util.Map;
import java.util.Set;
import org.tidewater.ledger.command.Command;
import org.tidewater.protocol.value.LedgerName;

/**
 * What a host knows of the switch that brought its disk under these rules.
 *
 * @param stops by ledger. These are stored, and the rest is known only to the process that switched
 * @param unbroken the replicas that voted until the switch, and whose disks so cannot be old
 * @param synced whether every page of history is known to be there, and durable
 */
public record Arrival(
    Map<LedgerName, Command.Stop> stops, Set<LedgerName> unbroken, boolean synced) {
  public static final Arrival NONE = stored(Map.of());

  /** At any later start. */
  public static Arrival stored(Map<LedgerName, Command.Stop> stops) {
    return new Arrival(stops, Set.of(), false);
  }
}
