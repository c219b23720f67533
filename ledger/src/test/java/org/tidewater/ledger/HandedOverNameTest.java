package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;

import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;

/** Beta revokes alpha with payments open, and gives the name "alpha" to gamma. */
class HandedOverNameTest extends NamedDesks {
  private static final PartyName ALPHA = new PartyName("alpha");
  private static final String BIC = "ALPHGB2L";

  HandedOverNameTest() {
    Cards.add(net, "gamma", Cards.newest(net, "beta"));
  }

  private Draft payment() {
    return new Draft("beta", Side.DELIVER, "alpha").with(draft -> draft.shares = null);
  }

  private Draft receiptAt(String ledger) {
    return new Draft(ledger, Side.RECEIVE, "beta").with(draft -> draft.shares = null);
  }

  private void revoke() {
    assertThat(net.apply("beta", new Carding.Revoke(ALPHA, 1))).isEqualTo(Result.DONE);
  }

  private void handOver() {
    revoke();
    Card card = new Card(ALPHA, List.of(), 1, Cards.of("gamma", 1).key());
    assertThat(Cards.add(net, "beta", card)).isEqualTo(Result.DONE);
    talk();
  }

  private Result release(Handle instruction) {
    return net.apply("beta", new Control.Hold(CLIENT, instruction.first.reference(), false));
  }

  private static Result revoked(Field field) {
    return new Result.Refused(Refusal.COUNTERPARTY_REVOKED, field);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alpha", "ALPHGB2L"})
  void anUnmatchedPaymentIsNeitherShownNorPaidToTheNewcomer(String name) {
    Handle payment = payment().with(draft -> draft.counterparty = name).send();
    talk();
    handOver();
    talkLater();
    assertThat(allegements("gamma")).isEmpty();

    Handle receipt = receiptAt("gamma").send();
    assertThat(release(payment)).isEqualTo(revoked(Field.NONE));
    talkLater();

    assertAll(Status.HELD, payment);
    assertThat(isMatched(receipt)).isFalse();
    payment.cancel();
    assertAll(Status.CANCELLED, payment);
    assertNothingIsLeft();
  }

  @Test
  void norDoesAnAmendmentTakeItThere() {
    Handle payment = payment().send();
    handOver();

    assertThat(payment().cents(5).amend(payment, 1)).isEqualTo(revoked(Field.COUNTERPARTY));
  }

  @Test
  void norOneThatGivesAnotherOfItsCounterpartysNames() {
    Handle payment = payment().with(draft -> draft.counterparty = BIC).send();
    handOver();

    assertThat(payment().amend(payment, 1)).isEqualTo(revoked(Field.COUNTERPARTY));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesOneFollowAnAliasThatHasMovedToAnotherCard(boolean afterARevocation) {
    Handle payment = payment().with(draft -> draft.counterparty = BIC).send();
    if (afterARevocation) {
      revoke();
    }
    Cards.rotate(net, "alpha");
    assertThat(Cards.add(net, "beta", Cards.of("alpha", 2))).isEqualTo(Result.DONE);
    assertThat(Cards.add(net, "beta", Cards.of("gamma", 1, BIC))).isEqualTo(Result.DONE);

    assertThat(payment().with(draft -> draft.counterparty = BIC).cents(5).amend(payment, 1))
        .isEqualTo(new Result.Refused(Refusal.NAME_PASSED_ON, Field.COUNTERPARTY));
    talkLater();
    assertThat(allegements("gamma")).isEmpty();
    assertThat(payment().cents(5).amend(payment, 2)).isInstanceOf(Result.Accepted.class);
  }

  @Test
  void aMatchedPaymentLocksNothingMoreAndIsCancelledAloneAndANewOneReachesTheNewcomer() {
    Handle payment = payment().held().send();
    receiptAt("alpha").send();
    talk();
    assertThat(isMatched(payment)).isTrue();
    handOver();
    net.hops.clear();
    Handle receipt = receiptAt("gamma").send();

    assertThat(release(payment)).isEqualTo(revoked(Field.NONE));
    talkLater();
    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Lock);
    payment.cancel();
    assertAll(Status.CANCELLED, payment);

    Handle again = payment().send();
    talk();
    assertAll(Status.SETTLED, again, receipt);
    assertThat(net.balance("alpha", EURO)).isZero();
    assertNothingIsLeft();
  }

  @Test
  void itsDeskIsNotToldToReleaseItUntilItCan() {
    Handle payment = payment().send();
    revoke();
    assertThat(causesOf(payment)).containsOnly(Standing.Cause.NO_CARD);

    Cards.rotate(net, "alpha");
    Cards.add(net, "beta", Cards.newest(net, "alpha"));
    assertThat(causesOf(payment)).containsOnly(Standing.Cause.HOLD);
  }

  /** In a look-up, and in a listing. */
  private List<Standing.Cause> causesOf(Handle only) {
    var stages = EnumSet.allOf(OpenInstructions.Stage.class);
    var query = new OpenInstructions.Query(Subtree.WHOLE, stages, null, null, null, null, null, 9);
    var listed = net.ledgers.get("beta").allOpenInstructions(query, 0).get().rows().getFirst();
    return List.of(only.now().standing().cause(), listed.instruction().standing().cause());
  }

  @Test
  void theFirstOwnerGetsItsTradesBackOnlyWithItsName() {
    Handle payment = payment().held().send();
    Handle receipt = receiptAt("alpha").send();
    talk();
    handOver();
    Cards.rotate(net, "alpha");
    assertThat(Cards.add(net, "beta", Cards.newest(net, "alpha")))
        .isEqualTo(new Result.Refused(Refusal.CARD_OF_ANOTHER, Field.NONE));

    revoke();
    Cards.add(net, "beta", Cards.newest(net, "alpha"));
    hold(payment, false);
    net.pass(20_000);

    assertAll(Status.SETTLED, payment, receipt);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMatchThatWasCancelledAloneEndsAtTheOtherSideOnceTheyTalkAgain(boolean isRenamed) {
    Handle payment = payment().held().send();
    Handle receipt = receiptAt("alpha").send();
    talk();
    if (isRenamed) {
      handOver();
    } else {
      revoke();
    }
    payment.cancel();

    Cards.rotate(net, "alpha");
    PartyName name = isRenamed ? new PartyName("Alpha Capital") : ALPHA;
    Cards.add(net, "beta", new Card(name, List.of(), 2, Cards.of("alpha", 2).key()));
    net.pass(20_000);

    assertAll(Status.CANCELLED, payment, receipt);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alpha", "ALPHGB2L"})
  void anInstructionByTicketThatNamesARevokedCounterpartyIsRefused(String name) {
    Handle receipt = net.instruct("alpha", Orders.receipt(TestNetwork.split(EURO, 5), deadline));
    PartyNames named = new PartyNames(null, new PartyName(name), null);
    revoke();

    assertThat(
            net.submit("beta", TestNetwork.answer(receipt.ticket(), Scope.NETWORK, 0).named(named)))
        .isEqualTo(revoked(Field.COUNTERPARTY));
    assertThat(
            net.submit("beta", Orders.receipt(TestNetwork.split(EURO, 5), deadline).named(named)))
        .isEqualTo(revoked(Field.COUNTERPARTY));
  }
}
