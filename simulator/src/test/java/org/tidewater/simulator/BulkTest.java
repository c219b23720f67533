package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.Tuning;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.DealSide;
import org.tidewater.simulator.fault.Fault;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.WireConditions;

/** Sizes that seeds never reach: entries, packets, copies and snapshots of many parts. */
class BulkTest {
  private static final LedgerName ALICE = new LedgerName("alice");
  private static final long DEADLINE_MILLIS = 90_000;

  private final Dice dice = new Dice(1);
  private final Simulation sim =
      Simulation.start(Scripts.aliceAndBob().with(new Tuning(1 << 18, 1 << 20, 64, 20_000)), 1);

  @Test
  void theLargestBlocksSettleThroughEmptyDisksAndBadWeather() {
    List<AccountPath> accounts =
        IntStream.range(0, Split.MAX_ALLOCATIONS)
            .mapToObj(i ->
                new AccountPath(("g".repeat(60) + "/").repeat(4) + ClientHistory.marker(ALICE) + i))
            .toList();
    sim.open(Map.of(ALICE, accounts));
    sim.fund("bob", SHARES, 1_000_000);
    Split block =
        new Split(SHARES, accounts.stream().map(a -> new Allocation(a, new Amount(1))).toList());
    DealSide bob =
        DealSide.of(
            sim.ledger("bob"),
            Split.of(SHARES, block.leg().amount(), Simulation.mainAccount(sim.ledger("bob"))));

    settleUnderFaults(
        20,
        "alice",
        () -> sim.clients().agree(bob, DealSide.of(ALICE, block), sim.deadlineIn(DEADLINE_MILLIS)));
  }

  @Test
  void aBacklogOfThousandsSettlesThroughEmptyDisksAndBadWeather() {
    sim.fund("alice", SHARES, 1_000_000);
    sim.fund("bob", CASH, 1_000_000);

    settleUnderFaults(
        3_000,
        "alice-bank",
        () -> sim.agreeTrade("alice", "bob", 1, 1, sim.deadlineIn(DEADLINE_MILLIS)));
  }

  private void settleUnderFaults(int count, String victim, Supplier<Deal> agreement) {
    Fault weather = sim.faults().spoil(sim.group(victim), new WireConditions(5, 5, 10, 200));
    Fault away = sim.faults().isolate(sim.followers(victim).getFirst());
    List<Deal> deals = Stream.generate(agreement).limit(count).toList();
    deals.forEach(sim.clients()::instruct);
    sim.runFor(dice.between(20, 1_000));
    away.heal();
    for (SimulatedMachine machine : dice.shuffled(sim.group(victim))) {
      sim.runUntil("all have caught up", sim.cluster()::isWhole);
      sim.faults().emptyDisk(machine).heal();
      sim.runFor(dice.between(1, 100));
    }
    weather.heal();

    sim.finish();
    assertThat(deals).allMatch(Deal::isSettled);
  }
}
