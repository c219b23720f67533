package org.tidewater.simulator.seed;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Order;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.DealSide;
import org.tidewater.simulator.client.SimulatedClients;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Draw;
import org.tidewater.simulator.world.SimulatedMachine;

/** Draws what clients do in a seeded run, and schedules it. */
final class ClientTraffic {
  /** How long clients keep starting new work. */
  static final int BUSY_MILLIS = 10_000;

  /** No deadline is later than this, counted from the start of the traffic. */
  static final int LAST_DEADLINE_MILLIS = 26_000;

  /** So many sellers instruct before any buyer does, and so their trades all overlap. */
  private static final int OVERLAPPING_TRADES = 50;

  private static final int FIRST_BUYER_MILLIS = 600;

  /** The ladder promises that a funded trade instructed this long before its deadline settles. */
  static final int AMPLE_MILLIS = 10_000;

  private final Simulation simulation;
  private final SimulatedClients clients;
  private final Topology topology;
  private final FundedAccounts holders;
  private final Dice dice;
  private final Dice rivals;
  private final RandomControls randomControls;
  private final RandomTerms randomTerms;
  private final RandomReallocations reallocations;
  private final List<LedgerName> institutions;
  private final List<Integer> rushes;
  private final int fundedPercent;
  private final int oneLedgerPercent;
  private final List<Deal> sure = new ArrayList<>();

  ClientTraffic(Simulation simulation, FundedAccounts holders, Dice dice) {
    this.simulation = simulation;
    this.clients = simulation.clients();
    this.topology = simulation.cluster().topology();
    this.holders = holders;
    this.dice = dice;
    this.rivals = dice.fork("rivals");
    this.randomControls = new RandomControls(simulation, dice.fork("meddling"));
    this.randomTerms = new RandomTerms(clients, dice.fork("terms"));
    this.reallocations = new RandomReallocations(simulation, holders, dice.fork("accounts"));
    this.institutions = topology.names(LedgerKind.INSTITUTION);
    this.fundedPercent = dice.pick(List.of(85, 70, 70, 15));
    this.oneLedgerPercent = dice.pick(List.of(5, 10, 50));
    this.rushes = dice.ints(dice.between(3, 12), FIRST_BUYER_MILLIS, BUSY_MILLIS).boxed().toList();
  }

  void schedule() {
    for (int i = 0; i < OVERLAPPING_TRADES; i++) {
      trade(dice.nextInt(FIRST_BUYER_MILLIS / 2), false);
    }
    for (int left = dice.between(5, 20); left > 0; left--) {
      trade(moment(), dice.percent(50));
    }
    for (int left = dice.between(5, 15); left > 0; left--) {
      transfer();
    }
    for (int left = dice.between(3, 10); left > 0; left--) {
      Tree tree = dice.pick(List.of(Tree.values()));
      bookEntry(dice.pick(ledgersIn(tree)), tree, moment());
    }
    LedgerName issuer = dice.pick(institutions);
    new CredentialUser(simulation, issuer, holders.account(issuer), dice.fork("keys")).schedule();
    if (holders.hasLargeAmounts()) {
      institutions.forEach(this::fillAndEmpty);
    }
  }

  /** Random amounts seldom take a balance from small to large and then to exactly nothing. */
  private void fillAndEmpty(LedgerName ledger) {
    AccountPath rich = holders.richAccount(ledger);
    AccountPath transit = holders.transit(ledger);
    Leg first = holders.leg(dice.pick(List.of(Tree.values())));
    Leg second = new Leg(first.asset(), holders.leg(first.tree()).amount());
    Leg both = new Leg(first.asset(), first.amount().plus(second.amount()));
    int millis = 0;
    for (Order move :
        List.of(
            new Order.Move(rich, transit, first),
            new Order.Move(rich, transit, second),
            new Order.Move(transit, rich, both))) {
      millis += dice.nextInt(BUSY_MILLIS / 3);
      instructAt(millis, clients.prepare(ledger, move));
    }
  }

  /** Entries and reads that need no neighbour, so that one log moves whatever is cut off. */
  void keepBusy(LedgerName ledger) {
    Tree tree = topology.depth(ledger, Tree.CASH) > 0 ? Tree.CASH : Tree.SECURITIES;
    for (int left = dice.between(30, 250); left > 0; left--) {
      bookEntry(ledger, tree, dice.nextInt(2 * BUSY_MILLIS));
      SimulatedMachine machine = dice.pick(simulation.cluster().group(ledger));
      simulation.after(dice.nextInt(2 * BUSY_MILLIS), () -> clients.read(ledger, machine, tree));
    }
  }

  /** Of the deals that are funded, wanted by both parties and in good time. */
  void demandSureDealsSettled() {
    sure.forEach(deal -> simulation.oracle().demandSettled(deal, AMPLE_MILLIS));
  }

  /** A sure trade that both parties instruct now. */
  Deal tradeNow(LedgerName seller, LedgerName buyer) {
    Deal deal = agreeTrade(seller, buyer, true, simulation.deadlineIn(AMPLE_MILLIS));
    clients.instruct(deal);
    return deal;
  }

  /** A trade that has time for one attempt at most, and whose parties both instruct then. */
  void hurryAt(int millis) {
    List<LedgerName> parties = dice.shuffled(institutions);
    Deadline deadline = simulation.deadlineIn(deadlineMillis(millis, true));
    Deal deal = agreeTrade(parties.getFirst(), parties.getLast(), true, deadline);
    simulation.after(millis, () -> clients.instruct(deal));
  }

  private void trade(int makerMillis, boolean hurried) {
    List<LedgerName> parties = dice.shuffled(institutions);
    LedgerName seller = parties.getFirst();
    LedgerName buyer = dice.percent(oneLedgerPercent) ? seller : parties.getLast();
    boolean funded = dice.percent(fundedPercent);
    int deadlineMillis = deadlineMillis(makerMillis, hurried);
    Deal deal = agreeTrade(seller, buyer, funded, simulation.deadlineIn(deadlineMillis));
    boolean contested = dice.percent(Draw.CONTESTS, 4);
    if (contested) {
      contest(deal, makerMillis);
    }
    perform(deal, makerMillis, deadlineMillis, funded && !contested);
  }

  /** A second buyer instructs with the same ticket, which is then as good as leaked. */
  private void contest(Deal deal, int makerMillis) {
    SimulatedParty seller = deal.maker();
    Order.Settle order = (Order.Settle) seller.order();
    DealSide stake =
        stake(
            dice.pick(institutions),
            requireNonNull(order.securities()).leg(),
            requireNonNull(order.cash()).leg(),
            true);
    seller.whenAccepted(() -> simulation.oracle().trust().leak(seller.hash().orElseThrow()));
    int rivalMillis = Math.max(makerMillis, moment());
    SimulatedParty rival = clients.rival(deal, stake);
    if (rivals.nextBoolean()) {
      instructAt(rivalMillis, rival);
    } else {
      pounce(rival, seller);
    }
  }

  /** Bids as the cash root asks the seller to lock for the first buyer, or else after the rush. */
  private void pounce(SimulatedParty rival, SimulatedParty seller) {
    AtomicBoolean waits = new AtomicBoolean(true);
    Runnable bid =
        () -> {
          if (waits.getAndSet(false)) {
            clients.instruct(rival);
          }
        };
    simulation.after(BUSY_MILLIS, bid);
    simulation
        .oracle()
        .transcript()
        .listen(sent -> {
          if (sent.message() instanceof Message.Ready ready
              && seller.hash().equals(Optional.of(ready.attempt().hash()))) {
            simulation.after(0, bid);
          }
        });
  }

  private Deal agreeTrade(LedgerName seller, LedgerName buyer, boolean funded, Deadline deadline) {
    Leg securities = holders.leg(Tree.SECURITIES, funded);
    Leg cash = holders.leg(Tree.CASH, funded);
    return clients.agree(
        stake(seller, securities, cash, funded), stake(buyer, securities, cash, funded), deadline);
  }

  private DealSide stake(LedgerName ledger, Leg securities, Leg cash, boolean funded) {
    return new DealSide(
        ledger,
        holders.split(ledger, securities, funded),
        holders.split(ledger, cash, funded),
        dice.percent(70) ? 0 : dice.between(0, Order.Settle.MAX_PRIORITY));
  }

  /** Between any two ledgers of one tree. A root's own accounts start empty. */
  private void transfer() {
    Leg leg = holders.leg(dice.pick(List.of(Tree.values())));
    List<LedgerName> ledgers = dice.shuffled(ledgersIn(leg.tree()));
    LedgerName payer = ledgers.getFirst();
    LedgerName receiver = ledgers.getLast();
    boolean funded = dice.percent(fundedPercent) && topology.depth(payer, leg.tree()) > 1;
    int makerMillis = moment();
    int deadlineMillis = deadlineMillis(makerMillis, dice.percent(20));
    Deal deal =
        clients.agree(
            DealSide.of(payer, holders.split(payer, leg, funded)),
            DealSide.of(receiver, holders.split(receiver, leg, false)),
            simulation.deadlineIn(deadlineMillis));
    perform(deal, makerMillis, deadlineMillis, funded);
  }

  /** A move, an issue or a redemption, some of which are refused. */
  void bookEntry(LedgerName ledger, Tree tree, int millis) {
    Leg leg = holders.leg(tree, false);
    AccountPath account = holders.account(ledger);
    Order order = new Order.Move(account, holders.account(ledger), leg);
    if (topology.depth(ledger, tree) == 1) {
      order = dice.percent(70) ? new Order.Issue(account, leg) : new Order.Redeem(account, leg);
    }
    instructAt(millis, clients.prepare(ledger, order));
  }

  private void perform(Deal deal, int makerMillis, int deadlineMillis, boolean funded) {
    instructAt(makerMillis, deal.maker());
    if (dice.percent(6)) {
      return; // The other party never comes.
    }
    int takerMillis = Math.max(makerMillis, moment());
    instructAt(takerMillis, deal.taker());
    int freeMillis = Math.max(takerMillis, randomControls.meddle(deal, takerMillis));
    reallocations.meddle(deal, takerMillis, funded);
    randomTerms
        .agree(deal)
        .ifPresent(mistaken -> simulation.after(makerMillis, () -> clients.instruct(mistaken)));
    if (dice.percent(Draw.CANCELS, 10)) {
      SimulatedParty regretful = dice.nextBoolean() ? deal.maker() : deal.taker();
      simulation.after(takerMillis + dice.anyScale(1, 2_000) - 20, () -> clients.cancel(regretful));
    } else if (funded && deadlineMillis - freeMillis >= AMPLE_MILLIS + BUSY_MILLIS / 2) {
      sure.add(deal);
    }
  }

  private void instructAt(int millis, SimulatedParty party) {
    long patienceMillis = dice.percent(15) ? dice.anyScale(1, 20) : 1_000;
    simulation.after(millis, () -> clients.instruct(party, patienceMillis));
    if (dice.percent(10)) {
      // The same instruction again, long after the first was answered.
      simulation.after(
          millis + dice.anyScale(10, LAST_DEADLINE_MILLIS - millis), () -> clients.instruct(party));
    }
  }

  /** A hurried deadline is near the limit of what the ladder admits, on either side of it. */
  private int deadlineMillis(int makerMillis, boolean hurried) {
    return hurried
        ? makerMillis + dice.between(6_000, 9_000)
        : dice.between(BUSY_MILLIS + 6_000, LAST_DEADLINE_MILLIS);
  }

  /** Work comes in rushes, so that many deals are in mid-flight together. */
  private int moment() {
    return dice.pick(rushes) + (int) dice.anyScale(1, 400);
  }

  private List<LedgerName> ledgersIn(Tree tree) {
    return topology.names().stream().filter(name -> topology.depth(name, tree) > 0).toList();
  }
}
