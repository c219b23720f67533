package org.tidewater.simulator.seed;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.FailCause;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Schedule;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Until;
import org.tidewater.ledger.fail.Fail;
import org.tidewater.ledger.posting.Action;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.rulebook.Instrument;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Tolerance;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Introductions;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Dated trades by name in a listed fund, across a cut-off, under any fault. Some are held or wait
 * for a second person until the next day, and the depository changes its calendar meanwhile. It has
 * a network of its own, because the other judges take an instruction's deadline as final.
 */
final class DatedTrades {
  private static final int BUSY_MILLIS = 2 * ClientTraffic.BUSY_MILLIS;
  private static final long PLENTY = 1_000_000_000;
  private static final Asset FUND = Asset.of("LU0274208692").withDecimals(3);
  private static final String SELLER = "alice";
  private static final String BUYER = "bob";

  /** One side of a trade. The trade's number is also its quantity. */
  private record Half(LedgerName ledger, int number) {
    ClientId client() {
      return ClientHistory.client(ledger);
    }

    Reference reference() {
      return new Reference(ClientHistory.marker(ledger) + "dated" + number);
    }
  }

  private final Dice dice;
  private final Simulation simulation;
  private final Requests requests;
  private final Cluster cluster;
  private final LedgerName depository;
  private final List<Half> halves = new ArrayList<>();
  private final Set<Half> held = new LinkedHashSet<>();
  private final Set<Half> unapproved = new LinkedHashSet<>();
  private int day;

  DatedTrades(Dice dice) {
    this.dice = dice;
    simulation =
        new Simulation(Layout.of(TopologyBuilder.ofInstitutions(SELLER, BUYER)), dice.nextLong());
    requests = new Requests(simulation);
    cluster = simulation.cluster();
    depository = simulation.ledger(TopologyBuilder.DEPOSITORY);
  }

  Simulation simulation() {
    return simulation;
  }

  void run() {
    open();
    LedgerName overseen = simulation.ledger(dice.nextBoolean() ? SELLER : BUYER);
    int trades = dice.between(5, 30);
    int unwatched = dice.between(0, trades);
    ApprovalRule.Ceiling ceiling =
        new ApprovalRule.Ceiling(TopologyBuilder.CASH, new Amount(cashOf(unwatched) + 5_000));
    requests.send(
        overseen,
        new Approving.SetRule(
            new ApprovalRule(
                true,
                false,
                false,
                List.of(ceiling),
                new TreeMap<>(Map.of(ApprovalRule.OTHER, (long) trades))),
            Revision.FIRST));
    requests.awaitAnswers();
    endTheDayIn(dice.between(9, 20));
    for (int number = 1; number <= trades; number++) {
      plan(number);
      if (number > unwatched) {
        Half watched = new Half(overseen, number);
        unapproved.add(watched);
        perhapsLater(() -> approve(watched));
      }
    }
    perhapsLater(() -> endTheDayIn(dice.between(-5, 9)));
    FaultSchedule faults = new FaultSchedule(simulation, dice.fork("nemesis"));
    simulation.runFor(faults.strikeAnything(BUSY_MILLIS, BUSY_MILLIS + 10_000, Optional.empty()));
    simulation.faults().healAll();
    requests.awaitAnswers();
    awaitOneRulebook();
    simulation.runUntil(
        "all that is stopped has failed", () -> stopped().allMatch(this::hasFailed));
    List.copyOf(unapproved).forEach(this::approve);
    List.copyOf(held).forEach(this::release);
    requests.awaitAnswers();
    simulation.runUntil(
        "every trade has ended",
        () -> halves.stream().allMatch(one -> stateOf(one).status().isFinal()));
    simulation.oracle().awaitRecovery(0);
    simulation.heal();
    judge(trades);
  }

  private void open() {
    simulation.boot();
    day = (int) (nowMillis() / SettlementDate.DAY_MILLIS);
    publish(new Bulletin.Listed(List.of(new Instrument(FUND, false)), true));
    publish(new Bulletin.Tolerances(List.of(new Tolerance(TopologyBuilder.CASH, 900, 900, 0))));
    requests.awaitAnswers();
    awaitOneRulebook();
    simulation.fund(SELLER, FUND, PLENTY);
    simulation.fund(BUYER, TopologyBuilder.CASH, PLENTY);
    simulation.exchangeCards(SELLER, BUYER);
    simulation.clients().stopFollowing();
  }

  private void endTheDayIn(int seconds) {
    publish(endingDay(day, nowMillis(), seconds));
  }

  /** It moves the time zone so that midnight comes then, and the next day opens at once. */
  static BusinessCalendar endingDay(int day, long nowMillis, int seconds) {
    int offset = (int) (((day + 1) * SettlementDate.DAY_MILLIS - nowMillis) / 1_000) - seconds;
    BusinessCalendar usual = BusinessCalendar.ALWAYS_OPEN;
    return new BusinessCalendar(
        "",
        List.of(new BusinessCalendar.Offset(0, offset)),
        usual.weekdays(),
        List.of(),
        usual.hours());
  }

  private void plan(int number) {
    CommonId id = dice.nextBoolean() ? new CommonId(Introductions.MARKER + number) : null;
    int startMillis = dice.nextInt(BUSY_MILLIS / 2);
    for (Side side : Side.values()) {
      boolean sells = side == Side.DELIVER;
      Half half = new Half(simulation.ledger(sells ? SELLER : BUYER), number);
      long cash = cashOf(number) + (!sells && dice.percent(30) ? 900 : 0);
      SettlementDate date = SettlementDate.ofDay(day);
      Order.Settle order =
          orderOf(half, side, cash, date.nominalDeadline())
              .deferred(date, dice.percent(25))
              .ending(new Until.CutOff(date))
              .named(
                  new PartyNames(
                      null,
                      Introductions.nameOf(simulation.ledger(sells ? BUYER : SELLER)),
                      new ByName(id, 0, 0, 0)));
      Command.Instruct request = requestOf(half, order);
      halves.add(half);
      if (order.held()) {
        held.add(half);
      }
      Consumer<Result> then =
          order.held() && dice.nextBoolean()
              ? _ -> requests.later(dice.anyScale(1, BUSY_MILLIS), () -> releaseIfApproved(half))
              : _ -> {};
      requests.later(
          startMillis + dice.anyScale(1, 7_000),
          () -> requests.send(half.ledger(), request, Set.of(), then));
    }
  }

  private static Order.Settle orderOf(Half half, Side side, long cash, Deadline deadline) {
    AccountPath account = Simulation.mainAccount(half.ledger());
    return new Order.Settle(
        side,
        Split.of(FUND, new Amount(half.number()), account),
        Split.of(TopologyBuilder.CASH, new Amount(cash), account),
        deadline,
        Scope.NETWORK,
        0,
        null);
  }

  private Command.Instruct requestOf(Half half, Order.Settle order) {
    Secret secret = new Secret(dice.nextLong(), dice.nextLong(), dice.nextLong(), dice.nextLong());
    return new Command.Instruct(
        half.client(), half.reference(), order, secret, dice.nextLong(), new Tag(dice.nextLong()));
  }

  private static long cashOf(int number) {
    return 10_000L * number;
  }

  private void releaseIfApproved(Half half) {
    if (!unapproved.contains(half)) {
      release(half);
    }
  }

  private void release(Half half) {
    held.remove(half);
    requests.send(half.ledger(), new Control.Hold(half.client(), half.reference(), false));
  }

  /** It does nothing if the instruction is not waiting yet. */
  private void approve(Half half) {
    if (!cluster.replicas(half.ledger()).isEmpty()) {
      cluster
          .books(half.ledger())
          .proposals()
          .waiting("", nowMillis())
          .filter(one -> one.request().equals(new Command.Cancel(half.client(), half.reference())))
          .findAny()
          .ifPresent(one -> {
            unapproved.remove(half);
            requests.send(half.ledger(), new Approving.Decide(one.id(), true));
          });
    }
  }

  private Stream<Half> stopped() {
    return Stream.concat(held.stream(), unapproved.stream());
  }

  private boolean hasFailed(Half stopped) {
    Standing standing = stateOf(stopped).standing();
    Schedule schedule = standing == null ? null : standing.schedule();
    if (schedule == null || schedule.cause() == FailCause.OTHER_SIDE) {
      throw Promise.CONTROL.broken("nobody let it go ahead, but it is " + stateOf(stopped));
    }
    return schedule.failedDay() == day;
  }

  private void judge(int trades) {
    simulation.oracle().compareReplicas();
    long units = trades * (trades + 1L) / 2;
    if (halves.stream().anyMatch(one -> stateOf(one).status() != Status.SETTLED)
        || simulation.balance(BUYER, FUND) != units
        || simulation.balance(SELLER, TopologyBuilder.CASH) != units * cashOf(1)) {
      throw Promise.MATCHING.broken(
          "not every dated trade settled once: "
              + halves.stream().map(one -> stateOf(one).status()).toList());
    }
    for (String ledger : List.of(SELLER, BUYER)) {
      List<String> fails =
          Fail.standing(() ->
                  cluster
                      .books(simulation.ledger(ledger))
                      .postings()
                      .actions(0, Long.MAX_VALUE)
                      .map(JournalLine.Acted::action))
              .map(Action::subject)
              .toList();
      if (Set.copyOf(fails).size() < fails.size()) {
        throw Promise.MATCHING.broken("one day's fails at " + ledger + " are " + fails);
      }
    }
  }

  private Instruction stateOf(Half half) {
    return requireNonNull(
        cluster.books(half.ledger()).lookUpBriefly(half.client(), half.reference()));
  }

  private void publish(Bulletin bulletin) {
    requests.send(depository, new Command.Publish(bulletin, Revision.ANY));
  }

  private void awaitOneRulebook() {
    simulation.runUntil(
        "every ledger has heard the depository",
        () -> cluster.topology().names().stream().allMatch(this::hasHeardAll));
  }

  private boolean hasHeardAll(LedgerName ledger) {
    Rulebook published = cluster.books(depository).rulebook();
    Rulebook heard = cluster.books(ledger).rulebook();
    return heard.calendarEdition() == published.calendarEdition()
        && heard.tolerancesEdition() == published.tolerancesEdition()
        && heard.instruments().isWhole()
            == (cluster.topology().depth(ledger, Tree.SECURITIES) > 0
                || cluster.books(ledger).config().role().isRoot());
  }

  private void perhapsLater(Runnable action) {
    if (dice.percent(60)) {
      requests.later(dice.nextInt(BUSY_MILLIS), action);
    }
  }

  private long nowMillis() {
    return simulation.world().timeline().wallMillis();
  }
}
