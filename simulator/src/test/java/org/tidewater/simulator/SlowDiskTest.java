package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.simulator.Scripts.funded;
import static org.tidewater.simulator.layout.TopologyBuilder.CASH;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.SimulatedMachine;

class SlowDiskTest {
  private static final String C = TopologyBuilder.CENTRAL_BANK;

  private final Simulation sim = funded();
  private final SimulatedMachine first = sim.leader(C);

  @ParameterizedTest
  @ValueSource(ints = {120, 300, 900})
  void oneSlowDiskDoesNotSlowItsLedger(int syncMillis) {
    sim.faults().slowDisk(first, 1_000 * syncMillis);
    payFor(3_000);

    assertThat(sim.leader(C)).isNotEqualTo(first);
    assertThat(millisToPay()).isLessThan(120);
    sim.finish();
  }

  @Test
  void aLeaderStaysWhenAMajorityOfDisksAreSlow() {
    sim.faults().slowDisk(sim.followers(C).getFirst(), 300_000);
    sim.faults().slowDisk(first, 300_000);
    for (int second = 0; second < 6; second++) {
      payFor(1_000);
      assertThat(sim.leader(C)).isEqualTo(first);
    }
    sim.finish();
  }

  @ParameterizedTest
  @CsvSource({"120, 120", "300, 300", "600, 600", "900, 900", "0, 200", "0, 900", "900, 0"})
  void slowDisksCanStillElectALeader(int oneMillis, int otherMillis) {
    sim.faults().slowDisk(sim.followers(C).getFirst(), 1_000 * oneMillis);
    sim.faults().slowDisk(sim.followers(C).getLast(), 1_000 * otherMillis);
    sim.faults().kill(first);
    sim.runUntil("a leader is elected", () -> sim.cluster().leader(sim.ledger(C)).isPresent());

    Deal payment = pay();
    sim.runUntil("the payment is over", payment::isOver);
    assertThat(payment.isSettled()).isTrue();
    sim.finish();
  }

  @Test
  void aLeaderStaysThroughAFewSlowSyncs() {
    Fault hiccup = sim.faults().slowDisk(first, 130_000);
    payFor(300);
    hiccup.heal();
    payFor(3_000);

    assertThat(sim.leader(C)).isEqualTo(first);
    sim.finish();
  }

  /** Its followers take that for silence, so it may be replaced, but only once. */
  @Test
  void oneVerySlowSyncCostsAtMostOneElection() {
    int term = first.replica(sim.ledger(C)).orElseThrow().status().term();
    Fault hiccup = sim.faults().slowDisk(first, 700_000);
    payFor(300);
    hiccup.heal();
    payFor(3_000);

    assertThat(sim.cluster().replicas(sim.ledger(C)))
        .allSatisfy(replica -> assertThat(replica.status().term()).isBetween(term, term + 1));
    assertThat(millisToPay()).isLessThan(120);
    sim.finish();
  }

  /** A leader that stayed would hold each for the whole sync, so the election must do better. */
  @Test
  void oneVerySlowSyncDelaysNoPaymentForAsLongAsItLasts() {
    Fault hiccup = sim.faults().slowDisk(first, 700_000);
    sim.after(300, hiccup::heal);

    for (int payments = 0; payments < 40; payments++) {
      assertThat(millisToPay()).isLessThan(700);
    }
    sim.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneVerySlowSyncAtAFollowerCostsNoElection(int place) {
    int term = first.replica(sim.ledger(C)).orElseThrow().status().term();
    Fault hiccup = sim.faults().slowDisk(sim.followers(C).get(place), 700_000);
    payFor(300);
    hiccup.heal();
    payFor(3_000);

    assertThat(sim.cluster().replicas(sim.ledger(C)))
        .allSatisfy(replica -> assertThat(replica.status().term()).isEqualTo(term));
    sim.finish();
  }

  @Test
  void aLedgerLearnsThatItsSyncsAreSlowAndThatTheyAreQuickAgain() {
    List<Fault> spell =
        sim.group(C).stream().map(machine -> sim.faults().slowDisk(machine, 300_000)).toList();
    payFor(3_000);
    assertThat(loggedSyncMillis()).isBetween(300L, 310L);

    spell.forEach(Fault::heal);
    payFor(3_000);
    assertThat(loggedSyncMillis()).isZero();
    sim.finish();
  }

  private long loggedSyncMillis() {
    return first.replica(sim.ledger(C)).orElseThrow().inspect().syncMillis();
  }

  private void payFor(int millis) {
    for (int elapsed = 0; elapsed < millis; elapsed += 100) {
      pay();
      sim.runFor(100);
    }
  }

  private long millisToPay() {
    long startMillis = sim.world().timeline().wallMillis();
    sim.runUntil("a payment settles", pay()::isSettled);
    return sim.world().timeline().wallMillis() - startMillis;
  }

  private Deal pay() {
    return sim.transfer("bob", "alice", CASH, 1);
  }
}
