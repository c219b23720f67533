package org.tidewater.harness.workload;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Holdings;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.network.topology.TrafficSample;
import org.tidewater.protocol.value.LedgerName;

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
    for (int trade = 0; trade < trades.size(); trade++) {
      sample.add(
          trades.sellerAtMillis(trade), trades.sellerLedger(trade), trades.buyerLedger(trade));
    }
    return sample;
  }

  /** The institutions to which each institution sells. */
  public Map<LedgerName, Set<LedgerName>> buyersBySeller() {
    Set<LedgerName> firms = Set.copyOf(topology.names(LedgerKind.INSTITUTION));
    return trades.parallelStream()
        .filter(trade -> firms.contains(trade.seller().ledger()))
        .filter(trade -> firms.contains(trade.buyer().ledger()))
        .collect(
            groupingBy(
                trade -> trade.seller().ledger(),
                mapping(trade -> trade.buyer().ledger(), toSet())));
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
