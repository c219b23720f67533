package org.tidewater.simulator.seed;

import static java.util.Objects.requireNonNull;
import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.command.PausePolicy;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Remarks;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.command.Until;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Introductions;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.oracle.PartsJudge;
import org.tidewater.simulator.oracle.PartsJudge.Trade;
import org.tidewater.simulator.oracle.RebuildJudge.Paper;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Trades by name whose accounts are short, at three institutions that mostly allow parts. It has a
 * network of its own, because the other judges take a trade as all or nothing.
 */
final class ShortTrades {
  private static final List<String> FIRMS = List.of("alice", "bob", "carol");
  private static final int BUSY_MILLIS = 2 * ClientTraffic.BUSY_MILLIS;
  private static final int START_MILLIS = 6_000;
  private static final long PLENTY = 1_000_000_000;

  /** Each trade's quantity keeps to a band of its own, so no two match by chance. */
  private static final int QUANTITY_BAND = 500;

  private final Dice dice;
  private final Simulation simulation;
  private final Cluster cluster;
  private final PaperTrail trail;
  private final PartsJudge judge;
  private final List<LedgerName> firms;
  private final List<Trade> trades = new ArrayList<>();
  private final Set<LedgerName> everOn = new HashSet<>();

  /** Nothing excuses these from delivering all that their accounts can fund. */
  private final Set<Trade> sure = new LinkedHashSet<>();

  /** By these a buyer expects enough to finish paying. Nobody pays them. */
  private final List<Paper> receipts = new ArrayList<>();

  private int day;

  ShortTrades(Dice dice) {
    this.dice = dice;
    Layout layout = Layout.of(TopologyBuilder.ofInstitutions(FIRMS.toArray(String[]::new)));
    simulation = new Simulation(layout.bookmarked(), dice.nextLong());
    cluster = simulation.cluster();
    trail = new PaperTrail(simulation, dice.fork("papers"));
    judge = new PartsJudge(cluster);
    firms = FIRMS.stream().map(simulation::ledger).toList();
  }

  Simulation simulation() {
    return simulation;
  }

  /**
   * Under any fault, with credits, holds, cancels, a cut-off, and operators who change their minds.
   */
  void runUnderFaults() {
    open(true);
    endTheDayIn(dice.between(9, 20));
    if (dice.percent(30)) {
      sure.clear();
      firms.forEach(firm -> later(() -> allow(firm, dice.percent(30))));
    } else if (dice.percent(30)) {
      sure.clear();
      firms.forEach(firm -> trail.write(firm, pause(PausePolicy.MINUTE), _ -> {}));
    }
    List<Paper> held = new ArrayList<>();
    trades.forEach(trade -> instruct(trade, side -> meddle(trade, side, held)));
    trades.forEach(this::creditLater);
    FaultSchedule faults = new FaultSchedule(simulation, dice.fork("nemesis"));
    simulation.runFor(faults.strikeAnything(BUSY_MILLIS, BUSY_MILLIS + 10_000, Optional.empty()));
    simulation.faults().healAll();
    simulation.runUntil("every request is answered", trail::isAnswered);
    held.forEach(side -> hold(side, false));
    simulation.runUntil(
        "every part that is funded has settled",
        () ->
            cluster.isWhole()
                && sure.stream()
                    .allMatch(one -> judge.delivered(one.sale) >= one.fundedQuantity()));
    finish();
    firms.forEach(firm -> judge.judgeFails(firm, trades));
  }

  /** One party or more goes back to a backup, and perhaps ledgers above them too. */
  void runThroughALoss() {
    simulation.oracle().transcript().stop();
    open(false);
    trades.forEach(trade -> instruct(trade, _ -> {}));
    List<LedgerName> victims = new ArrayList<>(dice.shuffled(firms).subList(0, dice.between(1, 3)));
    int percent = dice.pick(List.of(0, 30, 60));
    cluster.topology().names().stream()
        .filter(one -> !firms.contains(one) && dice.percent(percent))
        .forEach(victims::add);
    Map<LedgerName, byte[]> backups = new LinkedHashMap<>();
    for (LedgerName victim : dice.shuffled(victims)) {
      simulation.runFor(dice.nextInt(START_MILLIS / victims.size()));
      backups.put(victim, simulation.backUp(victim));
    }
    simulation.runFor(dice.nextInt(START_MILLIS));
    backups.forEach((victim, backup) -> {
      simulation.after(
          dice.anyScale(1, 3_000), simulation.faults().ofKeepers().restore(victim, backup)::heal);
      simulation.oracle().forgetWhatNeverLeft(victim);
    });
    NightShift operators = new NightShift(simulation, trail, false);
    operators.alsoDoes(new PartRulings(cluster, trail, trades)::stateLostLegs);
    operators.workFor(START_MILLIS);
    simulation.faults().healAll();
    operators.finish();
    simulation.runUntil("all that was in flight is answered", trail::isAnswered);
    for (LedgerName firm : firms) {
      trail.takeNewProfile(firm, cluster.books(firm).loss().epoch());
    }
    dice.shuffled(sides().filter(side -> trail.epochOf(side.ledger()) != 0).toList())
        .forEach(this::claim);
    operators.attendTo(trail::isAnswered);
    // A claim is answered with its first part, and each later one may need a ruling too.
    operators.finish();
    operators.demandEmptySuspense(_ -> false);
    operators.demandNothingHeld();
    operators.clearAlarms();
    finish();
  }

  private void open(boolean hasDates) {
    simulation.boot();
    day = (int) (nowMillis() / SettlementDate.DAY_MILLIS);
    for (int place = 0; place < FIRMS.size(); place++) {
      simulation.fund(FIRMS.get(place), SHARES, PLENTY);
      simulation.fund(FIRMS.get(place), CASH, PLENTY);
      simulation.exchangeCards(FIRMS.get(place), FIRMS.get((place + 1) % FIRMS.size()));
    }
    simulation.clients().stopFollowing();
    int count = dice.between(10, 30);
    Map<LedgerName, List<AccountPath>> accounts = new TreeMap<>();
    for (LedgerName firm : firms) {
      accounts.put(
          firm,
          IntStream.rangeClosed(1, count).mapToObj(number -> accountOf(firm, number)).toList());
      trail.write(firm, pause(PausePolicy.OFF), _ -> {});
      if (dice.percent(90)) {
        allow(firm, true);
      }
    }
    simulation.open(accounts);
    for (int number = 1; number <= count; number++) {
      agree(number, hasDates && dice.percent(60));
    }
    simulation.runUntil("the accounts are funded", trail::isAnswered);
  }

  private static AccountPath accountOf(LedgerName firm, int number) {
    return new AccountPath(ClientHistory.marker(firm) + "short" + number);
  }

  private static Command.Request pause(PausePolicy policy) {
    return new Command.SetPause(Subtree.WHOLE, policy, Revision.ANY);
  }

  private void allow(LedgerName firm, boolean isOn) {
    if (isOn) {
      everOn.add(firm);
    }
    trail.write(firm, new Command.SetPartials(Subtree.WHOLE, isOn, Revision.ANY), _ -> {});
  }

  private void agree(int number, boolean isDated) {
    List<LedgerName> parties = dice.shuffled(firms).subList(0, 2);
    int quantity = number * QUANTITY_BAND + dice.nextInt(QUANTITY_BAND);
    int amount = (int) dice.anyScale(3, 1_000_000);
    CommonId id = dice.percent(30) ? new CommonId(Introductions.MARKER + number) : null;
    Deadline deadline = simulation.deadlineIn(dice.between(20_000, 40_000));
    List<Paper> sides = new ArrayList<>();
    for (LedgerName firm : parties) {
      boolean sells = sides.isEmpty();
      AccountPath account = accountOf(firm, number);
      Leg least =
          new Leg(
              SHARES,
              new Amount(
                  dice.between(
                      (int) PartRule.leastOf(quantity), quantity / dice.pick(List.of(3, 12)))));
      Order.Settle order =
          new Order.Settle(
                  sells ? Side.DELIVER : Side.RECEIVE,
                  Split.of(SHARES, new Amount(quantity), account),
                  Split.of(
                      CASH,
                      new Amount(amount + (!sells && dice.percent(30) ? dice.between(-2, 150) : 0)),
                      account),
                  deadline,
                  Scope.NETWORK,
                  0,
                  null)
              .remarked(Remarks.NONE.splitting(new PartRule(least, dice.percent(5))));
      order =
          RandomDeals.named(
              isDated ? byTheDay(order) : order,
              parties.get(sells ? 1 : 0),
              new ByName(id, 0, 0, 0));
      sides.add(paperOf(firm, "short" + number, order));
    }
    Trade trade = new Trade(sides.getFirst(), sides.getLast());
    trades.add(trade);
    credit(trade, Tree.SECURITIES, dice.percent(30) ? quantity : dice.nextInt(quantity));
    credit(trade, Tree.CASH, dice.percent(50) ? amount : dice.nextInt(amount));
    Split expected = Split.of(CASH, new Amount(amount), accountOf(parties.getLast(), number));
    Order.Settle receipt =
        new Order.Settle(
            Side.RECEIVE, null, expected, simulation.deadlineIn(3_600_000), Scope.NETWORK, 0, null);
    receipts.add(trail.instruct(parties.getLast(), receipt.deferred(0, true), _ -> {}));
    if (isDated && everOn.containsAll(parties) && !trade.refusesParts()) {
      sure.add(trade);
    }
  }

  private Order.Settle byTheDay(Order.Settle order) {
    SettlementDate date = SettlementDate.ofDay(day);
    return order.deferred(date, false).ending(new Until.CutOff(date));
  }

  private Paper paperOf(LedgerName firm, String name, Order.Settle order) {
    return new Paper(
        firm,
        new Command.Instruct(
            ClientHistory.client(firm),
            new Reference(ClientHistory.marker(firm) + name),
            order,
            new Secret(dice.nextLong(), dice.nextLong(), dice.nextLong(), dice.nextLong()),
            dice.nextLong(),
            new Tag(dice.nextLong())));
  }

  private void credit(Trade trade, Tree tree, long units) {
    boolean isCash = tree == Tree.CASH;
    Paper side = isCash ? trade.purchase : trade.sale;
    Split own = requireNonNull(((Order.Settle) side.request().order()).gives());
    if (units > 0) {
      Leg leg = new Leg(own.asset(), new Amount(units));
      trail.instruct(
          side.ledger(),
          new Order.Move(
              Simulation.mainAccount(side.ledger()), own.allocations().getFirst().account(), leg),
          _ -> {});
      trade.shares += isCash ? 0 : units;
      trade.cents += isCash ? units : 0;
    }
  }

  /** Some are so large that the whole could settle again. */
  private void creditLater(Trade trade) {
    Order.Settle sale = (Order.Settle) trade.sale.request().order();
    for (int left = dice.nextInt(5); left > 0; left--) {
      Split leg = requireNonNull(dice.nextBoolean() ? sale.securities() : sale.cash());
      long units = dice.percent(20) ? 2 * leg.units() : dice.nextLong(leg.units()) / 2;
      later(() -> credit(trade, leg.asset().tree(), units));
    }
  }

  private void instruct(Trade trade, Consumer<Paper> accepted) {
    int startMillis = dice.nextInt(START_MILLIS);
    for (Paper side : trade.sides()) {
      simulation.after(
          startMillis + dice.anyScale(1, 1_000),
          () -> trail.instruct(side, _ -> accepted.accept(side)));
    }
  }

  private void meddle(Trade trade, Paper side, List<Paper> held) {
    if (dice.percent(20)) {
      held.add(side);
      trail.after(dice.anyScale(1_000, BUSY_MILLIS), () -> hold(side, true));
    }
    if (side.equals(trade.sale) && dice.percent(25)) {
      sure.remove(trade);
      // Most come about when the parts begin.
      long millis = dice.between(1_800, dice.pick(List.of(3_000, BUSY_MILLIS)));
      trade.sides().forEach(each -> trail.after(millis, () -> cancel(each)));
    }
  }

  private void hold(Paper side, boolean holds) {
    Revision seen = holds ? Revision.FIRST : Revision.FIRST.next();
    trail.write(
        side.ledger(),
        new Control.Hold(side.request().client(), side.reference(), holds, seen),
        _ -> {});
  }

  private void cancel(Paper side) {
    trail.write(
        side.ledger(), new Command.Cancel(side.request().client(), side.reference()), _ -> {});
  }

  private void claim(Paper side) {
    trail.write(
        side.ledger(),
        new Command.Claim(side.request(), /* isCertain= */ true),
        result -> {
          if (result instanceof Result.Accepted(_, boolean isNew)) {
            if (isNew) {
              simulation.faults().count(FaultKind.CLAIM);
            }
          } else if (((Result.Refused) result).reason() == Refusal.HALF_FOUND) {
            trail.later(() -> claim(side));
          } else if (((Result.Refused) result).reason() != Refusal.NOTHING_TO_CLAIM) {
            throw Promise.PROGRESS.broken("the claim of " + side + " got " + result);
          }
        });
  }

  private void finish() {
    Stream.concat(sides(), receipts.stream()).forEach(this::cancel);
    simulation.runUntil("all is cancelled", trail::isAnswered);
    simulation.runUntil(
        "every trade has ended",
        () ->
            cluster.isWhole()
                && sides()
                    .map(judge::lookUp)
                    .allMatch(now -> now == null || now.status().isFinal()));
    simulation.oracle().awaitRecovery(0);
    simulation.heal();
    simulation.oracle().compareReplicas();
    trades.forEach(trade -> judge.judge(trade, everOn));
    sides()
        .map(judge::lookUp)
        .filter(outcome -> outcome != null && outcome.status() == Status.PARTLY_SETTLED)
        .forEach(_ -> simulation.faults().count(FaultKind.PARTLY_SETTLED));
    simulation.oracle().audit();
  }

  private Stream<Paper> sides() {
    return trades.stream().flatMap(trade -> trade.sides().stream());
  }

  private void endTheDayIn(int seconds) {
    Bulletin calendar = DatedTrades.endingDay(day, nowMillis(), seconds);
    trail.write(
        cluster.topology().root(Tree.SECURITIES),
        new Command.Publish(calendar, Revision.ANY),
        _ -> {});
  }

  private void later(Runnable action) {
    trail.after(dice.nextInt(BUSY_MILLIS), action);
  }

  private long nowMillis() {
    return simulation.world().timeline().wallMillis();
  }
}
