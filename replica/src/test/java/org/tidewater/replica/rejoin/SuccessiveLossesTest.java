package org.tidewater.replica.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.Standing;

/** Replicas 0, 1 and 2 of five held an entry. Each loses its disk, but never all three at once. */
class SuccessiveLossesTest {
  private static final Position SHORT = new Position(1, 27);
  private static final Position WHOLE = new Position(1, 28);

  private final Rejoin rejoin = new Rejoin(0, 5, 0);

  @BeforeEach
  void twoNeverHadItAndOneIsRejoining() {
    report(3, SHORT, true, 10);
    report(4, SHORT, true, 10);
    report(2, SHORT, false, 10);
  }

  @Test
  void whatAPeerHasRecoveredCounts() {
    report(1, WHOLE, true, 10);
    report(2, WHOLE, true, 200);
    report(1, SHORT, false, 400);

    assertThat(votesWith(SHORT)).isFalse();
    assertThat(votesWith(WHOLE)).isTrue();
  }

  @Test
  void aPeerThatMayHaveRecoveredUnseenIsHeardAgain() {
    report(1, SHORT, false, 400);
    assertThat(votesWith(SHORT)).isFalse();

    report(2, WHOLE, true, 600);
    assertThat(votesWith(SHORT)).isFalse();
    assertThat(votesWith(WHOLE)).isTrue();
  }

  @Test
  void peersThatRestartedTogetherDoNotWaitForEachOther() {
    report(1, SHORT, false, 400);
    report(2, SHORT, false, 600);

    assertThat(votesWith(SHORT)).isTrue();
  }

  private void report(int peer, Position last, boolean voting, long atMillis) {
    rejoin.report(peer, new Standing(1, last, Vote.NOBODY, voting, true), atMillis);
  }

  private boolean votesWith(Position last) {
    rejoin.review(last);
    return rejoin.isVoting();
  }
}
