package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.wire.PeerMessage;

/** One near site is lost, and the replica in the other wins the election. */
class LoneNearLeaderTest {
  @ParameterizedTest
  @CsvSource({
    "seller, 65, 45, true",
    "seller, 65, 60, false",
    "seller, 40, 10, false",
    "csd, 65, 45, false"
  })
  void onlyALeafOnALoadedMachineGoesOnToTheDistantSite(
      String name, int southPercent, int farPercent, boolean goesOn) {
    var ledger = new LedgerName(name);
    var rig = new Rig(1, 3, Rig.SMALL, ledger);
    Machine far = rig.group(ledger).get(0);
    Machine south = rig.group(ledger).get(1);
    Machine north = rig.group(ledger).get(2);
    ReplicaConfig listed = far.config.replicas().getFirst().ledBy(List.of(2, 1));
    for (Machine machine : rig.group(ledger)) {
      machine.config = new HostConfig(machine.config.id(), List.of(listed), Rig.SMALL);
      machine.restartWith(new MemoryDisk());
    }
    assertThat(rig.settled().leader(ledger)).isSameAs(north);
    south.busyPercent = southPercent;
    far.busyPercent = farPercent;

    rig.drop = sent -> sent.from() == far && sent.is(PeerMessage.VoteRequest.class);
    north.cutPower();
    rig.runUntil(() -> south.status().isLeader());
    rig.drop = _ -> false;
    rig.run(500);

    assertThat((goesOn ? far : south).status().isLeader()).isTrue();
  }
}
