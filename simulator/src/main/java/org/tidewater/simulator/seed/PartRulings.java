package org.tidewater.simulator.seed;

import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.util.List;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.oracle.PartsJudge.Trade;

/**
 * An operator rules on lost cash as soon as anybody claims it, and asks both desks for the size of
 * a first part that its cash does not show.
 */
record PartRulings(Cluster cluster, PaperTrail trail, List<Trade> trades) {
  void stateLostLegs() {
    LedgerName depository = new LedgerName(TopologyBuilder.DEPOSITORY);
    if (!cluster.isWhole()) {
      return;
    }
    LedgerName cashRoot = cluster.topology().root(Tree.CASH);
    cluster.books(cashRoot).rebuild().held().stream()
        .filter(held -> held.isSought() && held.saidSettled())
        .forEach(held -> trail.operate(cashRoot, new Clearing.Decide(held.hash(), true)));
    for (Rebuild.Held held : cluster.books(depository).rebuild().held()) {
      for (Trade trade : trades) {
        Leg whole = new Leg(SHARES, new Amount(trade.quantity()));
        if (held.isSought()
            && held.saidSettled()
            && whole.equals(held.leg())
            && isOfAPart(held.hash(), trade)) {
          trail.operate(
              depository,
              new Clearing.StateLeg(held.hash(), new Leg(SHARES, new Amount(trade.step()))));
        }
      }
    }
  }

  private boolean isOfAPart(HashLock hash, Trade trade) {
    return cluster.topology().names(LedgerKind.INSTITUTION).stream()
        .flatMap(firm -> cluster.books(firm).rebuild().suspense().legsUnder(hash).stream())
        .anyMatch(found -> found.leg().amount().units() < trade.amount());
  }
}
