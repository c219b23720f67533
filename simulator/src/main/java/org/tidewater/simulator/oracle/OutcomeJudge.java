package org.tidewater.simulator.oracle;

import java.util.Optional;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Status;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.world.Scheduler;
import org.tidewater.simulator.world.Violation.Promise;

/** Promises 1 and 2, on what the two parties of each deal were told. */
final class OutcomeJudge implements ClientHistory.Listener {
  private final Trust trust;
  private boolean deadlinesHold;

  OutcomeJudge(Trust trust) {
    this.trust = trust;
  }

  void demandDeadlines() {
    deadlinesHold = true;
  }

  @Override
  public void finished(SimulatedParty party) {
    if (!(party.order() instanceof Order.Settle settle) || !trust.protects(party.ledger())) {
      return;
    }
    long lateMillis = Scheduler.wallMillisAt(party.toldMicros()) - settle.deadline().epochMillis();
    if (deadlinesHold && lateMillis > 0) {
      throw Promise.BY_THE_DEADLINE.broken(party + " ended " + lateMillis + " ms late");
    }
    if (party.counterparty().flatMap(SimulatedParty::outcome).isPresent()) {
      judge(party);
    }
  }

  /** For when neither party is waiting for anything. */
  void judge(SimulatedParty party) {
    SimulatedParty other = party.counterparty().orElse(party);
    if (!party.isAccepted() && !other.counterparty().orElse(party).equals(party)) {
      return; // A second taker that was turned away is no side of the deal.
    }
    boolean irregular = party.outcome().equals(Optional.of(Status.IRREGULAR));
    boolean differ = party.isSettled() != other.isSettled();
    if ((irregular && !trust.mayGetGift(party)) || (differ && trust.isBeyondCheaters(party))) {
      throw Promise.NEVER_ONE_LEG.broken(describe(party) + " and " + describe(other));
    }
  }

  private static String describe(SimulatedParty party) {
    return party + " is " + party.outcome().map(Status::name).orElse("not instructed");
  }

  void demandSettled(Deal deal) {
    boolean isRightlyRefused =
        TermsJudge.hasUnnamedTaker(deal)
            && deal.taker().refusal().equals(Optional.of(Refusal.TAKER_UNNAMED));
    if (trust.isBeyondCheaters(deal.maker()) && !deal.isSettled() && !isRightlyRefused) {
      throw Promise.PROGRESS.broken(
          "%s was funded and in good time, and did not settle: %s and %s"
              .formatted(deal, fate(deal.deliverer()), fate(deal.receiver())));
    }
  }

  private static String fate(SimulatedParty party) {
    return party
        .outcome()
        .map(Enum::name)
        .or(() -> party.refusal().map(Enum::name))
        .orElse("unsent");
  }
}
