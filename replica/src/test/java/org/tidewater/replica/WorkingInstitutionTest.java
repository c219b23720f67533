package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.SELLER;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;

/** A parent sees who leads, so an institution's local work must not decide that. */
class WorkingInstitutionTest {
  private static final int LONGEST_RETURN_MILLIS = 70_000;

  private final Rig rig = new Rig(1, 3, Rig.SMALL, Rig.CSD, Rig.RESERVE, SELLER, Rig.BUYER);
  private final Machine south = rig.group(SELLER).get(1);
  private final Machine north = rig.group(SELLER).get(2);

  @BeforeEach
  void leadFromTheSecondInTheList() {
    ReplicaConfig listed = north.config.replicas().getFirst().ledBy(List.of(2, 1));
    for (Machine machine : rig.group(SELLER)) {
      machine.config = new HostConfig(machine.config.id(), List.of(listed), Rig.SMALL);
      machine.restartWith(new MemoryDisk());
    }
    Orders.funded(rig.settled());
    north.stolenPercent = 40;
    rig.runUntil(() -> south.status().isLeader());
    north.stolenPercent = 0;
  }

  @Test
  void localWorkDoesNotKeepItsLeaderFromGoingHome() {
    for (long end = rig.nowMillis + LONGEST_RETURN_MILLIS; rig.nowMillis < end; rig.run(100)) {
      rig.submit(south, Orders.open("a"));
    }

    assertThat(north.status().isLeader()).isTrue();
  }

  @Test
  void itsParentsMessagesDo() {
    for (long end = rig.nowMillis + LONGEST_RETURN_MILLIS; rig.nowMillis < end; rig.run(300)) {
      Orders.trade(rig, "at-" + rig.nowMillis);
    }

    assertThat(south.status().isLeader()).isTrue();
  }
}
