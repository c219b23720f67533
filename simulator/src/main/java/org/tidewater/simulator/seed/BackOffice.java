package org.tidewater.simulator.seed;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allegement;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Remarks;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.ledger.view.Change;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.replica.answer.Answer;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Introductions;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * A manager buys in blocks that it sends one fund at a time, releases each under a message's id,
 * and follows its changes at any replica, under any fault. It has a network of its own, because the
 * other judges take each request to be one instruction.
 */
final class BackOffice {
  private static final int BUSY_MILLIS = 2 * ClientTraffic.BUSY_MILLIS;
  private static final int TERM_MILLIS = 600_000;
  private static final int READS = 40;
  private static final int FUNDS = 5;
  private static final long PLENTY = 10_000_000_000L;
  private static final String MANAGER = "alice";
  private static final String DEALER = "bob";

  /** With the shares of each of the first few funds. */
  private record Block(int number, List<Integer> shares, Secret secret) {}

  private final Dice dice;
  private final Simulation simulation;
  private final Requests requests;
  private final LedgerName manager;
  private final LedgerName dealer;
  private final ClientId client;
  private final Deadline deadline;
  private final List<Block> blocks = new ArrayList<>();
  private final Map<Long, Change> heard = new TreeMap<>();
  private int releasesUnanswered;

  BackOffice(Dice dice) {
    this.dice = dice;
    simulation =
        new Simulation(Layout.of(TopologyBuilder.ofInstitutions(MANAGER, DEALER)), dice.nextLong());
    requests = new Requests(simulation);
    manager = simulation.ledger(MANAGER);
    dealer = simulation.ledger(DEALER);
    client = ClientHistory.client(manager);
    deadline = simulation.deadlineIn(TERM_MILLIS);
  }

  Simulation simulation() {
    return simulation;
  }

  void run() {
    simulation.boot();
    simulation.open(Map.of(manager, IntStream.range(0, FUNDS).mapToObj(this::fund).toList()));
    simulation.fund(MANAGER, TopologyBuilder.CASH, PLENTY);
    simulation.fund(DEALER, TopologyBuilder.SHARES, PLENTY);
    simulation.exchangeCards(MANAGER, DEALER);
    simulation.clients().stopFollowing();
    requests.send(manager, new Command.Watch(client, true, Revision.ANY, 0));
    requests.awaitAnswers();
    IntStream.rangeClosed(1, dice.between(3, 10)).forEach(this::plan);
    IntStream.range(0, READS).forEach(_ -> requests.later(dice.nextInt(BUSY_MILLIS), this::listen));
    FaultSchedule faults = new FaultSchedule(simulation, dice.fork("nemesis"));
    simulation.runFor(faults.strikeAnything(BUSY_MILLIS, BUSY_MILLIS + 10_000, Optional.empty()));
    simulation.faults().healAll();
    requests.awaitAnswers();
    simulation.runUntil("every release is answered", () -> releasesUnanswered == 0);
    simulation.runUntil(
        "every block has ended", () -> blocks.stream().allMatch(one -> statusOf(one).isFinal()));
    simulation.oracle().awaitRecovery(0);
    simulation.heal();
    simulation.oracle().compareReplicas();
    judgeBlocks();
    judgeFeed();
  }

  private void plan(int number) {
    List<Integer> shares =
        IntStream.range(0, dice.between(2, FUNDS)).mapToObj(_ -> dice.between(1, 50)).toList();
    Block block = new Block(number, shares, drawSecret());
    blocks.add(block);
    int total = shares.stream().mapToInt(Integer::intValue).sum();
    Order.Settle sale = orderOf(dealer, block, Simulation.mainAccount(dealer), total);
    requests.later(
        dice.nextInt(BUSY_MILLIS),
        () -> instruct(dealer, nameOf(dealer, block, "sale"), sale, drawSecret(), _ -> {}));
    if (dice.percent(30)) {
      requests.later(dice.nextInt(BUSY_MILLIS / 2), () -> sendAWrongPartFirst(block));
    } else {
      sendParts(block);
    }
  }

  private void sendAWrongPartFirst(Block block) {
    Reference wrong = nameOf(manager, block, "wrong");
    instruct(
        manager,
        wrong,
        partOf(block, 0, 1_000),
        block.secret,
        _ ->
            requests.send(
                manager, new Command.Cancel(client, wrong), Set.of(), _ -> sendParts(block)));
  }

  /** In any order, and some of them twice. The first fund's is held, and so is the block. */
  private void sendParts(Block block) {
    Set<Integer> taken = new HashSet<>();
    for (int fund = 0; fund < block.shares.size(); fund++) {
      int own = fund;
      Order.Settle part = partOf(block, fund, block.shares.get(fund)).deferred(0, fund == 0);
      Consumer<Result> then =
          _ -> {
            if (taken.add(own) && taken.size() == block.shares.size()) {
              release(block);
            }
          };
      for (int copies = dice.between(1, 2); copies > 0; copies--) {
        requests.later(
            dice.nextInt(BUSY_MILLIS / 2),
            () ->
                instruct(manager, nameOf(manager, block, "part" + own), part, block.secret, then));
      }
    }
  }

  /** As a replica carries out a sese.030. */
  private void release(Block block) {
    releasesUnanswered++;
    boolean[] isAnswered = {false};
    simulation
        .clients()
        .submit(
            manager,
            List.of(
                new Control.Hold(client, idOf(block), false),
                new Command.UseUp(client, idOf(block).value())),
            results -> {
              if (results.stream().anyMatch(Result.Refused.class::isInstance)) {
                throw Promise.PROGRESS.broken("the release of " + block + " got " + results);
              }
              releasesUnanswered -= isAnswered[0] ? 0 : 1;
              isAnswered[0] = true;
            });
  }

  private void listen() {
    SimulatedMachine machine = dice.pick(simulation.cluster().group(manager));
    machine.call(
        manager,
        replica ->
            replica.readFresh(
                Set.of(),
                books -> {
                  judgeIds(books);
                  return feedOf(books);
                },
                answer -> {
                  if (answer instanceof Answer.Ok<List<Change>>(List<Change> all)) {
                    machine.reply(() -> all.forEach(this::hear));
                  }
                }));
  }

  private List<Change> feedOf(LedgerReader books) {
    List<Change> all = new ArrayList<>();
    for (long last = books.changes(client, 0, 0).last(); all.size() < last; ) {
      all.addAll(books.changes(client, all.size(), Integer.MAX_VALUE).changes());
    }
    return all;
  }

  private void hear(Change change) {
    Change before = heard.putIfAbsent(change.number(), change);
    if (before != null && !before.equals(change)) {
      throw Promise.SAVED_ON_A_MAJORITY.broken(
          "one number was given to " + before + " and to " + change);
    }
  }

  /** No books may have a release without its id, or an id without its release. */
  private void judgeIds(LedgerReader books) {
    for (Block block : blocks) {
      Instruction now = books.lookUpBriefly(client, idOf(block));
      boolean isReleased = now != null && now.hash() != null && !now.isHeld();
      if (isReleased != books.wasTurnedAway(client, idOf(block).value(), 0)) {
        throw Promise.AT_MOST_ONCE.broken("its message's id does not fit " + now);
      }
    }
  }

  private void judgeBlocks() {
    judgeIds(books());
    for (Block block : blocks) {
      if (statusOf(block) != Status.SETTLED) {
        throw Promise.PROGRESS.broken(block + " is " + statusOf(block));
      }
    }
    for (int fund = 0; fund < FUNDS; fund++) {
      int own = fund;
      long bought =
          blocks.stream().mapToLong(one -> own < one.shares.size() ? one.shares.get(own) : 0).sum();
      BalanceQuery query = new BalanceQuery(fund(fund), null, TopologyBuilder.SHARES, 0, null, 1);
      long held =
          ((Balances.Page) books().balances(query))
              .totals().stream().mapToLong(one -> one.balance().units()).sum();
      if (held != bought) {
        throw Promise.AT_MOST_ONCE.broken(fund(fund) + " bought " + bought + ", and has " + held);
      }
    }
  }

  /** Its last word on each instruction and each allegement is what the books say. */
  private void judgeFeed() {
    feedOf(books()).forEach(this::hear);
    Map<Reference, Instruction> told = new TreeMap<>();
    Set<Long> alleged = new TreeSet<>();
    for (Change change : heard.values()) {
      boolean isInTurn =
          switch (change) {
            case Change.OfAllegement(_, _, var one, boolean hasGone) ->
                hasGone ? alleged.remove(one.id()) : alleged.add(one.id());
            case Change.OfInstruction(_, _, var now, _) -> {
              Instruction before = told.put(now.reference(), now);
              yield before == null || !before.status().isFinal();
            }
          };
      if (!isInTurn) {
        throw Promise.AT_MOST_ONCE.broken("a feed told of this out of turn: " + change);
      }
    }
    for (Block block : blocks) {
      if (!Objects.equals(told.get(idOf(block)), books().lookUp(client, idOf(block)))) {
        throw Promise.PROGRESS.broken("a feed's last word was " + told.get(idOf(block)));
      }
    }
    if (!alleged.equals(
        new TreeSet<>(books().allegements(0, 1_000).stream().map(Allegement::id).toList()))) {
      throw Promise.MATCHING.broken("by a feed, these are still alleged: " + alleged);
    }
  }

  private Order.Settle partOf(Block block, int fund, int shares) {
    return orderOf(manager, block, fund(fund), shares)
        .remarked(Remarks.NONE.in(new Remarks.Pool(idOf(block), block.shares.size())));
  }

  private Order.Settle orderOf(LedgerName ledger, Block block, AccountPath account, int shares) {
    CommonId id = block.number % 2 == 0 ? new CommonId(Introductions.MARKER + block.number) : null;
    // Each has a price of its own, so that no two match each other's sale.
    long cents = shares * 100_000L * block.number;
    return RandomDeals.named(
        new Order.Settle(
            ledger.equals(manager) ? Side.RECEIVE : Side.DELIVER,
            Split.of(TopologyBuilder.SHARES, new Amount(shares), account),
            Split.of(TopologyBuilder.CASH, new Amount(cents), Simulation.mainAccount(ledger)),
            deadline,
            Scope.NETWORK,
            0,
            null),
        ledger.equals(manager) ? dealer : manager,
        new ByName(id, 0, 0, 0));
  }

  private void instruct(
      LedgerName ledger, Reference reference, Order order, Secret secret, Consumer<Result> then) {
    requests.send(
        ledger,
        new Command.Instruct(
            ClientHistory.client(ledger),
            reference,
            order,
            secret,
            dice.nextLong(),
            new Tag(dice.nextLong())),
        Set.of(),
        then);
  }

  private Secret drawSecret() {
    return new Secret(dice.nextLong(), dice.nextLong(), dice.nextLong(), dice.nextLong());
  }

  private AccountPath fund(int number) {
    return new AccountPath(ClientHistory.marker(manager) + "fund" + number);
  }

  private Reference idOf(Block block) {
    return nameOf(manager, block, "pool");
  }

  private static Reference nameOf(LedgerName ledger, Block block, String what) {
    return new Reference(ClientHistory.marker(ledger) + block.number + what);
  }

  private LedgerReader books() {
    return simulation.cluster().books(manager);
  }

  private Status statusOf(Block block) {
    Instruction now = books().lookUpBriefly(client, idOf(block));
    return now == null ? Status.PENDING : now.status();
  }
}
