package org.tidewater.simulator.seed;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Introductions;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * A payer's cards are revoked, renamed and handed to another firm with trades open, under any
 * fault. Both firms instruct the other side of everything, and the payer releases all that it can.
 * It has a network of its own, because the other judges take a name to mean one ledger.
 */
final class HandedOverNames {
  private static final int BUSY_MILLIS = 2 * ClientTraffic.BUSY_MILLIS;
  private static final int TERM_MILLIS = 120_000;
  private static final long PLENTY = 1_000_000_000;
  private static final String PAYER = "alice";
  private static final List<String> FIRMS = List.of("bob", "carol");

  /** A purchase or a payment. Its number gives it terms that no other has. */
  private record Trade(int number, boolean isPayment, @Nullable CommonId id) {
    long cents() {
      return 10_000L * number;
    }
  }

  /** {@code named} are the firms that its name may have meant while it was on its way. */
  private record Taken(Trade trade, Set<LedgerName> named) {}

  private final Dice dice;
  private final Simulation simulation;
  private final Requests requests;
  private final LedgerName payer;
  private final List<LedgerName> firms;
  private final NameHolders holders;
  private final List<Taken> taken = new ArrayList<>();
  private final Deadline deadline;

  HandedOverNames(Dice dice) {
    this.dice = dice;
    simulation =
        new Simulation(
            Layout.of(TopologyBuilder.ofInstitutions(PAYER, FIRMS.getFirst(), FIRMS.getLast())),
            dice.nextLong());
    requests = new Requests(simulation);
    payer = simulation.ledger(PAYER);
    firms = FIRMS.stream().map(simulation::ledger).toList();
    holders = new NameHolders(simulation, payer, firms, dice.fork("holders"));
    deadline = simulation.deadlineIn(TERM_MILLIS);
  }

  Simulation simulation() {
    return simulation;
  }

  void run() {
    simulation.boot();
    simulation.fund(PAYER, TopologyBuilder.CASH, PLENTY);
    FIRMS.forEach(firm -> simulation.fund(firm, TopologyBuilder.SHARES, PLENTY));
    holders.begin();
    simulation.clients().stopFollowing();
    int trades = dice.between(6, 20);
    IntStream.rangeClosed(1, trades).forEach(this::plan);
    holders.changeWithin(BUSY_MILLIS);
    FaultSchedule faults = new FaultSchedule(simulation, dice.fork("nemesis"));
    simulation.runFor(faults.strikeAnything(BUSY_MILLIS, BUSY_MILLIS + 10_000, Optional.empty()));
    simulation.faults().healAll();
    simulation.runUntil("the cards have changed", holders::isDone);
    requests.awaitAnswers();
    finish(new Trade(trades + 1, true, null));
    holders.end();
    // The firms' other instructions expire.
    simulation.runFor(
        Math.max(0, deadline.epochMillis() - simulation.world().timeline().wallMillis()));
    simulation.heal();
    simulation.oracle().compareReplicas();
    taken.forEach(this::judge);
  }

  private void plan(int number) {
    CommonId id = dice.nextBoolean() ? new CommonId(Introductions.MARKER + number) : null;
    Trade trade = new Trade(number, dice.nextBoolean(), id);
    Optional<LedgerName> byBic =
        dice.percent(40) ? Optional.of(dice.pick(firms)) : Optional.empty();
    boolean isHeld = dice.percent(60);
    requests.later(dice.nextInt(BUSY_MILLIS), () -> pay(trade, byBic, isHeld));
    firms.forEach(firm -> requests.later(dice.nextInt(BUSY_MILLIS), () -> answer(firm, trade)));
  }

  private void pay(Trade trade, Optional<LedgerName> byBic, boolean isHeld) {
    int since = holders.now();
    PartyName name = byBic.map(Introductions::aliasOf).orElse(NameHolders.NAME);
    instruct(
        payer,
        trade,
        orderOf(payer, trade, name).deferred(0, isHeld),
        result -> {
          if (result instanceof Result.Accepted) {
            taken.add(new Taken(trade, byBic.map(Set::of).orElseGet(() -> holders.since(since))));
            requests.later(dice.nextInt(BUSY_MILLIS), () -> release(trade, () -> {}));
          }
        });
  }

  private void answer(LedgerName firm, Trade trade) {
    instruct(firm, trade, orderOf(firm, trade, Introductions.nameOf(payer)), _ -> {});
  }

  /** What can be released settles, the rest is cancelled alone, and the name is still of use. */
  private void finish(Trade last) {
    List<Trade> stranded = new ArrayList<>();
    taken.forEach(one -> release(one.trade, () -> stranded.add(one.trade)));
    pay(last, Optional.empty(), false);
    firms.forEach(firm -> answer(firm, last));
    requests.awaitAnswers();
    for (Trade trade : stranded) {
      requests.send(
          payer, new Command.Cancel(ClientHistory.client(payer), referenceOf(payer, trade)));
    }
    simulation.runUntil(
        "all of the payer's trades have ended",
        () -> taken.stream().allMatch(one -> statusAt(payer, one.trade).isFinal()));
    if (!taken.getLast().trade.equals(last) || statusAt(payer, last) != Status.SETTLED) {
      throw Promise.PROGRESS.broken("a payment to the name's last holder did not settle");
    }
  }

  private void release(Trade trade, Runnable ifRevoked) {
    requests.send(
        payer,
        new Control.Hold(ClientHistory.client(payer), referenceOf(payer, trade), false),
        Set.of(Refusal.COUNTERPARTY_REVOKED),
        result -> {
          if (result instanceof Result.Refused) {
            ifRevoked.run();
          }
        });
  }

  private void judge(Taken one) {
    Set<LedgerName> settled = new TreeSet<>(firms);
    settled.removeIf(firm -> statusAt(firm, one.trade) != Status.SETTLED);
    if (!one.named.containsAll(settled)) {
      throw Promise.MATCHING.broken(one + " settled with " + settled);
    } else if (settled.size() != (statusAt(payer, one.trade) == Status.SETTLED ? 1 : 0)) {
      throw Promise.NEVER_ONE_LEG.broken(
          one + " is " + statusAt(payer, one.trade) + ", and settled at " + settled);
    } else if (statusAt(payer, one.trade) == Status.EXPIRED) {
      throw Promise.PROGRESS.broken(one + " was released or cancelled, and yet expired");
    }
  }

  private Order.Settle orderOf(LedgerName ledger, Trade trade, PartyName counterparty) {
    var account = Simulation.mainAccount(ledger);
    return new Order.Settle(
            ledger.equals(payer) == trade.isPayment ? Side.DELIVER : Side.RECEIVE,
            trade.isPayment
                ? null
                : Split.of(TopologyBuilder.SHARES, new Amount(trade.number), account),
            Split.of(TopologyBuilder.CASH, new Amount(trade.cents()), account),
            deadline,
            Scope.NETWORK,
            0,
            null)
        .named(new PartyNames(null, counterparty, new ByName(trade.id, 0, 0, 0)));
  }

  private void instruct(LedgerName ledger, Trade trade, Order order, Consumer<Result> then) {
    Secret secret = new Secret(dice.nextLong(), dice.nextLong(), dice.nextLong(), dice.nextLong());
    requests.send(
        ledger,
        new Command.Instruct(
            ClientHistory.client(ledger),
            referenceOf(ledger, trade),
            order,
            secret,
            dice.nextLong(),
            new Tag(dice.nextLong())),
        ledger.equals(payer) ? Set.of(Refusal.COUNTERPARTY_REVOKED, Refusal.NO_CARD) : Set.of(),
        then);
  }

  private static Reference referenceOf(LedgerName ledger, Trade trade) {
    return new Reference(ClientHistory.marker(ledger) + "handed" + trade.number);
  }

  private Status statusAt(LedgerName ledger, Trade trade) {
    return requireNonNull(
            simulation
                .cluster()
                .books(ledger)
                .lookUpBriefly(ClientHistory.client(ledger), referenceOf(ledger, trade)))
        .status();
  }
}
