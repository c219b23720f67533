package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.tidewater.replica.answer.Failure;

/** Data directories go back past work that moved no link, and the processes' marks do not. */
class OldDirectoriesTest {
  private final Rig rig = Orders.funded(Rig.network(1));
  private final List<Machine> group = rig.group(Rig.SELLER);
  private final List<MemoryDisk> old;

  OldDirectoriesTest() {
    rig.run(5_000);
    old = group.stream().map(machine -> machine.disk.backup()).toList();
  }

  @Test
  void noClientIsServedThroughAnyRestartUntilAnOperatorGivesTheWorkUp() {
    work();
    restart(this::oldDisk);
    assertWithheld();
    restart(machine -> machine.disk);
    assertWithheld();

    group.forEach(machine -> machine.replica().vouchForDisk());
    assertServes();
    restart(machine -> machine.disk);
    assertServes();
  }

  @Test
  void puttingTheRightOnesBackLosesNothing() {
    work();
    List<MemoryDisk> right = group.stream().map(machine -> machine.disk).toList();
    restart(this::oldDisk);
    assertWithheld();

    restart(machine -> right.get(group.indexOf(machine)));

    assertServes();
    assertThat(rig.leader(Rig.SELLER).replica().inspect().accounts(null, null, 9))
        .anyMatch(path -> path.value().equals("local"));
  }

  @Test
  void oneOldDirectoryIsOnlyBroughtUpToDate() {
    work();
    restart(machine -> machine.equals(group.getFirst()) ? oldDisk(machine) : machine.disk);

    assertServes();
  }

  @Test
  void thoseThatLackOnlyElectionsAreServedFrom() {
    restart(machine -> machine.disk);
    restart(this::oldDisk);

    assertServes();
  }

  private void work() {
    rig.commit(rig.leader(Rig.SELLER), Orders.open("local"));
    rig.run(2_000);
  }

  private MemoryDisk oldDisk(Machine machine) {
    return old.get(group.indexOf(machine));
  }

  private void restart(Function<Machine, MemoryDisk> disk) {
    for (Machine machine : group) {
      machine.marks = Map.of(Rig.SELLER, machine.replica().mark());
      machine.restartWith(disk.apply(machine));
    }
    rig.run(10_000);
  }

  private void assertWithheld() {
    for (Machine machine : group) {
      assertThat(rig.read(machine, _ -> 0)).isEqualTo(Rig.failed(Failure.WITHHELD));
      assertThat(rig.submit(machine, Orders.open("a"))).isEqualTo(Rig.failed(Failure.WITHHELD));
      assertThat(machine.status().isCaughtUp()).isFalse();
      assertThat(machine.warnings).anyMatch(text -> text.contains("disks are old"));
    }
  }

  private void assertServes() {
    group.forEach(machine -> rig.commit(machine, Orders.open("later")));
  }
}
