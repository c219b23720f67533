package org.tidewater.replica;

import java.util.BitSet;
import java.util.function.Consumer;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.consensus.Stalls;
import org.tidewater.replica.consensus.SteadyClock;
import org.tidewater.replica.kept.BaseQuota;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.port.Ports;
import org.tidewater.replica.store.Store;
import org.tidewater.replica.wire.Outgoing;
import org.tidewater.replica.write.Tempo;
import org.tidewater.replica.write.WorkBudget;

/**
 * What a host's replicas share.
 *
 * @param advanced the replicas whose books have changed since the driver last asked
 * @param entryBody scratch space, for one entry at a time
 * @param later holds a client's callback until the replicas have had their turn
 */
record HostContext(
    HostConfig config,
    Ports ports,
    Store store,
    Outgoing outgoing,
    DueReplicas agenda,
    BitSet advanced,
    SteadyClock clock,
    Stalls stalls,
    Tempo tempo,
    WorkBudget budget,
    BaseQuota bases,
    EntryBody entryBody,
    Consumer<Runnable> later) {
  long nowMillis() {
    return ports.clock().monotonicMillis();
  }
}
