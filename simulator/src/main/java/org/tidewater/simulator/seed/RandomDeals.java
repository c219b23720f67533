package org.tidewater.simulator.seed;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Introductions;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Draw;

/** The work that a disaster strikes: trades, transfers and moves, with holds and cancels. */
final class RandomDeals {
  /** So little of it is in issue that sales wait for purchases. */
  static final Asset SCARCE = Asset.of("US5949181045");

  private static final long AMPLE_UNITS = 1_000_000;

  private final Simulation simulation;
  private final Topology topology;
  private final PaperTrail trail;
  private final Dice dice;

  /** Null while no instruction is held or cancelled. */
  private @Nullable Dice whims;

  /** Null if every deal goes by ticket. */
  private @Nullable Dice names;

  RandomDeals(Simulation simulation, PaperTrail trail, Dice dice) {
    this.simulation = simulation;
    this.topology = simulation.cluster().topology();
    this.trail = trail;
    this.dice = dice;
  }

  private static List<AccountPath> accountsOf(LedgerName ledger) {
    return List.of(
        Simulation.mainAccount(ledger), new AccountPath(ClientHistory.marker(ledger) + "other"));
  }

  void fund() {
    Map<LedgerName, List<AccountPath>> accounts = new TreeMap<>();
    topology.names().forEach(ledger -> accounts.put(ledger, accountsOf(ledger)));
    simulation.open(accounts);
    for (Asset asset : List.of(TopologyBuilder.SHARES, SCARCE, TopologyBuilder.CASH)) {
      LedgerName root = topology.root(asset.tree());
      for (AccountPath account : accountsOf(root)) {
        trail.instruct(
            root, new Order.Issue(account, new Leg(asset, new Amount(100 * AMPLE_UNITS))), _ -> {});
      }
      for (LedgerName holder : membersOf(asset.tree())) {
        if (!holder.equals(root)) {
          transfer(root, holder, asset, asset.equals(SCARCE) ? 60 : AMPLE_UNITS, true);
        }
      }
    }
    simulation.runUntil("the funding is instructed", trail::isAnswered);
    simulation.heal();
    if (dice.fork("by name").percent(Draw.BY_NAME, 40)) {
      exchangeCards();
    }
  }

  boolean haveCards(LedgerName one, LedgerName other) {
    return names != null && mayGoByName(one, other);
  }

  void exchangeCards() {
    if (names != null) {
      return;
    }
    for (LedgerName one : topology.names()) {
      topology.names().stream()
          .filter(other -> mayGoByName(one, other))
          .forEach(other -> simulation.clients().cards().add(one, other, 1));
    }
    simulation.heal();
    names = dice.fork("names");
  }

  private boolean mayGoByName(LedgerName one, LedgerName other) {
    return topology.names(LedgerKind.INSTITUTION).containsAll(List.of(one, other))
        && !topology.scope(one, other).isInternal();
  }

  private List<LedgerName> membersOf(Tree tree) {
    return topology.names().stream().filter(ledger -> topology.depth(ledger, tree) > 0).toList();
  }

  /** A trade, a transfer or a move. */
  void dealOnce() {
    Asset asset = dice.pick(List.of(TopologyBuilder.SHARES, TopologyBuilder.CASH));
    List<LedgerName> holders = dice.shuffled(membersOf(asset.tree()));
    List<LedgerName> institutions = dice.shuffled(topology.names(LedgerKind.INSTITUTION));
    List<AccountPath> accounts = dice.shuffled(accountsOf(holders.getFirst()));
    switch (dice.nextInt(10)) {
      case 0 ->
          trail.instruct(
              holders.getFirst(),
              new Order.Move(
                  accounts.getFirst(), accounts.getLast(), new Leg(asset, new Amount(7))),
              _ -> {});
      case 4 -> {
        List<AccountPath> its = dice.shuffled(accountsOf(institutions.getFirst()));
        trail.instruct(
            institutions.getFirst(),
            new Order.Move(
                its.getFirst(), its.getLast(), new Leg(SCARCE, new Amount(dice.between(10, 45)))),
            _ -> {});
      }
      case 1, 2, 3 ->
          transfer(holders.getFirst(), holders.getLast(), asset, dice.between(2, 50), false);
      default -> trade(institutions.getFirst(), institutions.getLast());
    }
  }

  private void trade(LedgerName seller, LedgerName buyer) {
    Asset shares = dice.percent(30) ? SCARCE : TopologyBuilder.SHARES;
    long quantity = dice.between(2, 40);
    long price = dice.between(2, 500);
    deal(
        seller,
        buyer,
        (ledger, scope, deadline) ->
            new Order.Settle(
                ledger.equals(seller) ? Side.DELIVER : Side.RECEIVE,
                split(ledger, shares, quantity, false),
                split(ledger, TopologyBuilder.CASH, price, false),
                deadline,
                scope,
                0,
                null));
  }

  private void transfer(
      LedgerName payer, LedgerName receiver, Asset asset, long units, boolean isBlock) {
    transfer(payer, receiver, ledger -> split(ledger, asset, units, isBlock));
  }

  /** The root pays these accounts so much. From now on, nothing new is held or cancelled. */
  void topUp(LedgerName receiver, Split lacked) {
    whims = null;
    transfer(
        topology.root(lacked.asset().tree()),
        receiver,
        ledger ->
            ledger.equals(receiver)
                ? lacked
                : Split.of(lacked.asset(), lacked.leg().amount(), Simulation.mainAccount(ledger)));
  }

  private void transfer(LedgerName payer, LedgerName receiver, Function<LedgerName, Split> legAt) {
    deal(
        receiver,
        payer,
        (ledger, scope, deadline) -> {
          Split leg = legAt.apply(ledger);
          boolean isCash = leg.asset().tree() == Tree.CASH;
          return new Order.Settle(
              ledger.equals(payer) ? Side.DELIVER : Side.RECEIVE,
              isCash ? null : leg,
              isCash ? leg : null,
              deadline,
              scope,
              0,
              null);
        });
  }

  private interface SideOf {
    Order.Settle at(LedgerName ledger, Scope scope, Deadline deadline);
  }

  private void deal(LedgerName maker, LedgerName taker, SideOf side) {
    Deadline deadline = simulation.deadlineIn(dice.pick(List.of(12_000, 25_000)));
    Order.Settle second = side.at(taker, topology.scope(taker, maker), deadline);
    Order.Settle first = side.at(maker, topology.scope(maker, taker), deadline);
    if (names == null || !haveCards(maker, taker) || names.percent(30)) {
      sendWithControls(
          maker, first, made -> sendWithControls(taker, second.withTicket(made.ticket()), _ -> {}));
      return;
    }
    // A trade with an id is guessed, and any other deal is matched by notes.
    ByName terms =
        new ByName(
            names.nextBoolean() ? new CommonId(Introductions.MARKER + trail.papers().size()) : null,
            0,
            0,
            0);
    sendWithControls(maker, named(first, taker, terms), _ -> {});
    sendWithControls(taker, named(second, maker, terms), _ -> {});
  }

  static Order.Settle named(Order.Settle order, LedgerName counterparty, ByName terms) {
    return order.named(new PartyNames(null, Introductions.nameOf(counterparty), terms));
  }

  private Split split(LedgerName ledger, Asset asset, long units, boolean isBlock) {
    List<AccountPath> accounts = accountsOf(ledger);
    return isBlock || dice.percent(20)
        ? new Split(
            asset,
            List.of(
                new Allocation(accounts.getFirst(), new Amount(units / 2)),
                new Allocation(accounts.getLast(), new Amount(units - units / 2))))
        : Split.of(asset, new Amount(units), dice.pick(accounts));
  }

  /** From now on some instructions are held, released, cancelled or replaced. */
  void drawControls(Dice from) {
    whims = from;
  }

  private void sendWithControls(
      LedgerName ledger, Order.Settle order, Consumer<Instruction> accepted) {
    if (whims == null || !whims.percent(25)) {
      trail.instruct(ledger, order, accepted);
      return;
    }
    boolean beginsOnHold = whims.nextBoolean();
    boolean isReleased = whims.percent(70);
    boolean isCancelled = !isReleased || whims.nextBoolean();
    boolean isReplaced =
        isCancelled && (!order.holdsSecret() || order.byName() != null) && whims.nextBoolean();
    trail.instruct(
        ledger,
        order.deferred(order.date(), beginsOnHold),
        first -> {
          accepted.accept(first);
          ClientId client = ClientHistory.client(ledger);
          List<Control> its = new ArrayList<>();
          if (!beginsOnHold) {
            its.add(new Control.Hold(client, first.reference(), true, Revision.FIRST));
          }
          if (isReleased) {
            its.add(new Control.Hold(client, first.reference(), false, Revision.FIRST.next()));
          }
          if (isCancelled) {
            its.add(new Command.Cancel(client, first.reference()));
          }
          control(
              ledger,
              its,
              first,
              last -> {
                trail.hear(last);
                if (isReplaced && last.status() == Status.CANCELLED) {
                  trail.instruct(ledger, order, _ -> {});
                }
              });
        });
  }

  /** Each waits for the answer to the one before. */
  private void control(
      LedgerName ledger, List<Control> left, Instruction known, Consumer<Instruction> done) {
    if (left.isEmpty()) {
      done.accept(known);
      return;
    }
    trail.write(
        ledger,
        left.getFirst(),
        result ->
            control(
                ledger,
                left.subList(1, left.size()),
                result instanceof Result.Accepted(Instruction now, _) ? now : known,
                done));
  }
}
