package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.replica.answer.ReplicaStatus.Phase;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.backup.BackupReader;

/** A group goes on from old data with no mark to tell it so, and a disk of what it lost returns. */
class LostHistoryTest {
  private final Rig rig = new Rig(1, 3, Rig.SMALL, Rig.SELLER).settled();
  private final List<Machine> group = rig.group(Rig.SELLER);
  private final Machine holder = group.getLast();
  private final List<MemoryDisk> old = disks();

  @Test
  void writesThatAWrongVouchGaveUpAreNotSplicedInWhenTheirHolderReturns() {
    restartAll();
    workToBeLost();
    vouchFor(old);

    assertOnlyTheHolderStopsAtItsReturn();
  }

  @Test
  void norAreTheyAfterASecondVouchForTheSameDisks() {
    vouchFor(old);
    holder.start();
    workToBeLost();
    vouchFor(old);

    assertOnlyTheHolderStopsAtItsReturn();
  }

  @Test
  void norIfThoseDisksHadJustBeenVouchedFor() {
    vouchFor(old);
    rig.settled().run(2_000);
    List<MemoryDisk> vouched = disks();
    vouchFor(vouched);
    holder.start();
    workToBeLost();
    vouchFor(vouched);

    assertOnlyTheHolderStopsAtItsReturn();
  }

  @ParameterizedTest
  @ValueSource(longs = {-30, 100})
  void clocksThatAreYearsOutStillGiveEachVouchTermsOfItsOwn(long years) {
    group.forEach(machine -> machine.clockErrorMillis = years * 365 * 86_400_000);
    vouchFor(old);
    int first = rig.leader(Rig.SELLER).status().term();
    vouchFor(old);

    assertThat(first).isBetween(1_000, 1_000_000);
    assertThat(Math.abs(rig.leader(Rig.SELLER).status().term() - first)).isGreaterThan(10);
  }

  @Test
  void whatARestoreLacksIsNotSplicedInEither() throws IOException {
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    Rig.<Backup>valueOf(rig.await(holder.replica()::backUp)).writeTo(backup);
    MemoryDisk restored = new MemoryDisk();
    new BackupReader(new ByteArrayInputStream(backup.toByteArray()))
        .restore(Rig.ledger(Rig.SELLER), restored);
    restartAll();
    workToBeLost();
    MemoryDisk former = holder.disk;
    group.forEach(Machine::cutPower);
    group.forEach(machine ->
        machine.restartWith(machine.equals(group.getFirst()) ? restored : new MemoryDisk()));
    rig.settled().run(2_000);
    holder.cutPower();
    holder.disk = former;

    assertOnlyTheHolderStopsAtItsReturn();
  }

  private List<MemoryDisk> disks() {
    return group.stream().map(machine -> machine.disk.backup()).toList();
  }

  private void restartAll() {
    group.forEach(machine -> machine.restartWith(machine.disk));
  }

  private void workToBeLost() {
    for (int i = 0; i < 12; i++) {
      rig.commit(rig.leader(Rig.SELLER), Orders.open("given-up" + i));
    }
    rig.run(2_000);
  }

  private void vouchFor(List<MemoryDisk> disks) {
    holder.kill();
    List<Machine> rolledBack = group.subList(0, 2);
    rolledBack.forEach(machine -> machine.restartWith(disks.get(group.indexOf(machine)).backup()));
    rig.run(2_000);
    rolledBack.forEach(machine -> machine.replica().vouchForDisk());
  }

  private void assertOnlyTheHolderStopsAtItsReturn() {
    rig.commit(rig.leader(Rig.SELLER), Orders.open("since"));
    rig.run(2_000);
    restartAll();
    rig.run(10_000);

    assertThat(group.getFirst().replica().inspect().accounts(null, null, 99))
        .noneMatch(path -> path.value().startsWith("given-up"))
        .anyMatch(path -> path.value().equals("since"));
    assertThat(holder.status().phase()).isEqualTo(Phase.DIVERGED);
    rig.commit(group.getFirst(), Orders.open("later"));
  }
}
