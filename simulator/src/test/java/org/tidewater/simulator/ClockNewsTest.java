package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.simulator.Scripts.funded;
import static org.tidewater.simulator.Scripts.sellInOneAttempt;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.oracle.ClockNews;

/** The allowance for the known issue closing-trade goes no further than that issue. */
class ClockNewsTest {
  private final Simulation sim = funded();
  private final ClockNews news = ClockNews.follow(sim.cluster(), sim.faults());
  private final LedgerName alice = sim.ledger("alice");
  private final LedgerName bob = sim.ledger("bob");

  @Test
  void aWideningThatOutlastsItsCauseOnASoundNetworkIsNotItsOwnExcuse() {
    mendAClock();
    sim.group("bob-bank").forEach(machine -> machine.shiftClock(-4_000));
    sim.runFor(20_000);
    assertThat(sim.cluster().books(bob).wideningMillis()).isPositive();

    Set<LedgerName> unaware = news.unaware();
    Deal trade = sellInOneAttempt(sim);
    sim.runFor(1_000);

    assertThat(news.wasTooNear(trade, unaware)).isFalse();
    assertThat(news.wasTooNear(trade, Set.of(bob))).isTrue();
    assertThat(news.wasTooNear(trade, Set.of(alice))).isFalse();
  }

  @Test
  void aMendingExcusesEverybodyForThreeSeconds() {
    mendAClock();
    sim.runFor(2_999);
    assertThat(news.unaware()).containsOnly(alice, bob);
    sim.runFor(1);
    assertThat(news.unaware()).isEmpty();
  }

  @Test
  void aCutThatOutlastsTheMendingExcusesThoseBelowItForASecondAndAHalf() {
    assertHidesTheNewsFromBob(sim.faults().cut(sim.ledger("bob-bank"), bob));
  }

  @Test
  void soDoesALedgerWithNoLeader() {
    assertHidesTheNewsFromBob(
        Fault.allOf(sim.group("bob-custodian").stream().map(sim.faults()::pause).toList()));
  }

  @Test
  void aCutThatBeginsWhenTheNewsHasPassedExcusesNobody() {
    mendAClock();
    sim.runFor(1_500);
    sim.faults().isolate(bob);
    sim.runFor(10_000);
    assertThat(news.unaware()).isEmpty();
  }

  private void assertHidesTheNewsFromBob(Fault outage) {
    mendAClock();
    sim.runFor(20_000);
    outage.heal();
    sim.runUntil(
        "all have leaders",
        () ->
            sim.cluster().topology().names().stream()
                .allMatch(ledger -> sim.cluster().leader(ledger).isPresent()));
    sim.runFor(1_400);
    assertThat(news.unaware()).containsOnly(bob);
    sim.runFor(100);
    assertThat(news.unaware()).isEmpty();
  }

  private void mendAClock() {
    sim.faults().shiftClock(sim.followers("alice").getFirst(), 2_000).heal();
  }
}
