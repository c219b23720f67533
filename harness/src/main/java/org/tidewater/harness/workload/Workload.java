package org.tidewater.harness.workload;

import java.util.List;
import org.tidewater.harness.topology.Topology;

/** A network, what it holds at the start, and the trades to replay on it. */
public record Workload(Topology topology, List<Holding> holdings, List<Trade> trades) {
  public Workload {
    holdings = List.copyOf(holdings);
    trades = List.copyOf(trades);
  }
}
