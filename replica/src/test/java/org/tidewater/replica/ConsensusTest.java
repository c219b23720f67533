package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Rules;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.answer.HostStats;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.replica.config.Tuning;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.wire.PacketCodec;
import org.tidewater.replica.wire.PeerMessage;

/** Replication, elections and the log's clock. */
class ConsensusTest {
  private final Rig rig = Rig.alone(3);
  private final Machine leader = rig.leader(Rig.CSD);
  private final Machine first = rig.followers(Rig.CSD).get(0);
  private final Machine second = rig.followers(Rig.CSD).get(1);

  @Test
  void aPausedLeaderNeverServesTheOldBooks() {
    leader.paused = true;
    Orders.write(rig, first, "later", 1);
    rig.drop = frame -> frame.touches(leader);
    rig.run(1);
    leader.paused = false;

    assertThat(leader.status().isLeader()).isTrue();
    assertThat(rig.read(leader, ledger -> Orders.has(ledger, "later0")))
        .isEqualTo(Rig.failed(Failure.NOT_FRESH));
    rig.drop = _ -> false;
    assertThat(Rig.valueOf(rig.<Boolean>read(leader, ledger -> Orders.has(ledger, "later0"))))
        .isTrue();
  }

  @Test
  void aNewLeaderCommitsThoughItsOnlyFollowerGotTheFirstEntryInACopy() {
    rig.drop = frame -> frame.touches(second);
    Orders.write(rig, leader, "missed", 100);
    leader.cutPower();
    rig.drop = _ -> false;

    assertThat(rig.leader(Rig.CSD)).isEqualTo(first);
    assertThat(rig.commit(first, Orders.issue("after", Orders.SHARE)))
        .isInstanceOf(Result.Accepted.class);
  }

  @Test
  void twoReplicasElectThoughOneHasTheBetterLogAndTheOtherTheHigherTerm() {
    rig.drop = frame -> frame.touches(second);
    Orders.write(rig, leader, "kept", 1);
    leader.cutPower();
    // Each trial vote makes a candidate, whose term so climbs while it is cut off.
    rig.drop = _ -> true;
    rig.runUntil(() -> second.status().leader().isEmpty());
    int term = second.status().term();
    while (second.status().term() <= term + 3) {
      rig.run(100);
      rig.forge(
          first,
          second,
          new PeerMessage.VoteReply(true, second.status().term() + 1, true, rig.nowMillis));
    }

    rig.drop = frame -> frame.from().equals(second) && frame.is(PeerMessage.VoteRequest.class);
    assertThat(rig.leader(Rig.CSD)).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60, 130, 200, 245})
  void aSilentLeaderIsReplacedQuicklyAndAWaitingWriteCommitsOnce(int phaseMillis) {
    Orders.write(rig, leader, "before", 1);
    rig.run(phaseMillis);
    leader.cutPower();
    long killed = rig.nowMillis;

    Result result = rig.commit(first, Orders.issue("during", Orders.SHARE));

    assertThat(rig.nowMillis - killed).isBetween(150L, 300L);
    assertThat(((Result.Accepted) result).created()).isTrue();
  }

  @Test
  void aStallOfTheWholeGroupCausesNoElection() {
    int term = leader.status().term();
    rig.group(Rig.CSD).forEach(machine -> machine.paused = true);
    rig.run(5_000);
    rig.group(Rig.CSD).forEach(machine -> machine.paused = false);
    rig.run(2_000);
    assertThat(leader.status().isLeader()).isTrue();
    assertThat(leader.status().term()).isEqualTo(term);
  }

  @Test
  void aWriteDoesNotWaitForTheEntryInFlight() {
    rig.latencyMillis = 50;
    rig.run(1_000);
    leader.replica().submit(List.of(Orders.open("a")), _ -> {});
    rig.run(20);
    long start = rig.nowMillis;

    rig.commit(leader, Orders.open("b"));

    assertThat(rig.nowMillis - start).isLessThan(120);
  }

  @Test
  void aLostAppendIsSentAgainBeforeAnyElection() {
    int term = leader.status().term();
    long lostUntil = rig.nowMillis + 5;
    rig.drop = frame -> frame.atMillis() < lostUntil;
    rig.commit(leader, Orders.open("a"));
    assertThat(rig.nowMillis - lostUntil).isLessThan(300);
    assertThat(leader.status().term()).isEqualTo(term);
  }

  @Test
  void aNewLeaderFindsALaggingFollowersPlaceInOneStep() {
    Rig roomy = new Rig(1, 3, new Tuning(65_536, 262_144, 8192, 200), Rig.CSD).settled();
    Machine lagging = roomy.followers(Rig.CSD).getFirst();
    roomy.drop = frame -> frame.touches(lagging);
    Orders.write(roomy, roomy.leader(Rig.CSD), "missed", 200);
    roomy.leader(Rig.CSD).cutPower();
    // Its own trial would say where its log ends.
    roomy.drop = frame -> frame.from().equals(lagging) && frame.is(PeerMessage.VoteRequest.class);

    roomy.assertAgreed(Rig.CSD);
    assertThat(roomy.sent).filteredOn(frame -> frame.is(PeerMessage.Mismatch.class)).hasSize(1);
  }

  @Test
  void anAppendIsLimitedInBytes() {
    Rig roomy = new Rig(1, 3, Tuning.DEFAULT, Rig.CSD).settled();
    Machine lagging = roomy.followers(Rig.CSD).getFirst();
    lagging.paused = true;
    Command.Request[] bulky = new Command.Request[10_000];
    Arrays.fill(bulky, Orders.open("a".repeat(30)));
    for (int i = 0; i < 8; i++) {
      Rig.valueOf(roomy.submit(roomy.leader(Rig.CSD), bulky));
    }
    lagging.paused = false;

    roomy.assertAgreed(Rig.CSD);
    assertThat(roomy.sent)
        .allMatch(frame -> PacketCodec.encode(List.of(frame.envelope())).length < 1_500_000);
  }

  @Test
  void aCommitTakesOneAppendAndOneReplyAndTheSpareFollowerGetsABatch() {
    rig.run(1_100);
    Orders.write(rig, leader, "warm", 1);
    rig.run(1);
    long start = rig.nowMillis;
    long before = leader.status().lastIndex();
    Orders.write(rig, leader, "a", 10);
    int entries = (int) (leader.status().lastIndex() - before);

    assertThat(rig.sentSince(start))
        .filteredOn(f -> f.is(PeerMessage.Append.class))
        .hasSize(entries);
    assertThat(rig.sentSince(start))
        .filteredOn(f -> f.is(PeerMessage.Appended.class))
        .hasSize(entries);
    for (Class<?> confirming : List.of(PeerMessage.OnDisk.class, PeerMessage.Check.class)) {
      assertThat(rig.sentSince(start)).filteredOn(f -> f.is(confirming)).hasSize(entries);
    }
    assertThat(rig.sentSince(start)).hasSize(4 * entries);

    long written = rig.nowMillis;
    rig.run(250);
    assertThat(rig.sentSince(written))
        .filteredOn(
            f -> f.peerMessage() instanceof PeerMessage.Append a && !a.run().entries().isEmpty())
        .hasSize(1);
    rig.assertAgreed(Rig.CSD);
  }

  @Test
  void followersWithClientsGetNoticesOfACommitThatNeedNoReply() {
    rig.commit(first, Orders.open("a"));
    rig.commit(second, Orders.open("b"));
    rig.run(5);
    long start = rig.nowMillis;
    rig.commit(leader, Orders.open("c"));
    rig.run(5);

    assertThat(rig.sentSince(start)).filteredOn(f -> f.is(PeerMessage.Raft.class)).hasSize(6);
    assertThat(rig.sentSince(start)).hasSize(12);
    assertThat(rig.sentSince(start)).filteredOn(f -> f.is(PeerMessage.Appended.class)).hasSize(2);
  }

  @Test
  void aFollowerAcknowledgesBeforeItAppliesAndDoesBothInOneTurn() {
    ReplicaStatus status = first.status();
    Entry entry = new Entry(status.term(), status.lastIndex() + 1, EntryBody.blank());
    EntryRun run = new EntryRun(new Position(status.term(), status.lastIndex()), List.of(entry));
    List<Long> appliedWhenAcknowledging = new ArrayList<>();
    rig.drop =
        frame ->
            frame.is(PeerMessage.Appended.class)
                && appliedWhenAcknowledging.add(first.status().appliedIndex());

    rig.forge(leader, first, committing(run));
    first.tick();

    assertThat(appliedWhenAcknowledging).containsExactly(status.appliedIndex());
    assertThat(first.status().appliedIndex()).isEqualTo(entry.index());
  }

  @Test
  void aClientOfEitherFollowerIsAnsweredAtOnce() {
    for (Machine follower : List.of(first, second)) {
      rig.run(1_100);
      Orders.write(rig, leader, "held", 1);
      long start = rig.nowMillis;
      rig.commit(follower, Orders.open("a"));
      assertThat(rig.nowMillis - start).isLessThan(15);
    }
  }

  @Test
  void theSpareStandsInForASilentFollowerAndThenTakesItsPlace() {
    for (Machine silent : List.of(first, second, first)) {
      rig.drop = _ -> false;
      rig.run(1_100);
      rig.drop = frame -> frame.touches(silent);
      long start = rig.nowMillis;
      Orders.write(rig, leader, "a", 10);
      assertThat(rig.nowMillis - start).isLessThan(80);
    }
  }

  @Test
  void aLeaderWhoseConnectionsCloseIsReplacedAtOnce() {
    rig.run(1_100);
    Orders.write(rig, leader, "kept", 3);
    leader.cutPower();
    first.lost(leader);
    second.lost(leader);
    long start = rig.nowMillis;

    assertThat(Orders.has(rig.leader(Rig.CSD).replica().inspect(), "kept2")).isTrue();
    assertThat(rig.nowMillis - start).isLessThan(100);
  }

  @Test
  void oneClosedConnectionUnseatsNobody() {
    int term = leader.status().term();
    first.lost(leader);
    rig.run(2_000);

    assertThat(first.status().leader()).isEqualTo(leader.status().leader());
    assertThat(leader.status().term()).isEqualTo(term);
  }

  @Test
  void aWriteJustAfterAReadDoesNotWaitForAHeartbeat() {
    for (int i = 0; i < 3; i++) {
      leader.replica().readFresh(Set.of(), _ -> 0, _ -> {});
      rig.run(1);
      long start = rig.nowMillis;
      rig.commit(leader, Orders.open("a"));
      assertThat(rig.nowMillis - start).isLessThan(10);
    }
  }

  @Test
  void aFollowerWhoseSyncFailedAcknowledgesNothing() {
    first.disk.failing = true;
    second.disk.failing = true;
    long index = leader.status().lastIndex();

    assertThat(rig.submit(leader, Orders.open("a"))).isEqualTo(Rig.failed(Failure.UNKNOWN_OUTCOME));
    assertThat(first.haltedBy).isInstanceOf(IOException.class);
    assertThat(rig.sent)
        .noneMatch(f -> f.peerMessage() instanceof PeerMessage.Appended ack && ack.index() > index);
  }

  @Test
  void aLeaderWhoseSyncFailsAfterItsAppendHasLeftCommitsNothing() {
    long index = leader.status().lastIndex();
    leader.disk.failing = true;
    rig.drop = frame -> frame.is(PeerMessage.VoteRequest.class);
    List<Object> answers = new ArrayList<>();
    leader.replica().submit(List.of(Orders.open("a")), answers::add);
    rig.run(500);

    assertThat(leader.haltedBy).isInstanceOf(IOException.class);
    assertThat(first.status().lastIndex()).isEqualTo(index + 1);
    assertThat(List.of(first.status().appliedIndex(), second.status().appliedIndex()))
        .containsOnly(index);
    assertThat(answers).isEmpty();
  }

  @Test
  void anEntryThatCannotBeAppliedHaltsTheHost() {
    ReplicaStatus status = first.status();
    EntryBody body = new EntryBody();
    body.begin(Rules.UNSTAMPED, rig.wallMillis());
    byte[] withUnknownItem = Arrays.copyOf(body.finish(), body.finish().length + 1);
    Entry poison = new Entry(status.term(), status.lastIndex() + 1, withUnknownItem);
    EntryRun run = new EntryRun(new Position(status.term(), status.lastIndex()), List.of(poison));

    rig.forge(leader, first, committing(run));

    assertThatThrownBy(first::tick)
        .hasMessage("halted")
        .hasCauseInstanceOf(MalformedException.class);
  }

  private static PeerMessage committing(EntryRun run) {
    PeerMessage.Pulse pulse = new PeerMessage.Pulse(250, 150, false, false);
    return new PeerMessage.Append(
        run.last().term(),
        run,
        run.last().index(),
        0,
        PeerMessage.Echo.NONE,
        pulse,
        PeerMessage.Briefing.NONE,
        true,
        false);
  }

  @Test
  void aGroupHasThreeOrFiveVotersAndNoLearners() {
    assertThatThrownBy(() -> new Rig(1, 4, Rig.SMALL, Rig.CSD)).hasMessageContaining("3 or 5");
  }

  @Test
  void theFirstLeaderIsThePreferredReplica() {
    Rig network = Rig.network(7);
    for (LedgerName ledger : List.of(Rig.CSD, Rig.RESERVE, Rig.SELLER, Rig.BUYER)) {
      Machine elected = network.leader(ledger);
      assertThat(elected.status().replica())
          .isEqualTo(elected.config.replicas().getFirst().preferredLeader());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {3_600_000, -3_600_000})
  void oneJumpingClockDoesNotDragTheLog(long jumpMillis) {
    for (Machine wrong : List.of(leader, first)) {
      wrong.driftTo(jumpMillis);
      rig.run(1_000);
      rig.commit(leader, Orders.open("a"));
      assertThat(rig.wallMillis() - leader.replica().inspect().nowMillis()).isBetween(0L, 10L);
      wrong.driftTo(0);
      rig.run(1_000);
    }
  }

  @Test
  void aNewLeaderWhoseClockIsFastWaitsForAnotherClock() {
    first.driftTo(3_600_000);
    rig.drop = frame -> frame.from().equals(second) && frame.is(PeerMessage.VoteRequest.class);
    leader.cutPower();
    rig.commit(first, Orders.open("a"));
    assertThat(first.status().isLeader()).isTrue();
    assertThat(first.replica().inspect().nowMillis()).isLessThanOrEqualTo(rig.wallMillis());
  }

  @Test
  void anIdleLedgerWritesNothing() {
    Rig quiet = new Rig(1, 3, Rig.SMALL, Rig.SELLER).settled();
    Machine idle = quiet.leader(Rig.SELLER);
    HostStats before = idle.host.stats();
    quiet.run(10_000);
    HostStats after = idle.host.stats();
    assertThat(after.syncs()).isEqualTo(before.syncs());
    assertThat(after.turns() - before.turns()).isLessThan(20);
  }
}
