package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Result;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.config.Tuning;
import org.tidewater.replica.log.Requests;
import org.tidewater.replica.wire.PeerMessage;

/** One replica's batches commit in the order of their submission, and wait little for that. */
class WriteOrderTest {
  /** The log is long enough that a paused follower catches up without a copy. */
  private static final Tuning TUNING = new Tuning(8 << 20, 128 << 20, 8192, 200);

  private final Rig rig = new Rig(1, 3, TUNING, Rig.CSD).settled();
  private final Machine leader = rig.leader(Rig.CSD);
  private final Machine follower = rig.followers(Rig.CSD).getFirst();
  private final List<String> committed = new ArrayList<>();
  private long longestWaitMillis;

  @ParameterizedTest
  @ValueSource(doubles = {0.001, 0.01, 0.05})
  void aLostBatchIsMadeGoodAtOnceAndNotOvertaken(double loss) {
    Random random = new Random(1);
    rig.drop = frame -> frame.is(PeerMessage.Forward.class) && random.nextDouble() < loss;
    List<String> accounts = IntStream.range(0, 3_000).mapToObj(i -> "a" + i).toList();
    for (String account : accounts) {
      open(follower, account);
      rig.run(1);
    }
    rig.drop = _ -> false;
    rig.commit(follower, Orders.open("last"));

    assertThat(committed).isEqualTo(accounts);
    assertThat(longestWaitMillis).isLessThan(50);
    assertThat(rig.sent.stream().filter(frame -> frame.is(PeerMessage.Forward.class)).count())
        .isLessThan(2L * accounts.size());
  }

  @Test
  void aBatchThatIsTooOldForTheLeaderHoldsNoneUp() {
    follower.paused = true;
    for (int i = 0; i < 70; i++) {
      rig.commit(leader, Orders.open("a" + i));
      rig.run(100);
    }
    follower.paused = false;
    follower.replica().submit(List.of(Orders.open("old")), _ -> {});
    rig.runUntil(() -> follower.status().appliedIndex() == leader.status().appliedIndex());
    open(follower, "next");
    rig.run(50);

    assertThat(committed).containsExactly("next");
  }

  @Test
  void aBatchThatWasTooOldDoesNotStopAQuietLedgersWrites() {
    follower.paused = true;
    for (int i = 0; i < 70; i++) {
      rig.commit(leader, Orders.open("a" + i));
      rig.run(100);
    }
    follower.paused = false;
    follower.replica().submit(List.of(Orders.open("old")), _ -> {});
    rig.run(6_000);
    // A second that is too old, with no entry in between, has the leader forget the first.
    int term = leader.status().term();
    Requests late = Requests.of(List.of(Orders.open("older")));
    rig.forge(follower, leader, new PeerMessage.Forward(term, 0, 7, 7, 0, late));
    rig.run(10);

    rig.group(Rig.CSD).forEach(machine -> rig.commit(machine, Orders.open("next")));
  }

  @Test
  void aBatchWhoseRefusalWasLostDoesNotCommitAfterALaterOneUnderANewLeader() {
    Machine asked = rig.followers(Rig.CSD).getLast();
    rig.drop = frame -> frame.is(PeerMessage.Overloaded.class);
    follower
        .replica()
        .submit(Collections.nCopies(TUNING.backlogRequests(), Orders.open("a")), _ -> {});
    open(asked, "refused");
    rig.run(20);
    open(asked, "later");
    rig.run(20);
    assertThat(rig.sent).anyMatch(frame -> frame.is(PeerMessage.Overloaded.class));

    leader.replica().handOver(follower.status().replica());
    rig.runUntil(() -> follower.status().isLeader() && asked.status().backlog() == 0);
    assertThat(committed).containsExactly("later");
  }

  private void open(Machine at, String account) {
    long beganMillis = rig.nowMillis;
    at.replica()
        .submit(
            List.of(Orders.open(account)),
            answer -> {
              if (answer instanceof Answer.Ok<List<Result>>) {
                committed.add(account);
                longestWaitMillis = Math.max(longestWaitMillis, rig.nowMillis - beganMillis);
              }
            });
  }
}
