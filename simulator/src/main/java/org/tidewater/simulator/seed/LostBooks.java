package org.tidewater.simulator.seed;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.JournalLines;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.fault.KeeperFaults;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.oracle.DividendJudge;
import org.tidewater.simulator.oracle.LostReadsJudge;
import org.tidewater.simulator.oracle.RebuildJudge;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Draw;
import org.tidewater.simulator.world.Drive;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Ledgers of any role, alone or with their neighbours, lose work that others have seen, and are
 * rebuilt. It has a network of its own, because the other judges allow no loss at all.
 */
public final class LostBooks {
  private static final int BUSY_MILLIS = 1_500;
  private static final int READ_EVERY_MILLIS = 400;
  private static final int HELD_TRADES = 6;
  private static final int OUTCOMES_MILLIS = 60_000;

  /** What a ledger has left. */
  private enum Remains {
    BACKUP,
    OLD_DISKS,
    LATE_KEEPER,
    /** Only for the cash root, which even then comes back on its operator's word alone. */
    WHOLE_KEEPER
  }

  private final Dice dice;
  private final Dice again;
  private final Simulation simulation;
  private final Cluster cluster;
  private final PaperTrail trail;
  private final RandomDeals deals;
  private final HeldTrades heldTrades;
  private final OldRequests oldRequests;
  private final Claims claims;
  private final NightShift operators;
  private final RebuildJudge judge;
  private final LostReadsJudge reads;

  /** Null unless the loss falls among dividends. */
  private final @Nullable Registrars registrars;

  /** Those that earlier losses were restored from. */
  private final Map<LedgerName, byte[]> backups = new LinkedHashMap<>();

  /** What each victim of the latest blow has left. */
  private final Map<LedgerName, Remains> struck = new HashMap<>();

  /** Those whose old disks lack nothing that a desk or, below the roots, a parent has heard. */
  private final Map<LedgerName, BooleanSupplier> toldNothing = new HashMap<>();

  private boolean isOver;

  public LostBooks(Dice dice) {
    this(dice, false);
  }

  /** One loss, back to backups from anywhere between an announcement and the last payout. */
  static LostBooks acrossDividends(Dice dice) {
    return new LostBooks(dice, true);
  }

  private LostBooks(Dice dice, boolean paysDividends) {
    this.dice = dice;
    again = dice.fork("again");
    Dice shape = dice.fork("shape");
    Layout layout =
        (paysDividends
                ? RandomNetworks.drawWithPayingLedger(shape)
                : RandomNetworks.drawUnpacked(shape))
            .bookmarked();
    simulation = new Simulation(dice.nextBoolean() ? layout.kept(false) : layout, dice.nextLong());
    simulation.clients().stopFollowing();
    simulation.oracle().transcript().stop();
    cluster = simulation.cluster();
    reads = new LostReadsJudge(cluster, dice.fork("reads"));
    judge = new RebuildJudge(cluster, reads);
    trail = new PaperTrail(simulation, dice.fork("papers"));
    deals = new RandomDeals(simulation, trail, dice.fork("clients"));
    heldTrades = new HeldTrades(simulation, trail, deals, judge, dice.fork("held trades"));
    oldRequests = new OldRequests(simulation, trail, dice.fork("old requests"));
    claims = new Claims(simulation, trail, judge, dice.fork("claims"));
    operators = new NightShift(simulation, trail, dice.fork("operators").percent(30));
    registrars =
        paysDividends ? new Registrars(simulation, trail, judge, dice.fork("registrars")) : null;
  }

  public Simulation simulation() {
    return simulation;
  }

  public void run() {
    simulation.boot();
    deals.fund();
    if (registrars != null) {
      registrars.fund(deals);
      operators.expect(Alarm.PAYOUT_HELD);
    }
    deals.drawControls(dice.fork("controls"));
    keepReading();
    oldRequests.sendLateCopies();
    if (registrars != null) {
      leadUpToTheLoss(registrars.schedule(), dice.fork("lead-up"));
    }
    for (int rounds =
            registrars == null && (dice.percent(25) || again.percent(Draw.SECOND_LOSS, 15)) ? 2 : 1;
        rounds > 0;
        rounds--) {
      for (int left = dice.between(30, 150); left > 0; left--) {
        simulation.after(dice.nextInt(BUSY_MILLIS), deals::dealOnce);
      }
      for (int left = HELD_TRADES; left > 0; left--) {
        simulation.after(again.nextInt(BUSY_MILLIS / 2), heldTrades::agreeOnOne);
      }
      strike(drawVictims());
      operators.finish();
      judge.afterRebuilds();
      reads.read(100);
      simulation.runFor(READ_EVERY_MILLIS);
      simulation.oracle().audit();
      followTheRunbook();
    }
    // A ledger places its own proceeds, which may have to wait for a payout above.
    operators.demandEmptySuspense(
        entry -> entry.owner() != null || DividendJudge.concerns(entry.settlement().leg().asset()));
    makeGoodLostCredits();
    heldTrades.seeOut();
    oldRequests.sendAllAgain();
    oldRequests.stop();
    isOver = true;
    awaitOutcomes(_ -> false);
    if (registrars != null) {
      registrars.seeOut();
    }
    operators.demandEmptySuspense(_ -> false);
    operators.demandNothingHeld();
    simulation.heal();
    judgeTheEnd();
  }

  /** Most ledgers are backed up at some moment on the way to the loss, which is often late. */
  private void leadUpToTheLoss(long paymentMillis, Dice lots) {
    int spanMillis =
        (int)
            (lots.percent(70)
                ? paymentMillis + lots.between(-3_000, 4_000)
                : lots.nextLong(1, paymentMillis));
    long startMillis = simulation.world().timeline().wallMillis();
    for (int left = lots.between(20, 80); left > 0; left--) {
      simulation.after(lots.nextInt(spanMillis), deals::dealOnce);
    }
    Map<Long, LedgerName> moments = new TreeMap<>();
    cluster.topology().names().stream()
        .filter(_ -> lots.percent(70))
        .forEach(ledger ->
            moments.put(
                lots.nextBoolean() ? lots.nextLong(spanMillis) : lots.nextLong(1 + spanMillis / 8),
                ledger));
    moments.forEach((millis, ledger) -> {
      simulation.runFor(
          Math.max(0, startMillis + millis - simulation.world().timeline().wallMillis()));
      backups.put(ledger, simulation.backUp(ledger));
    });
    simulation.runFor(
        Math.max(0, startMillis + spanMillis - simulation.world().timeline().wallMillis()));
  }

  private void followTheRunbook() {
    simulation.runUntil("all that was in flight is answered", trail::isAnswered);
    simulation.runUntil("every group is whole", cluster::isWhole);
    List<LedgerName> lost = cluster.topology().names().stream().filter(this::hasANewEpoch).toList();
    oldRequests.sendAllAgain();
    // Old requests may still be arriving while desks claim.
    if (again.nextBoolean()) {
      simulation.runUntil("all is sent again", trail::isAnswered);
      operators.clearAlarms();
    }
    for (LedgerName ledger : lost) {
      trail.takeNewProfile(ledger, cluster.books(ledger).loss().epoch());
      heldTrades.lossAt(ledger);
      claims.claimAt(ledger);
    }
    for (int left = again.nextInt(20); left > 0; left--) {
      simulation.after(again.nextInt(BUSY_MILLIS / 3), deals::dealOnce);
    }
    simulation.runFor(BUSY_MILLIS / 3);
    operators.attendTo(trail::isAnswered);
    claims.moveAnew();
    operators.clearAlarms();
    judge.judgeOldWork();
    for (int looks = again.nextInt(5); looks > 0; looks--) {
      var _ = heldTrades.carryOn();
    }
  }

  private boolean hasANewEpoch(LedgerName ledger) {
    Remains remains = struck.get(ledger);
    // One may have come back whole, and served until its parent was rebuilt.
    if ((remains != Remains.BACKUP && wasMendedByLostBooks(ledger))
        || (toldNothing.containsKey(ledger)
            && oldRequests.hasJudgedSinceTheBlow(ledger)
            && !lackedASettlement(ledger))) {
      oldRequests.forgetTheBlowAt(ledger);
      claims.forgetTheBlowAt(ledger);
    }
    boolean isNew = oldRequests.cameBack(ledger, cluster.books(ledger).loss().epoch());
    if (isNew ? remains == null && !wasMendedByLostBooks(ledger) : remains == Remains.BACKUP) {
      throw Promise.AT_MOST_ONCE.broken(
          ledger
              + (isNew ? " lost nothing, but has a new epoch" : " is restored, in its old epoch"));
    }
    return isNew;
  }

  /** Only such books must not serve. Others hear what sound ones would beside a child that lies. */
  private boolean lackedASettlement(LedgerName ledger) {
    Postings journal = cluster.books(ledger).postings();
    JournalLines lines = new JournalLines(journal.tape(), journal.checkpoints().getFirst());
    long lostFromMillis = cluster.books(ledger).loss().fromMillis();
    while (lines.hasNext()) {
      if (lines.next() instanceof JournalLine.Posting one
          && one.timeMillis() > lostFromMillis
          && one.cause().receipt() != null
          && one.cause().receipt().rebuilt()) {
        return true;
      }
    }
    return false;
  }

  /** One that has just come back on its parent's word is rebuilt again if that parent is lost. */
  private boolean wasMendedByLostBooks(LedgerName ledger) {
    return trail.epochOf(ledger) != 0
        && neighboursOf(ledger).stream()
            .filter(cluster.layout().config(ledger)::trusts)
            .anyMatch(parent -> cluster.books(parent).loss().epoch() != trail.epochOf(parent));
  }

  private void judgeTheEnd() {
    for (RebuildJudge.Paper paper : trail.papers()) {
      Status told = trail.told(paper);
      if (told != null) {
        judge.judgeAnswer(paper, told);
      }
    }
    heldTrades.demandEachSettledOnce();
    judge.judge(trail.papers());
    if (registrars != null) {
      registrars.judge();
    }
    simulation.oracle().judge(List.of());
  }

  private void keepReading() {
    if (!isOver) {
      reads.read(10);
      simulation.after(READ_EVERY_MILLIS, this::keepReading);
    }
  }

  /** Nothing is paid in but what the outcomes prove to be overdrawn. */
  private void makeGoodLostCredits() {
    awaitOutcomes(heldTrades::isOne);
    judge.forEachOverdraft(trail.papers(), deals::topUp);
    awaitOutcomes(heldTrades::isOne);
  }

  private void awaitOutcomes(Predicate<RebuildJudge.Paper> mayStayOpen) {
    simulation.runUntil("all is instructed", trail::isAnswered);
    List<RebuildJudge.Paper> open = new ArrayList<>(trail.papers());
    open.removeIf(mayStayOpen);
    // Whatever is still open then is named by the judge of leftovers.
    var _ =
        cluster.pollUntil(
            () -> {
              if (cluster.isWhole()) {
                open.removeIf(judge::hasEnded);
              }
              return cluster.isWhole() && open.isEmpty();
            },
            OUTCOMES_MILLIS);
  }

  /** Any set, but most often a few neighbours. They are in the order of their backups. */
  private Set<LedgerName> drawVictims() {
    Set<LedgerName> victims = drawFreshVictims();
    if (!backups.isEmpty() && again.percent(70)) {
      victims.add(again.pick(List.copyOf(backups.keySet())));
    } else if (!cluster.keepers().isEmpty() && again.percent(15)) {
      return Set.of(cluster.topology().root(Tree.CASH));
    }
    return victims;
  }

  private Set<LedgerName> drawFreshVictims() {
    if (dice.percent(Draw.WIDE_LOSS, 25)) {
      List<LedgerName> all = dice.shuffled(cluster.topology().names());
      return new LinkedHashSet<>(all.subList(0, dice.between(1, all.size())));
    }
    LedgerName first =
        dice.unless(
            Draw.CASH_ROOT_LOST,
            cluster.topology().root(Tree.CASH),
            dice.pick(cluster.topology().names()));
    List<LedgerName> victims = new ArrayList<>(List.of(first));
    while (dice.percent(45)) {
      victims.add(
          dice.pick(
              dice.percent(70) ? neighboursOf(dice.pick(victims)) : cluster.topology().names()));
    }
    return new LinkedHashSet<>(dice.shuffled(victims));
  }

  private List<LedgerName> neighboursOf(LedgerName ledger) {
    return List.copyOf(cluster.layout().config(ledger).neighbours());
  }

  private void strike(Set<LedgerName> victims) {
    Map<LedgerName, Supplier<Fault>> blows = new LinkedHashMap<>();
    struck.clear();
    toldNothing.clear();
    for (LedgerName victim : victims) {
      simulation.runFor(dice.nextInt(BUSY_MILLIS / 2 / victims.size()));
      blows.put(victim, prepare(victim, drawRemains(victim, victims)));
    }
    simulation.runFor(dice.anyScale(1, BUSY_MILLIS / 3));
    LedgerName first = victims.iterator().next();
    for (int left = dice.pick(List.of(0, 0, 1, 1, 3)); left > 0; left--) {
      // So that one neighbour sees outcomes that another does not.
      var _ = cutALinkOf(victims);
      simulation.runFor(dice.anyScale(5, 200));
    }
    judge.beforeLossOf(victims, trail.papers());
    claims.beforeLossOf(victims);
    toldNothing.values().removeIf(isStillSo -> !isStillSo.getAsBoolean());
    blows.forEach((victim, blow) -> {
      oldRequests.struck(victim);
      simulation.after(dice.anyScale(1, 3_000), blow.get()::heal);
      simulation.oracle().forgetWhatNeverLeft(victim);
    });
    operators.workFor(dice.pick(List.of(250, 250, 15_000)));
    simulation.faults().healAll();
    for (int left = dice.pick(List.of(0, 0, 1, 3)); left > 0; left--) {
      operators.workFor(dice.nextInt(3_000));
      Fault cut = cutALinkOf(victims);
      operators.workFor(dice.anyScale(250, 12_000));
      cut.heal();
    }
    for (int left = dice.pick(List.of(0, 0, 3)); left > 0; left--) {
      operators.workFor(dice.nextInt(3_000));
      cluster
          .leader(dice.nextBoolean() ? first : dice.pick(neighboursOf(first)))
          .filter(_ -> cluster.isWhole())
          .ifPresent(leader ->
              simulation.after(dice.anyScale(10, 2_000), simulation.faults().kill(leader)::heal));
    }
  }

  private Fault cutALinkOf(Set<LedgerName> victims) {
    LedgerName victim = dice.pick(List.copyOf(victims));
    List<LedgerName> ends = dice.shuffled(List.of(victim, dice.pick(neighboursOf(victim))));
    return simulation
        .faults()
        .cutOneWay(cluster.group(ends.getFirst()), cluster.group(ends.getLast()));
  }

  /** Fixes what the ledger will have left, and returns the blow. */
  private Supplier<Fault> prepare(LedgerName ledger, Remains remains) {
    KeeperFaults faults = simulation.faults().ofKeepers();
    struck.put(ledger, remains);
    simulation.world().trace().note(() -> ledger + " will have only its " + remains);
    return switch (remains) {
      case BACKUP -> {
        if (backups.containsKey(ledger) && again.percent(70)) {
          simulation.faults().count(FaultKind.SAME_BACKUP_AGAIN);
          judge.forgetWhatWasDecidedAt(ledger);
        } else {
          backups.put(ledger, simulation.backUp(ledger));
        }
        byte[] backup = requireNonNull(backups.get(ledger));
        yield () -> faults.restore(ledger, backup);
      }
      case OLD_DISKS -> {
        Map<SimulatedMachine, Drive.Moment> moments = new HashMap<>();
        cluster.group(ledger).forEach(machine -> moments.put(machine, machine.drive().remember()));
        toldNothing.put(ledger, hasToldNothingSinceNow(ledger));
        yield () -> faults.rollBack(ledger, machine -> requireNonNull(moments.get(machine)));
      }
      case LATE_KEEPER -> {
        Fault cut = faults.cut(ledger, true, true);
        yield () -> {
          cut.heal();
          return faults.wipe(ledger);
        };
      }
      case WHOLE_KEEPER -> {
        simulation.faults().count(FaultKind.CASH_ROOT_RECOVERY);
        yield () -> faults.wipe(ledger);
      }
    };
  }

  /**
   * A parent sends again what has not been acknowledged. So such disks are right to serve, though a
   * child that has heard more may have them rebuilt.
   */
  private BooleanSupplier hasToldNothingSinceNow(LedgerName ledger) {
    LedgerConfig config = cluster.layout().config(ledger);
    List<BooleanSupplier> parents =
        neighboursOf(ledger).stream()
            .filter(one -> config.trusts(one) && !config.role().isRoot())
            .map(parent -> hasHeardNothingSinceNow(parent, ledger))
            .toList();
    int answers = trail.answersFrom(ledger);
    return () ->
        trail.answersFrom(ledger) == answers
            && parents.stream().allMatch(BooleanSupplier::getAsBoolean);
  }

  private BooleanSupplier hasHeardNothingSinceNow(LedgerName parent, LedgerName child) {
    Link up = cluster.books(child).links().get(parent);
    long sent = up.sent();
    long received = up.received();
    return () -> {
      Link down = cluster.books(parent).links().get(child);
      return down.received() <= sent && down.acknowledged() <= received;
    };
  }

  /**
   * With no keeper, only a parent that has lost nothing can tell a ledger that its disks are old.
   */
  private Remains drawRemains(LedgerName ledger, Set<LedgerName> victims) {
    boolean isRestored = dice.nextBoolean();
    if (backups.containsKey(ledger)) {
      return Remains.BACKUP;
    } else if (!cluster.keepers().isEmpty()
        && victims.equals(Set.of(cluster.topology().root(Tree.CASH)))
        && again.percent(70)) {
      return Remains.WHOLE_KEEPER;
    } else if (isRestored) {
      return Remains.BACKUP;
    } else if (!cluster.keepers().isEmpty()) {
      return Remains.LATE_KEEPER;
    }
    return victims.stream().anyMatch(cluster.layout().config(ledger)::trusts)
        ? Remains.BACKUP
        : Remains.OLD_DISKS;
  }
}
