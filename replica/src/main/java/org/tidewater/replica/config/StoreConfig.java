package org.tidewater.replica.config;

import org.tidewater.replica.port.Bucket;
import org.tidewater.replica.port.Sealer;

/**
 * Where a ledger's old postings go, and how they are sealed.
 *
 * @param budgetBytes for all the ledger's history on one replica's disk
 */
public record StoreConfig(Bucket bucket, Sealer sealer, long budgetBytes) {}
