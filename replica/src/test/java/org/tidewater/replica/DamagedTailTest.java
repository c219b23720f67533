package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.port.Disk.PAGE_BYTES;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tidewater.ledger.command.Command;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.replica.config.Tuning;
import org.tidewater.replica.wire.PeerMessage;

/** Damage at the end of the log, where the newest acknowledged write is on only two disks. */
class DamagedTailTest {
  enum Damage {
    FIRST_BIT,
    LAST_BIT,
    ZEROED_PAGE,
    SCRAMBLED_PAGE,
    MISDIRECTED_PAGE,
    CUT_SHORT
  }

  private final Rig rig = new Rig(1, 3, new Tuning(1 << 20, 4 << 20, 64, 200), Rig.CSD).settled();
  private final Machine leader = rig.leader(Rig.CSD);
  private final Machine holder = rig.followers(Rig.CSD).getFirst();
  private final Machine behind = rig.followers(Rig.CSD).getLast();

  @Test
  void aWriteThatTearsItsWholePageOnBothHoldersLosesNoEarlierOne() {
    behind.paused = true;
    Orders.write(rig, leader, "kept", 5);
    for (Machine machine : List.of(leader, holder)) {
      machine.disk.tearsPages = true;
      machine.disk.failing = true;
    }
    leader.replica().submit(List.of(Orders.open("torn")), _ -> {});
    rig.runUntil(() -> leader.haltedBy != null && holder.haltedBy != null);
    for (Machine machine : List.of(leader, holder)) {
      machine.disk.failing = false;
      machine.restartWith(machine.disk);
    }
    behind.paused = false;

    rig.assertAgreed(Rig.CSD);
    assertThat(Orders.has(behind.replica().inspect(), "kept4")).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aDamagedLastBatchIsReportedAndNoWordCoversItUntilPeersHaveMadeItGood(Damage damage) {
    loseTheLeaderAndDamageAnAcknowledgedBatch(damage);
    assertThat(holder.warnings).anyMatch(text -> text.contains("ends in a bad batch"));
    assertNoWordCoversItUntilPeersHaveMadeItGood();
    behind.cutPower();
    holder.restartWith(holder.disk);
    assertThat(holder.replica().vouchForDisk()).isTrue();
  }

  /** The client is answered only once a later batch calls the write committed. */
  @ParameterizedTest
  @EnumSource
  void soIsDamageToEitherBatchOfAWriteThatItsClientWasToldOf(Damage damage) {
    rig.commit(leader, Orders.open("main"));
    behind.paused = true;
    byte[] before = holder.disk.get(log());

    assertThat(rig.submit(leader, writes().toArray(Command.Request[]::new)))
        .isInstanceOf(Answer.Ok.class);
    loseTheLeaderAndDamageWhatFollows(before, damage);

    assertThat(holder.warnings).anyMatch(text -> text.contains("must come from peers"));
    assertNoWordCoversItUntilPeersHaveMadeItGood();
  }

  private void assertNoWordCoversItUntilPeersHaveMadeItGood() {
    assertThat(holder.replica().vouchForDisk()).isFalse();
    holder.restartWith(holder.disk);
    assertThat(holder.replica().vouchForDisk()).as("after another start").isFalse();
    rig.run(5_000);
    assertThat(holder.status().phase()).isEqualTo(ReplicaStatus.Phase.PROBING);

    leader.start();
    rig.assertAgreed(Rig.CSD);
    assertThat(Orders.has(holder.replica().inspect(), "kept99")).isTrue();
  }

  @Test
  void anEmptyDiskInTheLostOnesPlaceEndsTheWait() {
    loseTheLeaderAndDamageAnAcknowledgedBatch(Damage.FIRST_BIT);
    leader.restartWith(new MemoryDisk());

    rig.assertAgreed(Rig.CSD);
    Orders.write(rig, holder, "later", 1);
  }

  @Test
  void theOldBatchesOfAReusedFileAreNoDamage() {
    Rig small = Rig.alone(3);
    Machine follower = small.followers(Rig.CSD).getFirst();
    for (int round = 0; round < 10; round++) {
      Orders.write(small, small.leader(Rig.CSD), "round" + round + "-", 90 + round);
      follower.restartWith(follower.disk);
      small.settled();
    }

    assertThat(follower.warnings).isEmpty();
  }

  private void loseTheLeaderAndDamageAnAcknowledgedBatch(Damage damage) {
    rig.commit(leader, Orders.open("main"));
    behind.paused = true;
    byte[] before = holder.disk.get(log());
    long index = leader.status().lastIndex();
    // Or the holder would note the commit, and the entry's batch would not be its last.
    rig.drop = frame -> frame.is(PeerMessage.OnDisk.class);
    leader.replica().submit(writes(), _ -> {});
    rig.runUntil(() -> leader.status().appliedIndex() > index);
    rig.drop = _ -> false;
    loseTheLeaderAndDamageWhatFollows(before, damage);
  }

  private static List<Command.Request> writes() {
    return IntStream.range(0, 200).mapToObj(i -> Orders.issue("kept" + i, Orders.SHARE)).toList();
  }

  private String log() {
    return holder.disk.named("wal-").getLast();
  }

  private void loseTheLeaderAndDamageWhatFollows(byte[] before, Damage damage) {
    String log = log();
    leader.cutPower();
    holder.cutPower();
    behind.paused = false;

    byte[] file = holder.disk.get(log);
    int[] changed = IntStream.range(0, file.length).filter(i -> file[i] != before[i]).toArray();
    int last = changed[changed.length - 1];
    int page = last - last % PAGE_BYTES;
    assertThat(page).as("a batch of several pages").isGreaterThan(changed[0]);
    switch (damage) {
      case FIRST_BIT -> file[changed[0]] ^= 1;
      case LAST_BIT -> file[last] ^= 1;
      case ZEROED_PAGE -> Arrays.fill(file, page, page + PAGE_BYTES, (byte) 0);
      case SCRAMBLED_PAGE -> {
        byte[] noise = new byte[PAGE_BYTES];
        new SplittableRandom(1).nextBytes(noise);
        System.arraycopy(noise, 0, file, page, PAGE_BYTES);
      }
      case MISDIRECTED_PAGE -> System.arraycopy(file, PAGE_BYTES, file, page, PAGE_BYTES);
      case CUT_SHORT -> {}
    }
    holder.disk.put(log, damage == Damage.CUT_SHORT ? Arrays.copyOf(file, page) : file);
    holder.start();
  }
}
