package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.simulator.layout.TopologyBuilder.CASH;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.fault.SlowPart;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.seed.SlowParts;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.SimulatedMachine;

/** The cash root's leader turns slow, and never silent, at twenty payments a second. */
class BadLeaderTest {
  private static final String C = TopologyBuilder.CENTRAL_BANK;

  private final List<Deal> payments = new ArrayList<>();
  private final List<String> said = new ArrayList<>();
  private Simulation sim;
  private SimulatedMachine first;

  private void begin(int replicas, Integer... leaders) {
    sim = new Simulation(Scripts.aliceAndBob().placing(C, Layout.hostsCalled(C, replicas)), 1);
    sim.group(C).forEach(machine -> machine.listLeaders(List.of(leaders)));
    sim.world()
        .trace()
        .tell(line -> {
          if (line.contains(C + ": ")) {
            said.add(line);
          }
        });
    sim.boot();
    sim.fund("bob", CASH, 1_000_000);
    payFor(2_000);
    first = sim.leader(C);
  }

  /** Nothing that it sends, or is sent, arrives in time to matter. */
  @ParameterizedTest
  @ValueSource(ints = {120, 250, 490})
  void oneOnANarrowLineIsLeft(int millisAKibibyte) {
    begin(3);

    slow(SlowPart.THIN_LINK, millisAKibibyte, first);

    assertThat(payUntilReplaced()).isLessThan(2_000);
    assertAllSettle();
  }

  /** Enough small frames get through that no follower would miss it. */
  @Test
  void soAreThoseOfAllLedgersAtOnce() {
    sim = new Simulation(Scripts.aliceAndBob().kept(true), 1);

    List<Long> waits =
        new SlowParts(sim, new Dice(1))
            .run(SlowPart.THIN_LINK, 490, List.copyOf(sim.cluster().topology().names()), true);

    assertThat(waits).allMatch(wait -> wait < 3_000);
  }

  @Test
  void soIsOneThatWasJustHandedTheLead() {
    begin(3);
    int successor = sim.group(C).indexOf(sim.followers(C).getFirst());
    first.call(sim.ledger(C), replica -> replica.handOver(successor));
    payUntilReplaced();
    payFor(1_000);
    first = sim.leader(C);

    slowByDegrees(first);

    assertThat(payUntilReplaced()).isLessThan(1_000);
    assertAllSettle();
  }

  @Test
  void soIsOneOfFiveWithAFollowerDown() {
    begin(5);
    sim.faults().kill(sim.followers(C).getLast());
    payFor(1_000);

    slowByDegrees(first);

    assertThat(payUntilReplaced()).isLessThan(1_000);
    assertThat(said).anyMatch(line -> line.contains("gives up on replica"));
    assertAllSettle();
  }

  @Test
  void busyFollowersBearRoundTripsOfUnderASecondAndNoMore() {
    begin(3);
    sim.group(C).forEach(machine -> machine.setBusyPercent(90));
    int term = term();
    slowByDegrees(first);
    payFor(5_000);
    assertThat(term()).isEqualTo(term);

    slowByDegrees(first);
    slowByDegrees(first);

    assertThat(payUntilReplaced()).isLessThan(4_000);
    assertAllSettle();
  }

  @Test
  void oneSlowFollowerLeavesNobody() {
    begin(3);
    int term = term();

    slowByDegrees(sim.followers(C).getFirst());
    payFor(10_000);

    assertThat(term()).isEqualTo(term);
    assertAllSettle();
  }

  @Test
  void whereWhoeverLeadsIsSlowEachIsBorneForLonger() {
    begin(3);

    List<Long> stays = new ArrayList<>();
    // Each counts only the leaders that it has left, so how many it takes depends on who wins.
    for (int spell = 0; spell < 8 && (stays.isEmpty() || stays.getLast() <= 15_000); spell++) {
      List<Fault> slowness = slowByDegrees(first);
      stays.add(payUntilReplaced());
      slowness.forEach(Fault::heal);
      payFor(500);
      first = sim.leader(C);
    }

    assertThat(stays.getFirst()).isLessThan(1_000);
    assertThat(stays.getLast()).isGreaterThan(15_000);
  }

  @Test
  void oneThatWasLeftIsNotSoonHandedTheLeadBack() {
    begin(3, 0, 1);
    List<Fault> slowness = slowByDegrees(first);
    payUntilReplaced();
    slowness.forEach(Fault::heal);

    sim.runFor(100_000);
    assertThat(hasLostTheLead()).isTrue();

    sim.runFor(90_000);
    assertThat(sim.leader(C)).isEqualTo(first);
  }

  /** A loop that waits for its syncs seems to rest. */
  @ParameterizedTest
  @CsvSource({"150, 110", "100, 400", "400, 900"})
  void aStarvedOneWithSlowSyncsHandsOverToItsOnlyFollower(int turnMillis, int syncMillis) {
    begin(3, 0, 1);
    payFor(15_000);
    sim.faults().isolate(sim.group(C).get(1));
    payFor(3_000);
    assertThat(sim.leader(C)).isEqualTo(first);
    int term = term();

    for (int step = 0; step < 4; step++) {
      slow(SlowPart.PROCESSOR, turnMillis / 4, first);
      slow(SlowPart.DISK, syncMillis / 4, first);
      payFor(100);
    }

    long turnsMillis = 2L * (turnMillis + syncMillis);
    assertThat(payUntil(() -> term() > term, 20_000)).isLessThan(2_500 + turnsMillis);
    payFor(15_000);
    assertThat(sim.leader(C)).isEqualTo(sim.group(C).get(2));
    assertThat(term()).isEqualTo(term + 1);
    assertThat(said).anyMatch(line -> line.contains("hands over to replica 2: it gets"));
  }

  /** Its disk would be in every commit still. */
  @Test
  void oneWithOnlyASlowDiskAndOneFollowerStaysAndSaysWhy() {
    begin(3);
    sim.faults().isolate(sim.followers(C).getFirst());
    int term = term();

    slow(SlowPart.DISK, 400, first);
    payFor(10_000);

    assertThat(term()).isEqualTo(term);
    assertThat(said)
        .filteredOn(line -> line.contains("keeps the lead, though its syncs"))
        .hasSize(1);
    assertAllSettle();
  }

  @Test
  void anOnlyFollowerWithASlowDiskMakesNoQueue() {
    begin(3);
    sim.faults().kill(sim.followers(C).getFirst());
    payFor(3_000);

    slow(SlowPart.DISK, 400, sim.followers(C).getLast());
    payFor(20_000);

    assertAllSettle();
    assertThat(payments)
        .allMatch(one -> one.taker().toldMicros() - one.taker().sentMicros() < 3_000_000);
  }

  private Fault slow(SlowPart part, int millis, SimulatedMachine machine) {
    return sim.faults().slow(part, millis, List.of(machine));
  }

  /** To 200 ms more each way. A sudden step would pass for silence, and bring an election. */
  private List<Fault> slowByDegrees(SimulatedMachine machine) {
    List<Fault> steps = new ArrayList<>();
    for (int step = 0; step < 10; step++) {
      steps.add(slow(SlowPart.LINK, 20, machine));
      payFor(100);
    }
    return steps;
  }

  private int term() {
    return sim.cluster().replicas(sim.ledger(C)).stream()
        .mapToInt(replica -> replica.status().term())
        .max()
        .orElseThrow();
  }

  private boolean hasLostTheLead() {
    return sim.group(C).stream()
        .filter(machine -> !machine.equals(first))
        .flatMap(machine -> machine.replica(sim.ledger(C)).stream())
        .anyMatch(replica -> replica.status().isLeader());
  }

  private long payUntilReplaced() {
    return payUntil(this::hasLostTheLead, 20_000);
  }

  private void payFor(int millis) {
    payUntil(() -> false, millis);
  }

  private long payUntil(BooleanSupplier condition, int mostMillis) {
    int elapsed = 0;
    for (; elapsed < mostMillis && !condition.getAsBoolean(); elapsed += 50) {
      payments.add(sim.transfer("bob", "alice", CASH, 1));
      sim.runFor(50);
    }
    return elapsed;
  }

  private void assertAllSettle() {
    sim.runUntil("the payments are over", () -> payments.stream().allMatch(Deal::isOver));
    assertThat(payments).allMatch(Deal::isSettled);
    sim.finish();
  }
}
