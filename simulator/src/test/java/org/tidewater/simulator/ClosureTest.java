package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.fault.Fault;

/** Suspending a child and draining a ledger, at each step of a trade. */
class ClosureTest {
  private final Simulation sim = Scripts.funded();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingIsLockedUntilItEndsAndTheClosureSurvivesAPowerCut(boolean drain) {
    String child = drain ? null : "alice";
    restrict("alice-bank", child, true);
    sim.faults().cutPower(sim.ledger("alice-bank")).heal();
    Deal trade = Scripts.sell(sim);
    sim.runFor(5_000);
    assertThat(Scripts.sent(sim, "alice-bank", Message.Expect.class, trade)).isEmpty();
    assertThat(Scripts.sent(sim, "alice", Message.Lock.class, trade)).isEmpty();

    restrict("alice-bank", child, false);
    sim.finish();
    assertThat(trade.isSettled()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClaimAndItsOutcomeStillFlow(boolean drain) {
    Deal trade = Scripts.sell(sim);
    sim.runUntilSent("alice-bank", Message.Locked.class);
    Fault clog = Scripts.clog(sim, "alice", "alice-bank");
    restrict("alice-bank", drain ? null : "alice", true);
    clog.heal();
    sim.finish();
    assertThat(trade.isSettled()).isTrue();
  }

  @Test
  void anExpectThatWasWaitingIsEnded() {
    Deal trade = sim.agreeTrade("alice", "bob", 1, 1, sim.deadlineIn(20_000));
    sim.clients().instruct(trade.maker());
    sim.runUntilSent("alice-bank", Message.Expect.class);
    restrict("alice-bank", "alice", true);
    sim.runFor(100);
    assertThat(sim.health("alice-bank").expects()).isZero();
  }

  @Test
  void aDrainingLedgerFinishesWhatItAcceptedAndAcceptsNoMore() {
    Deal accepted = sim.agreeTrade("alice", "bob", 1, 1, sim.deadlineIn(20_000));
    sim.clients().instruct(accepted);
    sim.runUntil("it is accepted", accepted.maker()::isAccepted);
    restrict("alice", null, true);
    Deal late = sim.trade("alice", "bob", 1, 1);
    sim.finish();
    assertThat(accepted.isSettled()).isTrue();
    assertThat(late.maker().refusal()).contains(Refusal.DRAINING);
  }

  /** Alice has no cash until her sale settles. */
  @Test
  void aClosingThatRacesAPaymentEitherStopsItOrIsRefused() {
    Set<Boolean> seen = new HashSet<>();
    for (int millis = 0; millis < 500; millis = 2 * millis + 1) {
      Simulation race = Scripts.funded();
      LedgerName bank = race.ledger("alice-bank");
      LedgerName alice = race.ledger("alice");
      Deal trade = Scripts.sell(race);
      race.runFor(millis);
      List<Result> results = new ArrayList<>();
      var close = new Command.CloseChild(alice, Revision.FIRST);
      race.clients().submit(bank, List.of(close), results::addAll);
      race.runUntil("the operator is answered", () -> !results.isEmpty());
      race.faults().cutPower(bank).heal();
      race.finish();

      boolean isClosed = results.getFirst().equals(Result.DONE);
      assertThat(race.cluster().books(bank).closures().hasLeft(alice)).isEqualTo(isClosed);
      assertThat(trade.isSettled()).isEqualTo(!isClosed);
      seen.add(isClosed);
    }
    assertThat(seen).hasSize(2);
  }

  private void restrict(String ledger, String child, boolean closed) {
    List<Result> results = new ArrayList<>();
    var command =
        new Command.Restrict(child == null ? null : sim.ledger(child), closed, Revision.ANY);
    sim.clients().submit(sim.ledger(ledger), List.of(command), results::addAll);
    sim.runUntil("the operator is answered", () -> !results.isEmpty());
    assertThat(results).containsOnly(Result.DONE);
  }
}
