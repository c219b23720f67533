package org.tidewater.harness.replay;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.tidewater.harness.topology.LedgerKind;
import org.tidewater.harness.topology.Topology;
import org.tidewater.harness.workload.Account;
import org.tidewater.harness.workload.Catalogue;
import org.tidewater.harness.workload.Trades;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;

/** Where each instruction of a workload is given, found without hashing a name. */
final class Desks {
  /**
   * One ledger.
   *
   * @param group the outermost institution that holds it, or itself
   */
  record Desk(Tray tray, LedgerName group, boolean driven) {}

  private final Topology topology;
  private final Trades trades;
  private final Map<LedgerName, Desk> byLedger = new HashMap<>();
  private final Desk[] byAccount;

  Desks(Topology topology, Trades trades, Share share) {
    this.topology = topology;
    this.trades = trades;
    byAccount = new Desk[trades.catalogue().accountCount()];
    for (int instruction = 0; instruction < 2 * trades.size(); instruction++) {
      int number = Catalogue.accountNumber(position(instruction));
      if (byAccount[number] == null) {
        byAccount[number] =
            byLedger.computeIfAbsent(
                account(instruction).ledger(),
                ledger -> new Desk(new Tray(ledger), group(ledger), share.drives(ledger)));
      }
    }
  }

  Desk of(int instruction) {
    return byAccount[Catalogue.accountNumber(position(instruction))];
  }

  Account account(int instruction) {
    return trades.catalogue().account(position(instruction));
  }

  Scope scope(int instruction) {
    Desk own = of(instruction);
    Desk other = of(Party.of(instruction).other().instruction(Party.tradeOf(instruction)));
    return own.group().equals(other.group())
        ? topology.scope(own.tray().ledger, other.tray().ledger)
        : Scope.NETWORK;
  }

  Collection<LedgerName> driven() {
    return byLedger.values().stream().filter(Desk::driven).map(desk -> desk.tray().ledger).toList();
  }

  private long position(int instruction) {
    int trade = Party.tradeOf(instruction);
    return Party.of(instruction) == Party.SELLER
        ? trades.sellerShares(trade)
        : trades.buyerCash(trade);
  }

  private LedgerName group(LedgerName ledger) {
    return topology.route(ledger, Tree.SECURITIES).stream()
        .filter(above -> topology.member(above).kind() == LedgerKind.INSTITUTION)
        .reduce(ledger, (_, outer) -> outer);
  }
}
