package org.tidewater.simulator.seed;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.command.PausePolicy;
import org.tidewater.ledger.command.Pooling;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Remarks;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.command.Until;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Hasher;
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
import org.tidewater.simulator.oracle.PartsJudge;
import org.tidewater.simulator.oracle.PartsJudge.Trade;
import org.tidewater.simulator.oracle.RebuildJudge.Paper;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Trades by name, each with any mixture of features. A side may be short, dated, gathered from a
 * pool, held, reallocated, or in need of a second person.
 */
final class MixedTrades {
  /** Each trade's quantity keeps to a band of its own, so no two match by chance. */
  private static final int QUANTITY_BAND = 500;

  /** Enough for parts of the default size, which is all that a block could have. */
  private static final int LARGE_CASH = 100_000_000;

  private static final int MOST_TRADES = 16;
  private static final long PLENTY = 100_000_000_000L;
  private static final int LONG_MILLIS = 3_600_000;

  /** One side, and the messages by which its desk sends it. */
  private record Half(Paper paper, List<Command.Instruct> messages) {}

  private final Simulation simulation;
  private final Topology topology;
  private final PaperTrail trail;
  private final RandomDeals deals;
  private final SecondPeople secondPeople;
  private final Dice dice;
  private final PartsJudge judge;
  private final Map<Trade, List<Half>> trades = new LinkedHashMap<>();
  private final Set<LedgerName> allowParts = new HashSet<>();
  private final Set<Trade> funded = new LinkedHashSet<>();
  private final Set<Trade> unapproved = new HashSet<>();

  /** By these a buyer expects enough to finish paying. Nobody pays them. */
  private final List<Paper> receipts = new ArrayList<>();

  private int day;
  private int reallocationsUnanswered;
  private boolean mayReallocate = true;

  MixedTrades(
      Simulation simulation,
      PaperTrail trail,
      RandomDeals deals,
      SecondPeople secondPeople,
      Dice dice) {
    this.simulation = simulation;
    this.topology = simulation.cluster().topology();
    this.trail = trail;
    this.deals = deals;
    this.secondPeople = secondPeople;
    this.dice = dice;
    judge = new PartsJudge(simulation.cluster());
  }

  int day() {
    return day;
  }

  List<Trade> all() {
    return List.copyOf(trades.keySet());
  }

  List<LedgerName> parties() {
    return sides().map(Paper::ledger).toList();
  }

  void open() {
    day = (int) (simulation.world().timeline().wallMillis() / SettlementDate.DAY_MILLIS);
    int count = dice.between(6, MOST_TRADES);
    LedgerName cashRoot = topology.root(Tree.CASH);
    Map<LedgerName, List<AccountPath>> accounts = new TreeMap<>();
    for (LedgerName firm : topology.names(LedgerKind.INSTITUTION)) {
      accounts.put(
          firm, IntStream.rangeClosed(1, count).mapToObj(n -> accountOf(firm, n)).toList());
      trail.instruct(
          cashRoot,
          new Order.Issue(Simulation.mainAccount(cashRoot), new Leg(CASH, new Amount(PLENTY))),
          _ -> {});
      deals.topUp(firm, Split.of(CASH, new Amount(PLENTY), Simulation.mainAccount(firm)));
      if (dice.percent(70)) {
        trail.operate(firm, new Command.SetPause(Subtree.WHOLE, PausePolicy.OFF, Revision.ANY));
      }
      if (dice.percent(90)) {
        allowParts.add(firm);
        trail.operate(firm, new Command.SetPartials(Subtree.WHOLE, true, Revision.ANY));
      }
    }
    simulation.open(accounts);
    simulation.runUntil("the cash is instructed", trail::isAnswered);
    simulation.heal();
    IntStream.rangeClosed(1, count).forEach(this::agree);
    simulation.runUntil("the accounts are funded", trail::isAnswered);
  }

  private static AccountPath accountOf(LedgerName firm, int number) {
    return new AccountPath(ClientHistory.marker(firm) + "mixed" + number);
  }

  private void agree(int number) {
    List<LedgerName> firms = dice.shuffled(topology.names(LedgerKind.INSTITUTION));
    LedgerName seller = firms.getFirst();
    LedgerName buyer =
        firms.stream().filter(one -> deals.haveCards(seller, one)).findFirst().orElseThrow();
    int quantity = number * QUANTITY_BAND + dice.nextInt(QUANTITY_BAND);
    int amount = (int) dice.anyScale(100, 10_000) + (dice.percent(60) ? LARGE_CASH : 0);
    CommonId id = dice.percent(30) ? new CommonId(Introductions.MARKER + "mixed" + number) : null;
    int tradeDay = dice.pick(List.of(0, day - 1, day));
    boolean isDated = dice.percent(50);
    List<Half> halves = new ArrayList<>();
    for (LedgerName firm : List.of(seller, buyer)) {
      Order.Settle order = orderOf(firm, firm.equals(seller), number, quantity, amount);
      if (isDated) {
        SettlementDate date = SettlementDate.ofDay(day);
        order = order.deferred(date, false).ending(new Until.CutOff(date));
      }
      ByName terms = new ByName(id, dice.percent(70) ? tradeDay : 0, 0, 0);
      order = RandomDeals.named(order, firm.equals(seller) ? buyer : seller, terms);
      halves.add(halfOf(firm, "mixed" + number, order));
    }
    Trade trade = new Trade(halves.getFirst().paper, halves.getLast().paper);
    trades.put(trade, halves);
    fund(trade, accountOf(buyer, number));
  }

  private Order.Settle orderOf(
      LedgerName firm, boolean sells, int number, int quantity, int amount) {
    AccountPath account = accountOf(firm, number);
    Leg least =
        new Leg(SHARES, new Amount(dice.between((int) PartRule.leastOf(quantity), quantity / 4)));
    return new Order.Settle(
            sells ? Side.DELIVER : Side.RECEIVE,
            Split.of(SHARES, new Amount(quantity), account),
            Split.of(CASH, new Amount(amount), account),
            simulation.deadlineIn(LONG_MILLIS),
            Scope.NETWORK,
            0,
            null)
        .remarked(Remarks.NONE.splitting(new PartRule(least, false)));
  }

  private Half halfOf(LedgerName firm, String name, Order.Settle order) {
    Secret secret = new Secret(dice.nextLong(), dice.nextLong(), dice.nextLong(), dice.nextLong());
    Command.Instruct whole = requestOf(firm, name, order, secret);
    if (!dice.percent(20)) {
      return new Half(new Paper(firm, whole), List.of(whole));
    }
    int size = dice.between(1, 2);
    Remarks pooled = Remarks.NONE.in(new Remarks.Pool(whole.reference(), size));
    List<Command.Instruct> messages = new ArrayList<>();
    for (int place = 0; place < size; place++) {
      AccountPath other = place == 0 ? null : Simulation.mainAccount(firm);
      Order.Settle share =
          Reallocation.of(
              order,
              0,
              shareOf(requireNonNull(order.securities()), place, size, other),
              shareOf(requireNonNull(order.cash()), place, size, other));
      messages.add(requestOf(firm, name + "-" + place, share.remarked(pooled), secret));
    }
    return new Half(
        new Paper(firm, Pooling.gather(messages, asset -> asset, new Hasher())), messages);
  }

  private static Split shareOf(Split whole, int place, int size, @Nullable AccountPath other) {
    long units = whole.units() * (place + 1) / size - whole.units() * place / size;
    return Split.of(
        whole.asset(),
        new Amount(units),
        requireNonNullElse(other, whole.allocations().getFirst().account()));
  }

  private Command.Instruct requestOf(LedgerName firm, String name, Order order, Secret secret) {
    return new Command.Instruct(
        ClientHistory.client(firm),
        new Reference(ClientHistory.marker(firm) + name),
        order,
        secret,
        dice.nextLong(),
        new Tag(dice.nextLong()));
  }

  private void fund(Trade trade, AccountPath payer) {
    long shares = dice.percent(30) ? trade.quantity() : dice.nextLong(trade.quantity());
    long cents = dice.percent(70) ? trade.amount() : dice.nextLong(trade.amount());
    credit(trade.sale, shares);
    credit(trade.purchase, cents);
    if (cents < trade.amount()) {
      Split expected = Split.of(CASH, new Amount(trade.amount()), payer);
      Order.Settle receipt =
          new Order.Settle(
              Side.RECEIVE,
              null,
              expected,
              simulation.deadlineIn(LONG_MILLIS),
              Scope.NETWORK,
              0,
              null);
      receipts.add(trail.instruct(trade.purchase.ledger(), receipt.deferred(0, true), _ -> {}));
    }
    if (trade.sides().stream().anyMatch(secondPeople::perhapsIgnore)) {
      unapproved.add(trade);
    } else if (shares == trade.quantity() && cents == trade.amount()) {
      funded.add(trade);
    }
  }

  private static Split givenBy(Paper side) {
    return requireNonNull(((Order.Settle) side.request().order()).gives());
  }

  private void credit(Paper side, long units) {
    AccountPath main = Simulation.mainAccount(side.ledger());
    for (Allocation share : givenBy(side).allocations()) {
      if (units > 0 && !share.account().equals(main)) {
        Leg leg = new Leg(givenBy(side).asset(), new Amount(units));
        trail.instruct(side.ledger(), new Order.Move(main, share.account(), leg), _ -> {});
      }
    }
  }

  void schedule(int busyMillis) {
    trades.forEach((trade, halves) -> {
      int startMillis = dice.nextInt(busyMillis * 2 / 3);
      halves.forEach(half -> trail.after(startMillis + dice.anyScale(1, 2_000), () -> send(half)));
      for (int left = dice.nextInt(4); left > 0; left--) {
        Paper side = dice.pick(trade.sides());
        long units = dice.nextLong(givenBy(side).units()) / 2;
        trail.after(dice.nextInt(busyMillis), () -> credit(side, units));
      }
    });
  }

  private void send(Half half) {
    trail.keep(half.paper);
    Set<Reference> taken = new HashSet<>();
    for (Command.Instruct message : half.messages) {
      Consumer<Result> then =
          result -> {
            if (result instanceof Result.Accepted) {
              if (taken.add(message.reference()) && taken.size() == half.messages.size()) {
                meddle(half.paper);
              }
            } else if (!PaperTrail.isBooksLost(result)) {
              throw Promise.PROGRESS.broken(message + " got " + result);
            }
          };
      trail.after(dice.anyScale(1, 2_000), () -> trail.write(half.paper.ledger(), message, then));
    }
  }

  private void meddle(Paper side) {
    if (dice.percent(25)) {
      trail.after(dice.anyScale(10, 8_000), () -> reallocate(side));
    } else if (dice.percent(30)) {
      Consumer<Result> release =
          _ -> trail.after(dice.anyScale(100, 10_000), () -> hold(side, false, _ -> {}));
      hold(side, true, release);
    }
  }

  private void hold(Paper side, boolean holds, Consumer<Result> then) {
    Control hold =
        new Control.Hold(
            side.request().client(),
            side.reference(),
            holds,
            holds ? Revision.FIRST : Revision.FIRST.next());
    trail.write(side.ledger(), hold, then);
  }

  /** To the main account, which is never short. */
  private void reallocate(Paper side) {
    if (!mayReallocate) {
      return;
    }
    Order.Settle old = (Order.Settle) side.request().order();
    AccountPath main = Simulation.mainAccount(side.ledger());
    Order.Settle next =
        Reallocation.of(
            old,
            1,
            shareOf(requireNonNull(old.securities()), 0, 1, main),
            shareOf(requireNonNull(old.cash()), 0, 1, main));
    Paper reallocated = new Paper(side.ledger(), side.request().with(next));
    reallocationsUnanswered++;
    trail.write(
        side.ledger(),
        reallocated.request(),
        result -> {
          reallocationsUnanswered--;
          if (result instanceof Result.Accepted) {
            trail.replace(side, reallocated);
          }
        });
  }

  /** So that each desk knows which accounts to claim with. */
  void stopReallocating() {
    mayReallocate = false;
    simulation.runUntil("every reallocation is answered", () -> reallocationsUnanswered == 0);
  }

  void awaitTheFunded() {
    simulation.runUntil(
        "these funded trades have settled: " + funded,
        () ->
            simulation.cluster().isWhole()
                && funded.stream().allMatch(one -> judge.delivered(one.sale) == one.quantity()));
  }

  void cancelWhatIsLeft() {
    Stream.concat(sides(), receipts.stream())
        .forEach(side ->
            trail.write(
                side.ledger(),
                new Command.Cancel(side.request().client(), side.reference()),
                _ -> {}));
  }

  void judge() {
    for (Trade trade : trades.keySet()) {
      judge.judgeOutcomes(trade, allowParts);
      long delivered = judge.delivered(trade.sale);
      if (delivered > 0 && unapproved.contains(trade)) {
        throw Promise.CONTROL.broken(
            "nobody approved " + trade + ", and it delivered " + delivered);
      } else if (delivered > 0 && delivered < trade.quantity()) {
        simulation.faults().count(FaultKind.PARTLY_SETTLED);
      }
    }
  }

  private Stream<Paper> sides() {
    return trades.keySet().stream().flatMap(trade -> trade.sides().stream());
  }
}
