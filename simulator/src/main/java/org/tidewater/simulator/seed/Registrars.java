package org.tidewater.simulator.seed;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.SimulatedClients;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.oracle.DividendJudge;
import org.tidewater.simulator.oracle.Entitlements;
import org.tidewater.simulator.oracle.RebuildJudge;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * The operators' part in a few dividends. The depository's announces, withdraws and pays, again if
 * a loss has undone that. Any other corrects and confirms a payout that is held, as the runbook
 * says.
 */
final class Registrars {
  static final List<LedgerName> PAYERS =
      List.of(new LedgerName("paying-ledger"), new LedgerName("other-payer"));

  private static final long FUNDING = 1_000_000_000_000L;
  private static final int MISTYPED_PERCENT = 50;
  private static final int LOOK_MILLIS = 500;
  private static final int PATIENCE_MILLIS = 20_000;
  private static final int LIMIT_MILLIS = 240_000;

  private final Simulation simulation;
  private final Cluster cluster;
  private final PaperTrail trail;
  private final Dice dice;
  private final RebuildJudge outcomes;
  private final Entitlements entitlements;
  private final DividendJudge judge;
  private final LedgerName depository;
  private final List<ActionTerms> actions = new ArrayList<>();
  private final Set<ActionId> regretted = new HashSet<>();
  private final Map<ActionId, LedgerName> named = new TreeMap<>();
  private final Set<Map.Entry<LedgerName, ActionId>> confirmed = new HashSet<>();

  /** When each move was booked, of those that a loss may have undone since. */
  private final Map<RebuildJudge.Paper, Long> moves = new LinkedHashMap<>();

  private boolean isOver;

  Registrars(Simulation simulation, PaperTrail trail, RebuildJudge outcomes, Dice dice) {
    this.simulation = simulation;
    this.cluster = simulation.cluster();
    this.trail = trail;
    this.dice = dice;
    this.outcomes = outcomes;
    entitlements = new Entitlements(cluster, outcomes);
    judge = new DividendJudge(cluster, entitlements);
    depository = cluster.topology().root(Tree.SECURITIES);
    outcomes.leaveOut(DividendJudge::concerns);
  }

  void fund(RandomDeals deals) {
    LedgerName cashRoot = cluster.topology().root(Tree.CASH);
    Leg cash = new Leg(DividendJudge.CURRENCY, new Amount(FUNDING));
    for (LedgerName payer : PAYERS) {
      simulation.open(Map.of(payer, List.of(DividendJudge.AGENT)));
      trail.instruct(cashRoot, new Order.Issue(Simulation.mainAccount(cashRoot), cash), _ -> {});
      deals.topUp(payer, Split.of(cash.asset(), cash.amount(), DividendJudge.AGENT));
    }
    simulation.runUntil("the agent's funding is instructed", trail::isAnswered);
    simulation.heal();
  }

  /** Returns in how long the last payment time comes. */
  long schedule() {
    return schedule(() -> 0);
  }

  long schedule(IntSupplier exDays) {
    long nowMillis = simulation.world().timeline().wallMillis();
    long leadMillis = cluster.layout().ladder().furthestCutoffMillis() + 200;
    long lastMillis = 0;
    for (int number = dice.between(1, 3); number > 0; number--) {
      long announcedMillis = dice.nextInt(2_000);
      long recordMillis = announcedMillis + leadMillis + dice.anyScale(1, 6_000);
      long paymentMillis = recordMillis + dice.anyScale(1, 4_000);
      ActionTerms terms =
          new ActionTerms(
              ActionId.of("DIV-" + number),
              dice.pick(List.of(ActionTerms.Type.values())),
              dice.pick(List.of(TopologyBuilder.SHARES, RandomDeals.SCARCE)),
              DividendJudge.CURRENCY,
              dice.between(1, 400),
              dice.pick(List.of(1, 3, 10, 7_000)),
              nowMillis + recordMillis,
              nowMillis + paymentMillis,
              exDays.getAsInt());
      LedgerName payer = dice.pick(PAYERS);
      actions.add(terms);
      named.put(terms.id(), payer);
      entitlements.follow(terms.id());
      simulation.after(
          announcedMillis, () -> operate(depository, new CorporateAction.Announce(terms, payer)));
      if (dice.percent(10)) {
        regretted.add(terms.id());
      }
      lastMillis = Math.max(lastMillis, paymentMillis);
    }
    attend();
    return lastMillis;
  }

  /** One try, at the leader. What is still to be done is tried again at the next look. */
  private void operate(LedgerName ledger, Command.Request request) {
    cluster
        .leader(ledger)
        .ifPresent(leader ->
            leader.call(
                ledger,
                replica ->
                    replica.submit(
                        List.of(Command.InEpoch.of(replica.inspect().loss().epoch(), request)),
                        answer ->
                            simulation
                                .world()
                                .trace()
                                .note(() -> ledger + ": " + request + " gets " + answer))));
  }

  private @Nullable ActionView viewAt(LedgerName ledger, ActionTerms terms) {
    return cluster.replicas(ledger).isEmpty()
        ? null
        : cluster.books(ledger).corporateActions().find(terms.id());
  }

  private void attend() {
    for (ActionTerms terms : actions) {
      ActionView view = viewAt(depository, terms);
      if (view != null && view.waitsFor() == ActionView.Wait.APPROVAL) {
        operate(
            depository,
            regretted.contains(terms.id())
                ? new CorporateAction.Withdraw(terms.id())
                : new CorporateAction.Pay(terms.id(), view.proceeds()));
      }
    }
    if (!isOver) {
      simulation.after(dice.nextInt(LOOK_MILLIS), this::attend);
    }
  }

  /** Not across a loss, after which a ledger books its proceeds again only once it serves. */
  void readDown(LedgerName parent) {
    actions.forEach(terms -> judge.readDown(parent, terms.id(), dice));
  }

  /** Once every desk's paper has its outcome. */
  void seeOut() {
    for (int waited = 0; !cluster.isWhole() || !unfinished().isEmpty(); waited += LOOK_MILLIS) {
      if (waited > LIMIT_MILLIS) {
        throw Promise.PROCEEDS.broken(
            "these are never paid: " + unfinished() + ", with " + ownWork());
      }
      if (cluster.isWhole()) {
        holders().forEach(ledger -> actions.forEach(terms -> review(ledger, terms)));
        if (waited > PATIENCE_MILLIS) {
          cluster.books(depository).rebuild().lackingAmounts().forEach(this::stateAmount);
        }
      }
      simulation.runFor(LOOK_MILLIS);
    }
    isOver = true;
  }

  /**
   * Nobody claims a trade within one child's branch whose parties have both kept it. Its two legs
   * cancel out at the depository, which pays no doubted child until it has them.
   */
  private void stateAmount(HashLock hash) {
    for (RebuildJudge.Paper paper : trail.papers()) {
      Instruction outcome = outcomes.lookUp(paper);
      if (outcome != null
          && hash.equals(outcome.hash())
          && paper.request().order() instanceof Order.Settle order
          && order.securities() != null) {
        operate(depository, new Clearing.StateLeg(hash, order.securities().leg()));
        for (Direction side : List.of(Direction.IN, Direction.OUT)) {
          operate(
              depository,
              new Clearing.Allocate(hash, null, side, Simulation.mainAccount(depository)));
        }
        return;
      }
    }
  }

  /** Where the cash of an action may be stuck. */
  private List<String> ownWork() {
    List<String> work = new ArrayList<>();
    for (LedgerName ledger : cluster.topology().names()) {
      LedgerReader books = cluster.books(ledger);
      books
          .rebuild()
          .suspense()
          .after(null)
          .forEach(leg -> work.add(ledger + " " + leg.settlement()));
      books
          .rebuild()
          .lackingAmounts()
          .forEach(hash -> work.add(ledger + " lacks the amount of " + hash));
      books
          .openInstructions(SimulatedClients.ALL_OPEN, books.nowMillis())
          .finish()
          .rows()
          .forEach(row ->
              work.add(
                  ledger + " " + row.instruction().reference() + " " + row.instruction().status()));
    }
    return work;
  }

  private List<LedgerName> holders() {
    Topology topology = cluster.topology();
    return topology.names().stream()
        .filter(ledger -> topology.depth(ledger, Tree.SECURITIES) > 0)
        .toList();
  }

  /** An announcement that every ledger has lost, or that came too late, is simply not there. */
  private List<String> unfinished() {
    List<String> left = new ArrayList<>();
    for (ActionTerms terms : actions) {
      ActionView.Status end =
          regretted.contains(terms.id()) ? ActionView.Status.WITHDRAWN : ActionView.Status.PAID;
      boolean isKnown = holders().stream().anyMatch(ledger -> viewAt(ledger, terms) != null);
      for (LedgerName ledger : isKnown ? holders() : List.<LedgerName>of()) {
        ActionView view = viewAt(ledger, terms);
        if (view == null || view.status() != end) {
          left.add(
              view == null
                  ? ledger + " lacks " + terms.id()
                  : "%s has %s %s, waiting for %s, with %s unpaid"
                      .formatted(
                          ledger,
                          terms.id(),
                          view.status(),
                          view.waitsFor(),
                          view.unpaidChildren()));
        }
      }
    }
    return left;
  }

  private void review(LedgerName ledger, ActionTerms terms) {
    ActionView view = viewAt(ledger, terms);
    if (view == null
        || view.status() != ActionView.Status.DUE
        || (view.waitsFor() != ActionView.Wait.CONFIRMATION
            && view.waitsFor() != ActionView.Wait.CORRECTION)) {
      return;
    }
    LedgerReader books = cluster.books(ledger);
    boolean isLate = entitlements.wasHeardLate(ledger, terms);
    if (!isLate
        && books.loss().epoch() == 0
        && !cluster.layout().config(ledger).isFund()
        && !hasLostNeighbour(ledger)) {
      throw Promise.PROCEEDS.broken(ledger + " heard in time and lost nothing, but has " + view);
    }
    List<Map<AccountPath, Long>> replays = judge.positions(ledger, terms, trail.papers());
    Map<AccountPath, Long> replayed = replays.getFirst();
    Map<AccountPath, Long> chosen = choose(ledger, terms, replayed);
    if (!chosen.equals(replayed)) {
      judge.rule(ledger, terms.id(), chosen);
    }
    // Otherwise the books' own positions stand, and are judged by what they pay.
    if (isLate || judge.hasRuling(ledger, terms.id())) {
      simulation.faults().count(FaultKind.POSITIONS_CORRECTED);
      chosen.forEach((account, units) ->
          operate(
              ledger,
              new CorporateAction.Correct(terms.id(), account, new Amount(units), Revision.ANY)));
    } else if (replays.size() == 1
        && !ledger.equals(depository)
        && dice.percent(MISTYPED_PERCENT)) {
      mistype(ledger, terms.id(), replayed);
    }
    simulation.faults().count(FaultKind.PAYOUT_HELD);
    confirmed.add(Map.entry(ledger, terms.id()));
    operate(ledger, new CorporateAction.Confirm(terms.id(), Revision.ANY));
  }

  /** Positions that do not add up must not be paid by. The next review puts them right. */
  private void mistype(LedgerName ledger, ActionId id, Map<AccountPath, Long> right) {
    List<AccountPath> own = right.keySet().stream().filter(one -> !one.isOmnibus()).toList();
    if (!own.isEmpty()) {
      AccountPath account = dice.pick(own);
      Amount wrong = new Amount(requireNonNull(right.get(account)) + 1);
      judge.rule(ledger, id, right);
      operate(ledger, new CorporateAction.Correct(id, account, wrong, Revision.ANY));
    }
  }

  /** A parent that went back may have sent settlements again ahead of an announcement. */
  private boolean hasLostNeighbour(LedgerName ledger) {
    return cluster.layout().config(ledger).neighbours().stream()
        .anyMatch(neighbour -> cluster.books(neighbour).loss().epoch() != 0);
  }

  /**
   * A sale may have needed shares that a lost move or internal trade had brought. What that account
   * lacks is taken from the others, as is any change that the parent has made to this ledger's sum.
   */
  private Map<AccountPath, Long> choose(
      LedgerName ledger, ActionTerms terms, Map<AccountPath, Long> replayed) {
    Map<AccountPath, Long> chosen = new TreeMap<>(replayed);
    chosen.replaceAll((account, units) -> Math.max(units, leastOf(account, terms)));
    LedgerName parent = cluster.topology().member(ledger).parent(Tree.SECURITIES);
    long told =
        parent == null
            ? sumOf(replayed)
            : judge
                .positions(parent, terms, trail.papers())
                .getFirst()
                .getOrDefault(AccountPath.omnibusOf(ledger), 0L);
    ActionView view = requireNonNull(viewAt(ledger, terms));
    for (AccountPath account : List.copyOf(chosen.keySet()).reversed()) {
      if (!account.isOmnibus() || view.unpaidChildren().contains(account.child())) {
        long excess = sumOf(chosen) - told;
        chosen.compute(
            account,
            (_, units) -> Math.max(requireNonNull(units) - excess, leastOf(account, terms)));
      }
    }
    return chosen;
  }

  /** A fund's own funds keep their positions. */
  private long leastOf(AccountPath account, ActionTerms terms) {
    if (!account.isOmnibus() || !cluster.layout().config(account.child()).isFund()) {
      return 0;
    }
    return judge.positions(account.child(), terms, trail.papers()).getFirst().entrySet().stream()
        .filter(below -> below.getKey().isOmnibus())
        .mapToLong(below -> Math.max(below.getValue(), leastOf(below.getKey(), terms)))
        .sum();
  }

  private static long sumOf(Map<AccountPath, Long> positions) {
    return positions.values().stream().mapToLong(Long::longValue).sum();
  }

  List<ActionTerms> paid() {
    return actions.stream()
        .filter(terms -> !regretted.contains(terms.id()) && viewAt(depository, terms) != null)
        .toList();
  }

  void beforeLoss() {
    trail.papers().stream()
        .filter(paper -> paper.request().order() instanceof Order.Move && outcomes.isSettled(paper))
        .forEach(move -> moves.put(move, requireNonNull(outcomes.lookUp(move)).finishedMillis()));
  }

  /** The replay cannot show this, since it leaves a lost move out as the books do. */
  private void demandHeldWhereMovesWereLost(ActionTerms terms) {
    moves.forEach((move, millis) -> {
      if (move.request().order() instanceof Order.Move order
          && order.leg().asset().equals(terms.security())
          && millis < terms.recordMillis()
          && !outcomes.isSettled(move)
          && !confirmed.contains(Map.entry(move.ledger(), terms.id()))) {
        throw Promise.PROCEEDS.broken(
            "%s lost %s, and paid %s unaided".formatted(move.ledger(), order, terms));
      }
    });
  }

  void judge() {
    List<ActionTerms> paid = paid();
    paid.forEach(this::demandHeldWhereMovesWereLost);
    paid.forEach(_ -> simulation.faults().count(FaultKind.DIVIDEND));
    judge.judge(paid, trail.papers(), named, FUNDING);
  }
}
