package org.tidewater.harness.replay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.harness.workload.Trades;
import org.tidewater.network.holding.Catalogue;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;

/** Where each instruction of a workload is given, found without hashing a name. */
final class InstructionTargets {
  /**
   * One ledger.
   *
   * @param group the outermost institution that holds it, or itself
   */
  record Desk(SendQueue sendQueue, LedgerName group, boolean driven) {}

  private final Topology topology;
  private final Trades trades;
  private final List<Desk> targets = new ArrayList<>();

  /** Places in that list. Instructions that fall due together lie together here. */
  private final int[] byInstruction;

  InstructionTargets(Topology topology, Trades trades, Share share) {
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
                  targets.add(new Desk(new SendQueue(ledger), group(ledger), share.drives(ledger)));
                  return targets.size() - 1;
                });
      }
      byInstruction[instruction] = byAccount[number];
    }
  }

  Desk of(int instruction) {
    return targets.get(byInstruction[instruction]);
  }

  LedgerAccount account(int instruction) {
    return trades.catalogue().account(position(instruction));
  }

  Scope scope(int instruction) {
    Desk own = of(instruction);
    Desk other = opposite(instruction);
    return own.group().equals(other.group())
        ? topology.scope(own.sendQueue().ledger, other.sendQueue().ledger)
        : Scope.NETWORK;
  }

  LedgerName counterparty(int instruction) {
    return opposite(instruction).sendQueue().ledger;
  }

  Collection<LedgerName> driven() {
    return targets.stream().filter(Desk::driven).map(desk -> desk.sendQueue().ledger).toList();
  }

  private Desk opposite(int instruction) {
    return of(TradeSide.of(instruction).other().instruction(TradeSide.tradeOf(instruction)));
  }

  private long position(int instruction) {
    int trade = TradeSide.tradeOf(instruction);
    return TradeSide.of(instruction) == TradeSide.SELLER
        ? trades.sellerShares(trade)
        : trades.buyerCash(trade);
  }

  private LedgerName group(LedgerName ledger) {
    return topology.route(ledger, Tree.SECURITIES).stream()
        .filter(above -> topology.member(above).kind() == LedgerKind.INSTITUTION)
        .reduce(ledger, (_, outer) -> outer);
  }
}
