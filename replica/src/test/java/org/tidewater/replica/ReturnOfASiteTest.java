package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.command.Command;
import org.tidewater.replica.answer.KeeperStatus.State;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;

/** What comes back catches up in the time that live work leaves, and no later. */
class ReturnOfASiteTest {
  @Test
  void aLeafCopiesSoonAfterItsLeadersMachineHasRoom() {
    Rig rig = new Rig(1, 3, Rig.SMALL, Rig.SELLER).settled();
    Machine leader = rig.leader(Rig.SELLER);
    Machine away = rig.followers(Rig.SELLER).getFirst();
    var took = new LongSummaryStatistics();
    for (int round = 0; round < 8; round++) {
      rig.drop = frame -> frame.touches(away);
      rig.run(25_000);
      for (int entry = 0; entry < 100; entry++) {
        rig.submit(leader, Orders.open("a"));
      }
      away.notices.clear();
      rig.drop = _ -> false;
      leader.busyPercent = 95;
      rig.run(5_000);
      leader.busyPercent = 75;

      took.accept(rig.runUntil(() -> away.notices.stream().anyMatch(t -> t.contains("copying"))));
      rig.assertAgreed(Rig.SELLER);
    }
    assertThat(took.getMax()).isBetween(took.getMin() + 5_000, 17_000L);
  }

  @Test
  void commitsCountOnANearReplicaSoonAfterItsCopy() {
    Rig rig = Rig.alone(3);
    Machine leader = rig.leader(Rig.CSD);
    Machine near = rig.followers(Rig.CSD).getFirst();
    rig.followers(Rig.CSD).getLast().turnMillis = 20;
    rig.drop = frame -> frame.touches(near);
    rig.run(25_000);
    Orders.write(rig, leader, "meanwhile-", 100);
    near.notices.clear();
    rig.drop = _ -> false;
    rig.runUntil(() -> near.notices.stream().anyMatch(text -> text.contains("caught up")));
    long settledMillis = rig.nowMillis + 4_000;
    while (rig.nowMillis < settledMillis) {
      rig.submit(leader, Orders.open("a"));
    }

    Orders.write(rig, leader, "after-", 20);

    assertThat(rig.nowMillis - settledMillis).isLessThan(20 * 15);
  }

  @ParameterizedTest
  @CsvSource({"75, 40, 3000, 13000", "80, 62, 15000, 61000"})
  void aWorkingLeaderGoesHomeSoonOnlyIfThatHasAmpleRoom(
      int southPercent, int northPercent, long leastMillis, long mostMillis) {
    Rig rig = new Rig(1, 3, Rig.SMALL, Rig.CSD);
    Machine south = rig.group(Rig.CSD).get(1);
    Machine north = rig.group(Rig.CSD).get(2);
    ReplicaConfig listed = north.config.replicas().getFirst().ledBy(List.of(2, 1));
    for (Machine machine : rig.group(Rig.CSD)) {
      machine.config = new HostConfig(machine.config.id(), List.of(listed), Rig.SMALL);
      machine.restartWith(new MemoryDisk());
    }
    rig.settled();
    north.paused = true;
    rig.runUntil(() -> south.status().isLeader());
    long backMillis = rig.nowMillis + 3_000;
    workUntil(rig, south, () -> rig.nowMillis >= backMillis);
    south.busyPercent = southPercent;
    north.busyPercent = northPercent;

    north.paused = false;

    int term = south.status().term();
    workUntil(rig, south, () -> north.status().isLeader() && north.status().term() > term);
    assertThat(rig.nowMillis - backMillis).isBetween(leastMillis, mostMillis);
  }

  private static void workUntil(Rig rig, Machine at, BooleanSupplier condition) {
    for (long end = rig.nowMillis + 70_000; !condition.getAsBoolean(); rig.run(100)) {
      assertThat(rig.nowMillis).isLessThan(end);
      at.replica().submit(List.of(Orders.open("a")), _ -> {});
    }
  }

  @Test
  void aKeepersFirstBaseIsSlowerOnACrowdedMachine() {
    assertThat(millisToBeCoveredAgain(90)).isGreaterThan(millisToBeCoveredAgain(80) + 400);
  }

  private static long millisToBeCoveredAgain(int busyPercent) {
    KeptNetwork network = new KeptNetwork() {};
    Rig rig = network.rig;
    Machine leader = rig.leader(Rig.SELLER);
    for (int batch = 0; batch < 200; batch++) {
      String prefix = "x".repeat(60) + "/" + "y".repeat(50) + batch + "/" + "z".repeat(50);
      rig.submit(
          leader,
          IntStream.range(0, 150)
              .mapToObj(n -> Orders.open(prefix + n))
              .toArray(Command.Request[]::new));
    }
    network.keeper.kill();
    network.keeper.vault.files.clear();
    network.await(Rig.SELLER, State.UNCOVERED);
    leader.busyPercent = busyPercent;

    network.keeper.start();

    return rig.runUntil(() -> network.status(Rig.SELLER).state() == State.COVERED);
  }
}
