package org.tidewater.simulator.seed;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Rules;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.config.Arrival;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.oracle.DividendJudge;
import org.tidewater.simulator.oracle.LostReadsJudge;
import org.tidewater.simulator.oracle.MarketClaimJudge;
import org.tidewater.simulator.oracle.RebuildJudge;
import org.tidewater.simulator.oracle.RebuildJudge.Paper;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Draw;

/**
 * The features that other stages keep apart, in one network: parts, pools, reallocations, a cut-off
 * and four eyes, across dividends. Ledgers upgrade, lose their books, do both, or meet other
 * faults.
 */
public final class Together {
  private static final int AFTER_PAYMENT_MILLIS = 4_000;
  private static final int OUTCOMES_MILLIS = 90_000;
  private static final int READ_EVERY_MILLIS = 1_000;

  /** Today's code, which speaks only as the last release did. */
  private static final Rules EARLIER =
      new Rules(
          Rules.UNSTAMPED.stamp(), new Dialect(1, Dialect.OF_THIS_RELEASE.highest() - 1, 1, 1));

  private final Dice dice;
  private final boolean losesBooks;
  private final boolean upgrades;
  private final Simulation simulation;
  private final Cluster cluster;
  private final PaperTrail trail;
  private final LostReadsJudge reads;
  private final RebuildJudge judge;
  private final RandomDeals deals;
  private final SecondPeople secondPeople;
  private final MixedTrades trades;
  private final Registrars registrars;
  private final NightShift operators;
  private final Claims claims;
  private final OldRequests oldRequests;
  private long startMillis;
  private boolean isOver;

  public Together(Dice dice) {
    this.dice = dice;
    losesBooks = dice.percent(Draw.LOSS, 60);
    upgrades = dice.percent(Draw.UPGRADE, 35);
    Layout layout = RandomNetworks.drawWithPayingLedger(dice.fork("shape")).bookmarked();
    simulation =
        new Simulation(
            dice.percent(Draw.KEEPERS, 50) ? layout.kept(false) : layout, dice.nextLong());
    simulation.clients().stopFollowing();
    if (losesBooks) {
      simulation.oracle().transcript().stop();
    }
    cluster = simulation.cluster();
    reads = new LostReadsJudge(cluster, dice.fork("reads"));
    judge = new RebuildJudge(cluster, reads);
    trail = new PaperTrail(simulation, dice.fork("papers"));
    deals = new RandomDeals(simulation, trail, dice.fork("clients"));
    secondPeople = new SecondPeople(simulation, trail, dice.fork("second people"));
    trades = new MixedTrades(simulation, trail, deals, secondPeople, dice.fork("trades"));
    registrars = new Registrars(simulation, trail, judge, dice.fork("registrars"));
    operators = new NightShift(simulation, trail, false);
    oldRequests = new OldRequests(simulation, trail, dice.fork("old requests"));
    claims = new Claims(simulation, trail, judge, dice.fork("claims"));
  }

  public Simulation simulation() {
    return simulation;
  }

  public void run() {
    int busyMillis = open();
    if (losesBooks) {
      boolean upgradesFirst = upgrades && dice.percent(60);
      loseBooks(dice.between(busyMillis / 3, busyMillis), upgradesFirst);
      if (upgrades && !upgradesFirst) {
        upgrade();
      }
      followTheRunbook();
    } else if (upgrades) {
      runTo(dice.nextInt(busyMillis));
      upgrade();
      runTo(busyMillis);
    } else {
      meetFaults(busyMillis);
    }
    seeOut();
    judgeTheEnd();
  }

  /** Returns for how long desks are busy. */
  private int open() {
    if (upgrades && dice.percent(70)) {
      cluster.machines().forEach(machine -> machine.putUnder(EARLIER, Arrival.NONE));
    }
    simulation.boot();
    deals.fund();
    deals.exchangeCards();
    registrars.fund(deals);
    trades.open();
    secondPeople.start();
    deals.drawControls(dice.fork("controls"));
    startMillis = nowMillis();
    int today = trades.day();
    int busyMillis =
        (int) registrars.schedule(() -> dice.percent(40) ? today : 0) + AFTER_PAYMENT_MILLIS;
    Bulletin calendar = DatedTrades.endingDay(today, startMillis, dice.between(9, 25));
    trail.operate(
        cluster.topology().root(Tree.SECURITIES), new Command.Publish(calendar, Revision.ANY));
    trades.schedule(busyMillis);
    for (int left = dice.between(20, 80); left > 0; left--) {
      trail.after(dice.nextInt(busyMillis), deals::dealOnce);
    }
    oldRequests.sendLateCopies();
    return busyMillis;
  }

  private void meetFaults(int busyMillis) {
    FaultSchedule faults = new FaultSchedule(simulation, dice.fork("nemesis"));
    if (!cluster.keepers().isEmpty()) {
      faults.strikeKeepers(dice.fork("disasters"), busyMillis, true);
    }
    simulation.runFor(faults.strikeAnything(busyMillis, busyMillis + 3_000, Optional.empty()));
    simulation.faults().healAll();
  }

  /** A backup is from any time before, which may be before its ledger's upgrade. */
  private void loseBooks(int lossMillis, boolean upgradesFirst) {
    int percent = dice.pick(List.of(0, 15, 40));
    Set<LedgerName> victims = new LinkedHashSet<>(List.of(dice.pick(trades.parties())));
    cluster.topology().names().stream().filter(_ -> dice.percent(percent)).forEach(victims::add);
    Map<LedgerName, Supplier<Fault>> blows = new LinkedHashMap<>();
    Map<Integer, List<Runnable>> steps = new TreeMap<>();
    for (LedgerName victim : victims) {
      if (cluster.keepers().isEmpty() || dice.percent(60)) {
        steps
            .computeIfAbsent(dice.nextInt(lossMillis), _ -> new ArrayList<>())
            .add(() -> blows.put(victim, backUp(victim)));
      }
    }
    if (upgradesFirst) {
      steps.computeIfAbsent(dice.nextInt(lossMillis), _ -> new ArrayList<>()).add(this::upgrade);
    }
    steps.forEach((millis, its) -> {
      runTo(millis);
      its.forEach(Runnable::run);
    });
    runTo(lossMillis);
    trades.stopReallocating();
    victims.forEach(victim -> blows.computeIfAbsent(victim, this::cutOffKeeper));
    simulation.runFor(dice.anyScale(1, 1_000));
    for (int left = dice.pick(List.of(0, 0, 1, 3)); left > 0; left--) {
      cutALinkOf(dice.pick(List.copyOf(victims)));
      simulation.runFor(dice.anyScale(5, 200));
    }
    strike(blows);
  }

  private void upgrade() {
    new Rolls(simulation, dice.fork("releases")).pass();
  }

  private Supplier<Fault> backUp(LedgerName victim) {
    byte[] backup = simulation.backUp(victim);
    return () -> simulation.faults().ofKeepers().restore(victim, backup);
  }

  private Supplier<Fault> cutOffKeeper(LedgerName victim) {
    Fault cut = simulation.faults().ofKeepers().cut(victim, true, true);
    return () -> {
      cut.heal();
      return simulation.faults().ofKeepers().wipe(victim);
    };
  }

  /** So that one neighbour sees outcomes that another does not. */
  private void cutALinkOf(LedgerName victim) {
    LedgerName other = dice.pick(List.copyOf(cluster.layout().config(victim).neighbours()));
    List<LedgerName> ends = dice.shuffled(List.of(victim, other));
    var _ =
        simulation
            .faults()
            .cutOneWay(cluster.group(ends.getFirst()), cluster.group(ends.getLast()));
  }

  private void strike(Map<LedgerName, Supplier<Fault>> blows) {
    judge.beforeLossOf(blows.keySet(), trail.papers());
    claims.beforeLossOf(blows.keySet());
    registrars.beforeLoss();
    blows.forEach((victim, blow) -> {
      oldRequests.struck(victim);
      simulation.after(dice.anyScale(1, 3_000), blow.get()::heal);
      simulation.oracle().forgetWhatNeverLeft(victim);
    });
    keepReading();
    operators.expect(Alarm.PAYOUT_HELD);
    operators.alsoDoes(new PartRulings(cluster, trail, trades.all())::stateLostLegs);
    operators.workFor(3_000);
    simulation.faults().healAll();
    operators.finish();
    judge.afterRebuilds();
  }

  private void followTheRunbook() {
    operators.attendTo(() -> trail.isAnswered() && cluster.isWhole());
    for (LedgerName ledger : cluster.topology().names()) {
      long epoch = cluster.books(ledger).loss().epoch();
      if (oldRequests.cameBack(ledger, epoch)) {
        trail.takeNewProfile(ledger, epoch);
        claims.claimAt(ledger);
      }
    }
    operators.attendTo(trail::isAnswered);
    operators.finish();
    claims.moveAnew();
    operators.clearAlarms();
    judge.judgeOldWork();
    operators.demandEmptySuspense(
        entry -> entry.owner() != null || DividendJudge.concerns(entry.settlement().leg().asset()));
    trades.cancelWhatIsLeft();
    awaitOutcomes();
    judge.forEachOverdraft(trail.papers(), deals::topUp);
  }

  private void seeOut() {
    oldRequests.sendAllAgain();
    oldRequests.stop();
    simulation.runUntil("all is instructed", trail::isAnswered);
    if (!losesBooks) {
      trades.awaitTheFunded();
      trades.cancelWhatIsLeft();
    }
    awaitOutcomes();
    isOver = true;
    registrars.seeOut();
    secondPeople.stop();
    operators.demandEmptySuspense(_ -> false);
    operators.demandNothingHeld();
    simulation.oracle().awaitRecovery(0);
    simulation.heal();
  }

  private void awaitOutcomes() {
    simulation.runUntil("all is instructed", trail::isAnswered);
    // Whatever is still open then is named by the judge of leftovers.
    var _ =
        cluster.pollUntil(
            () -> cluster.isWhole() && trail.papers().stream().allMatch(judge::hasEnded),
            OUTCOMES_MILLIS);
  }

  private void judgeTheEnd() {
    for (Paper paper : trail.papers()) {
      Status told = trail.told(paper);
      if (told != null) {
        judge.judgeAnswer(paper, told);
      }
    }
    trades.judge();
    judge.judge(trail.papers());
    registrars.judge();
    MarketClaimJudge marketClaims = new MarketClaimJudge(cluster, judge);
    registrars.paid().forEach(action -> marketClaims.judge(action, trail.papers()));
    simulation.oracle().compareReplicas();
    simulation.oracle().audit();
  }

  private void keepReading() {
    if (!isOver) {
      reads.read(10);
      simulation.after(READ_EVERY_MILLIS, this::keepReading);
    }
  }

  private void runTo(int millis) {
    simulation.runFor(Math.max(0, startMillis + millis - nowMillis()));
  }

  private long nowMillis() {
    return simulation.world().timeline().wallMillis();
  }
}
