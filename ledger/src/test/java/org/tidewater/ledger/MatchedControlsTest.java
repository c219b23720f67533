package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.SettlementDate;

class MatchedControlsTest extends NamedDesks {
  @AfterEach
  void everythingEnds() {
    assertNothingIsLeft();
  }

  @Test
  void anUnmatchedOneIsCancelledAtOnceThoughItsCounterpartyIsDown() {
    Handle sale = sale().send();
    Handle purchase = new Draft("alpha", Side.RECEIVE, "beta").send();
    talk();
    net.hold(hop -> hop.to().equals("beta"));
    sale.cancel();
    purchase.cancel();

    assertAll(Status.CANCELLED, sale, purchase);
    net.release();
    talk();
    assertThat(allegements("beta")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMatchedOneIsCancelledOnlyByBoth(boolean sellerFirst) {
    Handle first = (sellerFirst ? sale() : purchase()).send();
    Handle second = (sellerFirst ? purchase() : sale()).held().send();
    talk();
    first.cancel();
    talk();
    assertThat(first.status()).isEqualTo(Status.PENDING);
    assertThat(first.now().cancelRequested()).isTrue();
    assertThat(second.now().match().counterpartyCancels()).isTrue();

    second.cancel();
    talk();

    assertAll(Status.CANCELLED, first, second);
  }

  @Test
  void aLoneCancelStopsNoMatchedTrade() {
    Handle sale = sale().send();
    Handle purchase = purchase().held().send();
    talk();
    sale.cancel();
    talk();
    hold(purchase, false);
    talk();

    assertAll(Status.SETTLED, sale, purchase);
  }

  @Test
  void aPurchaseWhoseTicketIsWithdrawnAsItTakesItTakesTheNext() {
    Handle withdrawn = sale().send();
    Handle next = sale().send();
    talk();
    Handle purchase = purchase().send();
    withdrawn.cancel();
    assertThat(isMatched(purchase)).isFalse();
    talk();

    assertAll(Status.CANCELLED, withdrawn);
    assertAll(Status.SETTLED, next, purchase);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPurchaseThatIsCancelledAsItTakesATicketLeavesTheSaleUnmatched(boolean sellerCancels) {
    Handle sale = sale().send();
    talk();
    Handle purchase = purchase().send();
    purchase.cancel();
    if (sellerCancels) {
      sale.cancel();
    }
    talk();

    assertAll(Status.CANCELLED, purchase);
    assertThat(isMatched(sale)).isFalse();
    assertThat(allegements("beta")).hasSize(sellerCancels ? 0 : 1);
  }

  @Test
  void aPurchaseIsAmendedAndCancelledAloneWhileItsSellerIsSilent() {
    Handle sale = sale().send();
    talk();
    net.hold(hop -> hop.to().equals("alpha"));
    Handle purchase = purchase().with(draft -> draft.until = net.in(20_000)).send();
    talk();

    assertThat(purchase().shares(9).amend(purchase, 1)).isInstanceOf(Result.Accepted.class);
    purchase.cancel();
    assertAll(Status.CANCELLED, purchase);

    net.afterEach = _ -> assertThat(isMatched(sale)).isFalse();
    net.release();
    net.pass(25_000);
    net.afterEach = _ -> {};
    Handle next = purchase().send();
    talk();
    assertAll(Status.SETTLED, sale, next);
  }

  @Test
  void aPurchaseThatExpiredWhileItsSellerWasSilentDoesNotEndTheSale() {
    Handle sale = sale().send();
    talk();
    net.hold(hop -> hop.to().equals("alpha"));
    Handle expired = purchase().with(draft -> draft.until = net.in(12_000)).send();
    net.pass(12_000);
    net.release();

    Handle next = purchase().send();
    net.pass(10_000);

    assertAll(Status.EXPIRED, expired);
    assertAll(Status.SETTLED, sale, next);
  }

  @Test
  void aSaleWhoseBuyerMayBeMatchedAlreadyWaitsForThatBuyersAnswer() {
    Handle sale = sale().send();
    talk();
    Handle purchase = purchase().held().send();
    net.hold(hop -> hop.from().equals("beta") && isMatched(purchase));
    talk();

    assertThat(sale().shares(9).amend(sale, 1))
        .isEqualTo(new Result.Refused(Refusal.ATTEMPT_UNDER_WAY, Field.AMENDMENT));
    sale.cancel();
    net.release();
    talk();

    assertAll(Status.HELD, sale);
    assertThat(isMatched(sale)).isTrue();
    assertThat(purchase.now().match().counterpartyCancels()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true,0", "false,500", "true,7000", "false,7000"})
  void anAmendmentReplacesAnUnmatchedOneAndNoLateCopyUndoesIt(boolean bySeller, long afterMillis) {
    Supplier<Draft> own = () -> (bySeller ? sale() : purchase()).id("X");
    Handle amended = own.get().shares(11).send();
    Handle other = (bySeller ? purchase() : sale()).id("X").send();
    net.pass(afterMillis);

    assertThat(own.get().amend(amended, 2))
        .isEqualTo(new Result.Accepted(amended.now().withNearest(null), true));
    assertThat(own.get().shares(12).amend(amended, 1))
        .isEqualTo(new Result.Refused(Refusal.REVISION_CONFLICT, Field.AMENDMENT));
    Result repeat = new Result.Accepted(amended.now().withNearest(null), false);
    assertThat(List.of(own.get().amend(amended, 2), own.get().shares(11).amend(amended, 0)))
        .containsOnly(repeat);
    assertThat(
            List.of(own.get().shares(12).amend(amended, 2), own.get().shares(12).amend(amended, 0)))
        .containsOnly(new Result.Refused(Refusal.REFERENCE_CONFLICT, Field.REFERENCE));
    talk();

    assertAll(Status.SETTLED, amended, other);
    assertThat(net.balance("beta", SHARE)).isEqualTo(10);
    assertThat(allegements(other.ledger)).isEmpty();
    assertThat(own.get().shares(11).amend(amended, 0))
        .isEqualTo(new Result.Accepted(amended.now(), false));
  }

  @Test
  void anAmendmentReleasesNoHoldAndIsRefusedOnceItIsTooLate() {
    Handle sale = sale().shares(11).held().send();
    sale().amend(sale, 1);
    talk();
    Handle purchase = purchase().send();
    Result tooLate = new Result.Refused(Refusal.ALREADY_MATCHED, Field.AMENDMENT);
    talk();
    assertThat(purchase().shares(9).amend(purchase, 1)).isEqualTo(tooLate);

    assertAll(Status.HELD, sale);
    assertThat(sale().shares(9).amend(sale, 2)).isEqualTo(tooLate);
    Handle bidding = purchase().id("X").send();
    assertThat(purchase().amend(bidding, 1))
        .isEqualTo(new Result.Refused(Refusal.ATTEMPT_UNDER_WAY, Field.AMENDMENT));
    bidding.cancel();
    talk();
    assertThat(purchase().amend(bidding, 1))
        .isEqualTo(new Result.Refused(Refusal.NOTHING_TO_AMEND, Field.AMENDMENT));
  }

  @Test
  void revokingACardHoldsItsTradesAndDropsItsAllegements() {
    Handle sale = sale().send();
    Handle purchase = purchase().held().send();
    purchase().shares(3).send();
    Handle payment = sale().cents(0).held().send();
    purchase().cents(0).send();
    talk();
    net.apply("alpha", new Carding.Revoke(new PartyName("beta"), 1));
    assertAll(Status.HELD, sale);
    assertThat(allegements("alpha")).isEmpty();
    assertThat(net.submit("alpha", sale().order()))
        .isEqualTo(new Result.Refused(Refusal.COUNTERPARTY_REVOKED, Field.COUNTERPARTY));

    assertThat(net.apply("alpha", new Control.Hold(CLIENT, payment.first.reference(), false)))
        .isEqualTo(new Result.Refused(Refusal.COUNTERPARTY_REVOKED, Field.NONE));
    hold(purchase, false);
    talk();
    assertAll(Status.HELD, sale);
    sale.cancel();

    assertAll(Status.CANCELLED, sale);
    assertThat(net.balance("beta", SHARE)).isZero();
  }

  @Test
  void tradesGoOnOnceARevokedCardIsReplaced() {
    Handle sale = sale().held().send();
    Handle purchase = purchase().send();
    Handle unmatched = purchase().shares(3).send();
    talk();
    net.apply("alpha", new Carding.Revoke(new PartyName("beta"), 1));
    Cards.rotate(net, "beta");
    Cards.add(net, "alpha", Cards.newest(net, "beta"));
    hold(sale, false);
    sale().shares(3).send();
    net.pass(20_000);

    assertAll(Status.SETTLED, sale, purchase, unmatched);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSaleThatBothCancelledAcrossANewCardIsNotGivenToTheNextPurchase(boolean buysAgainFirst) {
    // A wide note would bring the offer and its confirmation together.
    net.upgrade(OldNotesTest.SECOND_LEVEL, "cust2");
    Handle sale = sale().send();
    Handle purchase = purchase().held().send();
    talk();
    sale.cancel();
    talk();
    net.apply("alpha", new Carding.Revoke(new PartyName("beta"), 1));
    purchase.cancel();
    List<Handle> next = new ArrayList<>(buysAgainFirst ? List.of(purchase().send()) : List.of());
    Cards.rotate(net, "beta");
    Cards.add(net, "alpha", Cards.newest(net, "beta"));
    // Otherwise it comes between the repeated offer and its confirmation.
    net.hold(hop -> next.isEmpty() && hop.to().equals("beta") && !allegements("beta").isEmpty());
    net.pass(10_000);
    if (!buysAgainFirst) {
      assertThat(allegements("beta")).hasSize(1);
      next.add(purchase().send());
    }
    hold(sale, false);
    net.pass(10_000);

    assertAll(Status.CANCELLED, sale, purchase);
    Handle corrected = sale().send();
    talk();
    assertAll(Status.SETTLED, corrected, next.getFirst());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBuyersNearerDeadlineEndsASaleOnlyIfThatBuyerAgrees(boolean agrees) {
    Handle sale = sale().send();
    talk();
    net.hold(hop -> hop.to().equals("beta"));
    Handle purchase = purchase().with(draft -> draft.until = net.in(15_000)).send();
    talk();
    net.hold(hop -> hop.from().equals("beta"));
    if (!agrees) {
      purchase().amend(purchase, 1);
    }
    net.pass(15_000);
    talk();
    assertAll(Status.PENDING, sale);

    net.release();
    net.pass(15_000);

    assertAll(agrees ? Status.EXPIRED : Status.SETTLED, sale, purchase);
    assertThat(List.of(sale, purchase)).allMatch(NamedDesks::isMatched);
  }

  @Test
  void aSaleKeepsNothingOfADatedBuyerThatCancelled() {
    Deadline far = net.in(9 * 86_400_000L);
    Handle sale = sale().with(draft -> draft.until = far).send();
    talk();
    int day = (int) (net.nowMillis / 86_400_000 + 5);
    Order.Settle purchase = purchase().with(draft -> draft.until = far).order();
    net.instruct("beta", purchase.deferred(SettlementDate.ofDay(day), false)).cancel();
    talk();
    hold(sale, false);

    assertAll(Status.PENDING, sale);
    sale.cancel();
  }

  /** Only the ledger is read, and its twin must answer alike. */
  @Test
  void aReadOfAllegementsChangesNoLaterAnswer() {
    sale().send();
    purchase().shares(500).cents(900_000).send();
    talk();
    assertThat(allegements("alpha")).hasSize(1);
    net.hold(hop -> hop.from().equals("bank1") && hop.to().equals("alpha"));
    purchase().cents(10_500).amend(purchase().send(), 1);
    net.pass(NOTES_MILLIS);

    Draft accepting = sale().cents(10_500);
    accepting.allegement = allegements("alpha").getLast().id();
    assertThat(net.submit("alpha", accepting.order()))
        .isEqualTo(new Result.Refused(Refusal.ALLEGEMENT_DISPUTED, Field.ALLEGEMENT));
  }

  @Test
  void anApprovalDoesNotLiftTheHoldOfACancelThatWaitsForTheLastAnswer() {
    Grant checker =
        new Grant(
            new CredentialName("checker"),
            new ClientId("checker"),
            Rights.OPERATOR,
            Subtree.WHOLE,
            "1".repeat(64));
    net.apply("alpha", new Access.Issue(checker));
    var ceiling = new ApprovalRule.Ceiling(TestNetwork.EURO, new Amount(1));
    net.apply(
        "alpha",
        new Approving.SetRule(
            new ApprovalRule(true, true, true, List.of(ceiling)), Revision.FIRST));
    Handle sale = sale().send();
    talk();
    Handle purchase = purchase().send();
    net.hold(hop -> hop.from().equals("beta") && isMatched(purchase));
    talk();
    sale.cancel();
    String id =
        net.ledgers.get("alpha").proposals().waiting("", net.nowMillis).toList().getFirst().id();
    assertThat(net.apply("alpha", new Access.Signed(checker, new Approving.Decide(id, true))))
        .isEqualTo(Result.DONE);
    net.release();
    talkLater();
    assertAll(Status.HELD, sale);
  }

  @Test
  void aSaleWhoseLastAnswerComesJustAfterItsExpiryEndsAsMatchedToo() {
    assertThat(saleWhoseLastAnswerIsLateBy(1_000).isMatched()).isTrue();
  }

  @Test
  void oneWhoseLastAnswerComesAfterItsDeadlineEndsAsUnconfirmed() {
    assertThat(saleWhoseLastAnswerIsLateBy(10_000).isUnconfirmed()).isTrue();
  }

  /** A buyer that has ended answers a repeated confirmation as it would if it had never matched. */
  @ParameterizedTest
  @ValueSource(longs = {0, 20_000})
  void soDoesOneWhoseAnswerWasLostAndIsAskedForTooLate(long longerMillis) {
    Handle sale = sale().held().with(draft -> draft.until = net.in(60_000 + longerMillis)).send();
    talk();
    Handle purchase = purchase().send();
    net.hold(hop -> hop.from().equals("beta") && isMatched(purchase));
    net.pass(purchase.now().timeline().expiryMillis() + 100 - net.nowMillis);
    net.withTwin("alpha").forEach(copy -> copy.counterparties().rebuilt());
    net.release();
    net.pass(500);
    net.restoreTwin("alpha");
    net.pass(30_000);

    assertAll(Status.EXPIRED, sale, purchase);
    assertThat(isMatched(purchase)).isTrue();
    assertThat(sale.now().match().isUnconfirmed()).isTrue();
  }

  @Test
  void oneWhoseBuyerCancelledInGoodTimeEndsAsPlainlyUnmatched() {
    Handle sale = sale().held().send();
    talk();
    net.hold(hop -> hop.from().equals("alpha"));
    Handle purchase = purchase().send();
    talk();
    assertThat(sale.now().match().isUnconfirmed()).isTrue();
    purchase.cancel();
    net.release();
    net.pass(60_000);

    assertAll(Status.EXPIRED, sale);
    assertThat(sale.now().match().isUnconfirmed()).isFalse();
  }

  @Test
  void oneThatNobodyTookEndsAsPlainlyUnmatched() {
    Handle sale = sale().send();
    net.pass(60_000);
    assertAll(Status.EXPIRED, sale);
    assertThat(sale.now().match()).matches(match -> !match.isMatched() && !match.isUnconfirmed());
  }

  private Match saleWhoseLastAnswerIsLateBy(long millis) {
    Handle sale = sale().held().send();
    talk();
    Handle purchase = purchase().send();
    net.hold(hop -> hop.from().equals("beta") && isMatched(purchase));
    net.pass(sale.now().timeline().expiryMillis() + millis - net.nowMillis);
    net.release();
    assertAll(Status.EXPIRED, sale, purchase);
    assertThat(isMatched(purchase)).isTrue();
    net.restoreTwin("alpha");
    return sale.now().match();
  }
}
