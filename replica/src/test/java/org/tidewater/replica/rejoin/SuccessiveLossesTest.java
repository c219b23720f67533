package org.tidewater.replica.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.replica.log.Losses;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.ReplicaStanding;

/** Replicas 0, 1 and 2 of five held an entry. Each loses its disk, but never all three at once. */
class SuccessiveLossesTest {
  private static final Position SHORT = new Position(1, 27);
  private static final Position WHOLE = new Position(1, 28);

  private final Rejoin rejoin = new Rejoin(5, term -> term + 1_000);
  private int round;

  @BeforeEach
  void twoNeverHadItAndOneIsRejoining() {
    report(3, SHORT, true);
    report(4, SHORT, true);
    report(2, SHORT, false);
  }

  @Test
  void whatAPeerHasRecoveredCounts() {
    report(1, WHOLE, true);
    report(2, WHOLE, true);
    replicaOneRestartsEmpty();
    report(2, WHOLE, true);

    assertThat(votesWith(SHORT)).isFalse();
    assertThat(votesWith(WHOLE)).isTrue();
  }

  @Test
  void aPeerThatMayHaveRecoveredUnseenIsHeardAgain() {
    replicaOneRestartsEmpty();
    assertThat(votesWith(SHORT)).isFalse();

    report(2, WHOLE, true);
    assertThat(votesWith(SHORT)).isFalse();
    assertThat(votesWith(WHOLE)).isTrue();
  }

  @Test
  void peersThatRestartedTogetherDoNotWaitForEachOther() {
    replicaOneRestartsEmpty();
    report(2, SHORT, false);

    assertThat(votesWith(SHORT)).isTrue();
  }

  @Test
  void nobodyWaitsForAnEntryThatNoPeerHoldsAnyMore() {
    report(1, WHOLE, true);
    assertThat(votesWith(SHORT)).isFalse();

    replicaOneRestartsEmpty();
    report(2, SHORT, true);
    assertThat(votesWith(SHORT)).isTrue();
  }

  private void replicaOneRestartsEmpty() {
    round++;
    report(1, SHORT, false);
    report(3, SHORT, true);
    report(4, SHORT, true);
  }

  private void report(int peer, Position last, boolean voting) {
    new Rejoining(rejoin, standing(Position.START, false))
        .report(peer, round, standing(last, voting), 0);
  }

  private static ReplicaStanding standing(Position last, boolean voting) {
    return new ReplicaStanding(
        1,
        last,
        Vote.NOBODY,
        voting,
        Position.START,
        false,
        0,
        CoverTag.NONE,
        Losses.NONE,
        null,
        Vote.NOBODY,
        false);
  }

  private boolean votesWith(Position last) {
    rejoin.review(last);
    return rejoin.isVoting();
  }
}
