package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.SELLER;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.KeeperStatus.State;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;

/** A site takes a replica and the keeper with it, and leaves a leader whose turns are long. */
class LostWithItsKeeperTest extends KeptNetwork {
  private final Machine leader = rig.leader(SELLER);

  private void loseASite() {
    rig.followers(SELLER).getFirst().paused = true;
    keeper.cutOff.add(SELLER);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 130, 250, 400})
  void itsOwnSlownessDoesNotExcuseTheKeeperForEver(int turnMillis) {
    leader.turnMillis = turnMillis;
    loseASite();
    leader.replica().submit(List.of(Orders.open("meanwhile")), _ -> {});

    long tookMillis = rig.runUntil(() -> status(SELLER).state() == State.UNCOVERED);

    assertThat(tookMillis).isLessThan(500 + 8L * turnMillis);
  }

  @Test
  void itHandsOverThoughEachOfItsTurnsLogsATag() {
    for (Machine machine : rig.group(SELLER)) {
      ReplicaConfig listed = machine.config.replicas().getFirst().ledBy(List.of(0, 1));
      machine.config = new HostConfig(machine.config.id(), List.of(listed), Rig.SMALL);
    }
    restart(SELLER);
    rig.run(20_000);
    Machine far = rig.group(SELLER).get(2);
    Machine starved = rig.group(SELLER).getFirst();
    rig.runUntil(() -> starved.status().isLeader());
    rig.group(SELLER).get(1).paused = true;
    keeper.cutOff.add(SELLER);
    await(SELLER, State.UNCOVERED);

    starved.wantedPercent = 100;
    starved.grantedPercent = 10;
    starved.turnMillis = 450;

    assertThat(rig.runUntil(() -> far.status().isLeader())).isLessThan(2_000L + 5 * 450);
  }

  /** As a stream of events begins. Each wait for a tag then takes about two seconds. */
  @Test
  void itsBooksAreProvedFreshInTimeThoughEachTagTakesLong() {
    loseASite();
    await(SELLER, State.UNCOVERED);
    leader.turnMillis = 550;
    List<Answer<Boolean>> answers = new ArrayList<>();

    for (int step = 0; step < 150; step++) {
      leader.replica().submit(List.of(Orders.open("a")), _ -> {});
      if (step % 10 == 0 && step < 100) {
        leader.replica().awaitFresh(Set.of(), answers::add);
      }
      rig.run(100);
    }

    assertThat(answers).hasSize(10).containsOnly(new Answer.Ok<>(true));
  }
}
