package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.config.Tuning;
import org.tidewater.replica.wire.PeerMessage;

/** What a client that submits can rely on. */
class WriteTest {
  private final Rig rig = Rig.alone(3);
  private final Machine leader = rig.leader(Rig.CSD);
  private final Machine follower = rig.followers(Rig.CSD).getFirst();

  @Test
  void aTurnsBatchesShareOneSyncForTheirEntryAndOneForItsCommit() {
    // No segment is half full, so no spare one is being made.
    Rig roomy = new Rig(1, 3, new Tuning(1 << 20, 4 << 20, 64, 200), Rig.CSD).settled();
    Machine at = roomy.leader(Rig.CSD);
    long index = at.status().lastIndex();
    int syncs = at.disk.syncs;
    List<Answer<List<Result>>> answers = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      at.replica().submit(List.of(Orders.open("a" + i), Orders.open("b" + i)), answers::add);
    }
    roomy.runUntil(() -> answers.size() == 20);

    assertThat(answers).containsOnly(new Answer.Ok<>(List.of(Result.DONE, Result.DONE)));
    assertThat(at.status().lastIndex()).isEqualTo(index + 1);
    assertThat(at.disk.syncs).isEqualTo(syncs + 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20_000})
  void aForwardedBatchThatArrivesAgainIsNotCommittedAgain(int delayMillis) {
    rig.commit(follower, Orders.open("a"));
    Rig.Sent forward =
        rig.sent.stream().filter(f -> f.is(PeerMessage.Forward.class)).findFirst().orElseThrow();
    rig.run(delayMillis);
    rig.commit(follower, Orders.open("b"));
    long index = leader.status().lastIndex();

    forward.deliver();
    rig.run(5);
    assertThat(leader.status().lastIndex()).isEqualTo(index);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchThatWasHeldUpIsDroppedOnceItsCallerHasGone(boolean atTheLeader) {
    Machine asked = atTheLeader ? leader : follower;
    Machine other = rig.followers(Rig.CSD).getLast();
    rig.commit(other, Orders.open("main"));
    AtomicBoolean awaited = new AtomicBoolean(true);
    List<Answer<List<Result>>> answers = new ArrayList<>();
    rig.drop = frame -> frame.touches(asked);
    asked.replica().submit(List.of(Orders.issue("gone", Orders.SHARE)), awaited::get, answers::add);
    asked.replica().submit(List.of(Orders.open("stayed")), answers::add);
    rig.run(1_500);
    rig.commit(other, Orders.open("meanwhile"));
    awaited.set(false);
    rig.drop = _ -> false;
    rig.runUntil(() -> answers.size() == 2);

    assertThat(answers)
        .containsExactly(
            Rig.failed(Failure.UNKNOWN_OUTCOME), new Answer.Ok<>(List.of(Result.DONE)));
    assertThat(Orders.has(asked.replica().inspect(), "gone")).isFalse();
  }

  @Test
  void aFullBacklogIsRefusedAtOnceAndLaterEmpties() {
    List<Command.Request> most = Collections.nCopies(Rig.SMALL.backlogRequests(), Orders.open("a"));
    follower.replica().submit(most, _ -> {});
    long start = rig.nowMillis;

    assertThat(rig.submit(follower, Orders.open("b"))).isEqualTo(Rig.failed(Failure.OVERLOADED));
    assertThat(rig.nowMillis - start).isEqualTo(1);
    rig.runUntil(() -> follower.status().backlog() == 0);
    rig.commit(follower, Orders.open("b"));
  }

  @Test
  void aFewRequestsThatWaitLongPutOffNoSaleEvenWhereTheLimitIsLow() {
    Rig sellers = Rig.network(1);
    Machine asked = Orders.funded(sellers).followers(Rig.SELLER).getFirst();
    sellers.drop = frame -> frame.touches(asked);
    asked.replica().submit(Collections.nCopies(150, Orders.open("a")), _ -> {});
    sellers.run(200);
    sellers.drop = _ -> false;

    assertThat(sellers.commit(asked, Orders.sale(sellers, "sale")))
        .isInstanceOf(Result.Accepted.class);
  }

  @Test
  void aLongBacklogPutsOffSalesThatWouldBeTooLateButASpikeDoesNot() {
    Rig sellers =
        new Rig(1, 3, Tuning.DEFAULT, Rig.CSD, Rig.RESERVE, Rig.SELLER, Rig.BUYER).settled();
    Machine asked = Orders.funded(sellers).followers(Rig.SELLER).getFirst();
    Command.Request earlier = Orders.sale(sellers, "earlier");
    sellers.commit(asked, earlier);
    List<Result> results = new ArrayList<>();
    Consumer<Answer<List<Result>>> keep = answer -> results.addAll(Rig.valueOf(answer));
    sellers.drop = frame -> frame.touches(asked);
    asked.replica().submit(Collections.nCopies(5_001, Orders.open("a")), _ -> {});

    List<Command.Request> spike =
        IntStream.range(0, 1_000)
            .<Command.Request>mapToObj(n -> Orders.sale(sellers, "spike" + n))
            .toList();
    long startMillis = sellers.nowMillis;
    sellers.runUntil(() -> sellers.nowMillis >= startMillis + 300);
    asked.replica().submit(spike, keep);
    sellers.runUntil(() -> sellers.nowMillis >= startMillis + 400);
    asked.replica().submit(List.of(Orders.sale(sellers, "late"), earlier, Orders.open("b")), keep);
    sellers.drop = _ -> false;
    sellers.runUntil(() -> results.size() == spike.size() + 3);

    assertThat(results)
        .filteredOn(Result.Refused.class::isInstance)
        .containsExactly(new Result.Refused(Refusal.OVERLOADED, Field.NONE));
    assertThat(Orders.has(asked.replica().inspect(), "late")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowerThatIsBehindDoesNotPutOffARepeat(boolean withAnotherRequest) {
    Rig sellers =
        new Rig(1, 3, Tuning.DEFAULT, Rig.CSD, Rig.RESERVE, Rig.SELLER, Rig.BUYER).settled();
    Machine asked = Orders.funded(sellers).followers(Rig.SELLER).getFirst();
    sellers.drop = frame -> frame.touches(asked);
    asked.replica().submit(Collections.nCopies(5_001, Orders.open("a")), _ -> {});
    for (int n = 0; n < 1_000; n++) {
      asked.replica().submit(List.of(Orders.sale(sellers, "spike" + n)), _ -> {});
    }
    sellers.run(400);
    Command.Request sale = Orders.sale(sellers, "sale");
    sellers.commit(sellers.leader(Rig.SELLER), sale);
    List<Command.Request> batch = new ArrayList<>(List.of(sale, Orders.sale(sellers, "new")));
    if (withAnotherRequest) {
      batch.add(Orders.open("b"));
    }
    List<Result> results = new ArrayList<>();
    asked.replica().submit(batch, answer -> results.addAll(Rig.valueOf(answer)));
    sellers.drop = _ -> false;
    sellers.runUntil(() -> !results.isEmpty());

    assertThat(results.get(0)).isInstanceOf(Result.Accepted.class);
    assertThat(results.get(1)).isEqualTo(new Result.Refused(Refusal.OVERLOADED, Field.NONE));
  }

  @Test
  void aLeaderRefusesWhatItsFollowersTogetherForwardBeyondItsBacklog() {
    List<Command.Request> most = Collections.nCopies(Rig.SMALL.backlogRequests(), Orders.open("a"));
    List<Answer<List<Result>>> answers = new ArrayList<>();
    rig.followers(Rig.CSD).forEach(machine -> machine.replica().submit(most, answers::add));
    rig.runUntil(() -> answers.size() == 2);

    assertThat(answers).containsOnlyOnce(Rig.failed(Failure.OVERLOADED));
  }

  @Test
  void aBatchTooLargeForAnEntryIsRefused() {
    Command.Request[] huge = new Command.Request[100_000];
    Arrays.fill(huge, Orders.open("a".repeat(30)));
    assertThat(rig.submit(leader, huge)).isEqualTo(Rig.failed(Failure.TOO_LARGE));
  }

  @Test
  void aCutOffReplicaSaysWhetherTheWriteLeftIt() {
    rig.drop = frame -> frame.touches(follower);
    assertThat(rig.submit(follower, Orders.open("a")))
        .isEqualTo(Rig.failed(Failure.UNKNOWN_OUTCOME));
    assertThat(rig.submit(follower, Orders.open("a"))).isEqualTo(Rig.failed(Failure.UNAVAILABLE));
  }

  @Test
  void aCallbackThatThrowsHarmsNobodyAndItsMessageIsNotLogged() {
    leader.replica().submit(List.of(Orders.open("a")), _ -> Orders.open("private/!"));
    rig.commit(leader, Orders.open("b"));
    assertThat(leader.warnings)
        .singleElement()
        .asString()
        .contains("callback")
        .doesNotContain("private");
  }

  @Test
  void aSpareWithNoClientAppliesInBatchesAndKeepsUpOnceOneLooks() {
    rig.run(5_000);
    List<Integer> steps = stepsTakenByFollowers(() -> {});
    assertThat(steps.getFirst()).as("once in each 500 ms").isBetween(7, 8);
    assertThat(steps.getLast()).as("the one that confirms each entry").isEqualTo(80);

    List<Machine> followers = rig.followers(leader.ledger());
    steps = stepsTakenByFollowers(() -> followers.forEach(at -> at.replica().keepUp()));
    assertThat(steps.getFirst()).as("once in each 250 ms").isGreaterThanOrEqualTo(16);
    assertThat(steps.getLast()).isEqualTo(80);
    rig.run(300);
    assertThat(followers).allMatch(at -> at.status().appliedIndex() == leader.status().lastIndex());
  }

  /** Not by {@link Rig#settled}, which looks at every replica as a client does. */
  @Test
  void followersWithNoClientApplyTheLastEntriesUnasked() {
    rig.run(5_000);
    stepsTakenByFollowers(() -> {});
    long lastIndex = leader.status().lastIndex();
    List<Machine> followers = rig.followers(leader.ledger());
    assertThat(followers).anyMatch(at -> at.status().appliedIndex() < lastIndex);

    rig.run(1_700);

    assertThat(followers).allMatch(at -> at.status().appliedIndex() >= lastIndex);
  }

  /**
   * How often each applies anything, least first, while the leader commits 80 entries in four
   * seconds.
   */
  private List<Integer> stepsTakenByFollowers(Runnable beforeEach) {
    Map<Machine, Set<Long>> seen = new HashMap<>();
    long before = leader.status().lastIndex();
    for (int entry = 0; entry < 80; entry++) {
      beforeEach.run();
      rig.commit(leader, Orders.open("main"));
      rig.run(50);
      for (Machine at : rig.followers(leader.ledger())) {
        if (at.status().appliedIndex() > before) {
          seen.computeIfAbsent(at, _ -> new HashSet<>()).add(at.status().appliedIndex());
        }
      }
    }
    return seen.values().stream().map(Set::size).sorted().toList();
  }

  @Test
  void aFollowerHearsOfNewEventsPromptly() {
    rig.commit(leader, Orders.open("main"));
    List<Long> heard = new ArrayList<>();
    follower.replica().onEvents(() -> heard.add(follower.replica().inspect().outcomeCount()));
    rig.commit(leader, Orders.issue("a", Orders.SHARE));
    rig.run(2);
    assertThat(heard).containsExactly(1L);
  }
}
