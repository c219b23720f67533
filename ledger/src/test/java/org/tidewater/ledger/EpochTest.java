package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.ledger.rulebook.Instrument;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Loss;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;

/** No request from before a loss is judged again. */
class EpochTest extends LostSpanFixture {
  private static final Result BOOKS_LOST = refused(Refusal.BOOKS_LOST);
  private static final Asset GILT = Asset.of("GB0002634946");

  @Test
  void aLedgerThatHasLostNothingTakesOnlyRequestsWithNoEpoch() {
    Command.Request request = request("one", move(1));
    assertThat(beta().loss()).isEqualTo(Loss.NONE);
    assertThat(Command.InEpoch.of(0, request)).isSameAs(request);
    assertThat(net.applyAsSent("beta", new Command.InEpoch(7, request))).isEqualTo(BOOKS_LOST);
    assertSettled(net.applyAsSent("beta", request));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noKindOfOldRequestChangesAnything(boolean isRebuilt) {
    Command.Instruct open = instruct("open", held(byName(Side.RECEIVE, MAIN, null)));
    backUp();
    goBack("beta", isRebuilt);
    net.pass(5_000);
    net.apply("beta", new Command.Tick());
    List<byte[]> before = beta().snapshot();

    for (Command.Request old : everyKindOfRequest(open.reference())) {
      assertThat(net.applyAsSent("beta", old)).as("%s", old).isEqualTo(BOOKS_LOST);
      assertThat(net.applyAsSent("beta", new Command.InEpoch(beta().loss().epoch() + 1, old)))
          .isEqualTo(BOOKS_LOST);
    }
    // The header has a digest of all answers.
    assertThat(beta().snapshot().getLast()).isEqualTo(before.getLast());
    assertThat(beta().rehearse(List.of(request("new", move(1))), net.nowMillis))
        .containsExactly(BOOKS_LOST);
  }

  private List<Command.Request> everyKindOfRequest(Reference open) {
    Grant desk =
        new Grant(new CredentialName("desk"), CLIENT, Rights.TRADER, Subtree.WHOLE, "1".repeat(64));
    Command.Instruct move = request("move", move(1));
    return List.of(
        move,
        request("sale", order(Side.DELIVER, MAIN)),
        request("issue", new Order.Issue(MAIN, new Leg(EURO, new Amount(1)))),
        new Command.Claim(move),
        new Access.Signed(desk, move),
        new Access.FromFile(CLIENT, Rights.OPERATOR, new Command.Open(new AccountPath("new"))),
        new Command.Cancel(CLIENT, open),
        new Command.Cancel(CLIENT, new Reference("unknown")),
        new Control.Hold(CLIENT, open, false),
        new Control.Prioritise(CLIENT, open, 9, Revision.ANY),
        new Command.Invalid(CLIENT, new Reference("invalid")),
        new Command.TurnedAway(CLIENT, "file", beta().grounds()),
        new Command.UseUp(CLIENT, "message"),
        new Approving.Decide("0".repeat(32), true),
        new Access.Issue(desk),
        new Access.Revoke(desk.name()),
        new Carding.Rotate(2),
        new Command.Restrict(null, true, Revision.ANY),
        new Command.RequireTotals(true, Revision.ANY),
        new Clearing.Allocate(net.drawSecret().hash(), null, MAIN),
        new Clearing.Decide(net.drawSecret().hash(), false),
        new Command.ClearAlarms(Revision.ANY));
  }

  @Test
  void whatOnlyAServerSendsNeedsNoEpoch() {
    rebuild("beta");
    assertThat(net.applyAsSent("beta", new Command.MemoryShare(1L << 30, 0)))
        .isEqualTo(Result.DONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoLossesOfOneBackupHaveDifferentEpochs(boolean isRebuilt) {
    goBack("beta", isRebuilt);
    long first = beta().loss().epoch();
    Command between = net.inEpochOf("beta", request("move", move(1)));
    net.nowMillis += 1;
    goBack("beta", isRebuilt);

    assertThat(beta().loss().epoch()).isNotIn(0L, first);
    assertThat(net.applyAsSent("beta", between)).isEqualTo(BOOKS_LOST);
  }

  @Test
  void soDoTwoRestoresOfBooksWhoseTimeIsAheadAndStandsStill() {
    List<Long> epochs = new ArrayList<>();
    for (long wallMillis : List.of(1_000L, 2_000L)) {
      net.goBack("beta", backups.get("beta"));
      net.apply("beta", new Command.Restored(List.of(), wallMillis));
      confirm();
      epochs.add(beta().loss().epoch());
    }
    assertThat(epochs).doesNotHaveDuplicates().doesNotContain(0L);
  }

  @Test
  void noRequestGetsInBetweenTheStartOnOldBooksAndTheNewEpoch() {
    Command.Instruct old = request("move", move(1));
    List<Result> answers = new ArrayList<>();
    net.goBack("beta", backups.get("beta"));
    net.afterEach =
        _ -> net.withTwin("beta").forEach(one -> answers.add(one.apply(net.nowMillis, old)));
    net.apply("beta", new Command.Restored());
    confirm();
    net.apply("beta", new Command.Restored());
    net.apply("beta", new Rebuilding.Begin(net.nowMillis, List.of()));
    List.of("cust2", "bank2").forEach(parent -> hear("beta", parent));

    assertThat(beta().recovery().isServing()).isTrue();
    assertThat(answers).containsOnly(refused(Refusal.WITHHELD), BOOKS_LOST);
  }

  @Test
  void aRefusedMoveIsNotBookedInAnyOrder() {
    Command.Instruct winner = instruct("winner", move(600));
    Command.Instruct loser = instruct("loser", move(600));
    lose("beta");

    assertThat(List.of(claim(loser), claim(winner)))
        .containsOnly(refused(Refusal.NOTHING_TO_CLAIM));
    assertThat(net.balance("beta", EURO)).isEqualTo(1_000);
    assertSettled(send(winner));
    assertThat(net.balance("beta", EURO)).isEqualTo(400);
  }

  @Test
  void norOneWhoseAccountIsOpenedAheadOfIt() {
    AccountPath late = new AccountPath("late");
    Command.Instruct early =
        instruct("early", new Order.Move(MAIN, late, new Leg(EURO, new Amount(100))));
    Command.Instruct sale = instruct("sale", order(Side.DELIVER, late));
    send(new Command.Open(late));
    lose("beta");
    net.apply("beta", new Command.Open(late));

    assertThat(sent).allMatch(old -> net.applyAsSent("beta", old).equals(BOOKS_LOST));
    assertThat(List.of(claim(early), claim(sale))).containsOnly(refused(Refusal.NOTHING_TO_CLAIM));
    assertThat(net.balance("beta", EURO)).isEqualTo(1_000);
    assertThat(net.health("beta").openInstructions()).isZero();
  }

  @Test
  void norAnIssueThatOlderRulesHadRefused() {
    publish(new Bulletin.Listed(List.of(new Instrument(SHARE, false)), true));
    backUp();
    Command.Instruct early =
        request("early", new Order.Issue(MAIN, new Leg(GILT, new Amount(500))));
    assertThat(net.apply("M", early)).isInstanceOf(Result.Refused.class);
    publish(new Bulletin.Listed(List.of(new Instrument(GILT, false)), true));
    rebuild("M");
    net.pass(2_000);

    assertThat(net.applyAsSent("M", early)).isEqualTo(BOOKS_LOST);
    assertThat(claim("M", early)).isEqualTo(refused(Refusal.NOTHING_TO_CLAIM));
    assertThat(net.balance("M", GILT)).isZero();
  }

  @Test
  void aMoveThatSurvivedKeepsItsAnswer() {
    Command.Instruct kept = instruct("kept", move(100));
    backUp();
    lose("beta");

    assertThat(claim(kept)).isEqualTo(new Result.Accepted(lookUp(kept), false));
    assertSettled(send(kept));
    assertThat(net.balance("beta", EURO)).isEqualTo(900);
  }

  @Test
  void aNewInstructionSettlesAtOnce() {
    lose("beta");
    net.pass(6_000);
    assertThat(trade("beta", 40, 400).status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void clearingTheAlarmsChangesNothingElse() {
    Command.Instruct purchase =
        instruct("one", held(order(Side.RECEIVE, MAIN).withTicket(alphasTicket())));
    backUp();
    send(new Control.Hold(CLIENT, purchase.reference(), false));
    lose("beta");
    Loss loss = beta().loss();
    Instruction before = lookUp(purchase);

    assertThat(send(new Command.ClearAlarms(beta().alarmRevision()))).isEqualTo(Result.DONE);
    assertThat(net.health("beta").alarms()).containsOnlyKeys(Alarm.SUSPENSE);
    assertThat(beta().loss()).isEqualTo(loss);
    assertThat(lookUp(purchase)).isEqualTo(before);
    assertThat(net.applyAsSent("beta", purchase)).isEqualTo(BOOKS_LOST);
    assertSettled(claim(purchase));
  }

  @Test
  void aRestoreIsNotTakenForTheRebuildBeforeIt() {
    rebuild("beta");
    net.apply("beta", new Command.Restored());
    confirm();

    assertThat(net.health("beta").alarms()).containsOnlyKeys(Alarm.RESTORED);
    assertThat(beta().loss().isRebuilt()).isFalse();
  }

  private void confirm() {
    beta().config().neighbours().forEach(one -> net.apply("beta", new Command.Compared(one, 0, 0)));
  }
}
