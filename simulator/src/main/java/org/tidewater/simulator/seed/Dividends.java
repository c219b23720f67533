package org.tidewater.simulator.seed;

import java.util.Optional;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.ActionStage;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.oracle.LostReadsJudge;
import org.tidewater.simulator.oracle.RebuildJudge;
import org.tidewater.simulator.oracle.Sent;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Draw;

/**
 * Desks trade, transfer and move across the record times and payments of a few dividends, under any
 * fault that loses no work. It has a network of its own, with two paying ledgers.
 */
final class Dividends {
  private static final int AFTER_PAYMENT_MILLIS = 4_000;
  private static final int OUTCOMES_MILLIS = 90_000;

  private final Dice dice;
  private final Simulation simulation;
  private final Cluster cluster;
  private final PaperTrail trail;
  private final RandomDeals deals;
  private final RebuildJudge outcomes;
  private final Registrars registrars;

  Dividends(Dice dice) {
    this.dice = dice;
    Layout layout = RandomNetworks.drawWithPayingLedger(dice.fork("shape"));
    simulation =
        new Simulation(
            dice.percent(Draw.KEEPERS, 50) ? layout.kept(false) : layout, dice.nextLong());
    simulation.clients().stopFollowing();
    cluster = simulation.cluster();
    outcomes = new RebuildJudge(cluster, new LostReadsJudge(cluster, dice.fork("reads")));
    trail = new PaperTrail(simulation, dice.fork("papers"));
    deals = new RandomDeals(simulation, trail, dice.fork("clients"));
    registrars = new Registrars(simulation, trail, outcomes, dice.fork("registrars"));
  }

  Simulation simulation() {
    return simulation;
  }

  void run() {
    simulation.boot();
    deals.fund();
    registrars.fund(deals);
    deals.drawControls(dice.fork("controls"));
    int busyMillis = (int) registrars.schedule() + AFTER_PAYMENT_MILLIS;
    for (int left = dice.between(60, 200); left > 0; left--) {
      simulation.after(dice.nextInt(busyMillis), deals::dealOnce);
      simulation.after(
          busyMillis - dice.nextInt(2 * AFTER_PAYMENT_MILLIS), () -> read(anyLedger()));
    }
    simulation.oracle().transcript().listen(this::delayProceeds);
    FaultSchedule faults = new FaultSchedule(simulation, dice.fork("nemesis"));
    if (!cluster.keepers().isEmpty()) {
      faults.strikeKeepers(dice.fork("disasters"), busyMillis, true);
    }
    simulation.runFor(faults.strikeAnything(busyMillis, busyMillis + 3_000, Optional.empty()));
    simulation.faults().healAll();
    simulation.runUntil("all is instructed", trail::isAnswered);
    var _ =
        cluster.pollUntil(
            () -> cluster.isWhole() && trail.papers().stream().allMatch(outcomes::hasEnded),
            OUTCOMES_MILLIS);
    registrars.seeOut();
    simulation.oracle().awaitRecovery(0);
    simulation.heal();
    outcomes.judge(trail.papers());
    registrars.judge();
    simulation.oracle().compareReplicas();
    simulation.oracle().audit();
  }

  private LedgerName anyLedger() {
    return dice.pick(cluster.topology().names());
  }

  private void read(LedgerName ledger) {
    simulation.clients().read(ledger, dice.pick(cluster.group(ledger)), null);
    if (cluster.topology().depth(ledger, Tree.SECURITIES) > 0) {
      registrars.readDown(ledger);
    }
  }

  /** So that a parent shows a payment which its child has yet to hear of. */
  private void delayProceeds(Sent sent) {
    if (sent.message() instanceof Message.Notice notice
        && notice.stage() == ActionStage.RECORDED
        && dice.percent(20)) {
      Fault cut =
          simulation.faults().cutOneWay(cluster.group(sent.from()), cluster.group(sent.to()));
      simulation.after(dice.anyScale(100, 6_000), cut::heal);
    } else if (sent.message() instanceof Message.Proceeds) {
      simulation.after(0, () -> read(sent.from()));
    }
  }
}
