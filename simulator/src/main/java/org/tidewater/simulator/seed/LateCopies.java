package org.tidewater.simulator.seed;

import static org.tidewater.simulator.layout.TopologyBuilder.CASH;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.replica.answer.Answer;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.BalanceReading;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.oracle.RepeatJudge;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * One client's writes at a root that soon forgets, under any fault. First copies are held back for
 * any length of time, and everything is sent again after the keeping time. It has a network of its
 * own, because the other judges need every outcome to be kept.
 */
final class LateCopies {
  private static final int KEEP_MILLIS = 2_400;
  private static final int BUSY_MILLIS = ClientTraffic.BUSY_MILLIS;
  private static final int RETRY_MILLIS = 300;
  private static final ClientId CLIENT = new ClientId("job");
  private static final List<AccountPath> ACCOUNTS =
      IntStream.range(0, 4).mapToObj(n -> new AccountPath("a" + n)).toList();

  /** Requests as their client sent them, at a moment of the judge's. */
  private record Write(List<Command.Request> requests, long sentAt) {}

  private final Dice dice;
  private final Simulation simulation;
  private final LedgerName root;
  private final RepeatJudge judge = new RepeatJudge();
  private final List<Write> writes = new ArrayList<>();
  private int references;
  private int pending;

  LateCopies(Dice dice) {
    this.dice = dice;
    simulation = new Simulation(Layout.of(new TopologyBuilder()).with(limits()), dice.nextLong());
    simulation.clients().stopFollowing();
    root = simulation.ledger(TopologyBuilder.CENTRAL_BANK);
  }

  Simulation simulation() {
    return simulation;
  }

  /** The smallest pages, so that the index merges, and sometimes so little room that lists wait. */
  private Limits limits() {
    int kept = dice.percent(40) ? dice.between(40, 80) : 100_000;
    return new Limits(100, 1_000, kept, KEEP_MILLIS, 1_000, 1_000, 1_000, 1_000, 60_000, 256, 0);
  }

  void run() {
    simulation.boot();
    simulation.open(Map.of(root, ACCOUNTS.subList(1, ACCOUNTS.size())));
    later(
        dice.nextInt(BUSY_MILLIS),
        () -> call(List.of(new Command.Open(ACCOUNTS.getFirst())), _ -> {}));
    for (int left = dice.between(10, 40); left > 0; left--) {
      later(dice.nextInt(BUSY_MILLIS), dice.percent(65) ? this::sendLists : this::instruct);
    }
    simulation.runFor(
        new FaultSchedule(simulation, dice.fork("nemesis"))
            .strikeAnything(
                BUSY_MILLIS, 2 * BUSY_MILLIS, Optional.of(root).filter(_ -> dice.nextBoolean())));
    simulation.faults().healAll();
    awaitAnswers();
    simulation.oracle().awaitRecovery(0);
    simulation.heal();
    simulation.runFor(3L * KEEP_MILLIS);
    sendLists(); // Only new work makes a ledger forget.
    awaitAnswers();
    simulation.heal();
    List.copyOf(writes).forEach(write -> deliver(write, () -> {}));
    awaitAnswers();
    simulation.heal();
    simulation.oracle().compareReplicas();
    checkBalances(judge.judgeOrder());
  }

  private void awaitAnswers() {
    simulation.runUntil("every copy has its answer", () -> pending == 0);
  }

  /** One list in two batches, of which the second does not wait for the first's answer. */
  private void sendLists() {
    Reference last = null;
    for (int batches = dice.between(1, 2); batches > 0; batches--) {
      int items = dice.between(1, 6);
      List<Command.Request> batch = new ArrayList<>();
      batch.add(new Command.InOrder(items, CLIENT, last));
      for (int left = items; left > 0; left--) {
        Reference reference = newReference();
        if (last != null) {
          judge.noteOrder(last, reference);
        }
        batch.add(new Command.Instruct(CLIENT, reference, localOrder(), null, dice.nextLong()));
        last = reference;
      }
      send(batch, () -> {});
    }
  }

  private Order localOrder() {
    Leg leg = new Leg(CASH, new Amount(dice.between(1, 100)));
    return switch (dice.nextInt(5)) {
      case 0 -> new Order.Issue(dice.pick(ACCOUNTS), leg);
      case 1 -> new Order.Redeem(dice.pick(ACCOUNTS), leg);
      default -> new Order.Move(dice.pick(ACCOUNTS), dice.pick(ACCOUNTS), leg);
    };
  }

  /** Each try follows the last one's answer, and a cancel may come at any time, or before them. */
  private void instruct() {
    Reference reference = newReference();
    if (dice.percent(30)) {
      later(
          dice.nextInt(2_000),
          () -> send(List.of(new Command.Cancel(CLIENT, reference)), () -> {}));
    }
    later(dice.nextInt(1_000), () -> tryOnce(reference, 0, dice.between(0, 3)));
  }

  private void tryOnce(Reference reference, long afterRefusal, int triesLeft) {
    Split cash = Split.of(CASH, new Amount(1 + triesLeft), ACCOUNTS.get(dice.percent(70) ? 0 : 1));
    var scope =
        simulation.cluster().topology().scope(root, simulation.ledger(TopologyBuilder.DEPOSITORY));
    Order order =
        new Order.Settle(Side.RECEIVE, null, cash, simulation.deadlineIn(20_000), scope, 0, null);
    Secret secret = new Secret(dice.nextLong(), dice.nextLong(), dice.nextLong(), dice.nextLong());
    send(
        List.of(
            new Command.Instruct(
                CLIENT, reference, order, secret, dice.nextLong(), Tag.NONE, afterRefusal)),
        () -> {
          if (triesLeft > 0) {
            later(
                dice.nextInt(3_000),
                () -> readLastRefusal(seen -> tryOnce(reference, seen, triesLeft - 1)));
          }
        });
  }

  /** A client whose read fails gives up. */
  private void readLastRefusal(Consumer<Long> then) {
    SimulatedMachine machine = dice.pick(simulation.cluster().group(root));
    machine.call(
        root,
        replica ->
            replica.readFresh(
                Set.of(),
                (LedgerReader books) -> books.lastRefusal(CLIENT),
                answer -> {
                  if (answer instanceof Answer.Ok<Long>(Long seen)) {
                    machine.reply(() -> then.accept(seen));
                  }
                }));
  }

  /** Its client may give up on a first copy that is held back, and never send another. */
  private void send(List<Command.Request> requests, Runnable answered) {
    Write write = new Write(requests, judge.now());
    writes.add(write);
    boolean held = dice.percent(50);
    if (held) {
      simulation.faults().count(FaultKind.LATE_COPY);
      later(dice.anyScale(100, 3L * BUSY_MILLIS), () -> deliver(write, () -> {}));
    }
    if (!held || dice.percent(80)) {
      deliver(write, answered);
    } else {
      answered.run();
    }
  }

  /** Until nothing in it is put off. */
  private void deliver(Write write, Runnable answered) {
    List<Consumer<Result>> hearers = new ArrayList<>();
    for (Command.Request request : write.requests()) {
      hearers.add(
          request instanceof Command.InOrder ? _ -> {} : judge.leaves(request, write.sentAt()));
    }
    call(
        write.requests(),
        results -> {
          boolean putOff = false;
          for (int i = 0; i < results.size(); i++) {
            Result result = results.get(i);
            hearers.get(i).accept(result);
            putOff |= result instanceof Result.Refused refused && refused.reason().putsOff();
          }
          if (putOff) {
            later(RETRY_MILLIS, () -> deliver(write, answered));
          } else {
            answered.run();
          }
        });
  }

  private void call(List<Command.Request> requests, Consumer<List<Result>> done) {
    boolean[] answered = {false};
    pending++;
    simulation
        .clients()
        .submit(
            root,
            requests,
            results -> {
              if (!answered[0]) {
                answered[0] = true;
                done.accept(results);
                pending--;
              }
            });
  }

  private void later(long millis, Runnable action) {
    pending++;
    simulation.after(
        millis,
        () -> {
          action.run();
          pending--;
        });
  }

  private Reference newReference() {
    return new Reference("job-" + ++references);
  }

  private void checkBalances(List<Order> booked) {
    Map<AccountPath, Long> expected = new HashMap<>();
    for (Order order : booked) {
      switch (order) {
        case Order.Issue(var to, var leg, _) -> expected.merge(to, leg.amount().units(), Long::sum);
        case Order.Redeem(var from, var leg) ->
            expected.merge(from, -leg.amount().units(), Long::sum);
        case Order.Move(var from, var to, var leg, _) -> {
          expected.merge(from, -leg.amount().units(), Long::sum);
          expected.merge(to, leg.amount().units(), Long::sum);
        }
        case Order.Settle _ -> {}
      }
    }
    BalanceReading reading = simulation.read(root.value(), simulation.leader(root.value()));
    for (AccountPath account : ACCOUNTS) {
      long held = reading.holding(account, CASH).balance().units();
      if (held != expected.getOrDefault(account, 0L)) {
        throw Promise.AT_MOST_ONCE.broken(
            account + " holds " + held + ", but the answers give " + expected);
      }
    }
  }
}
