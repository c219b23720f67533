package org.tidewater.simulator.seed;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.cheat.BadPostman;
import org.tidewater.simulator.cheat.RandomCheating;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.oracle.ClockNews;
import org.tidewater.simulator.oracle.Oracle;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Draw;
import org.tidewater.simulator.world.Scheduler;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Trace;
import org.tidewater.simulator.world.Violation;

/** One seed's run: build, fund, trade under faults, heal, trade once more, and judge. */
public final class SeedRun {
  /** The longest that news of a healing may take to reach every ledger. */
  private static final int NEWS_MILLIS = 3_000;

  /** The rest are as ledgers whose keepers have never run. */
  private static final int KEPT_PERCENT = 60;

  private static final int RELAPSE_PERCENT = 4;

  private final Aim aim;
  private final Dice dice;
  private final boolean minorityOnly;
  private final Simulation simulation;
  private final List<RandomCheating> cheatings;
  private final Optional<BadPostman> badPostman;
  private volatile Scheduler timeline;

  public SeedRun(long seed) {
    this(seed, Aim.NONE);
  }

  public SeedRun(long seed, Aim aim) {
    this.aim = aim;
    dice = new Dice(seed, aim.draws()).fork("plan");
    minorityOnly = dice.percent(Draw.MINORITY_ONLY, 30);
    Layout layout = RandomNetworks.draw(dice.fork("shape"));
    if (!minorityOnly && dice.percent(Draw.TIGHT_LIMITS, 15)) {
      layout = layout.with(RandomNetworks.tightLimits(dice));
    }
    layout = layout.with(RandomNetworks.withSmallHistory(layout.limits(), dice.fork("history")));
    layout = RandomNetworks.withLatecomers(layout, dice.fork("latecomers"));
    List<LedgerName> cheaters = drawCheaters(layout);
    Dice mail = dice.fork("mail");
    Optional<LedgerName> postman =
        Optional.of(mail.pick(layout.topology().names(LedgerKind.CUSTODIAN)))
            .filter(_ -> minorityOnly && cheaters.isEmpty() && mail.percent(Draw.POSTMAN, 40));
    for (LedgerName cheater : postman.map(List::of).orElse(cheaters)) {
      int size = layout.members(cheater).size();
      layout = layout.placing(cheater.value(), Layout.hostsCalled(cheater.value(), size));
    }
    Dice keepers = dice.fork("keepers");
    layout =
        keepers.percent(Draw.KEEPERS, KEPT_PERCENT) ? layout.kept(keepers.percent(30)) : layout;
    simulation = new Simulation(layout, seed);
    timeline = simulation.world().timeline();
    badPostman = postman.map(custodian -> new BadPostman(simulation, custodian, mail));
    cheatings =
        cheaters.stream()
            .map(
                cheater -> new RandomCheating(simulation, cheater, dice.fork("swindle " + cheater)))
            .toList();
  }

  /** For adding watchers before the run, and for looking at it afterwards. */
  public Simulation simulation() {
    return simulation;
  }

  /** Of the network that is running now, or that ran last. Any thread may ask. */
  Scheduler timeline() {
    return timeline;
  }

  /** Throws a {@link Violation} if a promise is broken. */
  public RunCounts run() {
    Stage only = aim.stage();
    RunCounts counts = only != null && only.hasOwnNetwork() ? tally(List.of()) : runMainNetwork();
    Dice losses = dice.fork("lost books");
    if (aim.plays(Stage.LOST_BOOKS, losses.percent(40))) {
      LostBooks lost = new LostBooks(losses);
      counts = counts.plus(runApart(lost.simulation(), "lost books", lost::run));
    }
    Dice dates = dice.fork("dated trades");
    if (aim.plays(Stage.DATED_TRADES, dates.percent(30))) {
      DatedTrades dated = new DatedTrades(dates);
      counts = counts.plus(runApart(dated.simulation(), "dated trades", dated::run));
    }
    Dice names = dice.fork("handed-over names");
    if (aim.plays(Stage.HANDED_OVER_NAMES, names.percent(30))) {
      HandedOverNames handed = new HandedOverNames(names);
      counts = counts.plus(runApart(handed.simulation(), "handed-over names", handed::run));
    }
    Dice slowness = dice.fork("slow parts");
    if (aim.plays(Stage.SLOW_PARTS, slowness.percent(20))) {
      SlowParts slow = new SlowParts(slowness);
      counts = counts.plus(runApart(slow.simulation(), "slow parts", slow::run));
    }
    Dice pools = dice.fork("back office");
    if (aim.plays(Stage.BACK_OFFICE, pools.percent(20))) {
      BackOffice office = new BackOffice(pools);
      counts = counts.plus(runApart(office.simulation(), "back office", office::run));
    }
    Dice shortages = dice.fork("parts");
    if (aim.plays(Stage.PARTS, shortages.percent(20))) {
      ShortTrades parts = new ShortTrades(shortages);
      counts = counts.plus(runApart(parts.simulation(), "parts", parts::runUnderFaults));
    }
    Dice lostParts = dice.fork("lost parts");
    if (aim.plays(Stage.LOST_PARTS, lostParts.percent(20))) {
      ShortTrades parts = new ShortTrades(lostParts);
      counts = counts.plus(runApart(parts.simulation(), "lost parts", parts::runThroughALoss));
    }
    Dice holders = dice.fork("dividends");
    if (aim.plays(Stage.DIVIDENDS, holders.percent(15))) {
      Dividends paid = new Dividends(holders);
      counts = counts.plus(runApart(paid.simulation(), "dividends", paid::run));
    }
    Dice unlucky = dice.fork("lost dividends");
    if (aim.plays(Stage.LOST_DIVIDENDS, unlucky.percent(15))) {
      LostBooks lost = LostBooks.acrossDividends(unlucky);
      counts = counts.plus(runApart(lost.simulation(), "lost dividends", lost::run));
    }
    Dice features = dice.fork("together");
    if (aim.plays(Stage.TOGETHER, false)) {
      Together all = new Together(features);
      counts = counts.plus(runApart(all.simulation(), "all features", all::run));
    }
    Dice lateness = dice.fork("late copies");
    return aim.plays(Stage.LATE_COPIES, lateness.percent(40))
        ? counts.plus(sendLateCopies(lateness))
        : counts;
  }

  private RunCounts runMainNetwork() {
    describe();
    simulation.boot();
    admitLatecomers();
    FundedAccounts holders =
        new FundedAccounts(simulation.cluster().topology(), dice.fork("holders"));
    holders.fund(simulation);
    NamedTraffic byName = new NamedTraffic(simulation, holders, dice.fork("by name"));
    byName.exchangeCards();
    ClientTraffic traffic = new ClientTraffic(simulation, holders, dice.fork("traffic"));
    if (minorityOnly) {
      simulation.oracle().demandDeadlines();
    }
    List<Deal> deals =
        aim.plays(Stage.TRAFFIC, true) ? tradeUnderFaults(traffic, byName) : List.of();

    Dice deafness = dice.fork("deaf leader");
    if (aim.plays(Stage.DEAF_LEADER, !minorityOnly && deafness.percent(30))) {
      DeafLeader.stage(simulation, traffic, deafness);
    }
    Dice staleness = dice.fork("stale heartbeats");
    if (aim.plays(Stage.STALE_HEARTBEATS, !minorityOnly && staleness.percent(20))) {
      StaleHeartbeats.stage(simulation, staleness);
    }
    if (aim.plays(Stage.BRIEF_OUTAGE, minorityOnly)) {
      BriefOutage.stage(simulation, traffic, dice.fork("brief outage"));
    }
    Dice releases = dice.fork("releases");
    if (aim.plays(Stage.RELEASES, !minorityOnly && cheatings.isEmpty() && releases.percent(40))) {
      new Rolls(simulation, releases).stage(traffic, !simulation.cluster().keepers().isEmpty());
      simulation.oracle().demandSettled(tradeAgain(traffic));
    }
    simulation.finish();
    return tally(deals);
  }

  /** Returns the deals that met the faults. */
  private List<Deal> tradeUnderFaults(ClientTraffic traffic, NamedTraffic byName) {
    int fundingDeals = simulation.history().deals().size();
    traffic.schedule();
    byName.schedule();
    badPostman.ifPresent(postman -> postman.tamperFor(ClientTraffic.BUSY_MILLIS + 5_000));
    new RandomReads(simulation, dice.fork("readers")).schedule();
    cheatings.forEach(cheating -> cheating.cheatFor(ClientTraffic.BUSY_MILLIS + 5_000));
    Operators operators = new Operators(simulation, dice.fork("operators"));
    operators.schedule(!minorityOnly);
    ClockNews news = ClockNews.follow(simulation.cluster(), simulation.faults());
    simulation.runFor(unleashFaults(traffic));
    simulation.faults().healAll();
    simulation.oracle().awaitRecovery(NEWS_MILLIS);
    operators.awaitReopening();
    simulation.heal();
    if (minorityOnly) {
      traffic.demandSureDealsSettled();
      byName.demandSureDealsSettled();
    }
    List<Deal> deals = simulation.history().deals().stream().skip(fundingDeals).toList();

    tradeWhileClocksAreNews(traffic, news);
    if (dice.percent(Draw.BLACKOUT, 20)) {
      simulation.cluster().machines().forEach(SimulatedMachine::cutPower);
      simulation.faults().healAll();
      simulation.oracle().awaitRecovery(0);
      simulation.heal();
    }
    simulation.oracle().demandSettled(tradeAgain(traffic));
    return deals;
  }

  private RunCounts sendLateCopies(Dice lots) {
    LateCopies late = new LateCopies(lots);
    return runApart(late.simulation(), "late copies", late::run);
  }

  private RunCounts runApart(Simulation other, String purpose, Runnable script) {
    timeline = other.world().timeline();
    Trace trace = other.world().trace();
    trace.continueFrom(simulation.world().trace());
    trace.note(() -> "another network, for " + purpose);
    script.run();
    return new RunCounts(
        0, 0, 0, 0, 0, 0, 0, Oracle.Comparisons.NONE, trace.digest(), other.faults().counts());
  }

  /** From here on, their parents know them only from logs, snapshots and copies. */
  private void admitLatecomers() {
    for (LedgerName child : simulation.cluster().layout().latecomers()) {
      simulation.runUntil(child + " is admitted", simulation.admit(child));
    }
  }

  /** One or two that are not neighbours, and that leave some institution with honest ancestors. */
  private List<LedgerName> drawCheaters(Layout layout) {
    Topology topology = layout.topology();
    LedgerName spared = dice.pick(topology.names(LedgerKind.INSTITUTION));
    List<LedgerName> able = dice.shuffled(topology.names());
    for (Tree tree : Tree.values()) {
      able.removeAll(topology.route(spared, tree));
    }
    able.removeAll(layout.config(able.getFirst()).neighbours());
    return able.subList(
        0, dice.percent(Draw.CHEATERS, 30) ? Math.min(able.size(), dice.between(1, 2)) : 0);
  }

  /** Returns how long they last. */
  private int unleashFaults(ClientTraffic traffic) {
    FaultSchedule faultSchedule = new FaultSchedule(simulation, dice.fork("nemesis"));
    faultSchedule.stepClocks(dice.fork("clock steps"), ClientTraffic.BUSY_MILLIS);
    if (!simulation.cluster().keepers().isEmpty()) {
      // A cheater overhears messages as they are committed, though a disaster may yet undo them.
      boolean destroys = !minorityOnly && cheatings.isEmpty();
      faultSchedule.strikeKeepers(dice.fork("disasters"), ClientTraffic.BUSY_MILLIS, destroys);
    }
    if (minorityOnly) {
      return faultSchedule.strikeMinorities(ClientTraffic.LAST_DEADLINE_MILLIS);
    }
    Optional<LedgerName> besieged =
        Optional.of(dice.pick(simulation.cluster().topology().names()))
            .filter(_ -> dice.percent(Draw.SIEGE, 50));
    besieged.ifPresent(traffic::keepBusy);
    Dice lots = dice.fork("relapses");
    for (LedgerName ledger : simulation.cluster().topology().names()) {
      if (lots.percent(Draw.RELAPSES, RELAPSE_PERCENT)) {
        traffic.keepBusy(ledger);
        faultSchedule.causeRelapses(ledger, ClientTraffic.BUSY_MILLIS);
      }
    }
    return faultSchedule.strikeAnything(
        ClientTraffic.BUSY_MILLIS, ClientTraffic.LAST_DEADLINE_MILLIS, besieged);
  }

  /** A ledger that has yet to hear that clocks are mended may still find a deadline too near. */
  private void tradeWhileClocksAreNews(ClientTraffic traffic, ClockNews news) {
    Set<LedgerName> unaware = news.unaware();
    if (!unaware.isEmpty()) {
      Deal deal = tradeAgain(traffic);
      if (!news.wasTooNear(deal, unaware)) {
        simulation.oracle().demandSettled(deal);
      }
      news.awaitEverywhere();
    }
  }

  private Deal tradeAgain(ClientTraffic traffic) {
    List<LedgerName> parties =
        dice.shuffled(simulation.cluster().topology().names(LedgerKind.INSTITUTION));
    Deal deal = traffic.tradeNow(parties.getFirst(), parties.getLast());
    simulation.runFor(1);
    simulation.heal();
    return deal;
  }

  private RunCounts tally(List<Deal> deals) {
    long settlements = deals.stream().filter(Deal::isSettled).count();
    long refunds =
        deals.stream()
            .filter(deal -> deal.maker().outcome().isPresent() && !deal.maker().isSettled())
            .count();
    long refundedAttempts =
        simulation.oracle().transcript().all().stream()
            .flatMap(s ->
                s.message() instanceof Message.Refunded m ? Stream.of(m.attempt()) : Stream.empty())
            .distinct()
            .count();
    long reads = simulation.history().readings().stream().filter(r -> r.page().isPresent()).count();
    return new RunCounts(
        1,
        minorityOnly ? 1 : 0,
        settlements,
        deals.stream().filter(deal -> deal.isSettled() && deal.maker().isByName()).count(),
        refunds,
        refundedAttempts,
        reads,
        simulation.oracle().comparisons(),
        simulation.world().trace().digest(),
        simulation.faults().counts());
  }

  private void describe() {
    Trace trace = simulation.world().trace();
    Layout layout = simulation.cluster().layout();
    trace.note(() -> minorityOnly ? "only minorities fail" : "anything may fail");
    trace.note(() -> layout.tuning() + " " + layout.limits());
    trace.note(() -> "latecomers: " + layout.latecomers());
    trace.note(() -> "keepers: " + simulation.cluster().keepers());
    trace.note(() -> "cheaters: " + simulation.oracle().trust().cheaters());
    for (Member member : layout.topology().members()) {
      trace.note(() -> member + " on " + layout.members(member.name()));
    }
  }
}
