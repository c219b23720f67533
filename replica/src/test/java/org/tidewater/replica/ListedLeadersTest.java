package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.wire.PeerMessage;

class ListedLeadersTest {
  private final Rig rig = new Rig(1, 3, Rig.SMALL, Rig.CSD);
  private final Machine far = rig.group(Rig.CSD).get(0);
  private final Machine south = rig.group(Rig.CSD).get(1);
  private final Machine north = rig.group(Rig.CSD).get(2);
  private final ReplicaConfig unlisted = far.config.replicas().getFirst();

  @BeforeEach
  void listTheNearSites() {
    for (Machine machine : rig.group(Rig.CSD)) {
      machine.config =
          new HostConfig(machine.config.id(), List.of(unlisted.ledBy(List.of(2, 1))), Rig.SMALL);
      machine.restartWith(new MemoryDisk());
    }
    assertThat(rig.settled().leader(Rig.CSD)).isSameAs(north);
  }

  @Test
  void aDistantWinnerOfAnElectionSoonHandsOver() {
    north.cutPower();
    rig.runUntil(() -> far.status().isLeader());

    assertLeadsAfter(7_000, south, 1);
    assertLeadsAfter(70_000, south, 0);
  }

  @Test
  void aReplicaThatReturnsLeadsOnlyOnceItHasKeptUpForAWhile() {
    north.paused = true;
    rig.run(12_000);
    Orders.write(rig, south, "meanwhile-", 100);

    for (int lapse = 0; lapse < 6; lapse++) {
      north.paused = false;
      assertLeadsAfter(14_000, south, 0);
      north.paused = true;
      rig.run(3_000);
    }
    north.paused = false;

    assertLeadsAfter(70_000, north, 1);
    rig.assertAgreed(Rig.CSD);
  }

  @Test
  void aRobbedLeaderYieldsOnlyToANearSiteAndOnlyWhileItIsRobbed() {
    south.stolenPercent = 30;
    rig.run(3_000);
    north.stolenPercent = 40;
    assertLeadsAfter(10_000, north, 0);

    south.stolenPercent = 5;
    assertLeadsAfter(70_000, south, 1);

    north.stolenPercent = 0;
    assertLeadsAfter(70_000, north, 1);
  }

  @Test
  void aFullMachineShedsItsLeaderOnlyToOneWithRoom() {
    south.busyPercent = 90;
    far.busyPercent = 80;
    rig.run(3_000);
    north.busyPercent = 100;
    assertLeadsAfter(20_000, north, 0);

    far.busyPercent = 50;
    assertLeadsAfter(70_000, far, 1);

    north.busyPercent = 70;
    assertLeadsAfter(70_000, north, 1);
  }

  @Test
  void aWorkingLeaderSitsOutASpellOfStolenTimeButNotALastingOne() {
    workFor(4_000, north, 0);
    north.stolenPercent = 25;
    workFor(30_000, north, 0);
    north.stolenPercent = 40;
    workFor(5_000, north, 0);
    north.stolenPercent = 0;
    workFor(1_000, north, 0);

    north.stolenPercent = 40;
    workFor(26_000, south, 1);
  }

  @Test
  void aWorkingLeaderGoesBackOnlyToAMachineWithMoreRoom() {
    north.stolenPercent = 40;
    assertLeadsAfter(5_000, south, 1);
    north.stolenPercent = 0;
    north.busyPercent = 50;
    south.busyPercent = 60;
    workFor(70_000, south, 0);

    south.busyPercent = 70;
    workFor(70_000, north, 1);
  }

  @Test
  void aWorkingLedgerWithChildrenLeavesACrowdedMachineOnlyForANearOne() {
    workFor(4_000, north, 0);
    north.busyPercent = 88;
    south.busyPercent = 80;
    workFor(130_000, north, 0);

    south.busyPercent = 60;
    workFor(140_000, south, 1);
  }

  @Test
  void aWorkingLeaderSitsOutSpellsOfCrowdingButLeavesAFullMachineSoon() {
    workFor(4_000, north, 0);
    for (int spell = 0; spell < 3; spell++) {
      north.busyPercent = 90;
      workFor(28_000, north, 0);
      north.busyPercent = 80;
      workFor(1_000, north, 0);
    }

    north.busyPercent = 95;
    workFor(26_000, south, 1);
  }

  @Test
  void aWorkingLeaderTakesNoLullForRoom() {
    workFor(4_000, north, 0);
    for (int spike = 0; spike < 10; spike++) {
      south.busyPercent = 90;
      workFor(2_000, north, 0);
      north.busyPercent = 100;
      south.busyPercent = 60;
      workFor(10_000, north, 0);
    }

    workFor(50_000, south, 1);
  }

  private void workFor(long millis, Machine leader, int elections) {
    int term = far.status().term();
    for (long end = rig.nowMillis + millis; rig.nowMillis < end; rig.run(100)) {
      rig.submit(far, Orders.open("a"));
    }
    assertThat(leader.status().isLeader()).isTrue();
    assertThat(far.status().term()).isEqualTo(term + elections);
  }

  @Test
  void anOperatorsChoiceStandsForTenMinutes() {
    north.replica().handOver(0);

    assertLeadsAfter(599_000, far, 1);
    assertLeadsAfter(5_000, north, 1);
  }

  @Test
  void aFollowerThatDoesNotTakeTheLeadIsSeldomAsked() {
    north.stolenPercent = 40;
    assertLeadsAfter(5_000, south, 1);
    north.stolenPercent = 0;
    rig.drop = sent -> sent.is(PeerMessage.Invitation.class);
    long sinceMillis = rig.nowMillis;

    assertLeadsAfter(70_000, south, 0);

    assertThat(rig.sentSince(sinceMillis)).filteredOn(rig.drop).hasSizeBetween(1, 4);
  }

  @Test
  void aListOfOtherNumbersIsRefused() {
    for (List<Integer> wrong : List.of(List.of(3), List.of(-1), List.of(1, 1))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> unlisted.ledBy(wrong))
          .withMessageContaining("from 0 to 2, and none twice");
    }
  }

  private void assertLeadsAfter(long millis, Machine leader, int elections) {
    int term = far.status().term();
    rig.run(millis);
    assertThat(leader.status().isLeader()).isTrue();
    assertThat(far.status().term()).isEqualTo(term + elections);
  }
}
