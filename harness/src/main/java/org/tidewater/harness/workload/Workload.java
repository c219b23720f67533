package org.tidewater.harness.workload;

import java.util.List;
import java.util.Locale;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Holdings;
import org.tidewater.network.topology.Topology;
import org.tidewater.network.topology.TrafficSample;

/** A network, what it holds at the start, and the trades to replay on it. */
public record Workload(Topology topology, Holdings holdings, Trades trades) {
  public Workload {
    if (trades.catalogue() != holdings.catalogue()) {
      trades = Trades.copyOf(trades, holdings.catalogue());
    }
  }

  public Workload(Topology topology, List<Holding> holdings, List<Trade> trades) {
    this(topology, holdings, Trades.of(trades));
  }

  public Workload(Topology topology, List<Holding> holdings, Trades trades) {
    this(topology, Holdings.copyOf(holdings, trades.catalogue()), trades);
  }

  public TrafficSample traffic() {
    TrafficSample sample = new TrafficSample();
    trades.forEach(trade ->
        sample.add(trade.sellerAtMillis(), trade.seller().ledger(), trade.buyer().ledger()));
    return sample;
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
