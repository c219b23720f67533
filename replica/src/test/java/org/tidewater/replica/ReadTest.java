package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.wire.LinkFrame;

/** Fresh reads at a party whose news of a settlement is held up. */
class ReadTest {
  private final Rig rig = Orders.funded(Rig.network(1));
  private final Machine reader = rig.followers(Rig.BUYER).getFirst();

  @Test
  void aReadWithNothingOpenAsksNoOtherLedger() {
    long start = rig.nowMillis;
    assertThat(Rig.valueOf(rig.<Status>read(reader, ledger -> Orders.status(ledger, "cash"))))
        .isEqualTo(Status.SETTLED);
    assertThat(rig.sentSince(start)).noneMatch(frame -> frame.is(LinkFrame.Sync.class));
  }

  @Test
  void aReadOfCorporateActionsAsksEveryLedgerUpToTheDepository() {
    rig.run(2_000);
    assertThat(Rig.valueOf(rig.<Boolean>await(reader.replica()::awaitNotices))).isTrue();

    rig.drop = frame -> frame.is(LinkFrame.Sync.class) && frame.to().ledger().equals(Rig.CSD);
    assertThat(rig.<Boolean>await(reader.replica()::awaitNotices))
        .isEqualTo(Rig.failed(Failure.NOT_FRESH));
  }

  @ParameterizedTest
  @CsvSource({"true, 600000", "true, -600000", "false, 600000", "false, -600000"})
  void aFreshReadLearnsAnIdleLedgersTimeDespiteOneWrongClock(boolean atLeader, long errorMillis) {
    Machine wrong = atLeader ? rig.leader(Rig.BUYER) : reader;
    wrong.driftTo(errorMillis);
    rig.run(5_000);

    long learned = Rig.valueOf(rig.<Long>read(wrong, _ -> wrong.replica().agreedMillis()));
    assertThat(learned).isBetween(rig.wallMillis() - 50, rig.wallMillis());
  }

  @Test
  void aReadReflectsWhatTheOtherPartyWasTold() {
    holdBack(Message.Settled.class, Rig.BUYER);
    Orders.trade(rig, "trade");
    Orders.awaitStatus(rig, Rig.SELLER, "trade", Status.SETTLED);

    assertThat(rig.read(reader, ReadTest::trade)).isEqualTo(Rig.failed(Failure.NOT_FRESH));
    assertThat(Rig.valueOf(reader.replica().readAsItStands(ReadTest::trade)))
        .isEqualTo(Status.LOCKED);
    rig.drop = _ -> false;
    assertThat(Rig.valueOf(rig.read(reader, ReadTest::trade))).isEqualTo(Status.SETTLED);
  }

  @Test
  void aSecuritiesReadAsksThroughTheDepositoryToTheCashRoot() {
    holdBack(Message.Decided.class, Rig.CSD);
    Orders.trade(rig, "trade");
    rig.run(200);

    Answer<Status> answer =
        rig.await(
            done -> reader.replica().readFresh(Set.of(Tree.SECURITIES), ReadTest::trade, done));
    assertThat(answer).isEqualTo(Rig.failed(Failure.NOT_FRESH));
    assertThat(rig.sent)
        .anyMatch(f -> f.is(LinkFrame.Sync.class) && f.to().ledger().equals(Rig.RESERVE));
  }

  @Test
  void readsShareASyncButNeverOneAlreadySent() {
    Predicate<Rig.Sent> claims = holdBack(Message.Claim.class, Rig.RESERVE);
    Orders.trade(rig, "trade");
    rig.run(200);
    rig.drop = claims.or(frame -> frame.is(LinkFrame.Synced.class));
    List<String> answered = new ArrayList<>();
    for (String name : List.of("first", "second", "late")) {
      rig.run(name.equals("late") ? 20 : 0);
      reader.replica().readFresh(Set.of(Tree.CASH), _ -> name, _ -> answered.add(name));
    }
    rig.run(20);
    List<Rig.Sent> replies = rig.sent.stream().filter(f -> f.is(LinkFrame.Synced.class)).toList();
    assertThat(replies).hasSize(2);

    replies.getFirst().deliver();
    rig.run(20);
    assertThat(answered).containsExactly("first", "second");
    rig.drop = claims;
    rig.runUntil(() -> answered.contains("late"));
  }

  @Test
  void aReadOutlastsFailoversHereAndAbove() {
    holdBack(Message.Claim.class, Rig.RESERVE);
    Orders.trade(rig, "trade");
    rig.run(200);
    rig.leader(Rig.RESERVE).cutPower();
    rig.leader(Rig.BUYER).cutPower();

    assertThat(Rig.valueOf(rig.read(reader, ReadTest::trade))).isEqualTo(Status.LOCKED);
  }

  private Predicate<Rig.Sent> holdBack(Class<? extends Message> type, LedgerName to) {
    rig.drop =
        frame ->
            frame.to().ledger().equals(to)
                && frame.content() instanceof LinkFrame.Messages batch
                && batch.messages().stream().anyMatch(type::isInstance);
    return rig.drop;
  }

  private static Status trade(LedgerReader ledger) {
    return Orders.status(ledger, "trade");
  }
}
