package org.tidewater.harness.replay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.harness.workload.Trades;
import org.tidewater.network.holding.Account;
import org.tidewater.network.holding.Catalogue;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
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
  private final List<Desk> desks = new ArrayList<>();

  /** Places in that list. Instructions that fall due together lie together here. */
  private final int[] byInstruction;

  Desks(Topology topology, Trades trades, Share share) {
    this.topology = topology;
    this.trades = trades;
    byInstruction = new int[2 * trades.size()];
    Map<LedgerName, Integer> places = new HashMap<>();
    int[] byAccount = new int[trades.catalogue().accountCount()];
    Arrays.fill(byAccount, -1);
    for (int instruction = 0; instruction < byInstruction.length; instruction++) {
      int number = Catalogue.accountNumber(position(instruction));
      if (byAccount[number] < 0) {
        byAccount[number] =
            places.computeIfAbsent(
                account(instruction).ledger(),
                ledger -> {
                  desks.add(new Desk(new Tray(ledger), group(ledger), share.drives(ledger)));
                  return desks.size() - 1;
                });
      }
      byInstruction[instruction] = byAccount[number];
    }
  }

  Desk of(int instruction) {
    return desks.get(byInstruction[instruction]);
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
    return desks.stream().filter(Desk::driven).map(desk -> desk.tray().ledger).toList();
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
