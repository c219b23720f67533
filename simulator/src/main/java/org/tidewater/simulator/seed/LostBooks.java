package org.tidewater.simulator.seed;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.backup.Backup;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.fault.KeeperFaults;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.oracle.LostReadsJudge;
import org.tidewater.simulator.oracle.RebuildJudge;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Drive;
import org.tidewater.simulator.world.SimulatedMachine;

/**
 * Ledgers of any role, alone or with their neighbours, lose work that others have seen, and are
 * rebuilt. It has a network of its own, because the other judges allow no loss at all.
 */
public final class LostBooks {
  private static final int BUSY_MILLIS = 1_500;
  private static final int READ_EVERY_MILLIS = 400;
  private static final int OUTCOMES_MILLIS = 60_000;

  /** What a ledger has left. */
  private enum Remains {
    BACKUP,
    OLD_DISKS,
    LATE_KEEPER
  }

  private final Dice dice;
  private final Simulation simulation;
  private final Cluster cluster;
  private final PaperTrail clients;
  private final NightShift operators;
  private final RebuildJudge judge;
  private final LostReadsJudge reads;

  /** Otherwise alarms are cleared before anything is sent again, which no lost cancel survives. */
  private final boolean keepsToTheRunbook;

  private final Set<LedgerName> rolledBack = new LinkedHashSet<>();
  private boolean isOver;

  public LostBooks(Dice dice) {
    this.dice = dice;
    Layout layout = RandomNetworks.drawUnpacked(dice.fork("shape"));
    // Without bookmarks, old disks run on as they do when the parent has lost those.
    layout = dice.fork("bookmarks").nextBoolean() ? layout.bookmarked() : layout;
    simulation = new Simulation(dice.nextBoolean() ? layout.kept(false) : layout, dice.nextLong());
    simulation.clients().stopFollowing();
    simulation.oracle().transcript().stop();
    cluster = simulation.cluster();
    clients = new PaperTrail(simulation, dice.fork("clients"));
    operators = new NightShift(simulation, clients, dice.fork("operators").percent(30));
    keepsToTheRunbook = dice.fork("runbook").percent(60);
    reads = new LostReadsJudge(cluster, dice.fork("reads"));
    judge = new RebuildJudge(cluster, reads);
  }

  public Simulation simulation() {
    return simulation;
  }

  public void run() {
    simulation.boot();
    clients.fund();
    if (keepsToTheRunbook) {
      clients.drawControls(dice.fork("controls"));
    }
    keepReading();
    for (int rounds = dice.percent(25) ? 2 : 1; rounds > 0; rounds--) {
      for (int left = dice.between(30, 150); left > 0; left--) {
        simulation.after(dice.nextInt(BUSY_MILLIS), clients::dealOnce);
      }
      strike(drawVictims());
      operators.finish();
      excuseUnnoticedRollbacks();
      judge.afterRebuilds();
      reads.read(100);
      simulation.runFor(READ_EVERY_MILLIS);
      if (!keepsToTheRunbook) {
        clients.sendBookedMovesAgain();
        operators.clearAlarms();
      }
      simulation.oracle().audit();
      clients.sendAllAgain(keepsToTheRunbook);
      operators.clearAlarms();
      clients.chooseAmongRivals();
      operators.decideMoves();
    }
    isOver = true;
    operators.demandEmptySuspense(entry -> entry.owner() != null);
    awaitOutcomes();
    makeGoodLostInternalTrades();
    operators.demandEmptySuspense(_ -> false);
    simulation.heal();
    clients.forEachAnswer(judge::wasTold);
    judge.judge(clients.papers());
    simulation.oracle().judge(List.of());
  }

  /** See journal/bugs/old-directories-unnoticed.md. */
  private void excuseUnnoticedRollbacks() {
    for (LedgerName ledger : rolledBack) {
      LedgerReader books = cluster.books(ledger);
      Set<Alarm> alarms = books.health(books.nowMillis()).alarms().keySet();
      if (!alarms.contains(Alarm.REBUILT) && !alarms.contains(Alarm.RESTORED)) {
        clients.forgetAnswersOf(ledger);
      }
    }
    rolledBack.clear();
  }

  private void keepReading() {
    if (!isOver) {
      reads.read(10);
      simulation.after(READ_EVERY_MILLIS, this::keepReading);
    }
  }

  /** Nothing is paid in but what the outcomes and the confirmed moves prove to be overdrawn. */
  private void makeGoodLostInternalTrades() {
    operators.decideMoves();
    judge.forEachOverdraft(List.copyOf(clients.papers()), clients::wasBooked, clients::topUp);
    awaitOutcomes();
    operators.decideMoves();
  }

  private void awaitOutcomes() {
    simulation.runUntil("all is instructed", clients::isAnswered);
    // Whatever is still open then is named by the judge of leftovers.
    var _ =
        cluster.pollUntil(
            () ->
                cluster.isWhole()
                    && cluster.topology().names().stream()
                        .allMatch(ledger -> cluster.books(ledger).openWeight() == 0),
            OUTCOMES_MILLIS);
  }

  /** Any set, but most often a few neighbours. They are in the order of their backups. */
  private Set<LedgerName> drawVictims() {
    if (dice.percent(25)) {
      List<LedgerName> all = dice.shuffled(cluster.topology().names());
      return new LinkedHashSet<>(all.subList(0, dice.between(1, all.size())));
    }
    List<LedgerName> victims = new ArrayList<>(List.of(dice.pick(cluster.topology().names())));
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
    judge.beforeLossOf(victims, clients.papers());
    blows.forEach((victim, blow) -> {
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

    simulation.world().trace().note(() -> ledger + " will have only its " + remains);
    return switch (remains) {
      case BACKUP -> {
        byte[] backup = backUp(ledger);
        yield () -> faults.restore(ledger, backup);
      }
      case OLD_DISKS -> {
        if (!cluster.layout().alwaysBookmarks()) {
          rolledBack.add(ledger);
        }
        Map<SimulatedMachine, Drive.Moment> moments = new HashMap<>();
        cluster.group(ledger).forEach(machine -> moments.put(machine, machine.drive().remember()));
        yield () -> faults.rollBack(ledger, machine -> requireNonNull(moments.get(machine)));
      }
      case LATE_KEEPER -> {
        Fault cut = faults.cut(ledger, true, true);
        yield () -> {
          cut.heal();
          return faults.wipe(ledger);
        };
      }
    };
  }

  /**
   * With no keeper, only a parent that has lost nothing can tell a ledger that its disks are old.
   */
  private Remains drawRemains(LedgerName ledger, Set<LedgerName> victims) {
    if (dice.nextBoolean()) {
      return Remains.BACKUP;
    } else if (!cluster.keepers().isEmpty()) {
      return Remains.LATE_KEEPER;
    }
    return victims.stream().anyMatch(cluster.layout().config(ledger)::trusts)
        ? Remains.BACKUP
        : Remains.OLD_DISKS;
  }

  private byte[] backUp(LedgerName ledger) {
    List<Answer<Backup>> answers = new ArrayList<>();
    while (answers.isEmpty() || answers.getLast() instanceof Answer.Failed) {
      int before = answers.size();
      cluster.leader(ledger).orElseThrow().call(ledger, replica -> replica.backUp(answers::add));
      simulation.runUntil("the backup is frozen", () -> answers.size() > before);
    }
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      ((Answer.Ok<Backup>) answers.getLast()).value().writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }
}
