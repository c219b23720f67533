package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.replica.answer.ReplicaStatus.Phase;
import org.tidewater.replica.wire.PeerMessage;

/** An operator vouches for an old disk, and the last holder of a write then comes back. */
class WrongVouchTest {
  private final Rig rig = Rig.alone(3);

  @Test
  void theHolderOfALostLastWriteStops() {
    assertThat(returnAfterRunningOnFor(1_500)).isEqualTo(Phase.DIVERGED);
  }

  @Test
  void itStopsEvenIfItDiedAtOnce() {
    assertThat(returnAfterRunningOnFor(0)).isEqualTo(Phase.DIVERGED);
  }

  @Test
  void holdersStopThoughOnlyAnUncommittedEntryShowsWhatWasLost() {
    Machine leader = rig.leader(Rig.CSD);
    Machine holder = rig.followers(Rig.CSD).getFirst();
    Machine behind = rig.followers(Rig.CSD).getLast();
    behind.cutPower();
    Orders.write(rig, leader, "acknowledged", 5);
    List<Machine> holders = List.of(leader, holder);
    List<MemoryDisk> disks = List.of(leader.disk, holder.disk);
    holders.forEach(machine -> machine.restartWith(new MemoryDisk()));
    behind.start();
    long lastIndex = behind.status().lastIndex();
    rig.drop = sent -> sent.is(PeerMessage.Appended.class) || sent.is(PeerMessage.OnDisk.class);
    rig.runUntil(() -> behind.status().lastIndex() > lastIndex);
    rig.run(5);
    rig.drop = _ -> false;

    behind.restartWith(behind.disk);
    holders.forEach(machine -> machine.restartWith(disks.get(holders.indexOf(machine))));
    rig.run(5_000);

    for (Machine machine : holders) {
      assertThat(machine.status().phase()).isEqualTo(Phase.DIVERGED);
      assertThat(machine.notices).filteredOn(text -> text.contains("copying")).hasSizeLessThan(5);
    }
  }

  private Phase returnAfterRunningOnFor(long millis) {
    Machine leader = rig.leader(Rig.CSD);
    List<Machine> others = rig.followers(Rig.CSD);
    MemoryDisk old = others.getFirst().disk.backup();
    others.getLast().cutPower();
    rig.commit(leader, Orders.open("acknowledged"));
    rig.run(millis);
    leader.cutPower();

    others.getFirst().restartWith(old);
    others.getLast().start();
    others.forEach(machine -> machine.replica().vouchForDisk());
    rig.settled();
    leader.start();
    rig.run(5_000);
    return leader.status().phase();
  }
}
