package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.simulator.FailoversInTurnTest.DESCENT;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.Violation;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * A whole ledger of the deepest route is out for all that the ladder allows, from the last cut-off.
 * The clocks above it use up the skew, and the fund must still have its refund by the deadline.
 */
class BriefOutageTest {
  private static final Ladder LADDER = Ladder.DEFAULT;
  private static final long MARGIN_MILLIS = LADDER.allowanceMillis() - LADDER.skewMillis();

  enum Outage {
    PAUSE,
    POWER_CUT,
    ISOLATION;

    Fault strike(Simulation sim, String ledger) {
      return switch (this) {
        case PAUSE -> Fault.allOf(sim.group(ledger).stream().map(sim.faults()::pause).toList());
        case POWER_CUT -> sim.faults().cutPower(sim.ledger(ledger));
        case ISOLATION -> sim.faults().isolate(sim.ledger(ledger));
      };
    }
  }

  static List<Arguments> everyOutage() {
    return Stream.of(Outage.values())
        .flatMap(outage -> DESCENT.stream().map(ledger -> Arguments.of(outage, ledger)))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("everyOutage")
  void aRefundIsBookedByTheDeadline(Outage outage, String ledger) {
    refundThrough(outage, ledger, MARGIN_MILLIS);
  }

  @Test
  void anOutageOfAWholeDescentMakesItLate() {
    assertThatThrownBy(() -> refundThrough(Outage.ISOLATION, "middle", LADDER.descentMillis()))
        .isInstanceOfSatisfying(
            Violation.class, late -> assertThat(late.promise()).isEqualTo(Promise.BY_THE_DEADLINE));
  }

  private static void refundThrough(Outage outage, String ledger, long millis) {
    Simulation sim = FailoversInTurnTest.deepest(20);
    long slowMillis = LADDER.skewMillis();
    sim.group(TopologyBuilder.CENTRAL_BANK)
        .forEach(machine -> sim.faults().shiftClock(machine, -slowMillis));
    sim.runFor(5_000);
    Scripts.choosePath(sim, false);
    Deal trade = FailoversInTurnTest.sell(sim);
    Attempt attempt = Scripts.awaitAttempt(sim);
    Fault unpaid = Scripts.clog(sim, "bob", "bob-bank");
    sim.runUntilSent(TopologyBuilder.DEPOSITORY, Message.Locked.class);
    Scripts.runTo(sim, attempt.cutoff().epochMillis() + slowMillis - 1);
    assertThat(DESCENT.subList(1, DESCENT.size())).allMatch(name -> sim.health(name).locks() > 0);

    Fault out = outage.strike(sim, ledger);
    sim.runFor(millis);
    out.heal();
    unpaid.heal();
    sim.runUntil("the fund is told", () -> trade.deliverer().outcome().isPresent());

    assertThat(trade.deliverer().outcome()).contains(Status.EXPIRED);
    sim.finish();
  }
}
