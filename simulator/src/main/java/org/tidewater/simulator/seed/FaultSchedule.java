package org.tidewater.simulator.seed;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.fault.Faults;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.oracle.Sent;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Draw;
import org.tidewater.simulator.world.SimulatedMachine;

/** Draws a seeded run's faults, and when each starts and ends. */
final class FaultSchedule {
  /** The ladder allows for two slow failovers in one descent, so waves come no closer. */
  private static final int WAVE_GAP_MILLIS = 3_000;

  private static final int AMBUSH_MILLIS = 1_000;

  /** The steps of a deal at which a fault is most likely to do harm. */
  private static final List<Class<? extends Message>> DELICATE =
      List.of(
          Message.Ready.class,
          Message.Lock.class,
          Message.Locked.class,
          Message.Claim.class,
          Message.Matched.class,
          Message.Decided.class,
          Message.Settled.class);

  /** A fault that waits for a ledger to send a certain message. */
  private record Ambush(Class<? extends Message> type, Consumer<LedgerName> strike) {}

  private final Simulation simulation;
  private final Cluster cluster;
  private final Faults faults;
  private final Dice dice;
  private final FaultDraws draws;
  private final List<Ambush> ambushes = new ArrayList<>();

  FaultSchedule(Simulation simulation, Dice dice) {
    this.simulation = simulation;
    this.cluster = simulation.cluster();
    this.faults = simulation.faults();
    this.dice = dice;
    this.draws = new FaultDraws(simulation, dice);
    simulation.oracle().transcript().listen(this::spring);
  }

  /** Never leaves a ledger without a caught-up majority. Returns how long it goes on. */
  int strikeMinorities(int lastDeadlineMillis) {
    skewClocks((int) cluster.layout().ladder().skewMillis() / 2);
    if (dice.percent(25)) {
      long endMicros = simulation.world().timeline().micros() + 1_000L * lastDeadlineMillis;
      simulation.oracle().transcript().listen(sent -> silenceAhead(sent, endMicros));
      return lastDeadlineMillis;
    }
    List<Function<SimulatedMachine, Fault>> repertoire = someOf(draws.onOneMachine());
    int gapMillis = WAVE_GAP_MILLIS + AMBUSH_MILLIS;
    int at = dice.nextInt(2_000);
    if (dice.percent(30)) {
      // No election ends a lost uplink, and only one that lasts can cost a deadline.
      ambush(at, ledger -> wave(ledger, draws::cutUplink));
      at += gapMillis;
    }
    Consumer<SimulatedMachine> details =
        machine -> healAfter(dice.pick(repertoire).apply(machine), dice.anyScale(20, 10_000));
    for (; at < lastDeadlineMillis - gapMillis; at += gapMillis) {
      ambush(at, ledger -> wave(ledger, details));
    }
    return lastDeadlineMillis;
  }

  /** Each leader falls silent just before an outcome reaches it, so a route fails over in turn. */
  private void silenceAhead(Sent sent, long endMicros) {
    boolean outcome =
        sent.message() instanceof Message.Decided
            || sent.message() instanceof Message.Settled
            || sent.message() instanceof Message.Refunded;
    SimulatedMachine leader = cluster.leader(sent.to()).orElse(null);
    if (outcome
        && simulation.world().timeline().micros() < endMicros
        && leader != null
        && !faults.hasFailed(leader)
        && cluster.tolerates(leader, faults::hasFailed)) {
      Fault silence = dice.nextBoolean() ? faults.pause(leader) : faults.isolate(leader);
      healAfter(silence, dice.between(1_500, 6_000));
    }
  }

  /** Returns how long it goes on. */
  int strikeAnything(int busyMillis, int lastDeadlineMillis, Optional<LedgerName> besieged) {
    skewClocks(dice.unless(Draw.SKEW, 3_000, dice.pick(List.of(0, 100, 3_000))));
    List<Function<LedgerName, Fault>> repertoire = new ArrayList<>(draws.onOneLedger());
    draws.onOneMachine().forEach(strike -> repertoire.add(ledger -> strike.apply(victim(ledger))));
    List<Function<LedgerName, Fault>> chosen =
        dice.unless(Draw.VOUCHES, List.of(draws::vouchWithLeaderDown), someOf(repertoire));
    int longestMillis = dice.pick(List.of(1_000, 5_000, 15_000));
    for (int left = dice.unless(Draw.MANY_FAULTS, 40, dice.between(3, 40)); left > 0; left--) {
      ambush(
          dice.nextInt(dice.percent(80) ? busyMillis : lastDeadlineMillis - 2 * AMBUSH_MILLIS),
          ledger -> healAfter(dice.pick(chosen).apply(ledger), dice.anyScale(5, longestMillis)));
    }
    if (besieged.isPresent() && dice.unless(Draw.SPLITS, false, dice.nextBoolean())) {
      besiege(besieged.get(), someOf(repertoire), busyMillis);
    } else if (besieged.isPresent()) {
      new ConsensusFaults(simulation, draws, besieged.get(), dice).fightFor(2 * busyMillis);
    }
    if (dice.percent(30)) {
      simulation.after(dice.nextInt(busyMillis), this::clogOneByOne);
    }
    if (dice.percent(20)) {
      faults.spoil(cluster.machines(), draws.weather(10));
    }
    if (dice.percent(Draw.OUTAGE, 40)) {
      // Healed only with everything else, when every deadline has passed.
      ambush(dice.nextInt(busyMillis), draws::outage);
      return lastDeadlineMillis + dice.between(100, 8_000);
    }
    return lastDeadlineMillis;
  }

  /** Brief jumps of any size at any number of clocks, on top of any other fault. */
  void stepClocks(Dice lots, int busyMillis) {
    for (int left = lots.nextInt(4); left > 0; left--) {
      List<SimulatedMachine> among =
          lots.shuffled(
              lots.percent(20)
                  ? cluster.machines()
                  : cluster.group(lots.pick(cluster.topology().names())));
      List<SimulatedMachine> wrong = among.subList(0, lots.between(1, among.size()));
      long millis = lots.anyScale(3_000, 100_000_000_000L) * (lots.nextBoolean() ? 1 : -1);
      long forMillis = lots.anyScale(100, 30_000);
      simulation.after(
          lots.nextInt(busyMillis), () -> healAfter(faults.stepClocks(wrong, millis), forMillis));
    }
  }

  /**
   * Fails keepers, on top of any other fault. With {@code destroys}, it destroys whole ledgers too.
   */
  void strikeKeepers(Dice lots, int busyMillis, boolean destroys) {
    Disasters disasters = new Disasters(simulation, draws, lots);
    int longestMillis = lots.pick(List.of(300, 3_000, 10_000));
    int keeperFaults = lots.unless(Draw.KEEPER_FAULTS, 10, lots.pick(List.of(0, 1, 3, 10)));
    for (int left = keeperFaults; left > 0; left--) {
      ambush(lots.nextInt(busyMillis), ledger -> disasters.failKeeper(ledger, longestMillis));
    }
    int strikes = destroys ? lots.unless(Draw.DISASTERS, 10, lots.between(1, 10)) : 0;
    for (int left = strikes; left > 0; left--) {
      ambush(lots.nextInt(busyMillis), disasters::strike);
    }
  }

  /** Strikes one ledger's replicas as they recover, on top of any other fault. */
  void causeRelapses(LedgerName ledger, int busyMillis) {
    new RecoveryFaults(simulation, draws, ledger, dice).strikeFor(2 * busyMillis);
  }

  /** A run that leaves some kinds of fault out reaches states that the full mix would disturb. */
  private <T> List<T> someOf(List<T> kinds) {
    return dice.shuffled(kinds).subList(0, dice.between(2, kinds.size()));
  }

  private void wave(LedgerName first, Consumer<SimulatedMachine> strike) {
    LedgerName ledger = first;
    for (int left = dice.between(1, 8); left > 0; left--) {
      SimulatedMachine machine = victim(ledger);
      if (!faults.hasFailed(machine) && cluster.tolerates(machine, faults::hasFailed)) {
        strike.accept(machine);
      }
      ledger = dice.percent(30) ? ledger : anyLedger();
    }
  }

  /** Many short faults at one ledger, so that each finds it still recovering from the last. */
  private void besiege(LedgerName ledger, List<Function<LedgerName, Fault>> kinds, int millis) {
    int longestMillis = dice.pick(List.of(100, 1_000, 3_000));
    for (int left = (int) dice.anyScale(10, 200); left > 0; left--) {
      simulation.after(
          dice.nextInt(2 * millis),
          () -> healAfter(dice.pick(kinds).apply(ledger), dice.anyScale(1, longestMillis)));
    }
  }

  /** Blocks wires one after another, and then frees them in another order. */
  private void clogOneByOne() {
    int count = dice.between(3, 20);
    int gapMillis = (int) dice.anyScale(2, 300);
    List<Integer> turns = dice.shuffled(IntStream.range(0, count).boxed().toList());
    for (int i = 0; i < count; i++) {
      long heldMillis = (long) (count - i + turns.get(i)) * gapMillis;
      simulation.after((long) i * gapMillis, () -> healAfter(draws.clog(anyLedger()), heldMillis));
    }
  }

  private void skewClocks(int mostMillis) {
    for (SimulatedMachine machine : cluster.machines()) {
      if (mostMillis > 0 && dice.nextBoolean()) {
        faults.shiftClock(machine, dice.between(-mostMillis, mostMillis));
      }
    }
  }

  /** Strikes at one end of the next delicate message, or anywhere if none comes soon. */
  private void ambush(long millis, Consumer<LedgerName> strike) {
    Ambush ambush = new Ambush(dice.pick(DELICATE), strike);
    simulation.after(millis, () -> ambushes.add(ambush));
    simulation.after(
        millis + (dice.percent(70) ? AMBUSH_MILLIS : 0),
        () -> {
          if (ambushes.remove(ambush)) {
            strike.accept(anyLedger());
          }
        });
  }

  private void spring(Sent sent) {
    for (Ambush ambush : List.copyOf(ambushes)) {
      if (ambush.type.isInstance(sent.message()) && dice.percent(15)) {
        ambushes.remove(ambush);
        LedgerName ledger = dice.nextBoolean() ? sent.from() : sent.to();
        simulation.after(dice.nextInt(4), () -> ambush.strike.accept(ledger));
      }
    }
  }

  private SimulatedMachine victim(LedgerName ledger) {
    SimulatedMachine any = dice.pick(cluster.group(ledger));
    return dice.percent(60) ? cluster.leader(ledger).orElse(any) : any;
  }

  private LedgerName anyLedger() {
    return dice.percent(20)
        ? cluster.topology().root(dice.pick(List.of(Tree.values())))
        : dice.pick(cluster.topology().names());
  }

  private void healAfter(Fault fault, long millis) {
    simulation.after(millis, fault::heal);
  }
}
