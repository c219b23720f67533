package org.tidewater.harness.workload;

import java.util.List;
import java.util.Locale;
import org.tidewater.harness.topology.Topology;

/** A network, what it holds at the start, and the trades to replay on it. */
public record Workload(Topology topology, List<Holding> holdings, List<Trade> trades) {
  public Workload {
    holdings = List.copyOf(holdings);
    trades = List.copyOf(trades);
  }

  public String describe() {
    return String.format(
        Locale.ROOT,
        "%,d ledgers, %,d holdings and %,d trades",
        topology.members().size(),
        holdings.size(),
        trades.size());
  }
}
