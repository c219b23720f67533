package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.PeerMessage;

/** Replicas that come back with disks that are intact, old or empty. */
class RejoinTest {
  private final Rig rig = Rig.alone(3);
  private final Machine leader = rig.leader(Rig.CSD);
  private final Machine first = rig.followers(Rig.CSD).get(0);
  private final Machine second = rig.followers(Rig.CSD).get(1);

  @ParameterizedTest
  @ValueSource(ints = {3, 300})
  void aWipedFollowerCatchesUpUnderTheSameLeader(int entries) {
    Orders.write(rig, leader, "kept", entries);
    int term = leader.status().term();
    first.restartWith(new MemoryDisk());

    assertThat(rig.submit(first, Orders.open("a"))).isEqualTo(Rig.failed(Failure.UNAVAILABLE));
    assertThat(first.replica().readAsItStands(_ -> 0)).isEqualTo(Rig.failed(Failure.UNAVAILABLE));
    rig.assertAgreed(Rig.CSD);
    assertThat(leader.status().term()).isEqualTo(term);
  }

  @Test
  void anOldDiskDoesNotHelpElectAReplicaThatLacksAWrite() {
    MemoryDisk old = first.disk.backup();
    rig.drop = frame -> frame.touches(second);
    Orders.write(rig, leader, "kept", 1);
    // It learns how far the leader has got, and then hears no more from it.
    rig.drop = frame -> frame.touches(leader) && !frame.is(Frame.Hello.class);
    first.restartWith(old);
    long restarted = rig.nowMillis;
    rig.run(10_000);

    assertThat(rig.findLeader(Rig.CSD)).isNull();
    assertThat(rig.sentSince(restarted))
        .filteredOn(frame -> frame.from().equals(first))
        .noneMatch(f -> f.is(PeerMessage.VoteReply.class) || f.is(PeerMessage.VoteRequest.class));
    rig.drop = _ -> false;
    rig.assertAgreed(Rig.CSD);
    assertThat(Orders.has(first.replica().inspect(), "kept0")).isTrue();
  }

  @Test
  void anAcknowledgementFromBeforeAWipeDoesNotCount() {
    rig.drop = frame -> frame.touches(second) || frame.is(PeerMessage.Appended.class);
    leader.replica().submit(List.of(Orders.open("a")), _ -> {});
    rig.run(5);
    Rig.Sent late =
        rig.sent.reversed().stream()
            .filter(f -> f.from().equals(first) && f.is(PeerMessage.Appended.class))
            .findFirst()
            .orElseThrow();
    assertThat(((PeerMessage.Appended) late.peerMessage()).index())
        .isEqualTo(leader.status().lastIndex());
    first.restartWith(new MemoryDisk());
    rig.run(10);

    late.deliver();
    assertThat(leader.status().appliedIndex()).isLessThan(leader.status().lastIndex());
  }

  @Test
  void aWipedReplicaDoesNotConfirmADeposedLeader() {
    leader.paused = true;
    Orders.write(rig, first, "later", 1);
    leader.paused = false;
    Machine successor = rig.leader(Rig.CSD);
    Machine wiped = successor.equals(first) ? second : first;
    rig.drop = frame -> frame.touches(successor) && !frame.is(Frame.Hello.class);
    wiped.restartWith(new MemoryDisk());
    rig.runUntil(() -> wiped.status().phase() != ReplicaStatus.Phase.PROBING);

    assertThat(wiped.status().term()).isEqualTo(successor.status().term());
    assertThat(rig.read(leader, ledger -> Orders.has(ledger, "later0")))
        .isNotEqualTo(new Answer.Ok<>(false));
  }

  @Test
  void aRestartedReplicaHasSpentItsVoteInTheHighestTerm() {
    rig.drop = frame -> frame.is(PeerMessage.VoteRequest.class);
    ReplicaStatus status = second.status();
    leader.restartWith(leader.disk);
    first.restartWith(new MemoryDisk());
    rig.run(2_000);
    rig.sent.removeIf(frame -> frame.is(PeerMessage.VoteReply.class));

    Position last = new Position(status.term(), status.lastIndex());
    rig.forge(second, first, new PeerMessage.VoteRequest(false, status.term(), last, 7, 0));
    rig.run(1);
    assertThat(rig.sent)
        .map(Rig.Sent::peerMessage)
        .filteredOn(PeerMessage.VoteReply.class::isInstance)
        .containsExactly(new PeerMessage.VoteReply(false, status.term(), false, 7));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 300})
  void afterAPowerCutToAllTheOnlyGoodDiskIsCopied(int entries) {
    second.paused = true;
    Orders.write(rig, leader, "kept", entries);
    second.paused = false;
    leader.restartWith(new MemoryDisk());
    first.restartWith(first.disk);
    second.restartWith(second.disk);

    rig.assertAgreed(Rig.CSD);
    assertThat(Orders.has(leader.replica().inspect(), "kept" + (entries - 1))).isTrue();
    assertThat(leader.notices).anyMatch(text -> text.contains("copying"));
  }

  @Test
  void aReplicaThatHearsNothingAfterInstallingACopyStillRunsItsTimers() {
    first.paused = true;
    Orders.write(rig, leader, "kept", 300);
    first.paused = false;
    first.backgroundHeld = true;
    rig.run(1_000);
    rig.drop = frame -> frame.touches(first);
    rig.run(5_000);
    first.backgroundHeld = false;
    rig.run(1_000);
    long installed = rig.nowMillis;
    rig.run(1_000);

    assertThat(Orders.has(first.replica().inspect(), "kept299")).isTrue();
    assertThat(rig.sentSince(installed)).anyMatch(frame -> frame.from().equals(first));
  }

  @Test
  void withAPeerGoneARestartedReplicaWaitsForAnOperator() {
    Orders.write(rig, leader, "kept", 1);
    second.cutPower();
    first.restartWith(first.disk);
    rig.run(10_000);
    assertThat(first.status().phase()).isEqualTo(ReplicaStatus.Phase.PROBING);

    first.replica().vouchForDisk();
    rig.assertAgreed(Rig.CSD);
    Orders.write(rig, first, "more", 1);
    assertThat(first.warnings).anyMatch(text -> text.contains("vouched"));
  }

  @ParameterizedTest
  @CsvSource({"0, true", "3, true", "300, true", "3, false", "300, false"})
  void aReplicaThatHoldsWhatAVouchLostSaysSoKeepsItAndCostsTheLeaderNothing(
      int entriesSince, boolean restarts) {
    Orders.write(rig, leader, "kept", 1);
    MemoryDisk old = first.disk.backup();
    second.paused = true;
    Orders.write(rig, leader, "lost", 2);
    leader.paused = true;
    second.paused = false;
    first.restartWith(old);
    first.replica().vouchForDisk();
    rig.settled();
    Orders.write(rig, first, "since", entriesSince);
    leader.paused = false;
    if (restarts) {
      leader.restartWith(leader.disk);
    }
    rig.run(2_000);

    assertThat(leader.warnings).anyMatch(text -> text.contains("that its group has lost"));
    assertThat(Orders.has(leader.replica().inspect(), "lost0")).isTrue();
    long since = rig.nowMillis;
    rig.run(1_000);
    assertThat(rig.sentSince(since)).filteredOn(frame -> frame.touches(leader)).hasSizeLessThan(20);

    leader.restartWith(new MemoryDisk());
    rig.assertAgreed(Rig.CSD);
  }

  @Test
  void aGroupOfFiveTakesBackOneReplicaWhileAnotherIsDownButNotTwo() {
    Rig five = Rig.alone(5);
    Orders.write(five, five.leader(Rig.CSD), "kept", 3);
    List<Machine> followers = five.followers(Rig.CSD);
    followers.get(0).cutPower();
    followers.get(1).restartWith(new MemoryDisk());
    five.assertAgreed(Rig.CSD);

    followers.get(1).restartWith(new MemoryDisk());
    followers.get(2).restartWith(new MemoryDisk());
    five.run(10_000);
    assertThat(followers.get(1).status().phase()).isEqualTo(ReplicaStatus.Phase.PROBING);
    followers.get(0).start();
    five.assertAgreed(Rig.CSD);
    assertThat(Orders.has(followers.get(2).replica().inspect(), "kept2")).isTrue();
  }
}
