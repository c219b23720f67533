package org.tidewater.simulator.seed;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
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
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Introductions;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.oracle.RebuildJudge;
import org.tidewater.simulator.world.Dice;

/** Clients that keep all that they have sent, and send it again after a disaster. */
final class PaperTrail {
  /** So little of it is in issue that sales wait for purchases. */
  private static final Asset SCARCE = Asset.of("US5949181045");

  private static final long AMPLE_UNITS = 1_000_000;
  private static final int RETRY_MILLIS = 300;
  private static final int SEARCH_MILLIS = 2_000;

  private final Simulation simulation;
  private final Topology topology;
  private final Dice dice;
  private final List<RebuildJudge.Paper> papers = new ArrayList<>();
  private final Map<Reference, List<Control>> controls = new HashMap<>();

  /** Each cancel that was confirmed, and each move's first answer, with a refusal as a cancel. */
  private final Map<Reference, Status> told = new HashMap<>();

  /** Each was cancelled, and its ticket or its terms were then used again. */
  private final Set<Reference> replaced = new HashSet<>();

  /** Each had settled before its cancel came. */
  private final Set<Reference> cancelledTooLate = new HashSet<>();

  /** For each refused move, how many papers had been sent when it was first answered. */
  private final Map<Reference, Integer> sentBefore = new HashMap<>();

  private int pending;

  /** Null if no instruction is held or cancelled. */
  private @Nullable Dice whims;

  /** Null if every deal goes by ticket. */
  private @Nullable Dice names;

  PaperTrail(Simulation simulation, Dice dice) {
    this.simulation = simulation;
    this.topology = simulation.cluster().topology();
    this.dice = dice;
  }

  List<RebuildJudge.Paper> papers() {
    return papers;
  }

  void forEachAnswer(BiConsumer<RebuildJudge.Paper, Status> action) {
    for (RebuildJudge.Paper paper : papers) {
      Status status = told.get(paper.request().reference());
      if (status != null) {
        action.accept(paper, status);
      }
    }
  }

  void forgetAnswersOf(LedgerName ledger) {
    papers.stream()
        .filter(paper -> paper.ledger().equals(ledger))
        .forEach(paper -> told.remove(paper.request().reference()));
  }

  boolean wasBooked(Reference move) {
    return told.get(move) == Status.SETTLED;
  }

  boolean isAnswered() {
    return pending == 0;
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
        send(
            root, new Order.Issue(account, new Leg(asset, new Amount(100 * AMPLE_UNITS))), _ -> {});
      }
      for (LedgerName holder : membersOf(asset.tree())) {
        if (!holder.equals(root)) {
          transfer(root, holder, asset, asset.equals(SCARCE) ? 60 : AMPLE_UNITS, true);
        }
      }
    }
    simulation.runUntil("the funding is instructed", this::isAnswered);
    simulation.heal();
    if (dice.fork("by name").percent(40)) {
      exchangeCards();
    }
  }

  private void exchangeCards() {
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
          send(
              holders.getFirst(),
              new Order.Move(
                  accounts.getFirst(), accounts.getLast(), new Leg(asset, new Amount(7))),
              _ -> {});
      case 4 -> {
        List<AccountPath> its = dice.shuffled(accountsOf(institutions.getFirst()));
        send(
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
    if (names == null || !mayGoByName(maker, taker) || names.percent(30)) {
      sendWithControls(
          maker, first, made -> sendWithControls(taker, second.withTicket(made.ticket()), _ -> {}));
      return;
    }
    // A trade with an id is guessed, and any other deal is matched by notes.
    ByName terms =
        new ByName(
            names.nextBoolean() ? new CommonId(Introductions.MARKER + papers.size()) : null,
            0,
            0,
            0);
    sendWithControls(maker, named(first, taker, terms), _ -> {});
    sendWithControls(taker, named(second, maker, terms), _ -> {});
  }

  private static Order.Settle named(Order.Settle order, LedgerName counterparty, ByName terms) {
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

  /** A server derives the secret from the order, so every copy has the same. */
  private void send(LedgerName ledger, Order order, Consumer<Instruction> accepted) {
    Reference reference = new Reference(ClientHistory.marker(ledger) + papers.size());
    Secret secret =
        order instanceof Order.Settle settle && settle.needsSecret()
            ? new Secret(dice.nextLong(), dice.nextLong(), dice.nextLong(), dice.nextLong())
            : null;
    Tag tag = dice.percent(80) ? new Tag(dice.nextLong()) : Tag.NONE;
    papers.add(
        new RebuildJudge.Paper(
            ledger,
            new Command.Instruct(
                ClientHistory.client(ledger), reference, order, secret, dice.nextLong(), tag)));
    deliver(papers.getLast(), accepted);
  }

  /** From now on some instructions are held, released, cancelled or replaced. */
  void drawControls(Dice from) {
    whims = from;
  }

  private void sendWithControls(
      LedgerName ledger, Order.Settle order, Consumer<Instruction> accepted) {
    if (whims == null || !whims.percent(25)) {
      send(ledger, order, accepted);
      return;
    }
    boolean beginsOnHold = whims.nextBoolean();
    boolean isReleased = whims.percent(70);
    boolean isCancelled = !isReleased || whims.nextBoolean();
    boolean isReplaced =
        isCancelled && (!order.holdsSecret() || order.byName() != null) && whims.nextBoolean();
    send(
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
          controls.put(first.reference(), its);
          control(
              ledger,
              its,
              first,
              last -> {
                if (last.status() == Status.CANCELLED) {
                  told.put(first.reference(), Status.CANCELLED);
                } else if (last.status() == Status.SETTLED) {
                  cancelledTooLate.add(first.reference());
                }
                if (isReplaced && last.status() == Status.CANCELLED) {
                  replaced.add(first.reference());
                  send(ledger, order, _ -> {});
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
    call(
        ledger,
        left.getFirst(),
        result ->
            control(
                ledger,
                left.subList(1, left.size()),
                result instanceof Result.Accepted(Instruction now, _) ? now : known,
                done));
  }

  /**
   * With its controls. The operator then releases what is on hold, unless it is being cancelled.
   */
  void sendAllAgain(boolean withRefusedMoves) {
    for (RebuildJudge.Paper paper : List.copyOf(papers)) {
      if (replaced.contains(paper.request().reference())) {
        sendAgain(paper);
      }
    }
    simulation.runUntil("all that was replaced is sent again", this::isAnswered);
    List<RebuildJudge.Paper> all = List.copyOf(papers);
    ToIntFunction<RebuildJudge.Paper> place =
        move -> Math.min(all.size(), requireNonNull(sentBefore.get(move.request().reference())));
    int sent = 0;
    // Requests overlap, so a refused move keeps its place by when it was answered.
    for (RebuildJudge.Paper move :
        all.stream()
            .filter(one -> withRefusedMoves && isRefusedMove(one))
            .sorted(Comparator.comparingInt(place))
            .toList()) {
      sendAgain(all.subList(sent, place.applyAsInt(move)), paper -> !isRefusedMove(paper));
      sendAgain(List.of(move), _ -> true);
      sent = place.applyAsInt(move);
    }
    sendAgain(all.subList(sent, all.size()), paper -> !isRefusedMove(paper));
  }

  /**
   * A desk that is late with its trades must still send its moves before the alarms are cleared.
   */
  void sendBookedMovesAgain() {
    sendAgain(List.copyOf(papers), paper -> wasBooked(paper.request().reference()));
  }

  private boolean isRefusedMove(RebuildJudge.Paper paper) {
    return paper.request().order() instanceof Order.Move
        && told.get(paper.request().reference()) == Status.CANCELLED;
  }

  private void sendAgain(List<RebuildJudge.Paper> some, Predicate<RebuildJudge.Paper> which) {
    some.stream().filter(which).forEach(this::sendAgain);
    simulation.runUntil("all is sent again", this::isAnswered);
  }

  private void sendAgain(RebuildJudge.Paper paper) {
    Consumer<Instruction> release =
        now -> {
          if (now.standing() != null && now.standing().held() && !now.cancelRequested()) {
            call(
                paper.ledger(),
                new Control.Hold(paper.request().client(), now.reference(), false),
                _ -> {});
          }
        };
    deliver(
        afterRefusal(paper),
        now ->
            control(
                paper.ledger(), controls.getOrDefault(now.reference(), List.of()), now, release));
  }

  /**
   * The operator asks the desks which they had replaced, once every leg has been sought, and what
   * each cancel that is in doubt was first told.
   */
  void chooseAmongRivals() {
    simulation.runFor(replaced.isEmpty() ? 0 : SEARCH_MILLIS);
    simulation.runUntil("every group is whole", simulation.cluster()::isWhole);
    for (RebuildJudge.Paper paper : List.copyOf(papers)) {
      ClientId client = paper.request().client();
      Reference reference = paper.request().reference();
      if (replaced.contains(reference) || hasCancelInDoubt(paper)) {
        call(
            paper.ledger(),
            cancelledTooLate.contains(reference)
                ? new Control.Hold(client, reference, false)
                : new Command.Cancel(client, reference),
            _ -> {});
      }
    }
    simulation.runUntil("every rival is cancelled", this::isAnswered);
  }

  private boolean hasCancelInDoubt(RebuildJudge.Paper paper) {
    Instruction now =
        simulation
            .cluster()
            .books(paper.ledger())
            .lookUp(paper.request().client(), paper.request().reference());
    return now != null
        && now.standing() != null
        && now.standing().cause() == Standing.Cause.UNCLAIMED;
  }

  /** It may have been refused as too late, before its legs were handed down. */
  private RebuildJudge.Paper afterRefusal(RebuildJudge.Paper paper) {
    Command.Instruct first = paper.request();
    long refusal = simulation.cluster().books(paper.ledger()).lastRefusal(first.client());
    return new RebuildJudge.Paper(
        paper.ledger(),
        new Command.Instruct(
            first.client(),
            first.reference(),
            first.order(),
            first.secret(),
            first.entropy(),
            first.tag(),
            refusal));
  }

  private void deliver(RebuildJudge.Paper paper, Consumer<Instruction> accepted) {
    call(
        paper.ledger(),
        paper.request(),
        result -> {
          if (paper.request().order() instanceof Order.Move
              && !(result instanceof Result.Refused refused
                  && refused.reason() == Refusal.BOOKS_LOST)) {
            sentBefore.putIfAbsent(paper.request().reference(), papers.size());
            told.putIfAbsent(
                paper.request().reference(),
                result instanceof Result.Accepted ? Status.SETTLED : Status.CANCELLED);
          }
          if (result instanceof Result.Accepted(Instruction now, _)) {
            accepted.accept(now);
          }
        });
  }

  /** Until it is answered, and not put off. */
  void call(LedgerName ledger, Command.Request request, Consumer<Result> done) {
    boolean[] answered = {false};
    pending++;
    simulation
        .clients()
        .submit(
            ledger,
            List.of(request),
            results -> {
              if (answered[0]) {
                return;
              }
              answered[0] = true;
              if (results.getFirst() instanceof Result.Refused refused
                  && refused.reason().putsOff()) {
                simulation.after(
                    RETRY_MILLIS,
                    () -> {
                      call(ledger, request, done);
                      pending--;
                    });
              } else {
                done.accept(results.getFirst());
                pending--;
              }
            });
  }
}
