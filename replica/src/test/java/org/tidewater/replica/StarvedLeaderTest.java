package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;

/** A working ledger with children, whose leader's loop is denied the processor. */
class StarvedLeaderTest {
  private Rig rig;
  private Machine far;
  private Machine south;
  private Machine north;

  private void begin(long seed) {
    rig = new Rig(seed, 3, Rig.SMALL, Rig.CSD);
    far = rig.group(Rig.CSD).get(0);
    south = rig.group(Rig.CSD).get(1);
    north = rig.group(Rig.CSD).get(2);
    ReplicaConfig listed = far.config.replicas().getFirst().ledBy(List.of(2, 1));
    for (Machine machine : rig.group(Rig.CSD)) {
      machine.config = new HostConfig(machine.config.id(), List.of(listed), Rig.SMALL);
      machine.restartWith(new MemoryDisk());
    }
    rig.settled().runUntil(() -> north.status().isLeader());
    work(16_000);
  }

  @Test
  void itHandsOverToTheOtherNearSiteInAboutASecondAndNotAllAtOnce() {
    var took = new LongSummaryStatistics();
    for (int seed = 1; seed <= 8; seed++) {
      begin(seed);
      int term = far.status().term();
      starve(north, 20, 50);

      took.accept(workUntil(() -> south.status().isLeader()));

      assertThat(south.status().term()).isEqualTo(term + 1);
    }
    assertThat(took.getMax()).isBetween(took.getMin() + 400, 2_200L);
  }

  /** Nobody can depose it, since the only other replica needs its vote. */
  @ParameterizedTest
  @ValueSource(ints = {50, 200, 450})
  void withOneSiteLostItHandsOverToTheDistantOneHoweverLongItsTurnsAre(int turnMillis) {
    begin(1);
    far.grantedPercent = 25;
    loseNorth();

    starve(south, 8, turnMillis);

    assertThat(workUntil(() -> far.status().isLeader())).isLessThan(1_800 + 3L * turnMillis);
  }

  @ParameterizedTest
  @CsvSource({
    "100, 95, 100, it has too much to do",
    "60, 30, 100, it has time to rest",
    "100, 30, 45, its followers are little better off"
  })
  void itStays(int wantedPercent, int grantedPercent, int followersPercent, String why) {
    begin(1);
    int term = far.status().term();
    south.grantedPercent = followersPercent;
    far.grantedPercent = followersPercent;
    work(3_000);

    north.wantedPercent = wantedPercent;
    north.grantedPercent = grantedPercent;
    work(20_000);

    assertThat(far.status().term()).as(why).isEqualTo(term);
  }

  @ParameterizedTest
  @CsvSource({"20, true", "45, false"})
  void whileBothNearSitesAnswerItGoesToTheDistantOneOnlyIfBadlyStarved(int percent, boolean goes) {
    begin(1);
    south.grantedPercent = percent;
    work(3_000);

    starve(north, percent, 0);
    work(8_000);

    assertThat((goes ? far : north).status().isLeader()).isTrue();
  }

  @Test
  void itSitsOutSpikes() {
    begin(1);
    int term = far.status().term();
    for (int spike = 0; spike < 10; spike++) {
      starve(north, 45, 0);
      work(1_000);
      feed(north);
      work(2_100);
    }

    assertThat(far.status().term()).isEqualTo(term);
  }

  @Test
  void whereWhoeverLeadsIsStarvedTheLeadDoesNotRaceRound() {
    begin(1);
    loseNorth();
    int term = far.status().term();

    for (int step = 0; step < 300; step++) {
      for (Machine machine : List.of(south, far)) {
        feed(machine);
        if (machine.status().isLeader()) {
          starve(machine, 30, 0);
        }
      }
      work(100);
    }

    assertThat(far.status().term() - term).isBetween(1, 6);
  }

  @Test
  void itGoesHomeOnlyOnceTheLoopThereIsFed() {
    begin(1);
    loseNorth();
    starve(south, 15, 0);
    workUntil(() -> far.status().isLeader());
    int term = far.status().term();

    south.wantedPercent = 40;
    work(70_000);
    assertThat(far.status().term()).isEqualTo(term);

    feed(south);
    work(70_000);
    assertThat(south.status().isLeader()).isTrue();
  }

  private void loseNorth() {
    north.paused = true;
    workUntil(() -> south.status().isLeader());
    work(3_000);
  }

  private static void starve(Machine machine, int grantedPercent, int turnMillis) {
    machine.wantedPercent = 100;
    machine.grantedPercent = grantedPercent;
    machine.turnMillis = turnMillis;
  }

  private static void feed(Machine machine) {
    machine.wantedPercent = 10;
    machine.grantedPercent = 100;
  }

  private void work(long millis) {
    for (long end = rig.nowMillis + millis; rig.nowMillis < end; rig.run(50)) {
      far.replica().submit(List.of(Orders.open("a")), _ -> {});
    }
  }

  private long workUntil(BooleanSupplier condition) {
    long start = rig.nowMillis;
    while (!condition.getAsBoolean()) {
      assertThat(rig.nowMillis - start).isLessThan(10_000);
      work(50);
    }
    return rig.nowMillis - start;
  }
}
