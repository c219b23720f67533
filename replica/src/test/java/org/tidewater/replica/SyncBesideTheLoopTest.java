package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Command;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.ReplicaStatus;

/** What a host may do while a large batch is on its way to the disk. */
class SyncBesideTheLoopTest {
  private static final List<Command.Request> LARGE =
      IntStream.range(0, 100)
          .mapToObj(i -> Orders.open("an-account-with-a-long-name-" + i))
          .toList();

  private final Rig rig = Rig.alone(3);
  private final Machine leader = rig.leader(Rig.CSD);
  private final List<Answer<?>> answers = new ArrayList<>();

  @Test
  void aLeaderCommitsNothingThatItsOwnDiskLacks() {
    leader.syncsHeld = true;
    leader.replica().submit(LARGE, answers::add);
    rig.run(90);

    assertThat(rig.followers(Rig.CSD))
        .allMatch(follower -> follower.status().lastIndex() == leader.status().lastIndex());
    assertThat(leader.status().appliedIndex()).isLessThan(leader.status().lastIndex());
    assertThat(answers).isEmpty();
  }

  @Test
  void aFollowerAcknowledgesNothingThatItsDiskLacks() {
    rig.followers(Rig.CSD).forEach(follower -> follower.syncsHeld = true);
    leader.replica().submit(LARGE, answers::add);
    rig.run(90);
    assertThat(answers).isEmpty();

    rig.run(30);
    assertThat(answers).singleElement().isInstanceOf(Answer.Ok.class);
  }

  @Test
  void theLoopWaitsForASyncThatIsOverdue() {
    leader.syncsHeld = true;
    leader.replica().submit(LARGE, answers::add);
    rig.run(90);
    assertThat(leader.syncsAwaited).isZero();

    rig.run(30);
    assertThat(leader.syncsAwaited).isOne();
    assertThat(answers).singleElement().isInstanceOf(Answer.Ok.class);
  }

  @Test
  void aReplicaHasNotCaughtUpUntilWhatItMissedIsOnItsDisk() {
    Machine follower = rig.followers(Rig.CSD).getFirst();
    follower.cutPower();
    rig.submit(leader, LARGE.toArray(Command.Request[]::new));
    follower.syncsHeld = true;
    follower.start();
    rig.runUntil(() -> follower.status().phase() == ReplicaStatus.Phase.FOLLOWER);

    follower.restartWith(follower.disk);
    assertThat(follower.status().lastIndex()).isEqualTo(leader.status().lastIndex());
  }

  @Test
  void aSmallBatchIsSyncedOnTheLoop() {
    leader.syncsHeld = true;
    rig.commit(leader, Orders.open("small"));

    assertThat(leader.syncsAwaited).isZero();
  }
}
