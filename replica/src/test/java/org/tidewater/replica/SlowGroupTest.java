package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.replica.config.Tuning;
import org.tidewater.replica.wire.PeerMessage;

/** Elections where every answer is slow, as it is among starved or overloaded hosts. */
class SlowGroupTest {
  @ParameterizedTest
  @CsvSource({"3, 1200", "3, 2500", "5, 1200", "5, 2500"})
  void aLeaderWhoseAnswersTurnSlowKeepsTheLead(int replicas, int roundTripMillis) {
    Rig rig = Rig.alone(replicas);
    Machine leader = rig.leader(Rig.CSD);
    int term = leader.status().term();
    long applied = leader.status().appliedIndex();

    rig.latencyMillis = roundTripMillis / 2;
    writeFor(rig, leader, 20_000);

    assertThat(leader.status().isLeader()).isTrue();
    assertThat(leader.status().term()).isEqualTo(term);
    assertThat(leader.status().appliedIndex()).isGreaterThan(applied);
  }

  /** One way for the silence, and a round trip each for the trial, the vote and the first entry. */
  @ParameterizedTest
  @CsvSource({"3, 1200", "3, 2500", "5, 1200", "5, 2500"})
  void oneElectionReplacesItThoughEveryAnswerIsSlow(int replicas, int roundTripMillis) {
    Rig rig = Rig.alone(replicas);
    Machine first = rig.leader(Rig.CSD);
    List<Machine> survivors = rig.followers(Rig.CSD);
    int term = first.status().term();

    rig.latencyMillis = roundTripMillis / 2;
    first.kill();
    rig.run(2_500 + 7 * roundTripMillis / 2);

    assertThat(survivors).filteredOn(one -> one.status().isLeader()).hasSize(1);
    writeFor(rig, survivors.getFirst(), 20_000);
    assertThat(survivors).allMatch(one -> one.status().term() == term + 1);
  }

  /** It may yet keep the lead, but its clients must not wait to find out. */
  @Test
  void aLeaderThatIsCutOffSoonStopsCallingItselfOne() {
    Rig rig = Rig.alone(3);
    Machine leader = rig.leader(Rig.CSD);
    rig.drop = frame -> frame.touches(leader);

    writeFor(rig, leader, 1_300);

    assertThat(leader.status().isLeader()).isFalse();
    assertThat(leader.status().leader()).isEmpty();
  }

  @Test
  void failoversAreQuickAgainOnceTheAnswersAre() {
    Rig rig = Rig.alone(5);
    rig.latencyMillis = 1_000;
    rig.leader(Rig.CSD).kill();
    rig.run(15_000);
    rig.latencyMillis = 1;
    Machine leader = rig.leader(Rig.CSD);
    Machine follower =
        rig.followers(Rig.CSD).stream().filter(Machine::isRunning).findFirst().orElseThrow();
    writeFor(rig, leader, 20_000);
    leader.paused = true;
    long paused = rig.nowMillis;

    rig.commit(follower, Orders.open("b"));

    assertThat(rig.nowMillis - paused).isLessThan(300);
  }

  /** With such small segments, even a vote is synced beside the loop. */
  @Test
  void aCandidateLeadsOnlyOnceItsOwnVoteIsSynced() {
    Rig rig = new Rig(1, 3, new Tuning(1_024, 1 << 20, 32, 100), Rig.CSD).settled();
    Machine first = rig.leader(Rig.CSD);
    Machine candidate = rig.followers(Rig.CSD).getFirst();
    Machine voter = rig.followers(Rig.CSD).getLast();
    rig.drop = frame -> frame.from().equals(voter) && frame.is(PeerMessage.VoteRequest.class);
    int term = first.status().term();
    candidate.syncsHeld = true;
    first.kill();

    rig.runUntil(() -> voter.status().term() > term);
    long voted = rig.nowMillis;
    rig.run(50);

    assertThat(candidate.syncsAwaited).isZero();
    assertThat(rig.sentSince(voted)).noneMatch(frame -> frame.is(PeerMessage.Append.class));
    rig.runUntil(() -> candidate.status().isLeader());
    assertThat(candidate.status().term()).isEqualTo(term + 1);
  }

  private static void writeFor(Rig rig, Machine at, int millis) {
    for (int elapsed = 0; elapsed < millis; elapsed += 100) {
      at.replica().submit(List.of(Orders.open("a")), _ -> {});
      rig.run(100);
    }
  }
}
