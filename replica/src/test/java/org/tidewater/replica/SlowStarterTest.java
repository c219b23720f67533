package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.SELLER;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.replica.answer.Fitness;
import org.tidewater.replica.answer.KeeperStatus.State;
import org.tidewater.replica.wire.Epoch;
import org.tidewater.replica.wire.Frame;

/** A replica that is still starting when its peers halt has not lost a disk, and nor have they. */
class SlowStarterTest extends KeptNetwork {
  private final List<Machine> group = rig.group(SELLER);

  @Test
  void anAnswerFromBeforeAHaltDoesNotShowThatAMajorityMissedIt() {
    Machine slow = group.get(2);
    Machine heardEarly = group.get(1);
    Machine heardLate = group.get(0);
    Runnable rollBack = snapshot(SELLER);
    open(SELLER, "given-up");
    emptyKeeper();

    rig.drop = frame -> isAnswer(frame, heardLate, slow);
    rollBack.run();
    long since = rig.nowMillis;
    rig.runUntil(
        () -> rig.sentSince(since).stream().anyMatch(frame -> isAnswer(frame, heardEarly, slow)));
    rig.drop = frame -> isAnswer(frame, heardLate, slow) || isAnswer(frame, heardEarly, slow);
    await(SELLER, State.HALTED);
    rig.run(500);
    rig.drop = frame -> isAnswer(frame, heardEarly, slow);
    rig.run(500);
    rig.drop = _ -> false;
    rig.run(3_000);

    assertThat(group).allMatch(machine -> machine.replica().fitness() == Fitness.HALTED);
    assertThat(slow.status().appliedIndex()).isEqualTo(rig.leader(SELLER).status().appliedIndex());
    rig.runUntil(() -> rig.leader(SELLER).replica().acceptLoss());
    open(SELLER, "since");
    assertHas(SELLER, "since");
  }

  @Test
  void aRightDiskThatIsOutvotedByAHaltSaysSoOnceTheLossIsAccepted() {
    Machine halted = group.get(0);
    Machine right = group.get(1);
    Machine lagging = group.get(2);
    rig.run(2_000);
    MemoryDisk oldest = lagging.disk.backup();
    open(SELLER, "early");
    Runnable rollBack = snapshot(SELLER);
    open(SELLER, "confirmed");
    MemoryDisk last = right.disk;
    emptyKeeper();
    rollBack.run();
    await(SELLER, State.HALTED);
    rig.settled();

    right.restartWith(last);
    lagging.restartWith(oldest);
    rig.run(5_000);
    assertThat(rig.leader(SELLER)).isEqualTo(halted);
    rig.runUntil(() -> halted.replica().acceptLoss());
    open(SELLER, "since");
    rig.run(1_000);

    assertThat(right.replica().fitness()).isEqualTo(Fitness.DIVERGED);
  }

  private static boolean isAnswer(Rig.Sent frame, Machine from, Machine to) {
    return frame.from().equals(from)
        && frame.to().equals(to)
        && frame.content() instanceof Frame.Hello hello
        && !hello.answering().equals(Epoch.UNKNOWN);
  }
}
