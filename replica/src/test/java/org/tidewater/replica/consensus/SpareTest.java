package org.tidewater.replica.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.PeerSender;

/** Which follower a leader counts on, and when the other gets its entries. */
class SpareTest {
  private static final Clock STOPPED =
      new Clock() {
        @Override
        public long monotonicMillis() {
          return 0;
        }

        @Override
        public long wallMillis() {
          return 0;
        }
      };
  private static final int FIRST = 1;
  private static final int SECOND = 2;

  private final RaftLog log = new RaftLog(EntryRun.emptyAfter(Position.START));
  private final List<Integer> sentEntries = new ArrayList<>();
  private boolean hasClient;

  @Test
  void onAHostOfItsOwnALedgerCountsOnWhicheverFollowerAnswersFirst() {
    Replication leader = leader(false);

    race(leader, SECOND, 1_000, 1);

    assertThat(countedOn(leader, 1_010)).isEqualTo(SECOND);
  }

  @Test
  void onASharedHostTheFirstFollowerYieldsOnlyWhenItIsSlowAndReturnsWhenItIsNot() {
    Replication leader = leader(true);

    race(leader, SECOND, 1_000, 9);
    assertThat(countedOn(leader, 1_020)).isEqualTo(FIRST);
    race(leader, SECOND, 2_000, 10);
    assertThat(countedOn(leader, 2_020)).isEqualTo(SECOND);
    race(leader, FIRST, 3_000, 1);
    assertThat(countedOn(leader, 3_020)).isEqualTo(FIRST);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_001, 1_137, 1_249})
  void entriesThatWereHeldAtDifferentTimesGoToTheSpareOnOneBeat(long heldMillis) {
    Replication leader = leader(true);
    hasClient = true;
    race(leader, FIRST, 1_000, 0);
    assertThat(countedOn(leader, heldMillis)).isEqualTo(FIRST);

    leader.flush(1_249);
    assertThat(sentEntries).containsExactly(FIRST);
    leader.flush(1_250);
    assertThat(sentEntries).containsExactly(FIRST, SECOND);
  }

  @Test
  void aBusySpareWithNoClientGetsOneBatchASecond() {
    Replication leader = leader(false);
    race(leader, FIRST, 1_000, 0);

    for (long atMillis = 1_050; atMillis < 2_000; atMillis += 50) {
      assertThat(countedOn(leader, atMillis)).isEqualTo(FIRST);
    }
    leader.flush(2_000);
    assertThat(sentEntries).containsExactly(FIRST, SECOND);
  }

  @Test
  void theDistanceIsThatOfAFollowerThatStillAnswers() {
    Replication leader = leader(false);
    propose(leader, 1_000);
    answer(leader, FIRST, 1_000, 1_002);
    answer(leader, SECOND, 1_000, 1_020);
    assertThat(leader.distanceMillis()).isEqualTo(2);

    for (long atMillis = 2_000; atMillis <= 3_000; atMillis += 1_000) {
      propose(leader, atMillis);
      answer(leader, SECOND, atMillis, atMillis + 20);
    }

    assertThat(leader.distanceMillis()).isEqualTo(20);
  }

  private Replication leader(boolean sharesHost) {
    PeerSender peers =
        (peer, message) -> {
          if (message instanceof PeerMessage.Append append && !append.run().entries().isEmpty()) {
            sentEntries.add(peer);
          }
        };
    LedgerName name = new LedgerName("csd");
    RaftContext context =
        new RaftContext(
            name,
            0,
            3,
            List.of(),
            true,
            8192,
            64 << 20,
            Long.MAX_VALUE,
            sharesHost,
            null,
            new Stalls(),
            null,
            null,
            peers,
            null);
    return new Replication(
        context, log, 1, 0, new LogClock(new SteadyClock(STOPPED), context.store(), 3), 1_000);
  }

  /** Asks both at once. The winner answers after so long, and the other just after it. */
  private void race(Replication leader, int winner, long atMillis, int tookMillis) {
    propose(leader, atMillis);
    assertThat(sentEntries).containsExactlyInAnyOrder(FIRST, SECOND);
    answer(leader, winner, atMillis, atMillis + tookMillis);
    answer(leader, FIRST + SECOND - winner, atMillis, atMillis + tookMillis);
  }

  /** Commits an entry, and returns the one follower that was sent it at once. */
  private int countedOn(Replication leader, long atMillis) {
    propose(leader, atMillis);
    assertThat(sentEntries).hasSize(1);
    answer(leader, sentEntries.getFirst(), atMillis, atMillis);
    return sentEntries.getFirst();
  }

  private void propose(Replication leader, long atMillis) {
    log.add(new Entry(1, log.lastIndex() + 1, new byte[] {0}));
    sentEntries.clear();
    leader.flush(atMillis);
    leader.synced(log.lastIndex());
  }

  private void answer(Replication leader, int peer, long sentMillis, long atMillis) {
    PeerMessage.Echo echo = new PeerMessage.Echo(0, sentMillis);
    leader.receive(
        peer,
        new PeerMessage.Appended(
            1, log.lastIndex(), echo, 0, 0, false, hasClient, false, 0, 0, 100),
        atMillis);
  }
}
