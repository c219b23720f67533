package org.tidewater.server.config;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.tidewater.replica.port.HostId;

/**
 * An operator that this process trusts: its own, or a neighbour's.
 *
 * @param authority the file of that operator's CA certificate
 * @param hosts the hosts that it speaks for, and where this process dials each
 */
public record OperatorConfig(String authority, Map<HostId, Address> hosts) {
  public OperatorConfig {
    hosts = Collections.unmodifiableMap(new LinkedHashMap<>(hosts));
  }
}
