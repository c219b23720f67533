package org.tidewater.rigs.meter;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.LedgerConfigs;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;

/**
 * Replays a workload on one replica of every ledger, on one thread and a virtual clock. A ledger
 * commits only on its beat, so its data goes cold between entries as it does on a shared loop.
 */
final class ApplyCost {
  private static final long ZERO_MILLIS = 1_800_000_000_000L;
  private static final int STEP_MILLIS = 5;
  private static final int FUNDING_MILLIS = 20_000;
  private static final int ACCOUNTS_A_TRANSFER = 1_000;

  private final Map<LedgerName, MeteredLedger> ledgers = new LinkedHashMap<>();
  private final NavigableMap<Long, List<Runnable>> agenda = new TreeMap<>();
  private final Topology topology;
  private final List<Trade> trades;
  private final NamedTrades names;
  private long nowMillis = -FUNDING_MILLIS;
  private int offered;
  private long beats = 1;

  /** Funds the accounts, and stops at the workload's time zero. */
  ApplyCost(Workload workload, Pairing pairing) {
    topology = workload.topology();
    trades = workload.trades();
    names = new NamedTrades(topology, pairing);
    LedgerConfigs configs = new LedgerConfigs(topology);
    for (LedgerName name : topology.names()) {
      ledgers.put(name, new MeteredLedger(configs.of(name), ledgers.size()));
    }
    names.introduce(trades, this::ledger);
    fund(workload.holdings());
    runUntil(0);
  }

  /** From now on, ledgers commit only on every so many of their beats. */
  void commitEvery(int beats) {
    this.beats = beats;
  }

  Collection<MeteredLedger> ledgers() {
    return ledgers.values();
  }

  /** What each tier has spent since the last call. */
  Map<Tier, Cost> takeCosts() {
    Map<Tier, Cost> costs = new EnumMap<>(Tier.class);
    ledgers().forEach(one -> costs.merge(one.tier(), one.takeCost(), Cost::plus));
    return costs;
  }

  /** Up to this time of the workload. */
  void runUntil(long endMillis) {
    for (; nowMillis < endMillis; nowMillis += STEP_MILLIS) {
      while (offered < trades.size() && trades.get(offered).sellerAtMillis() <= nowMillis) {
        offer(trades.get(offered++));
      }
      while (!agenda.isEmpty() && agenda.firstKey() <= nowMillis) {
        agenda.pollFirstEntry().getValue().forEach(Runnable::run);
      }
      long phaseMillis = 0;
      for (MeteredLedger one : ledgers()) {
        phaseMillis += STEP_MILLIS;
        if ((nowMillis + phaseMillis) % (beats * beatMillis(one.tier())) == 0) {
          one.commit(ZERO_MILLIS + nowMillis);
        }
      }
      ledgers().forEach(one -> one.send((to, delivery) -> ledger(to).deliver(delivery)));
    }
  }

  private static int beatMillis(Tier tier) {
    return switch (tier) {
      case INSTITUTIONS -> 40;
      case HUBS -> 10;
      case CASH_ROOT, DEPOSITORY -> STEP_MILLIS;
    };
  }

  private MeteredLedger ledger(LedgerName name) {
    return requireNonNull(ledgers.get(name));
  }

  private void at(long millis, Runnable action) {
    agenda.computeIfAbsent(millis, _ -> new ArrayList<>()).add(action);
  }

  private void fund(List<Holding> holdings) {
    record Block(LedgerName ledger, Asset asset) {}
    Map<Block, List<Allocation>> blocks = new LinkedHashMap<>();
    for (Holding holding : holdings) {
      LedgerName owner = holding.account().ledger();
      AccountPath account = new AccountPath(holding.account().path());
      ledger(owner).request(new Command.Open(account));
      if (holding.amount() > 0) {
        blocks
            .computeIfAbsent(new Block(owner, holding.asset()), _ -> new ArrayList<>())
            .add(new Allocation(account, new Amount(holding.amount())));
      }
    }
    blocks.forEach((block, all) ->
        all.stream()
            .gather(Gatherers.windowFixed(ACCOUNTS_A_TRANSFER))
            .forEach(some -> pay(ledger(block.ledger()), new Split(block.asset(), some))));
  }

  private void pay(MeteredLedger owner, Split split) {
    MeteredLedger root = ledger(topology.root(split.asset().tree()));
    Split source = Split.of(split.asset(), split.leg().amount(), MeteredLedger.ISSUER);
    Deadline deadline = new Deadline(ZERO_MILLIS);
    root.instruct(new Order.Issue(MeteredLedger.ISSUER, split.leg()), _ -> {});
    owner.instruct(
        transfer(Side.RECEIVE, split, deadline, null),
        receipt ->
            at(
                nowMillis + 1_000,
                () ->
                    root.instruct(
                        transfer(Side.DELIVER, source, deadline, receipt.ticket()), _ -> {})));
  }

  static Order transfer(Side side, Split split, Deadline deadline, @Nullable Ticket ticket) {
    boolean cash = split.asset().tree() == Tree.CASH;
    return new Order.Settle(
        side, cash ? null : split, cash ? split : null, deadline, Scope.NETWORK, 0, ticket);
  }

  private void offer(Trade trade) {
    instruct(
        trade,
        Side.DELIVER,
        null,
        sale -> {
          if (trade.hasBuyer()) {
            Ticket ticket = names.goesByName(trade) ? null : sale.ticket();
            at(trade.buyerAtMillis(), () -> instruct(trade, Side.RECEIVE, ticket, _ -> {}));
          }
        });
  }

  private void instruct(
      Trade trade, Side side, @Nullable Ticket ticket, Consumer<Instruction> then) {
    LedgerAccount own = side == Side.DELIVER ? trade.seller() : trade.buyer();
    LedgerName other = (side == Side.DELIVER ? trade.buyer() : trade.seller()).ledger();
    AccountPath account = new AccountPath(own.path());
    Order.Settle order =
        new Order.Settle(
            side,
            Split.of(trade.isin(), new Amount(trade.quantity()), account),
            Split.of(trade.currency(), new Amount(trade.amount()), account),
            new Deadline(ZERO_MILLIS + trade.deadlineMillis()),
            topology.scope(own.ledger(), other),
            0,
            ticket);
    ledger(own.ledger())
        .instruct(names.goesByName(trade) ? names.named(order, trade, other) : order, then);
  }
}
