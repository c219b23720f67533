package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Result;
import org.tidewater.replica.answer.Answer;

class HandoverTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void eachFollowerCanBeHandedTheLeadWithoutATimeout(int replicas) {
    Rig rig = Rig.alone(replicas);
    for (Machine successor : rig.followers(Rig.CSD)) {
      Machine leader = rig.leader(Rig.CSD);
      int term = leader.status().term();
      Orders.write(rig, leader, "before-" + term + "-", 3);

      leader.replica().handOver(successor.status().replica());

      assertThat(rig.runUntil(() -> successor.status().isLeader())).isLessThan(20);
      assertThat(successor.status().term()).isEqualTo(term + 1);
      assertThat(Orders.has(successor.replica().inspect(), "before-" + term + "-2")).isTrue();
    }
    rig.assertAgreed(Rig.CSD);
  }

  @ParameterizedTest
  @CsvSource({"50, 40, 5, true", "20, 30, 0, true", "19, 0, 0, false", "50, 40, 30, false"})
  void aRobbedLeaderYieldsOnlyToAFollowerThatIsMuchBetterOff(
      int leaders, int firsts, int seconds, boolean yields) {
    Rig rig = Rig.alone(3);
    Machine leader = rig.leader(Rig.CSD);
    int term = leader.status().term();
    List<Machine> followers = rig.followers(Rig.CSD);
    followers.getFirst().stolenPercent = firsts;
    followers.getLast().stolenPercent = seconds;
    rig.run(3_000);

    leader.stolenPercent = leaders;
    rig.run(20_000);

    assertThat(rig.leader(Rig.CSD)).isSameAs(yields ? followers.getLast() : leader);
    assertThat(leader.status().term()).isEqualTo(yields ? term + 1 : term);
  }

  @Test
  void aLeaderWhoseSuccessorIsDownCarriesOnHoweverOftenItIsAsked() {
    Rig rig = Rig.alone(3);
    Machine leader = rig.leader(Rig.CSD);
    Machine gone = rig.followers(Rig.CSD).getFirst();
    int place = gone.status().replica();
    gone.cutPower();
    List<Answer<List<Result>>> answers = new ArrayList<>();
    leader.replica().handOver(place);
    leader.replica().submit(List.of(Orders.open("a")), answers::add);

    rig.runUntil(() -> leader.replica().handOver(place) && !answers.isEmpty());

    assertThat(answers.getFirst()).isInstanceOf(Answer.Ok.class);
    assertThat(leader.status().isLeader()).isTrue();
  }
}
