package org.tidewater.replica.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.replica.log.Losses;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.ReplicaStanding;

class ReplacedPeerTest {
  private static final Position SHORT = new Position(1, 5);
  private static final Position LONG = new Position(2, 9);

  /** Only the successor and this replica's lost disk held the longer log. */
  @Test
  void aRejoiningReplicaWaitsForTheSuccessorAndNotForWhatItReplaced() {
    Rejoin rejoin = new Rejoin(3, term -> term + 1_000);
    Rejoining replica = new Rejoining(rejoin, standing(1, SHORT));
    replica.report(2, 0, standing(1, SHORT), 10);

    rejoin.discard(2);
    replica.report(1, 0, standing(2, SHORT), 20);
    rejoin.review(SHORT);
    assertThat(rejoin.isVoting()).isFalse();

    replica.report(2, 0, standing(2, LONG), 30);
    rejoin.review(SHORT);
    assertThat(rejoin.isVoting()).isFalse();
    rejoin.review(LONG);
    assertThat(rejoin.isVoting()).isTrue();
  }

  @Test
  void aWholeSetOfAnswersIsVoidIfOneCameFromTheReplacedMachine() {
    Rejoin rejoin = new Rejoin(3, term -> term + 1_000);
    Rejoining replica = new Rejoining(rejoin, standing(1, SHORT));
    replica.report(1, 0, standing(1, SHORT), 10);
    replica.report(2, 0, standing(1, SHORT), 10);

    rejoin.discard(2);
    rejoin.review(SHORT);
    assertThat(rejoin.isVoting()).isFalse();
  }

  private static ReplicaStanding standing(int term, Position last) {
    return new ReplicaStanding(
        term,
        last,
        Vote.NOBODY,
        true,
        Position.START,
        false,
        0,
        CoverTag.NONE,
        Losses.NONE,
        null,
        Vote.NOBODY,
        false);
  }
}
