package org.tidewater.simulator.seed;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.oracle.RebuildJudge.Paper;
import org.tidewater.simulator.world.Dice;

/** Four eyes at some ledgers. Each second person soon approves all but a few trades. */
final class SecondPeople {
  private static final long MOST_CASH = 400;
  private static final int LOOK_MILLIS = 400;
  private static final ClientId SECOND = new ClientId("second-person");

  private final Simulation simulation;
  private final Cluster cluster;
  private final PaperTrail trail;
  private final Dice dice;
  private final List<LedgerName> overseen;
  private final Set<Reference> ignored = new HashSet<>();
  private boolean isOver;

  SecondPeople(Simulation simulation, PaperTrail trail, Dice dice) {
    this.simulation = simulation;
    this.cluster = simulation.cluster();
    this.trail = trail;
    this.dice = dice;
    overseen = cluster.topology().names().stream().filter(_ -> dice.percent(35)).toList();
  }

  void start() {
    ApprovalRule rule =
        new ApprovalRule(
            true,
            true,
            false,
            List.of(new ApprovalRule.Ceiling(TopologyBuilder.CASH, new Amount(MOST_CASH))),
            new TreeMap<>(Map.of(ApprovalRule.OTHER, Long.MAX_VALUE)));
    overseen.forEach(ledger -> trail.operate(ledger, new Approving.SetRule(rule, Revision.FIRST)));
    simulation.runUntil("four eyes are on", trail::isAnswered);
    overseen.forEach(this::attend);
  }

  void stop() {
    isOver = true;
  }

  /** Returns whether this trade needs an approval that it will never get. */
  boolean perhapsIgnore(Paper side) {
    return overseen.contains(side.ledger())
        && requireNonNull(((Order.Settle) side.request().order()).cash()).units() > MOST_CASH
        && dice.percent(15)
        && ignored.add(side.reference());
  }

  private void attend(LedgerName ledger) {
    cluster.leader(ledger).ifPresent(leader -> leader.call(ledger, this::approve));
    if (!isOver) {
      simulation.after(dice.nextInt(LOOK_MILLIS), () -> attend(ledger));
    }
  }

  /** Positions are corrected before they are confirmed. */
  private void approve(Replica leader) {
    LedgerReader books = leader.inspect();
    List<Command.Request> words =
        books
            .proposals()
            .waiting("", books.nowMillis())
            .filter(one ->
                !(one.request() instanceof Command.Cancel(_, var its) && ignored.contains(its)))
            .sorted(Comparator.comparing(one -> one.request() instanceof CorporateAction.Confirm))
            .map(one ->
                Command.InEpoch.of(
                    books.loss().epoch(),
                    new Access.FromFile(
                        SECOND, Rights.OPERATOR, new Approving.Decide(one.id(), true))))
            .toList();
    if (!words.isEmpty()) {
      leader.submit(
          words,
          answer ->
              simulation
                  .world()
                  .trace()
                  .note(() -> leader.name() + " approves " + words + ": " + answer));
    }
  }
}
