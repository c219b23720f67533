package org.tidewater.replica.config;

import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Sealer;

/**
 * Where a ledger's keeper is, and how what goes there is sealed.
 *
 * @param host is reached by the same network as any other, and holds no replica
 */
public record KeeperConfig(HostId host, Sealer sealer) {}
