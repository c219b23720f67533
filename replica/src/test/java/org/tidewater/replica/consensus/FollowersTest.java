package org.tidewater.replica.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FollowersTest {
  private static final int FIRST = 1;
  private static final int SECOND = 2;

  @Test
  void onAHostOfItsOwnALedgerCountsOnWhicheverFollowerAnswersFirst() {
    Followers followers = new Followers(0, 3, 8192, false);

    race(followers, SECOND, 1_000, 1);

    assertThat(spare(followers, 1_010)).isEqualTo(FIRST);
  }

  @Test
  void onASharedHostTheFirstFollowerYieldsOnlyWhenItIsSlowAndReturnsWhenItIsNot() {
    Followers followers = new Followers(0, 3, 8192, true);

    race(followers, SECOND, 1_000, 9);
    assertThat(spare(followers, 1_020)).isEqualTo(SECOND);
    race(followers, SECOND, 2_000, 10);
    assertThat(spare(followers, 2_020)).isEqualTo(FIRST);
    race(followers, FIRST, 3_000, 1);
    assertThat(spare(followers, 3_020)).isEqualTo(SECOND);
  }

  @Test
  void entriesThatWereHeldAtDifferentTimesGoToTheSpareOnOneBeat() {
    for (long heldMillis : new long[] {1_000, 1_037, 1_099}) {
      Followers followers = new Followers(0, 3, 8192, true);
      assertThat(spare(followers, heldMillis)).isEqualTo(SECOND);

      assertThat(followers.review(0, heldMillis)).isEqualTo(1_100);
    }
  }

  /** Asks both at once. The winner answers after so long, and the other just after it. */
  private static void race(Followers followers, int winner, long atMillis, int tookMillis) {
    followers.sending(FIRST, 0, 0, true, atMillis);
    followers.sending(SECOND, 0, 0, true, atMillis);
    followers.answered(winner, atMillis + tookMillis);
    followers.answered(FIRST + SECOND - winner, atMillis + tookMillis + 1);
  }

  private static int spare(Followers followers, long nowMillis) {
    followers.proposed(1);
    boolean first = followers.holds(FIRST, 1, nowMillis);
    assertThat(followers.holds(SECOND, 1, nowMillis)).isNotEqualTo(first);
    return first ? FIRST : SECOND;
  }
}
