package org.tidewater.simulator.seed;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.fault.SlowPart;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Draw;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * One part of one ledger, or of every ledger, is slow under a steady load. It is never more than a
 * keeper or a minority, so every trade must settle, and soon. It has a network of its own, since a
 * queue takes longer to grow than the other stages last.
 */
public final class SlowParts {
  /** Half of each trade's time. The deepest routes have over 20 commits, and each may be slow. */
  private static final int LONGEST_WAIT_MILLIS = 10_000;

  private static final int GAP_MILLIS = 50;
  private static final int SLOW_MILLIS = 10_000;
  private static final int COVERING_MILLIS = 3_000;
  private static final long PLENTY = 1_000_000;

  private final Simulation simulation;
  private final Cluster cluster;
  private final Dice dice;
  private final List<LedgerName> parties;
  private final List<Deal> trades = new ArrayList<>();
  private boolean handsOverFirst;

  SlowParts(Dice dice) {
    this(new Simulation(drawLayout(dice).kept(dice.nextBoolean()), dice.nextLong()), dice);
  }

  private static Layout drawLayout(Dice dice) {
    Layout layout = RandomNetworks.drawUnpacked(dice.fork("shape"));
    if (dice.fork("five").percent(20)) {
      for (LedgerName ledger : layout.topology().names()) {
        layout = layout.placing(ledger.value(), Layout.hostsCalled(ledger.value(), 5));
      }
    }
    return layout;
  }

  /** The network must have keepers, and no two ledgers on one machine. */
  public SlowParts(Simulation simulation, Dice dice) {
    this.simulation = simulation;
    this.cluster = simulation.cluster();
    this.dice = dice;
    this.parties = cluster.topology().names(LedgerKind.INSTITUTION);
  }

  Simulation simulation() {
    return simulation;
  }

  void run() {
    List<LedgerName> all = List.copyOf(cluster.topology().names());
    SlowPart part =
        dice.unless(
            Draw.SLOW_KEEPER, SlowPart.KEEPERS_THIN_LINK, dice.pick(List.of(SlowPart.values())));
    // Only where leaders are listed does one go by how its loop fares for a processor.
    if (part == SlowPart.PROCESSOR && dice.fork("listed").nextBoolean()) {
      cluster.machines().forEach(machine -> machine.listLeaders(List.of(0, 1)));
    }
    handsOverFirst = dice.fork("handover").percent(30);
    run(
        part,
        (int) dice.anyScale(dice.unless(Draw.SLOW_KEEPER, 100, 10), 1_000),
        dice.nextBoolean() ? all : List.of(dice.pick(all)),
        dice.percent(70));
  }

  /** Returns every trade's wait in milliseconds, in the order in which they were instructed. */
  public List<Long> run(SlowPart part, int millis, List<LedgerName> ledgers, boolean atLeaders) {
    simulation.boot();
    for (LedgerName party : parties) {
      simulation.fund(party.value(), TopologyBuilder.SHARES, PLENTY);
      simulation.fund(party.value(), TopologyBuilder.CASH, PLENTY);
    }
    ledgers.forEach(this::unsettle);
    simulation.runFor(COVERING_MILLIS);
    simulation.oracle().demandDeadlines();
    tradeFor(dice.nextInt(500));
    simulation.faults().slow(part, millis, ledgers.stream().map(it -> at(it, atLeaders)).toList());
    tradeFor(SLOW_MILLIS);
    simulation.runUntil("the trades are over", () -> trades.stream().allMatch(Deal::isOver));
    List<Long> waits = trades.stream().map(this::judge).toList();
    simulation.finish();
    return waits;
  }

  /** Neither a leader that is new, nor a follower of five that is down, may keep a slow one on. */
  private void unsettle(LedgerName ledger) {
    List<SimulatedMachine> group = simulation.group(ledger.value());
    List<SimulatedMachine> followers = simulation.followers(ledger.value());
    if (handsOverFirst) {
      int successor = group.indexOf(followers.getFirst());
      simulation.leader(ledger.value()).call(ledger, replica -> replica.handOver(successor));
    }
    if (group.size() > 3) {
      simulation.faults().kill(followers.getLast());
    }
  }

  private SimulatedMachine at(LedgerName ledger, boolean leader) {
    return leader
        ? simulation.leader(ledger.value())
        : dice.pick(simulation.followers(ledger.value()));
  }

  private void tradeFor(int millis) {
    for (int elapsed = 0; elapsed < millis; elapsed += GAP_MILLIS) {
      List<LedgerName> pair = dice.shuffled(parties);
      trades.add(simulation.trade(pair.getFirst().value(), pair.getLast().value(), 1, 1));
      simulation.runFor(GAP_MILLIS);
    }
  }

  private long judge(Deal trade) {
    simulation.oracle().demandSettled(trade);
    long toldMicros = Math.max(trade.maker().toldMicros(), trade.taker().toldMicros());
    long waitMillis = (toldMicros - trade.taker().sentMicros()) / 1_000;
    if (waitMillis > LONGEST_WAIT_MILLIS) {
      throw Promise.PROGRESS.broken(trade + " waited " + waitMillis + " ms for a slow minority");
    }
    return waitMillis;
  }
}
