package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Status;
import org.tidewater.replica.wire.PeerMessage;

/** How soon a leader that falls silent is replaced, and that one that is only slow is not. */
class FailoverTest {
  @ParameterizedTest
  @CsvSource({"3, 2, 300", "5, 2, 300", "3, 20, 400", "5, 20, 400", "3, 60, 700", "5, 60, 700"})
  void aWriteWaitsLittleForAPausedLeader(int replicas, int roundTripMillis, long mostMillis) {
    Rig rig = Rig.alone(replicas);
    rig.latencyMillis = roundTripMillis / 2;
    for (int round = 0; round < 10; round++) {
      Machine leader = rig.leader(Rig.CSD);
      Machine follower = rig.followers(Rig.CSD).get(round % (replicas - 1));
      int term = leader.status().term();
      rig.run(1_100);
      Orders.write(rig, leader, "round" + round + "-", 10);
      rig.run(37L * round);
      leader.paused = true;
      long paused = rig.nowMillis;

      rig.commit(follower, Orders.open("a"));

      assertThat(rig.nowMillis - paused).isLessThan(mostMillis);
      assertThat(follower.status().term()).isEqualTo(term + 1);
      rig.run(2_000); // Short pauses, so often, would be learnt as normal.
      leader.paused = false;
      rig.assertAgreed(Rig.CSD);
    }
  }

  /** Its spare expects no word for up to a second, and neither follower has applied the log. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aBusyLeaderIsReplacedAsSoonWithNoClientAtAnyFollower(int replicas) {
    Rig rig = Rig.alone(replicas);
    for (int round = 0; round < 10; round++) {
      Machine leader = rig.leader(Rig.CSD);
      List<Machine> followers = rig.followers(Rig.CSD);
      for (int millis = 0; millis < 12_000 + 97 * round; millis += 30) {
        rig.run(30);
        leader.replica().submit(List.of(Orders.open("a")), _ -> {});
      }
      rig.run(round);
      leader.paused = true;

      long tookMillis =
          rig.runUntil(() -> followers.stream().anyMatch(at -> at.status().isLeader()));

      assertThat(tookMillis).isLessThan(330);
      leader.paused = false;
      rig.assertAgreed(Rig.CSD);
    }
  }

  @Test
  void aLeaderThatWritesAllTheTimeIsMissedSooner() {
    Rig rig = Rig.alone(3);
    Machine leader = rig.leader(Rig.CSD);
    List<Machine> followers = rig.followers(Rig.CSD);
    long start = rig.nowMillis + 1_500;
    for (int millis = 0; millis < 3_000; millis += 20) {
      rig.run(20);
      leader.replica().submit(List.of(Orders.open("a")), _ -> {});
    }
    assertThat(rig.sentSince(start)).noneMatch(frame -> frame.is(PeerMessage.Doubt.class));
    leader.paused = true;

    assertThat(rig.runUntil(() -> followers.stream().anyMatch(at -> at.status().isLeader())))
        .isLessThan(230);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 90, 180})
  void aNeighbourWithUnansweredMessagesGetsAnIdleLedgersLeaderReplaced(int phaseMillis) {
    Rig rig = Orders.funded(Rig.network(1));
    rig.run(10_000 + phaseMillis);
    Orders.trade(rig, "trade");
    rig.leader(Rig.SELLER).paused = true;
    long paused = rig.nowMillis;

    Orders.awaitStatus(rig, Rig.SELLER, "trade", Status.SETTLED);

    assertThat(rig.nowMillis - paused).isLessThan(400);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aLeaderThatIsHeardButCannotHearIsReplaced(int replicas) {
    Rig rig = Rig.alone(replicas);
    Machine leader = rig.leader(Rig.CSD);
    Machine follower = rig.followers(Rig.CSD).getFirst();
    rig.run(1_100);
    rig.drop = frame -> frame.to().equals(leader);
    long cut = rig.nowMillis;
    leader.replica().submit(List.of(Orders.open("a")), _ -> {});

    rig.commit(follower, Orders.open("b"));

    assertThat(rig.nowMillis - cut).isLessThan(400);
    rig.runUntil(() -> !leader.status().isLeader());
  }

  @Test
  void aFollowerThatCannotHearTheLeaderUnseatsNobody() {
    Rig rig = Rig.alone(3);
    Machine leader = rig.leader(Rig.CSD);
    Machine deaf = rig.followers(Rig.CSD).getFirst();
    int term = leader.status().term();
    rig.drop = frame -> frame.touches(leader) && frame.touches(deaf);

    rig.run(10_000);

    assertThat(leader.status().isLeader()).isTrue();
    assertThat(leader.status().term()).isEqualTo(term);
  }

  @ParameterizedTest
  @CsvSource({"140, 0", "350, 6", "600, 6"})
  void replicasThatKeepStallingLearnToWaitForEachOther(int stallMillis, int mostElections) {
    Rig rig = Rig.alone(3);
    int term = rig.leader(Rig.CSD).status().term();

    stallInTurn(rig, stallMillis, 4);
    int learnt = rig.leader(Rig.CSD).status().term();
    stallInTurn(rig, stallMillis, 10);

    assertThat(learnt - term).isLessThanOrEqualTo(mostElections);
    assertThat(rig.leader(Rig.CSD).status().term()).isEqualTo(learnt);
  }

  @Test
  void failoversAreQuickAgainSoonAfterTheStallsEnd() {
    Rig rig = Rig.alone(3);
    stallInTurn(rig, 900, 4);
    rig.run(11_000);
    Machine follower = rig.followers(Rig.CSD).getFirst();
    rig.leader(Rig.CSD).paused = true;
    long paused = rig.nowMillis;

    rig.commit(follower, Orders.open("a"));

    assertThat(rig.nowMillis - paused).isLessThan(300);
  }

  @Test
  void aRestingLedgerWhoseLeaderFallsSilentStillKeepsItsTimers() {
    for (int aheadMillis : new int[] {1, 300, 1_900, 3_900, 6_000}) {
      Rig rig = Orders.funded(Rig.network(1));
      Orders.expectInVain(rig, Rig.BUYER, "vain", 30_000);
      long expiresInMillis =
          rig.leader(Rig.BUYER).replica().inspect().nextTimerMillis() - rig.wallMillis();
      rig.run(expiresInMillis - aheadMillis);
      rig.leader(Rig.BUYER).paused = true;
      long paused = rig.nowMillis;

      Orders.awaitStatus(rig, Rig.BUYER, "vain", Status.EXPIRED);

      assertThat(rig.nowMillis - paused).isLessThan(aheadMillis + 550);
    }
  }

  @Test
  void anIdleLedgerIsNeverDoubted() {
    Rig rig = Rig.alone(3);
    long start = rig.nowMillis;

    rig.run(20_000);

    assertThat(rig.sentSince(start)).noneMatch(frame -> frame.is(PeerMessage.Doubt.class));
  }

  /** Each replica stalls once in every three seconds, while the others have clients. */
  private static void stallInTurn(Rig rig, int stallMillis, int rounds) {
    for (int round = 0; round < rounds; round++) {
      for (Machine stalled : rig.group(Rig.CSD)) {
        for (int elapsed = 0; elapsed < 1_000; elapsed += 10) {
          stalled.paused = elapsed < stallMillis;
          for (Machine machine : rig.group(Rig.CSD)) {
            if (machine.isRunning()) {
              machine.replica().submit(List.of(Orders.open("a")), _ -> {});
            }
          }
          rig.run(10);
        }
      }
    }
  }
}
