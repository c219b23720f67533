package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.SELLER;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.replica.answer.KeeperStatus.State;

/** A start that has halted leaves nothing that would stop the right disks. */
class HaltedGroupTest extends KeptNetwork {
  @Test
  void aRightDiskThatIsPutBackAloneDoesNotTakeOverAHalt() {
    List<Machine> group = rig.group(SELLER);
    open(SELLER, "confirmed");
    rig.run(500);
    keeper.kill();
    keeper.start();
    List<MemoryDisk> right = group.stream().map(machine -> machine.disk).toList();
    wipe(SELLER);
    await(SELLER, State.HALTED);

    for (Machine machine : group) {
      machine.restartWith(right.get(group.indexOf(machine)));
      rig.run(3_000);
    }

    assertThat(status(SELLER).state()).isEqualTo(State.COVERED);
  }

  @Test
  void rightDisksServeThoughTheHaltedGroupAppliedAnUnconfirmedWrite() {
    List<Machine> group = rig.group(SELLER);
    group.forEach(machine -> machine.keepsMark = true);
    open(SELLER, "confirmed");
    rig.run(500);
    Machine survivor = rig.leader(SELLER);
    rig.drop = frame -> frame.from().equals(survivor);
    survivor.replica().submit(List.of(Orders.open("unconfirmed")), _ -> {});
    rig.run(50);
    group.forEach(Machine::kill);
    List<MemoryDisk> right = group.stream().map(machine -> machine.disk.backup()).toList();
    rig.drop = _ -> false;
    emptyKeeper();
    group.forEach(one -> one.restartWith(one.equals(survivor) ? one.disk : new MemoryDisk()));
    await(SELLER, State.HALTED);
    rig.run(3_000);

    group.forEach(Machine::kill);
    group.forEach(machine -> machine.restartWith(right.get(group.indexOf(machine))));
    rig.run(10_000);

    assertThat(group).as("after the right disks are back").anyMatch(one -> one.replica().isOpen());
  }

  @Test
  void aFollowerThatMissedTheHaltJoinsOnceTheLossIsAccepted() {
    Machine absent = rig.followers(SELLER).getLast();
    open(SELLER, "confirmed");
    rig.run(500);
    keeper.kill();
    keeper.start();
    MemoryDisk own = absent.disk;
    wipe(SELLER);
    await(SELLER, State.HALTED);
    absent.restartWith(own);
    rig.run(3_000);
    assertThat(absent.status().isCaughtUp()).isFalse();

    rig.runUntil(() -> rig.leader(SELLER).replica().acceptLoss());

    rig.runUntil(() -> absent.status().isCaughtUp());
  }
}
