package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Result;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.PeerMessage;

/** A replica of five rejoins while a peer is silent or rejoining too, and messages come late. */
class GroupOfFiveTest {
  private final Rig rig = Rig.alone(5);
  private final Machine leader = rig.leader(Rig.CSD);
  private final Machine emptied = rig.followers(Rig.CSD).get(0);
  private final Machine first = rig.followers(Rig.CSD).get(1);
  private final Machine second = rig.followers(Rig.CSD).get(2);
  private final Machine third = rig.followers(Rig.CSD).get(3);

  @Test
  void aPausedCandidateDoesNotCountALostVote() {
    Machine candidate = first;
    winOneVote(candidate);
    candidate.paused = true;
    Rig.Sent lateRequest = latest(sent -> isBallot(sent) && sent.to().equals(second));
    int term = candidate.status().term();
    rig.drop = sent -> isRaft(sent) || sent.touches(candidate);
    emptyAndAwaitVoting(emptied);

    // The emptied replica votes in that term again, and the second hears nothing of it.
    rig.drop = sent -> isRaft(sent) && (sent.touches(second) || asksVotesButFor(third, sent));
    rig.runUntil(() -> third.status().isLeader());
    assertThat(third.status().term()).isEqualTo(term);
    rig.drop = sent -> sent.touches(second) && !sent.touches(candidate);
    lateRequest.deliver();
    rig.run(1);
    candidate.paused = false;
    rig.run(100);

    assertThat(leadersOf(term)).containsOnly(third);
  }

  @Test
  void aCandidateThatHearsOfARestartDropsItsVotes() {
    winOneVote(first);
    int term = first.status().term();
    rig.drop = GroupOfFiveTest::isRaft;
    emptied.restartWith(new MemoryDisk());
    rig.run(20);
    rig.forge(second, first, new PeerMessage.VoteReply(false, term, true, rig.nowMillis));
    rig.run(20);

    assertThat(leadersOf(term)).isEmpty();
  }

  enum Acknowledgement {
    HELD,
    ON_ITS_WAY,
    HELD_WHILE_THE_WITNESS_RESTARTS,
    HELD_WHILE_THE_WITNESS_RESTARTS_TO_A_LATE_GREETING
  }

  @ParameterizedTest
  @EnumSource
  void aPausedLeaderDoesNotCountALostAcknowledgement(Acknowledgement lost) {
    Machine witness = first;
    boolean late = lost == Acknowledgement.ON_ITS_WAY;
    rig.drop = sent -> !sent.touches(emptied) || (late && sent.from().equals(emptied));
    List<Answer<List<Result>>> answers = new ArrayList<>();
    leader.replica().submit(List.of(Orders.open("a")), answers::add);
    rig.run(50);
    long index = leader.status().lastIndex();
    Rig.Sent acknowledgement = latest(sent -> sent.is(PeerMessage.Appended.class));
    assertThat(((PeerMessage.Appended) acknowledgement.peerMessage()).index()).isEqualTo(index);
    leader.paused = true;
    rig.drop = sent -> isRaft(sent) || sent.touches(leader);
    emptyAndAwaitVoting(emptied);
    if (lost == Acknowledgement.HELD_WHILE_THE_WITNESS_RESTARTS) {
      witness.restartWith(witness.disk);
      rig.run(100);
    } else if (lost == Acknowledgement.HELD_WHILE_THE_WITNESS_RESTARTS_TO_A_LATE_GREETING) {
      Rig.Sent greeting =
          latest(sent ->
              sent.is(Frame.Hello.class)
                  && sent.from().equals(leader)
                  && sent.to().equals(witness));
      witness.restartWith(witness.disk);
      greeting.deliver();
      rig.run(100);
    }

    rig.drop = sent -> sent.touches(leader) ? !sent.touches(witness) : isRaft(sent);
    leader.paused = false;
    rig.runUntil(() -> witness.status().lastIndex() == index);
    rig.run(10);
    if (late) {
      acknowledgement.deliver();
    }
    rig.run(10);

    // Only two disks hold it, and the other three could elect a leader.
    assertThat(emptied.status().lastIndex()).isLessThan(index);
    assertThat(leader.status().isLeader()).isTrue();
    assertThat(answers).isEmpty();
    assertThat(leader.status().appliedIndex()).isLessThan(index);
    rig.drop = _ -> false;
    rig.runUntil(() -> !answers.isEmpty());
    assertThat(answers.getFirst()).isInstanceOf(Answer.Ok.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowerCountsNoDiskThatHasSinceBeenLost(boolean lost) {
    rig.drop = _ -> true;
    leader.replica().submit(List.of(Orders.open("a")), _ -> {});
    rig.run(5);
    Position entry = new Position(leader.status().term(), leader.status().lastIndex());
    PeerMessage append = latest(sent -> sent.is(PeerMessage.Append.class)).peerMessage();
    leader.paused = true;
    rig.forge(leader, first, append);
    rig.forge(emptied, first, new PeerMessage.OnDisk(entry));
    rig.drop = sent -> !sent.is(Frame.Hello.class);
    if (lost) {
      emptied.restartWith(new MemoryDisk());
    }
    rig.run(20);

    rig.forge(second, first, new PeerMessage.OnDisk(entry));
    rig.run(5);

    assertThat(first.status().appliedIndex()).isEqualTo(entry.index() - (lost ? 1 : 0));
  }

  /** Each of a write's three holders loses its disk, but never all three at once. */
  @Test
  void anAnswerFromBeforeAPeerRecoveredDoesNotHideAWrite() {
    Set<Machine> behind = Set.of(second, third);
    Predicate<Rig.Sent> starved = sent -> behind.contains(sent.to()) && !sent.is(Frame.Hello.class);
    rig.drop = starved;
    Orders.write(rig, leader, "kept", 1);
    rig.drop = starved.or(sent -> sent.touches(leader));
    emptied.restartWith(new MemoryDisk());
    first.restartWith(new MemoryDisk());
    rig.run(50);
    Rig.Sent lateAnswer = latest(sent -> sent.from().equals(first) && sent.to().equals(emptied));

    rig.drop = starved.or(sent -> sent.touches(emptied));
    rig.runUntil(() -> first.status().isCaughtUp());
    rig.drop = sent -> sent.touches(first) || !sent.is(Frame.Hello.class);
    leader.restartWith(new MemoryDisk());
    rig.run(500);
    lateAnswer.deliver();
    rig.drop = sent -> sent.touches(first);
    rig.run(5_000);

    assertThat(rig.findLeader(Rig.CSD)).isNull();
    rig.drop = _ -> false;
    rig.assertAgreed(Rig.CSD);
    assertThat(Orders.has(emptied.replica().inspect(), "kept0")).isTrue();
  }

  @Test
  void aRestartBesideADeadPeerNeedsNoWaitAndNoElection() {
    third.cutPower();
    Orders.write(rig, leader, "kept", 3);
    int term = leader.status().term();
    emptied.restartWith(new MemoryDisk());

    assertThat(rig.runUntil(() -> emptied.status().isCaughtUp())).isLessThan(100);
    assertThat(leader.status().term()).isEqualTo(term);
  }

  @Test
  void aRestartDoesNotLeaveTheLeadersWritesWaitingForAHeartbeat() {
    Orders.write(rig, leader, "before", 1);
    emptied.restartWith(emptied.disk);
    for (int i = 0; i < 20; i++) {
      long begun = rig.nowMillis;
      rig.commit(leader, Orders.issue("after" + i, Orders.SHARE));
      assertThat(rig.nowMillis - begun).isLessThan(50);
    }
  }

  /** If each began a round, the greetings of that round would come late in their turn. */
  @Test
  void lateGreetingsBeginNoRoundAndCauseNoRecount() {
    emptied.restartWith(emptied.disk);
    rig.settled().run(100);
    List<Rig.Sent> late = rig.sent.stream().filter(sent -> sent.is(Frame.Hello.class)).toList();
    long replayed = rig.nowMillis;
    late.reversed().forEach(Rig.Sent::deliver);
    rig.run(1_000);

    assertThat(epochsAndTokens(late)).containsAll(epochsAndTokens(rig.sentSince(replayed)));
    Orders.write(rig, emptied, "after", 1);
  }

  private static List<List<Object>> epochsAndTokens(List<Rig.Sent> frames) {
    return frames.stream()
        .map(Rig.Sent::content)
        .filter(Frame.Hello.class::isInstance)
        .map(Frame.Hello.class::cast)
        .map(hello -> List.<Object>of(hello.epoch(), hello.token()))
        .distinct()
        .toList();
  }

  /** Only the replica that is to be emptied hears the candidate's request, and grants it. */
  private void winOneVote(Machine candidate) {
    rig.drop =
        sent ->
            sent.is(PeerMessage.Append.class)
                || asksVotesButFor(candidate, sent)
                || (isBallot(sent) && !sent.to().equals(emptied));
    int term = leader.status().term();
    rig.runUntil(() -> emptied.status().term() > term);
    rig.run(2);
    assertThat(latest(sent -> sent.from().equals(emptied)).peerMessage())
        .usingRecursiveComparison()
        .ignoringFields("askedMillis")
        .isEqualTo(new PeerMessage.VoteReply(false, term + 1, true, 0));
  }

  private void emptyAndAwaitVoting(Machine machine) {
    machine.restartWith(new MemoryDisk());
    long restarted = rig.nowMillis;
    rig.runUntil(() ->
        rig.sentSince(restarted).stream()
            .anyMatch(
                sent -> sent.from().equals(machine) && sent.is(PeerMessage.VoteRequest.class)));
  }

  private List<Machine> leadersOf(int term) {
    return rig.sent.stream()
        .filter(sent -> sent.peerMessage() instanceof PeerMessage.Append m && m.term() == term)
        .map(Rig.Sent::from)
        .distinct()
        .toList();
  }

  private Rig.Sent latest(Predicate<Rig.Sent> wanted) {
    return rig.sent.reversed().stream().filter(wanted).findFirst().orElseThrow();
  }

  private static boolean isRaft(Rig.Sent sent) {
    return sent.is(PeerMessage.Raft.class);
  }

  private static boolean isBallot(Rig.Sent sent) {
    return sent.peerMessage() instanceof PeerMessage.VoteRequest request && !request.trial();
  }

  private static boolean asksVotesButFor(Machine candidate, Rig.Sent sent) {
    return sent.is(PeerMessage.VoteRequest.class) && !sent.from().equals(candidate);
  }
}
