package org.tidewater.simulator.seed;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.cheat.Stranger;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.DealSide;
import org.tidewater.simulator.client.Introductions;
import org.tidewater.simulator.client.SimulatedClients;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.oracle.Trust;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Draw;

/** Draws a seeded run's trades and transfers by name, with all that two desks can get wrong. */
final class NamedTraffic {
  /** Each deal's quantities and amounts keep to a band of their own, so no two match by chance. */
  private static final int QUANTITY_BAND = 20;

  private static final int AMOUNT_BAND = 2_000;
  private static final int TOLERANCE = 200;

  /** Large amounts are all past the size at which the wider tolerance begins. */
  private static final int LEAST_LARGE_SCALE = 10_000;

  private static final int LARGE_TOLERANCE = 2_500;
  private static final int VIEWS_EVERY_MILLIS = 500;

  /** A deal as one desk has it. A leg of 0 is absent. */
  private record Copy(long quantity, long amount, @Nullable String id, LedgerName counterparty) {}

  /** What both desks always get right. */
  private record Frame(Asset security, Asset currency, Deadline deadline) {}

  private final Simulation simulation;
  private final SimulatedClients clients;
  private final Topology topology;
  private final FundedAccounts holders;
  private final Dice dice;

  /** For amendments that change nothing, and so excuse nothing. */
  private final Dice idle;

  private final RandomCards cards;
  private final RandomControls controls;
  private final RandomReallocations reallocations;
  private final int deals;
  private final long scale;
  private final int tolerance;
  private final List<Runnable> demands = new ArrayList<>();

  NamedTraffic(Simulation simulation, FundedAccounts holders, Dice dice) {
    this.simulation = simulation;
    this.clients = simulation.clients();
    this.topology = simulation.cluster().topology();
    this.holders = holders;
    this.dice = dice;
    this.idle = dice.fork("idle amendments");
    this.cards = new RandomCards(simulation, dice.fork("cards"));
    this.controls = new RandomControls(simulation, dice.fork("meddling"));
    this.reallocations = new RandomReallocations(simulation, holders, dice.fork("accounts"));
    boolean tradesByName =
        dice.percent(Draw.BY_NAME, 60) || !simulation.oracle().trust().isMailSafe();
    this.deals = tradesByName ? dice.between(10, 40) : 0;
    this.scale = holders.hasLargeAmounts() ? dice.anyScale(LEAST_LARGE_SCALE, 1L << 33) : 1;
    this.tolerance = holders.hasLargeAmounts() ? LARGE_TOLERANCE : TOLERANCE;
  }

  void exchangeCards() {
    if (deals > 0) {
      cards.exchange();
    }
  }

  void schedule() {
    if (deals == 0) {
      return;
    }
    cards.scheduleChanges();
    IntStream.rangeClosed(1, deals).forEach(this::plan);
    for (int at = 0; at < 2 * ClientTraffic.BUSY_MILLIS; at += VIEWS_EVERY_MILLIS) {
      simulation.after(at, simulation.oracle()::compareViews);
    }
  }

  void demandSureDealsSettled() {
    if (simulation.oracle().trust().isMailSafe()) {
      demands.forEach(Runnable::run);
    }
  }

  private void plan(int number) {
    LedgerName deliverer = dice.pick(topology.names(LedgerKind.INSTITUTION));
    LedgerName receiver = dice.pick(outsiders(deliverer));
    int legs = dice.nextInt(12);
    long quantity = legs == 0 ? 0 : scale * number * QUANTITY_BAND;
    long amount = legs == 1 ? 0 : scale * number * AMOUNT_BAND;
    String id = dice.percent(60) ? Introductions.MARKER + number : null;
    int deadlineMillis = ClientTraffic.LAST_DEADLINE_MILLIS - dice.nextInt(4_000);
    Frame frame =
        new Frame(
            holders.asset(Tree.SECURITIES),
            holders.asset(Tree.CASH),
            simulation.deadlineIn(deadlineMillis));
    boolean funded = dice.percent(80);
    Desk delivers = new Desk(deliverer, Side.DELIVER, frame, funded);
    Desk receives = new Desk(receiver, Side.RECEIVE, frame, funded);
    Copy sold = new Copy(quantity, amount, id, receiver);
    Copy bought = new Copy(quantity, amount, id, deliverer);
    int spareMillis =
        funded && cards.areSound(deliverer, receiver)
            ? deadlineMillis - ClientTraffic.AMPLE_MILLIS - ClientTraffic.BUSY_MILLIS / 2
            : -1;
    if (dice.percent(12)) {
      planEqualDeals(
          delivers.orderOf(sold, 0), delivers, receives.orderOf(bought, 0), receives, spareMillis);
    } else if (dice.nextBoolean()) {
      planOne(delivers, sold, receives, bought, spareMillis);
    } else {
      planOne(receives, bought, delivers, sold, spareMillis);
    }
  }

  /** A deal must settle if nothing stands in its way after {@code spareMillis}. */
  private void planOne(Desk careful, Copy its, Desk careless, Copy right, int spareMillis) {
    boolean isWrong = dice.percent(25);
    Copy near = dice.percent(30) ? nearly(right) : right;
    Order.Settle exact = careful.orderOf(its, 0);
    Order.Settle first = careless.orderOf(isWrong ? wrongly(right, careless) : near, 0);
    SimulatedParty one = clients.prepare(careful.ledger, exact);
    SimulatedParty other = clients.prepare(careless.ledger, first);
    Deal deal = careful.side == Side.DELIVER ? clients.pair(one, other) : clients.pair(other, one);
    int startMillis = dice.nextInt(ClientTraffic.BUSY_MILLIS / 2);
    int bothMillis = Math.max(instruct(one, startMillis), instruct(other, startMillis));
    int freeMillis = Math.max(bothMillis, controls.meddle(deal, bothMillis));
    reallocations.meddle(deal, bothMillis, spareMillis >= 0);
    boolean amends = dice.percent(isWrong ? 70 : 10);
    if (amends) {
      Order.Settle before = (Order.Settle) other.order();
      Order.Settle next = careless.orderOf(isWrong ? near : wrongly(right, careless), 1);
      int amendMillis = around(bothMillis);
      Runnable amend = () -> clients.amend(other, next.deferred(before.date(), before.held()));
      simulation.after(amendMillis, amend);
      freeMillis = before.held() ? Integer.MAX_VALUE : Math.max(freeMillis, amendMillis);
    } else if (idle.percent(25)) {
      Order.Settle before = (Order.Settle) other.order();
      PartyNames names = before.names();
      Order.Settle same =
          before
              .deferred(before.date(), false)
              .named(
                  new PartyNames(
                      null,
                      names.counterparty(),
                      new ByName(requireNonNull(names.byName()).commonId(), 0, 1, 0)));
      simulation.after(
          idle.between(startMillis, Math.max(bothMillis, spareMillis)),
          () -> clients.amend(other, same));
    }
    List<SimulatedParty> regretful =
        dice.shuffled(List.of(one, other)).subList(0, dice.percent(20) ? dice.between(1, 2) : 0);
    regretful.forEach(party -> simulation.after(around(bothMillis), () -> clients.cancel(party)));
    LedgerName third = dice.pick(outsiders(deal.maker().ledger()));
    if (dice.percent(25) && !third.equals(deal.taker().ledger())) {
      sendStranger(deal, third);
    }
    if (isWrong == amends && regretful.isEmpty() && freeMillis <= spareMillis) {
      demands.add(() -> simulation.oracle().demandSettled(deal, ClientTraffic.AMPLE_MILLIS));
    }
  }

  /** They match one for one, and either side may have more. */
  private void planEqualDeals(
      Order sale, Desk delivers, Order purchase, Desk receives, int spareMillis) {
    List<SimulatedParty> sales = several(delivers.ledger, sale);
    List<SimulatedParty> purchases = several(receives.ledger, purchase);
    int startMillis = dice.nextInt(ClientTraffic.BUSY_MILLIS / 2);
    Trust trust = simulation.oracle().trust();
    if (!trust.protects(delivers.ledger) || !trust.protects(receives.ledger)) {
      // None has a partner of its own, by which the oracle could tell that it deals with a cheater.
      Stream.concat(sales.stream(), purchases.stream()).forEach(trust::expose);
    }
    int lastMillis =
        Stream.concat(sales.stream(), purchases.stream())
            .mapToInt(party -> instruct(party, startMillis))
            .max()
            .orElseThrow();
    if (lastMillis <= spareMillis) {
      demands.add(
          () -> simulation.oracle().demandSettled(sales, purchases, ClientTraffic.AMPLE_MILLIS));
    }
  }

  private List<SimulatedParty> several(LedgerName ledger, Order order) {
    return Stream.generate(() -> clients.prepare(ledger, order)).limit(dice.between(1, 3)).toList();
  }

  private void sendStranger(Deal deal, LedgerName ledger) {
    Order.Settle terms = (Order.Settle) deal.maker().order();
    UnaryOperator<@Nullable Split> own =
        split -> split == null ? null : holders.split(ledger, split.leg(), true);
    new Stranger(
            simulation,
            new DealSide(ledger, own.apply(terms.securities()), own.apply(terms.cash()), 0))
        .stalk(deal);
  }

  private Copy nearly(Copy right) {
    boolean isTrade = right.quantity > 0 && right.amount > 0;
    int off = isTrade ? dice.pick(List.of(0, 1, -7, tolerance, -tolerance)) : 0;
    String id = dice.nextBoolean() ? right.id : null;
    return new Copy(right.quantity, right.amount + off, id, right.counterparty);
  }

  private Copy wrongly(Copy right, Desk desk) {
    long quantity = right.quantity + Long.signum(right.quantity);
    long amount = right.amount + Long.signum(right.amount) * (tolerance + 1L);
    String id = right.id == null ? null : right.id + "x";
    LedgerName anybody = dice.pick(outsiders(desk.ledger));
    return dice.pick(
        Stream.of(
                new Copy(quantity, right.amount, right.id, right.counterparty),
                new Copy(right.quantity, amount, right.id, right.counterparty),
                new Copy(right.quantity, right.amount, id, right.counterparty),
                new Copy(right.quantity, right.amount, right.id, anybody))
            .filter(copy -> !copy.equals(right))
            .filter(copy ->
                copy.counterparty.equals(right.counterparty)
                    || cards.areSound(desk.ledger, anybody))
            .toList());
  }

  /** Two sides may be a moment apart, or further than a guess lasts. Returns when it is sent. */
  private int instruct(SimulatedParty party, int startMillis) {
    int millis = startMillis + (int) dice.anyScale(1, 7_000);
    long patienceMillis = dice.percent(15) ? dice.anyScale(1, 20) : 1_000;
    simulation.after(millis, () -> clients.instruct(party, patienceMillis));
    return millis;
  }

  private int around(int millis) {
    return Math.max(0, millis + (int) dice.anyScale(1, 3_000) - 40);
  }

  /** Trades inside one institution go by ticket. */
  private List<LedgerName> outsiders(LedgerName ledger) {
    return topology.names(LedgerKind.INSTITUTION).stream()
        .filter(other -> !topology.scope(ledger, other).isInternal())
        .toList();
  }

  private final class Desk {
    final LedgerName ledger;
    final Side side;
    private final Frame frame;
    private final boolean funded;

    Desk(LedgerName ledger, Side side, Frame frame, boolean funded) {
      this.ledger = ledger;
      this.side = side;
      this.frame = frame;
      this.funded = funded;
    }

    Order.Settle orderOf(Copy copy, int amendment) {
      PartyName name =
          dice.nextBoolean()
              ? Introductions.nameOf(copy.counterparty)
              : Introductions.aliasOf(copy.counterparty);
      ByName byName = new ByName(copy.id == null ? null : new CommonId(copy.id), 0, amendment, 0);
      long earlierMillis = dice.percent(10) ? dice.nextInt(500) : 0;
      return new Order.Settle(
              side,
              split(frame.security, copy.quantity),
              split(frame.currency, copy.amount),
              new Deadline(frame.deadline.epochMillis() - earlierMillis),
              Scope.NETWORK,
              0,
              null)
          .named(new PartyNames(null, name, byName));
    }

    private @Nullable Split split(Asset asset, long units) {
      return units == 0 ? null : holders.split(ledger, new Leg(asset, new Amount(units)), funded);
    }
  }
}
