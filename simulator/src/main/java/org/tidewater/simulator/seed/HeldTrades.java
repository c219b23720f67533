package org.tidewater.simulator.seed;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.oracle.RebuildJudge;
import org.tidewater.simulator.oracle.RebuildJudge.Paper;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Funded trades that wait on hold through a disaster. Desks instruct anew each side that it ends,
 * and each trade must then settle once. The loss of any ledger but a party's own must end no side.
 */
final class HeldTrades {
  private static final int DEADLINE_MILLIS = 3_600_000;
  private static final int LOOK_MILLIS = 1_000;
  private static final int MOST_LOOKS = 30;

  /** More than any other trade has, so that none matches another's side. */
  private static final int LEAST_SHARES = 1_000;

  /** One desk's half, with every instruction that it has sent for it. */
  private record Half(LedgerName ledger, Order.Settle order, List<Paper> papers) {}

  private record Trade(Half sale, Half purchase) {}

  private final Simulation simulation;
  private final Topology topology;
  private final PaperTrail trail;
  private final RandomDeals deals;
  private final RebuildJudge judge;
  private final Dice dice;
  private final List<Trade> trades = new ArrayList<>();

  /** Those that a loss at a party has struck. */
  private final Set<Integer> struck = new HashSet<>();

  HeldTrades(
      Simulation simulation, PaperTrail trail, RandomDeals deals, RebuildJudge judge, Dice dice) {
    this.simulation = simulation;
    this.topology = simulation.cluster().topology();
    this.trail = trail;
    this.deals = deals;
    this.judge = judge;
    this.dice = dice;
  }

  void agreeOnOne() {
    List<LedgerName> parties = dice.shuffled(topology.names(LedgerKind.INSTITUTION));
    LedgerName seller = parties.getFirst();
    LedgerName buyer = parties.getLast();
    CommonId id = dice.nextBoolean() ? new CommonId("held" + trades.size()) : null;
    ByName terms =
        deals.haveCards(seller, buyer) && dice.percent(70) ? new ByName(id, 0, 0, 0) : null;
    Deadline deadline = simulation.deadlineIn(DEADLINE_MILLIS);
    Trade trade =
        new Trade(
            half(Side.DELIVER, seller, buyer, terms, deadline),
            half(Side.RECEIVE, buyer, seller, terms, deadline));
    trades.add(trade);
    Order.Settle sale = trade.sale().order();
    send(trade.sale(), sale.deferred(sale.date(), true), made -> buy(trade, made));
  }

  private Half half(
      Side side, LedgerName own, LedgerName other, @Nullable ByName terms, Deadline deadline) {
    AccountPath account = Simulation.mainAccount(own);
    Order.Settle order =
        new Order.Settle(
            side,
            Split.of(TopologyBuilder.SHARES, new Amount(LEAST_SHARES + trades.size()), account),
            Split.of(TopologyBuilder.CASH, new Amount(LEAST_SHARES), account),
            deadline,
            topology.scope(own, other),
            0,
            null);
    return new Half(
        own, terms == null ? order : RandomDeals.named(order, other, terms), new ArrayList<>());
  }

  private void buy(Trade trade, Instruction sale) {
    Order.Settle order = trade.purchase().order();
    send(
        trade.purchase(),
        order.byName() == null ? order.withTicket(sale.ticket()) : order,
        _ -> {});
  }

  /** A desk may use a reference again that the books have lost, and so get the same ticket. */
  private void send(Half half, Order.Settle order, Consumer<Instruction> accepted) {
    Paper last = half.papers().isEmpty() ? null : half.papers().getLast();
    if (last != null
        && trail.told(last) == Status.LOST
        && judge.lookUp(last) == null
        && last.request().order().equals(order)
        && dice.nextBoolean()) {
      judge.isInstructedAnew(last);
      trail.instruct(last, accepted);
    } else {
      half.papers().add(trail.instruct(half.ledger(), order, accepted));
    }
  }

  boolean isOne(Paper paper) {
    return trades.stream()
        .flatMap(trade -> Stream.of(trade.sale(), trade.purchase()))
        .anyMatch(half -> half.papers().contains(paper));
  }

  void lossAt(LedgerName ledger) {
    for (int i = 0; i < trades.size(); i++) {
      Trade trade = trades.get(i);
      if (List.of(trade.sale().ledger(), trade.purchase().ledger()).contains(ledger)) {
        struck.add(i);
      }
    }
  }

  /** Once every claim has its answer. Returns whether all had settled. */
  boolean carryOn() {
    simulation.runUntil("every group is whole", simulation.cluster()::isWhole);
    boolean haveSettled = true;
    for (int i = 0; i < trades.size(); i++) {
      haveSettled &= carryOn(trades.get(i), struck.contains(i));
    }
    simulation.runUntil("every held trade is seen to", trail::isAnswered);
    simulation.runFor(haveSettled ? 0 : LOOK_MILLIS);
    return haveSettled;
  }

  private boolean carryOn(Trade trade, boolean wasStruck) {
    if (settled(trade.sale()) + settled(trade.purchase()) > 0) {
      return true;
    }
    Instruction sale = open(trade.sale());
    Instruction purchase = open(trade.purchase());
    if (!wasStruck && (sale == null || purchase == null)) {
      throw Promise.MATCHING.broken("another ledger's loss has ended a side of " + show(trade));
    } else if (sale == null) {
      Order.Settle order = trade.sale().order();
      send(trade.sale(), order.deferred(order.date(), true), _ -> {});
    } else if (purchase == null) {
      countDenial(trade.purchase());
      buy(trade, sale);
    } else if (!Objects.equals(sale.ticket(), purchase.ticket())) {
      control(trade.purchase(), new Command.Cancel(client(trade.purchase()), purchase.reference()));
    } else if (sale.status() == Status.HELD) {
      control(trade.sale(), new Control.Hold(client(trade.sale()), sale.reference(), false));
    }
    return false;
  }

  private void countDenial(Half half) {
    Instruction last = half.papers().isEmpty() ? null : judge.lookUp(half.papers().getLast());
    if (last != null && last.status() == Status.CANCELLED && !last.cancelRequested()) {
      simulation.faults().count(FaultKind.DENIED_MATCH);
    }
  }

  private static ClientId client(Half half) {
    return ClientHistory.client(half.ledger());
  }

  private void control(Half half, Control control) {
    trail.write(half.ledger(), control, _ -> {});
  }

  /** Its desk hears any outcome by this look-up. */
  private @Nullable Instruction open(Half half) {
    Instruction last = half.papers().isEmpty() ? null : judge.lookUp(half.papers().getLast());
    if (last != null) {
      trail.hear(last);
    }
    return last == null || last.status().isFinal() ? null : last;
  }

  private long settled(Half half) {
    return half.papers().stream().filter(judge::isSettled).count();
  }

  void seeOut() {
    for (int looks = 0; !carryOn(); looks++) {
      if (looks == MOST_LOOKS) {
        throw Promise.PROGRESS.broken(
            "though instructed anew, these do not settle: "
                + trades.stream().filter(one -> settled(one.sale()) == 0).map(this::show).toList());
      }
    }
  }

  void demandEachSettledOnce() {
    for (Trade trade : trades) {
      if (settled(trade.sale()) != 1 || settled(trade.purchase()) != 1) {
        throw Promise.AT_MOST_ONCE.broken("one trade was meant by " + show(trade));
      }
    }
  }

  private String show(Trade trade) {
    return Stream.of(trade.sale(), trade.purchase())
        .flatMap(half -> half.papers().stream())
        .map(paper -> paper.reference() + ": " + judge.lookUp(paper))
        .toList()
        .toString();
  }
}
