package org.tidewater.replica.consensus;

import java.util.random.RandomGenerator;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.store.ReplicaStore;
import org.tidewater.replica.wire.Peers;

/**
 * What a replica's Raft node is built on, and what outlasts it when a copy replaces the log.
 *
 * @param self this replica's number among {@code size}
 * @param sharesHost whether other ledgers have replicas on its host
 */
public record Seat(
    LedgerName ledger,
    int self,
    int size,
    int retainedEntries,
    boolean sharesHost,
    Clock clock,
    RandomGenerator random,
    ReplicaStore store,
    Peers peers) {}
