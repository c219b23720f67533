package org.tidewater.simulator.client;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.view.Balances;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.LookUp;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Answer;
import org.tidewater.simulator.fault.Faults;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Scheduler;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/** Every ledger's client. Calls return at once; answers go to the {@link ClientHistory}. */
public final class SimulatedClients {
  static final long PATIENCE_MILLIS = 1_000;
  private static final int PAGE_SIZE = 1_000;
  public static final OpenInstructions.Query ALL_OPEN =
      new OpenInstructions.Query(
          Subtree.WHOLE,
          EnumSet.allOf(OpenInstructions.Stage.class),
          null,
          null,
          null,
          null,
          null,
          PAGE_SIZE);

  private final Cluster cluster;
  private final ClientHistory history;
  private final Faults faults;
  private final Scheduler timeline;
  private final Dice dice;
  private final Map<String, Integer> calls = new HashMap<>();
  private final EventFollower follower;
  private final Introductions cards;
  private final Map<LedgerName, Long> epochs = new HashMap<>();
  private boolean bids = true;
  private boolean staysWithLeaders;

  public SimulatedClients(Cluster cluster, ClientHistory history, Faults faults) {
    this.cluster = cluster;
    this.history = history;
    this.faults = faults;
    this.timeline = cluster.world().timeline();
    this.dice = cluster.world().dice().fork("clients");
    follower = new EventFollower(history);
    cluster.watch(follower);
    cards = new Introductions(cluster, history, this);
  }

  /** From now on this ledger's client writes in the epoch that its books have now. */
  public void takeNewProfile(LedgerName ledger) {
    epochs.put(ledger, cluster.books(ledger).loss().epoch());
  }

  public Introductions cards() {
    return cards;
  }

  /** From now on buyers get no tag, so that a script can stage the path that retries take. */
  public void makeNoBids() {
    bids = false;
  }

  /** From now on instructions go to leaders first, and events are followed only there. */
  public void stayWithLeaders() {
    staysWithLeaders = true;
    follower.followLeadersOnly();
  }

  /** For a script with clients of its own, or whose ledgers forget their events. */
  public void stopFollowing() {
    follower.stop();
  }

  /** Describes a move, an issue or a redemption, without instructing it. */
  public SimulatedParty prepare(LedgerName ledger, Order order) {
    return history.addParty(ledger, order);
  }

  /** Describes a trade or a transfer, without instructing it. */
  public Deal agree(DealSide deliverer, DealSide receiver, Deadline deadline) {
    return history.addDeal(
        prepare(Side.DELIVER, deliverer, receiver.ledger(), deadline),
        prepare(Side.RECEIVE, receiver, deliverer.ledger(), deadline));
  }

  /** Two prepared instructions that are meant for each other. */
  public Deal pair(SimulatedParty deliverer, SimulatedParty receiver) {
    return history.addDeal(deliverer, receiver);
  }

  /** A second taker of the deal's ticket, as when its maker passes it on twice. */
  public SimulatedParty rival(Deal deal, DealSide stake) {
    Order.Settle maker = (Order.Settle) deal.maker().order();
    Side side = maker.side() == Side.DELIVER ? Side.RECEIVE : Side.DELIVER;
    SimulatedParty rival = prepare(side, stake, deal.maker().ledger(), maker.deadline());
    rival.face(deal.maker());
    return rival;
  }

  private SimulatedParty prepare(Side side, DealSide own, LedgerName other, Deadline deadline) {
    Scope scope = cluster.topology().scope(own.ledger(), other);
    return prepare(
        own.ledger(),
        new Order.Settle(
            side, own.securities(), own.cash(), deadline, scope, own.priority(), null));
  }

  public void instruct(Deal deal) {
    instruct(deal.maker());
    instruct(deal.taker());
  }

  /** A party that needs a ticket waits until the other has it. */
  public void instruct(SimulatedParty party) {
    instruct(party, PATIENCE_MILLIS);
  }

  /** Sends again after this long with no answer, while the first request may still be alive. */
  public void instruct(SimulatedParty party, long patienceMillis) {
    SimulatedCall call = callFor(party, party::firstOrder, patienceMillis);
    party.whenAccepted(() -> party.instructionGotThrough(timeline.wallMillis()));
    if (party.needsTicket()) {
      SimulatedParty maker = party.counterparty().orElseThrow();
      follow(
          maker,
          dueMillis -> {
            party.takeTicket(maker.known().map(Instruction::ticket).orElseThrow());
            call.start(dueMillis);
          });
    } else {
      call.start(timeline.wallMillis());
    }
  }

  /** Asks for other terms, as soon as the party has been accepted. */
  public void amend(SimulatedParty party, Order.Settle amendment) {
    party.amending(amendment);
    follow(party, callFor(party, () -> amendment, PATIENCE_MILLIS)::start);
  }

  /** Asks for other accounts on the terms that it knows of, as soon as it has been accepted. */
  public void reallocate(
      SimulatedParty party, int number, @Nullable Split securities, @Nullable Split cash) {
    follow(
        party,
        dueMillis -> {
          Order.Settle next =
              Reallocation.of((Order.Settle) party.order(), number, securities, cash);
          party.reallocating(next);
          callFor(party, () -> next, PATIENCE_MILLIS).start(dueMillis);
        });
  }

  private SimulatedCall callFor(SimulatedParty party, Supplier<Order> order, long patienceMillis) {
    Dice own = nextDice(party.reference().value());
    Instructing caller = new Instructing(cluster, history, party, order, () -> bids, own);
    return new SimulatedCall(cluster, history, faults, party.ledger(), own, patienceMillis, caller)
        .inEpoch(epochs.getOrDefault(party.ledger(), 0L))
        .firstToLeader(staysWithLeaders);
  }

  /** Starts a call once a party is accepted. It was due as soon as that party got through. */
  private void follow(SimulatedParty party, LongConsumer start) {
    long askedMillis = timeline.wallMillis();
    party.whenAccepted(() -> start.accept(Math.max(askedMillis, party.instructedMillis())));
  }

  /** Asks to cancel, as soon as the party has been accepted. */
  public void cancel(SimulatedParty party) {
    party.cancelling();
    control(party, new Command.Cancel(ClientHistory.client(party.ledger()), party.reference()));
  }

  public void hold(SimulatedParty party) {
    control(party, new Control.Hold(ClientHistory.client(party.ledger()), party.reference(), true));
  }

  public void release(SimulatedParty party) {
    party.releasing();
    control(
        party,
        new Control.Hold(ClientHistory.client(party.ledger()), party.reference(), false),
        party::releaseGotThrough);
  }

  /** Once for a party. Each repeat then finds its revision overtaken, and must still succeed. */
  public void prioritise(SimulatedParty party, int priority) {
    control(
        party,
        new Control.Prioritise(
            ClientHistory.client(party.ledger()), party.reference(), priority, Revision.FIRST));
  }

  private void control(SimulatedParty party, Control control) {
    control(party, control, _ -> {});
  }

  private void control(SimulatedParty party, Control control, LongConsumer gotThrough) {
    follow(
        party,
        dueMillis ->
            submit(
                party.ledger(),
                List.of(control),
                dueMillis,
                gotThrough,
                results -> {
                  if (results.getFirst() instanceof Result.Refused refused
                      && party.mayBeRefused(refused)) {
                    return;
                  }
                  if (!(results.getFirst() instanceof Result.Accepted accepted)) {
                    throw Promise.SAVED_ON_A_MAJORITY.broken(control + " got " + results);
                  }
                  // A control's result leaves out a block's allocations, which the server adds.
                  Instruction state = accepted.instruction();
                  history.tell(state.order().weight() > 1 ? state.withOrder(party.order()) : state);
                }));
  }

  /** Sends requests that are safe to repeat, such as opening accounts, until they are answered. */
  public void submit(
      LedgerName ledger, List<? extends Command.Request> requests, Consumer<List<Result>> done) {
    submit(ledger, requests, timeline.wallMillis(), _ -> {}, done);
  }

  private void submit(
      LedgerName ledger,
      List<? extends Command.Request> requests,
      long dueMillis,
      LongConsumer gotThrough,
      Consumer<List<Result>> done) {
    SimulatedCall.Caller caller =
        new SimulatedCall.Caller() {
          @Override
          public List<? extends Command.Request> requests() {
            return requests;
          }

          @Override
          public void gotThrough(long wallMillis) {
            gotThrough.accept(wallMillis);
          }

          @Override
          public void answered(List<Result> results) {
            done.accept(results);
          }
        };
    new SimulatedCall(
            cluster, history, faults, ledger, nextDice(ledger.value()), PATIENCE_MILLIS, caller)
        .inEpoch(epochs.getOrDefault(ledger, 0L))
        .start(dueMillis);
  }

  /** One try at a fresh read of one tree, or of both if that is null. */
  public BalanceReading read(LedgerName ledger, SimulatedMachine at, @Nullable Tree tree) {
    BalanceReading reading = new BalanceReading(ledger, tree, true, timeline.micros());
    Set<Tree> trees = EnumSet.allOf(Tree.class);
    trees.removeIf(t -> !reading.query().touches(t) || cluster.topology().depth(ledger, t) == 0);
    at.call(
        ledger,
        replica ->
            replica.readFresh(
                trees,
                books -> books.balances(reading.query()),
                answer -> at.reply(() -> history.answer(reading, answer))));
    return reading;
  }

  public BalanceReading readAsItStands(LedgerName ledger, SimulatedMachine at) {
    BalanceReading reading = new BalanceReading(ledger, null, false, timeline.micros());
    at.call(
        ledger,
        replica -> {
          Answer<Balances> answer =
              replica.readAsItStands(books -> books.balances(reading.query()));
          at.reply(() -> history.answer(reading, answer));
        });
    return reading;
  }

  /** One try at looking up a party that has been accepted. */
  public void lookUp(SimulatedParty party, SimulatedMachine at) {
    Instruction before = party.known().orElseThrow();
    long beganMicros = timeline.micros();
    ClientId client = ClientHistory.client(party.ledger());
    at.call(
        party.ledger(),
        replica ->
            replica.readFresh(
                Set.of(),
                books -> Optional.ofNullable(books.lookUpBriefly(client, party.reference())),
                answer -> {
                  if (!(answer instanceof Answer.Ok<Optional<Instruction>>(var own))) {
                    return;
                  }
                  Consumer<Optional<Instruction>> tell =
                      found -> {
                        long shownMillis = replica.agreedMillis();
                        at.reply(
                            () -> history.lookedUp(party, before, beganMicros, shownMillis, found));
                      };
                  if (own.isEmpty()) {
                    tell.accept(own);
                    return;
                  }
                  LookUp.freshen(
                      replica,
                      client,
                      own.get(),
                      timerOf(replica, at),
                      fresh -> {
                        if (fresh instanceof Answer.Ok<Instruction>(var found)) {
                          tell.accept(Optional.of(found));
                        }
                      });
                }));
  }

  /** Its actions die with the replica's process. */
  private LookUp.Timer timerOf(Replica replica, SimulatedMachine at) {
    return (millis, action) ->
        timeline.afterMillis(
            millis,
            () ->
                at.call(
                    replica.name(),
                    running -> {
                      if (running.equals(replica)) {
                        action.run();
                      }
                    }));
  }

  /** One try at a fresh listing of a ledger's open instructions. */
  public void list(LedgerName ledger, SimulatedMachine at) {
    long beganMicros = timeline.micros();
    at.call(
        ledger,
        replica ->
            replica.readFresh(
                EnumSet.allOf(Tree.class),
                books -> books.openInstructions(ALL_OPEN, books.nowMillis()).finish(),
                answer -> {
                  if (answer instanceof Answer.Ok<OpenInstructions>(var page)) {
                    long shownMillis = replica.agreedMillis();
                    at.reply(() ->
                        page.rows()
                            .forEach(
                                row -> history.shown(row.instruction(), beganMicros, shownMillis)));
                  }
                }));
  }

  /** One ledger's calls never disturb another's secrets or choice of replica. */
  private Dice nextDice(String caller) {
    return dice.fork(caller + " " + calls.merge(caller, 1, Integer::sum));
  }
}
