package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A replica counts as caught up only for as long as it is. */
class LapseTest {
  private final Rig rig = new Rig(1, 3, Rig.SMALL, Rig.SELLER).settled();
  private final Machine leader = rig.leader(Rig.SELLER);
  private final Machine follower = rig.followers(Rig.SELLER).getLast();

  @Test
  void aFollowerThatMissedAnEntryAndCannotSaySoLapses() {
    rig.drop = frame -> frame.touches(follower);
    rig.commit(leader, Orders.open("missed"));
    rig.run(300);
    assertLapsesUnder(frame -> frame.from().equals(follower));
  }

  @Test
  void aFollowerThatLacksNothingButIsNotHeardLapses() {
    rig.drop = frame -> frame.from().equals(follower);
    rig.run(4_000);
    assertLapsesUnder(rig.drop);
  }

  @Test
  void aDeafFollowerLapses() {
    assertLapsesUnder(frame -> frame.touches(follower));
  }

  @Test
  void aLeaderThatHasLostItsMajorityLapses() {
    rig.followers(Rig.SELLER).forEach(Machine::cutPower);
    rig.run(5_000);
    assertThat(leader.status().isCaughtUp()).isFalse();
  }

  @Test
  void nobodyLapsesAtRestOrInAFailover() {
    for (int millis = 0; millis < 20_000; millis++) {
      leader.paused = millis > 10_000;
      rig.run(1);
      assertThat(follower.status().isCaughtUp()).isTrue();
    }
  }

  private void assertLapsesUnder(Predicate<Rig.Sent> fault) {
    rig.drop = fault;
    rig.run(5_000);
    for (int second = 0; second < 30; second++) {
      assertThat(follower.status().isCaughtUp()).isFalse();
      rig.run(1_000);
    }
    rig.drop = _ -> false;
    assertThat(rig.runUntil(() -> follower.status().isCaughtUp())).isLessThan(2_500);
  }
}
