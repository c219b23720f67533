package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.CredentialsTest.grant;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.oversight.Proposal;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;

/**
 * What one person cannot do alone, and what the ledger records of each. Ann and Amy share a client.
 */
class FourEyesTest {
  private static final AccountPath OTHER = new AccountPath("fund/other");
  private static final ClientId DESK = new ClientId("desk");
  private static final Reference REFERENCE = new Reference("it");

  private final TestNetwork net = TestNetwork.standard();
  private final Grant ann = issue("ann", "desk", Rights.TRADER, "fund");
  private final Grant amy = issue("amy", "desk", Rights.TRADER, "fund");
  private final Grant bob = issue("bob", "bob", Rights.TRADER, "fund");
  private final Grant eve = issue("eve", "eve", Rights.TRADER, "elsewhere");
  private final Grant olga = issue("olga", "olga", Rights.OPERATOR, null);
  private final Grant otto = issue("otto", "otto", Rights.OPERATOR, null);

  @BeforeEach
  void setRule() {
    net.fund("beta", EURO, 1_000);
    net.apply("beta", new Command.Open(OTHER));
    ApprovalRule rule =
        new ApprovalRule(
            true,
            true,
            true,
            List.of(new ApprovalRule.Ceiling(EURO, new Amount(100))),
            new TreeMap<>(Map.of(SHARE.code(), 2L)));
    assertThat(as(olga, new Approving.SetRule(rule, Revision.FIRST))).isNull();
  }

  @Test
  void aPaymentLeavesOnlyOnceAnotherPersonApprovesIt() {
    Command.Instruct payment = payment(false);
    as(ann, payment);
    as(amy, payment);
    String id = waiting();
    net.restoreTwin("beta");

    assertThat(as(ann, new Control.Hold(DESK, REFERENCE, false)))
        .isEqualTo(Refusal.RELEASE_UNAPPROVED);
    assertThat(as(olga, new Control.Hold(DESK, REFERENCE, false)))
        .isEqualTo(Refusal.RELEASE_UNAPPROVED);
    assertThat(as(ann, new Approving.Decide(id, true))).isEqualTo(Refusal.OWN_PROPOSAL);
    assertThat(as(amy, new Approving.Decide(id, true))).isEqualTo(Refusal.OWN_PROPOSAL);
    assertThat(as(eve, new Approving.Decide(id, true))).isEqualTo(Refusal.UNKNOWN_PROPOSAL);
    assertThat(status()).isEqualTo(Status.HELD);

    assertThat(as(bob, new Approving.Decide(id, true))).isNull();
    assertThat(status()).isEqualTo(Status.SETTLED);
    assertThat(as(bob, new Approving.Decide(id, true))).isNull();
    assertThat(as(ann, new Approving.Decide(id, false))).isEqualTo(Refusal.DECIDED_OTHERWISE);
    assertThat(recorded("it")).containsExactly("ann INSTRUCT", "ann ASK_APPROVAL", "bob APPROVE");
  }

  @Test
  void anApprovalLiftsNoOtherHoldAndALateCopyIsNoAction() {
    as(ann, payment(false));
    Control.Hold hold = new Control.Hold(DESK, REFERENCE, true, new Revision(1));
    as(olga, hold);
    as(olga, hold);
    as(bob, new Approving.Decide(waiting(), true));
    assertThat(status()).isEqualTo(Status.HELD);

    as(otto, new Control.Hold(DESK, REFERENCE, false));
    assertThat(status()).isEqualTo(Status.SETTLED);
    as(ann, new Command.Cancel(DESK, REFERENCE));
    assertThat(recorded("it"))
        .containsExactly(
            "ann INSTRUCT", "ann ASK_APPROVAL", "olga HOLD", "bob APPROVE", "otto RELEASE");
  }

  @Test
  void aRejectionCancels() {
    as(ann, payment(true));
    as(bob, new Approving.Decide(waiting(), false));
    assertThat(status()).isEqualTo(Status.CANCELLED);
  }

  @Test
  void aTradeWaitsAboveItsLimitOrInACurrencyThatHasNone() {
    net.fund("beta", SHARE, 3);
    assertThat(net.sell("beta", 1, 100).status()).isEqualTo(Status.PENDING);
    assertThat(net.sell("beta", 1, 101).status()).isEqualTo(Status.HELD);
    Order inYen =
        new Order.Settle(
            Side.DELIVER,
            split(SHARE, 1),
            split(Asset.of("JPY"), 1),
            net.in(60_000),
            Scope.NETWORK,
            0,
            null);
    assertThat(net.instruct("beta", inYen).status()).isEqualTo(Status.HELD);
    assertThat(net.expect("beta", EURO, 900).status()).isEqualTo(Status.PENDING);
  }

  @Test
  void aMoveInAListIsBookedOnceByItsApproval() {
    sendInOrder(null, List.of(move()));
    assertThat(as(amy, move())).isEqualTo(Refusal.AWAITS_APPROVAL);
    assertThat(net.balance("beta", EURO)).isEqualTo(1_000);

    assertThat(as(bob, new Approving.Decide(waiting(), true))).isNull();
    assertThat(as(ann, move())).isNull();
    assertThat(net.holding("beta", OTHER, EURO).balance().units()).isEqualTo(7);
  }

  @Test
  void aRejectionOutlastsItsDayAndTheRule() {
    Access.Issue puppet = new Access.Issue(grant("puppet", "puppet", Rights.TRADER, null));
    as(ann, move());
    as(bob, new Approving.Decide(waiting(), false));
    as(olga, puppet);
    as(otto, new Approving.Decide(waiting(), false));

    for (Runnable change :
        List.<Runnable>of(() -> {}, () -> net.pass(25 * 3_600_000L), this::endRule)) {
      change.run();
      assertThat(as(ann, move())).isEqualTo(Refusal.NOT_APPROVED);
      assertThat(as(olga, puppet)).isEqualTo(Refusal.NOT_APPROVED);
    }
  }

  @Test
  void aDryRunFindsAnApprovedMoveBookedAfterItsDay() {
    as(ann, move());
    as(bob, new Approving.Decide(waiting(), true));

    assertThat(books().rehearse(List.of(move()), net.nowMillis + 25 * 3_600_000L))
        .singleElement()
        .isInstanceOf(Result.Accepted.class);
  }

  @Test
  void aMoveThatLapsedIsNeverBooked() {
    as(ann, move());
    String id = waiting();
    endRule();
    net.pass(25 * 3_600_000L);

    assertThat(as(bob, new Approving.Decide(id, true))).isEqualTo(Refusal.UNKNOWN_PROPOSAL);
    assertThat(as(ann, move())).isEqualTo(Refusal.APPROVAL_LAPSED);
  }

  @Test
  void aWaitingMoveOwnsItsReferenceUnderAnyRule() {
    as(ann, move());
    String id = waiting();
    endRule();

    assertThat(as(ann, move())).isEqualTo(Refusal.AWAITS_APPROVAL);
    assertThat(books().rehearse(List.of(payment(false)), books().nowMillis()))
        .containsExactly(new Result.Refused(Refusal.REFERENCE_CONFLICT, Field.REFERENCE));
    assertThat(as(ann, payment(false))).isEqualTo(Refusal.REFERENCE_CONFLICT);
    assertThat(as(bob, new Approving.Decide(id, true))).isNull();
    assertThat(net.holding("beta", OTHER, EURO).balance().units()).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatARevokedMakerAskedForIsApprovedOnlyOnceItIsSentAgain(boolean isMove) {
    Command.Instruct request = isMove ? move() : payment(false);
    as(ann, request);
    as(olga, new Access.Revoke(ann.name()));

    assertThat(as(bob, new Approving.Decide(waiting(), true))).isEqualTo(Refusal.MAKER_REVOKED);
    net.run();
    assertThat(net.balance("beta", EURO)).isEqualTo(1_000);

    as(amy, request);
    assertThat(as(bob, new Approving.Decide(waiting(), true))).isNull();
    assertThat(status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void theMovesOfAListWaitInItsOrderAndMayFundEachOther() {
    List<Command.Instruct> moves =
        IntStream.range(0, 9)
            .mapToObj(n ->
                new Command.Instruct(
                    DESK,
                    new Reference("m" + n),
                    new Order.Move(
                        n % 2 == 0 ? MAIN : OTHER,
                        n % 2 == 0 ? OTHER : MAIN,
                        new Leg(EURO, new Amount(1_000 - n))),
                    null))
            .toList();
    sendInOrder(null, moves.subList(0, 5));
    sendInOrder(moves.get(4).reference(), moves.subList(5, 9));
    net.restoreTwin("beta");

    List<Proposal> listed = books().proposals().waiting("", books().nowMillis()).toList();
    assertThat(listed).map(Proposal::request).isEqualTo(moves);
    assertThat(as(bob, new Approving.Decide(listed.get(7).id(), false))).isNull();
    for (int early : new int[] {1, 5, 8}) {
      assertThat(as(bob, new Approving.Decide(listed.get(early).id(), true)))
          .isEqualTo(Refusal.APPROVED_OUT_OF_TURN);
    }
    listed = books().proposals().waiting("", books().nowMillis()).limit(7).toList();
    assertThat(listed).map(Proposal::request).isEqualTo(moves.subList(0, 7));
    for (Proposal next : listed) {
      assertThat(as(bob, new Approving.Decide(next.id(), true))).isNull();
    }
    assertThat(as(bob, new Approving.Decide(waiting(), true)))
        .isEqualTo(Refusal.INSUFFICIENT_BALANCE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aListKeepsItsOrderPastAnItemThatDidNotWait(boolean isBooked) {
    Leg one = new Leg(EURO, new Amount(1));
    Command.Instruct old =
        new Command.Instruct(
            DESK,
            new Reference("old"),
            new Order.Move(MAIN, isBooked ? OTHER : new AccountPath("elsewhere"), one),
            null);
    if (isBooked) {
      as(ann, old);
      as(bob, new Approving.Decide(waiting(), true));
    }
    Command.Instruct back =
        new Command.Instruct(
            DESK,
            new Reference("back"),
            new Order.Move(OTHER, MAIN, new Leg(EURO, new Amount(7))),
            null);

    sendInOrder(null, List.of(move(), old));
    net.restoreTwin("beta");
    sendInOrder(old.reference(), List.of(back));
    net.restoreTwin("beta");

    assertThat(books().proposals().waiting("", books().nowMillis()))
        .map(Proposal::request)
        .containsExactly(move(), back);
  }

  @Test
  void aDeskReleasesTheHoldThatItPlacedWhileAWiderMakerAwaitedApproval() {
    net.apply(
        "beta", new Command.Instruct(TestNetwork.CLIENT, REFERENCE, payment(false).order(), null));
    as(ann, new Control.Hold(TestNetwork.CLIENT, REFERENCE, true));
    as(olga, new Approving.Decide(waiting(), true));

    assertThat(as(ann, new Control.Hold(TestNetwork.CLIENT, REFERENCE, false))).isNull();
  }

  @Test
  void aMoveThatIsPutOffDoesNotWaitForApproval() {
    sendInOrder(new Reference("yet to come"), List.of(move()));

    assertThat(books().proposals().waiting("", books().nowMillis())).isEmpty();
  }

  @Test
  void aHoldingIsNotSoldForACent() {
    net.fund("beta", SHARE, 5);
    assertThat(net.sell("beta", 2, 1).status()).isEqualTo(Status.PENDING);
    Instruction large = net.sell("beta", 3, 1).now();
    assertThat(large.status()).isEqualTo(Status.HELD);

    List<ApprovalRule.Ceiling> cash = books().proposals().rule().tradesAbove();
    assertThat(
            new ApprovalRule(true, false, false, cash).covers(large.order(), Rulebook.UNPUBLISHED))
        .isTrue();
    ApprovalRule wide =
        new ApprovalRule(true, false, false, cash, new TreeMap<>(Map.of(ApprovalRule.OTHER, 3L)));
    assertThat(
            wide.covers(large.order().rescaled(isin -> isin.withDecimals(2)), Rulebook.UNPUBLISHED))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 1000, false", "1000, 98000, false", "1000, 49900, true", "1, 1, true"})
  void aThresholdOfCashAloneHoldsOnlyASaleThatIsAGift(long shares, long cents, boolean waits) {
    ApprovalRule rule =
        new ApprovalRule(
            true, false, false, List.of(new ApprovalRule.Ceiling(EURO, new Amount(1_000_00))));
    Order sale = net.sell("beta", shares, cents).now().order();
    assertThat(rule.covers(sale, Rulebook.UNPUBLISHED)).isEqualTo(waits);
  }

  @Test
  void anInstructionThatExpiresUnapprovedGivesUpItsPlace() {
    TestNetwork.Handle sale = net.sell("beta", 3, 1);
    net.pass(58_000);

    assertThat(sale.status()).isEqualTo(Status.EXPIRED);
    assertThat(books().proposals().heapBytes()).isZero();
  }

  @Test
  void aMatchedTradeThatWasRejectedSaysSoUntilItEnds() {
    Cards.add(net, "alpha", Cards.of("beta", 1));
    Cards.add(net, "beta", Cards.of("alpha", 1));
    as(otto, new Approving.Decide(waiting(), true));
    Order.Settle sale =
        new Order.Settle(
            Side.DELIVER,
            split(SHARE, 1),
            split(EURO, 500),
            net.in(60_000),
            Scope.NETWORK,
            0,
            null);
    net.instruct("alpha", sale.named(new PartyNames(null, new PartyName("beta"), ByName.PLAIN)));
    as(ann, new Command.Instruct(DESK, REFERENCE, purchaseByName(500), net.drawSecret()));
    net.pass(10_000);
    as(bob, new Approving.Decide(waiting(), false));
    as(olga, new Control.Hold(DESK, REFERENCE, true));
    net.restoreTwin("beta");

    assertThat(books().lookUp(DESK, REFERENCE).standing().cause())
        .isEqualTo(Standing.Cause.REJECTED);
    assertThat(as(olga, new Control.Hold(DESK, REFERENCE, false))).isEqualTo(Refusal.NOT_APPROVED);
  }

  @Test
  void aRestoreDropsWhatOperatorsHadAskedFor() {
    Grant desk = grant("desk", "desk", Rights.TRADER, "fund");
    net.apply(
        "beta",
        new Access.FromFile(new ClientId("first"), Rights.OPERATOR, new Access.Issue(desk)));
    Approving.Decide word = new Approving.Decide(waiting(), true);

    net.apply("beta", new Command.Restored());
    books()
        .config()
        .neighbours()
        .forEach(parent -> net.apply("beta", new Command.Compared(parent, 0, 0)));

    assertThat(
            net.apply("beta", new Access.FromFile(new ClientId("second"), Rights.OPERATOR, word)))
        .isEqualTo(new Result.Refused(Refusal.UNKNOWN_PROPOSAL, Field.NONE));
  }

  private void sendInOrder(Reference after, List<Command.Instruct> moves) {
    List<Command> entry = new ArrayList<>(List.of(new Command.InOrder(moves.size(), DESK, after)));
    moves.forEach(move -> entry.add(new Access.Signed(ann, move)));
    net.withTwin("beta").forEach(ledger -> ledger.applyAll(net.in(0).epochMillis(), entry));
  }

  private void endRule() {
    Approving.SetRule off = new Approving.SetRule(ApprovalRule.OFF, books().proposals().revision());
    as(olga, off);
    Proposal asked =
        books()
            .proposals()
            .waiting("", books().nowMillis())
            .filter(one -> one.request().equals(off))
            .findAny()
            .orElseThrow();
    assertThat(as(otto, new Approving.Decide(asked.id(), true))).isNull();
  }

  @Test
  void oneOperatorCanNeitherMakeASecondPersonNorEndTheRule() {
    Grant puppet = grant("puppet", "puppet", Rights.OPERATOR, null);
    for (Command.Request change :
        List.of(
            new Access.Issue(puppet), new Approving.SetRule(ApprovalRule.OFF, new Revision(1)))) {
      assertThat(as(olga, change)).isEqualTo(Refusal.AWAITS_APPROVAL);
      Approving.Decide word = new Approving.Decide(waiting(), true);
      assertThat(as(olga, word)).isEqualTo(Refusal.OWN_PROPOSAL);
      assertThat(as(bob, word)).isEqualTo(Refusal.UNKNOWN_PROPOSAL);
      assertThat(net.apply("beta", new Access.FromFile(DESK, Rights.TRADER, word)))
          .isInstanceOf(Result.Refused.class);
      assertThat(books().proposals().rule().on()).isTrue();
      assertThat(as(otto, word)).isNull();
      assertThat(as(olga, change)).isNull();
    }
    assertThat(books().credentials().isValid(puppet)).isTrue();
    assertThat(books().proposals().rule()).isEqualTo(ApprovalRule.OFF);
    assertThat(recorded("puppet"))
        .containsExactly("olga ASK_APPROVAL", "otto APPROVE", "olga ISSUE_CREDENTIAL");
  }

  @Test
  void neitherAnInternalTradeNorTheToleranceGetsRoundTheRule() {
    net.fund("beta", SHARE, 3);
    assertThat(net.sell("beta", 3, 1, Scope.internal(0)).status()).isEqualTo(Status.HELD);
    ApprovalRule rule =
        new ApprovalRule(
            true, false, false, List.of(new ApprovalRule.Ceiling(EURO, new Amount(1_000_00))));
    assertThat(rule.covers(purchaseByName(998_00), Rulebook.UNPUBLISHED)).isFalse();
    assertThat(rule.covers(purchaseByName(998_01), Rulebook.UNPUBLISHED)).isTrue();
  }

  @Test
  void aCancelLeavesAWaitingMoveAsItIsAndAnApprovalThatFailsIsRecordedSo() {
    as(ann, move());
    assertThat(as(ann, new Command.Cancel(DESK, REFERENCE))).isEqualTo(Refusal.MOVE_IS_WAITING);
    assertThat(as(ann, move())).isEqualTo(Refusal.AWAITS_APPROVAL);
    Order all = new Order.Move(MAIN, OTHER, new Leg(EURO, new Amount(1_000)));
    String id = waiting();
    net.pass(1);
    as(ann, new Command.Instruct(DESK, new Reference("all"), all, null));
    as(
        bob,
        new Approving.Decide(
            books().proposals().waiting("", books().nowMillis()).toList().getLast().id(), true));
    assertThat(as(bob, new Approving.Decide(id, true))).isEqualTo(Refusal.INSUFFICIENT_BALANCE);
    assertThat(recorded("it")).containsExactly("ann ASK_APPROVAL", "bob APPROVE", "bob FAIL");
  }

  @Test
  void aRejectedRuleCanBeAskedForAgainAndTheRuleInForceIsNoChange() {
    as(olga, new Approving.SetRule(books().proposals().rule(), new Revision(1)));
    assertThat(recorded("")).containsExactly("olga SET_APPROVAL_RULE");
    Approving.SetRule off = new Approving.SetRule(ApprovalRule.OFF, new Revision(2));
    as(olga, off);
    as(otto, new Approving.Decide(waiting(), false));
    assertThat(as(olga, off)).isEqualTo(Refusal.AWAITS_APPROVAL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noCopyOfACardThatEndedUnaddedWaitsAgain(boolean isApproved) {
    LongFunction<Carding> add =
        after ->
            Cards.adding(net, "beta", Cards.of("gamma", 1, "ALPHGB2L"), 1)
                .as(new Carding.Try(olga.client(), after));
    as(olga, Cards.adding(net, "beta", Cards.of("alpha", 1, "ALPHGB2L"), 1));
    as(otto, new Approving.Decide(waiting(), true));
    as(olga, add.apply(0));
    net.restoreTwin("beta");
    assertThat(as(otto, new Approving.Decide(waiting(), isApproved)))
        .isEqualTo(isApproved ? Refusal.CARD_CONFLICT : null);
    as(olga, new Carding.Revoke(new PartyName("alpha"), 1));

    assertThat(as(olga, add.apply(0))).isEqualTo(Refusal.CARD_WAS_REFUSED);
    long heard = books().lastRefusal(olga.client());
    assertThat(as(olga, add.apply(heard))).isEqualTo(Refusal.AWAITS_APPROVAL);
    as(olga, add.apply(0));
    assertThat(as(otto, new Approving.Decide(waiting(), true))).isNull();
    assertThat(books().directory().entries()).hasSize(2);
  }

  @Test
  void aLateCopyOfAnApprovalDoesNotApproveACardThatIsAskedForAgain() {
    Function<String, Carding.Add> add =
        bic ->
            new Carding.Add(
                Cards.owned(net, Cards.of("alpha", 1, bic)),
                List.of(new PairKey(1, new Secret(1, 0, 0, 0), new Secret(2, 0, 0, 0))),
                net.drawSecret());
    List<Approving.Decide> approvals = new ArrayList<>();
    for (String bic : List.of("ALPHGB2L", "ALPHDEFF")) {
      as(olga, add.apply(bic));
      approvals.add(new Approving.Decide(waiting(), true));
      assertThat(as(otto, approvals.getLast())).isNull();
    }
    as(olga, add.apply("ALPHGB2L"));
    String id = waiting();
    net.restoreTwin("beta");
    as(otto, approvals.getFirst());
    assertThat(as(olga, add.apply("ALPHGB2L"))).isEqualTo(Refusal.AWAITS_APPROVAL);
    assertThat(waiting()).isEqualTo(id);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHoldDoesNotHideTheWaitForApproval(boolean startsHeld) {
    as(ann, payment(startsHeld));
    as(ann, new Control.Hold(DESK, REFERENCE, true));
    net.restoreTwin("beta");
    assertThat(books().lookUp(DESK, REFERENCE).standing().cause())
        .isEqualTo(Standing.Cause.APPROVAL_AND_HOLD);

    as(bob, new Approving.Decide(waiting(), true));
    assertThat(status()).isEqualTo(Status.HELD);
    assertThat(books().lookUp(DESK, REFERENCE).standing().cause()).isEqualTo(Standing.Cause.HOLD);
  }

  @Test
  void noCopyOfARefusedReleaseActsAfterTheApproval() {
    as(ann, payment(true));
    Control.Hold release = new Control.Hold(DESK, REFERENCE, false, holdRevision());
    assertThat(as(ann, release)).isEqualTo(Refusal.RELEASE_UNAPPROVED);
    assertThat(as(bob, new Approving.Decide(waiting(), true))).isNull();

    assertThat(as(ann, release)).isEqualTo(Refusal.REVISION_CONFLICT);
    assertThat(status()).isEqualTo(Status.HELD);
    assertThat(as(ann, new Control.Hold(DESK, REFERENCE, false, holdRevision()))).isNull();
    assertThat(status()).isEqualTo(Status.SETTLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noCopyOfARefusedApprovalActsOnceTheRequestHasANewMaker(boolean isMove) {
    Command.Instruct request = isMove ? move() : payment(false);
    as(ann, request);
    as(olga, new Access.Revoke(ann.name()));
    Approving.Decide approval = new Approving.Decide(waiting(), true);
    assertThat(as(bob, approval)).isEqualTo(Refusal.MAKER_REVOKED);
    net.restoreTwin("beta");
    as(amy, request);

    assertThat(as(bob, approval)).isEqualTo(Refusal.APPROVAL_WAS_REFUSED);
    assertThat(as(bob, new Approving.Decide(waiting(), true))).isNull();
    assertThat(status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void noCopyOfAnApprovalThatCameOutOfTurnActsInItsTurn() {
    Command.Instruct first =
        new Command.Instruct(DESK, new Reference("first"), move().order(), null);
    sendInOrder(null, List.of(first, move()));
    List<Proposal> listed = books().proposals().waiting("", books().nowMillis()).toList();
    Approving.Decide early = new Approving.Decide(listed.getLast().id(), true);
    assertThat(as(bob, early)).isEqualTo(Refusal.APPROVED_OUT_OF_TURN);
    net.restoreTwin("beta");
    assertThat(as(bob, new Approving.Decide(listed.getFirst().id(), false))).isNull();

    assertThat(as(bob, early)).isEqualTo(Refusal.APPROVAL_WAS_REFUSED);
    assertThat(as(ann, move())).isEqualTo(Refusal.AWAITS_APPROVAL);
    assertThat(as(bob, new Approving.Decide(early.id(), false))).isNull();
    assertThat(as(ann, move())).isEqualTo(Refusal.NOT_APPROVED);
  }

  private Revision holdRevision() {
    return books().lookUp(DESK, REFERENCE).standing().holdRevision();
  }

  private Order purchaseByName(long cents) {
    return new Order.Settle(
            Side.RECEIVE,
            split(SHARE, 1),
            split(EURO, cents),
            net.in(60_000),
            Scope.NETWORK,
            0,
            null)
        .named(new PartyNames(null, new PartyName("alpha"), ByName.PLAIN));
  }

  private Command.Instruct payment(boolean held) {
    Order.Settle order = Orders.payment(split(EURO, 900), net.expect("alpha", EURO, 900), 0);
    return new Command.Instruct(DESK, REFERENCE, order.deferred(0, held), null);
  }

  private static Command.Instruct move() {
    return new Command.Instruct(
        DESK, REFERENCE, new Order.Move(MAIN, OTHER, new Leg(EURO, new Amount(7))), null);
  }

  private Status status() {
    net.run();
    return books().lookUp(DESK, REFERENCE).status();
  }

  private String waiting() {
    List<Proposal> all = books().proposals().waiting("", books().nowMillis()).toList();
    assertThat(all).hasSize(1);
    return all.getFirst().id();
  }

  private List<String> recorded(String subject) {
    return books()
        .postings()
        .actions(0, Long.MAX_VALUE)
        .map(JournalLine.Acted::action)
        .filter(action -> action.subject().equals(subject))
        .map(action -> action.actor().name() + " " + action.verb())
        .toList();
  }

  private LedgerReader books() {
    return net.ledgers.get("beta");
  }

  /** Why it was refused, or null. */
  private Refusal as(Grant signer, Command.Request request) {
    return net.apply("beta", new Access.Signed(signer, request)) instanceof Result.Refused refused
        ? refused.reason()
        : null;
  }

  private Grant issue(String name, String client, Rights rights, String account) {
    Grant grant = grant(name, client, rights, account);
    net.apply("beta", new Access.Issue(grant));
    return grant;
  }
}
