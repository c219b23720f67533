package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.MarketClaim;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;

class DividendTest extends ActionFixture {
  @Test
  void everyAccountAndFundGetsItsShareRoundedDownAndTheRestIsKept() {
    fundAgent(1_000);
    trade("beta", 13, 100);
    move("alpha", MAIN, OTHER, SHARE, 11);
    giveFund("alpha", "fund1", 25);
    giveFund("fund1", "sub", 7);
    net.instruct("M", new Order.Issue(OTHER, new Leg(SHARE, new Amount(3))));
    announce();
    payAndWait();

    assertThat(dividends())
        .isEqualTo(
            Map.of(
                "alpha main",
                188L,
                "alpha other",
                40L,
                "beta main",
                48L,
                "fund1 main",
                66L,
                "sub main",
                25L,
                "M other",
                11L));
    // alpha holds 87, which earn 321. Its fund holds 25, which earn 92.
    assertThat(held("alpha", FRACTIONS, EURO)).isEqualTo(321 - 188 - 40 - 92);
    assertThat(held("fund1", FRACTIONS, EURO)).isEqualTo(92 - 66 - 25);
    assertThat(held("M", FRACTIONS, voucher())).isEqualTo(381 - 321 - 48 - 11);
    assertThat(held("payer", AGENT, EURO)).isEqualTo(1_000 - 321 - 48);
    assertThat(held("payer", AGENT, voucher())).isEqualTo(321 + 48);
    assertThat(entitlements("alpha"))
        .containsExactly(
            new ActionView.Entitlement(
                AccountPath.omnibusOf(new LedgerName("fund1")), 25, 92, 5, ActionView.Status.PAID),
            new ActionView.Entitlement(MAIN, 51, 188, 7, ActionView.Status.PAID),
            new ActionView.Entitlement(OTHER, 11, 40, 7, ActionView.Status.PAID));
    assertAllPaid();
    net.assertAtRest();
  }

  @Test
  void tradesAndMovesAfterTheRecordTimeChangeNoEntitlement() {
    fundAgent(1_000);
    announce();
    trade("beta", 10, 100);
    passRecordTime();
    assertThat(trade("gamma", 20, 100).status()).isEqualTo(Status.SETTLED);
    move("alpha", MAIN, OTHER, SHARE, 30);
    giveFund("alpha", "fund2", 40);
    payAndWait();

    assertThat(dividends()).isEqualTo(Map.of("alpha main", 333L, "beta main", 37L));
    assertAllPaid();
  }

  @Test
  void aTradeWithALaterCutOffWaitsForTheRecordAndIsThenListedAsAClaim() {
    fundAgent(1_000);
    announce();
    passUntil(recordMillis - 5_000);
    Handle purchase = trade("beta", 10, 100);
    passUntil(recordMillis - 1);
    assertThat(purchase.status()).isNotEqualTo(Status.SETTLED);
    payAndWait();

    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 370L));
    Reference bought = purchase.first.reference();
    List<MarketClaim.Share> shares = List.of(new MarketClaim.Share(MAIN, 10, 37));
    assertThat(claimsOf("beta", bought))
        .containsExactly(new MarketClaim(ID, CLIENT, bought, false, true, shares));
    assertThat(claims("alpha"))
        .extracting(MarketClaim::owes, MarketClaim::shares)
        .containsExactly(org.assertj.core.api.Assertions.tuple(true, shares));

    trade("beta", 10, 100);
    assertThat(claims("alpha")).hasSize(1);
    assertThat(claims("beta")).hasSize(1);
    assertAllPaid();
  }

  @Test
  void aSettlementThatArrivesAfterTheRecordTimeCountsByItsCutOff() {
    fundAgent(1_000);
    net.fund("beta", SHARE, 5);
    announce();
    net.hold(hop -> hop.to().equals("beta") && hop.message() instanceof Message.Settled);
    trade("beta", 10, 100);
    passRecordTime();
    move("beta", MAIN, OTHER, SHARE, 5);
    net.release();
    payAndWait();

    assertThat(dividends()).isEqualTo(Map.of("alpha main", 333L, "beta main", 55L));
    assertAllPaid();
  }

  @Test
  void anUnfundedPayingLedgerLeavesTheVouchersIntactAndPaysOnceFunded() {
    announce();
    pay();
    net.pass(200_000);
    assertThat(held("alpha", INCOME, voucher())).isEqualTo(370);
    assertThat(view("alpha").waitsFor()).isEqualTo(ActionView.Wait.CASH);
    assertThat(net.health("payer").alarms()).containsKey(Alarm.PAYING_AGENT_SHORT);
    assertThat(dividends()).isEmpty();

    fundAgent(370);
    net.pass(20_000);
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 370L));
    assertAllPaid();
  }

  /** The earlier names a paying ledger that has no cash. */
  private ActionId payTwoActionsThatNameDifferentLedgers() {
    fundAgent(1_000);
    ActionId others = ActionId.of("DIV-0");
    net.apply("M", new CorporateAction.Announce(terms(others), new LedgerName("payer2")));
    net.pass(1_000);
    announce(terms(ID));
    passRecordTime();
    net.apply("M", new CorporateAction.Pay(others, 370));
    net.apply("M", new CorporateAction.Pay(ID, 370));
    net.pass(60_000);
    return others;
  }

  @Test
  void aPayingLedgerPaysOnlyForTheActionsThatNameIt() {
    ActionId others = payTwoActionsThatNameDifferentLedgers();

    assertThat(held("payer", AGENT, EURO)).isEqualTo(1_000 - 370);
    assertThat(view("alpha").status()).isEqualTo(ActionView.Status.PAID);
    assertThat(net.ledgers.get("alpha").corporateActions().find(others).waitsFor())
        .isEqualTo(ActionView.Wait.CASH);
    assertThat(net.health("payer").alarms()).doesNotContainKey(Alarm.PAYING_AGENT_SHORT);
    assertThat(net.health("payer2").alarms()).containsKey(Alarm.PAYING_AGENT_SHORT);

    net.apply("payer2", new Command.Open(AGENT));
    net.fund("payer2", EURO, 370);
    move("payer2", MAIN, AGENT, EURO, 370);
    net.pass(20_000);
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 740L));
    assertThat(held("payer", AGENT, EURO)).isEqualTo(1_000 - 370);
    assertAllPaid();
  }

  @Test
  void cashThatIsPutIntoIncomeByHandPaysAnActionWhosePayingLedgerCannot() {
    ActionId others = payTwoActionsThatNameDifferentLedgers();

    net.fund("alpha", EURO, 370);
    move("alpha", MAIN, INCOME, EURO, 370);
    net.pass(100);

    assertThat(net.ledgers.get("alpha").corporateActions().find(others).status())
        .isEqualTo(ActionView.Status.PAID);
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 740L));
    assertThat(held("payer", AGENT, EURO)).isEqualTo(1_000 - 370);
  }

  /** Its paying ledger has cash only afterwards, while the first ticket is still good. */
  private void payByHandAndThenFundThePayingLedger() {
    announce();
    pay();
    net.pass(5_000);
    net.fund("alpha", EURO, 370);
    move("alpha", MAIN, INCOME, EURO, 370);
    net.pass(100);
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 370L));
    fundAgent(1_000);
  }

  /** It pays alpha 3. */
  private void payASmallAction(String name, String payer) {
    ActionId id = ActionId.of(name);
    long atMillis = net.nowMillis + 20_000;
    var terms = new ActionTerms(id, terms(ID).type(), SHARE, EURO, 3, 100, atMillis, atMillis, 0);
    net.apply("M", new CorporateAction.Announce(terms, new LedgerName(payer)));
    net.pass(30_000);
    assertThat(net.apply("M", new CorporateAction.Pay(id, 3))).isEqualTo(Result.DONE);
    net.pass(120_000);
  }

  @Test
  void vouchersThatWerePaidByHandAreNotSoldForTheSameLedgersNextAction() {
    payByHandAndThenFundThePayingLedger();
    payASmallAction("DIV-2", "payer");

    assertThat(dividends()).isEqualTo(Map.of("alpha main", 373L));
    assertThat(held("payer", AGENT, EURO)).isEqualTo(1_000 - 3);
    assertThat(held("alpha", INCOME, EURO)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 370, 500, 555})
  void norForALargeOne(long cents) {
    payByHandAndThenFundThePayingLedger();
    ActionId id = ActionId.of("DIV-2");
    long atMillis = net.nowMillis + 20_000;
    var terms =
        new ActionTerms(id, terms(ID).type(), SHARE, EURO, cents, 100, atMillis, atMillis, 0);
    net.apply("M", new CorporateAction.Announce(terms, new LedgerName("payer")));
    net.pass(30_000);
    assertThat(net.apply("M", new CorporateAction.Pay(id, cents))).isEqualTo(Result.DONE);
    net.pass(120_000);

    assertThat(dividends()).isEqualTo(Map.of("alpha main", 370 + cents));
    assertThat(held("payer", AGENT, EURO)).isEqualTo(1_000 - cents);
    assertThat(held("alpha", INCOME, EURO)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1_500, 2_500, 3_500, 5_000})
  void norIfTheInstitutionIsRebuiltAmidThatOnesSales(long soldForMillis) {
    payByHandAndThenFundThePayingLedger();
    net.pass(90_000);
    ActionId id = ActionId.of("DIV-2");
    long atMillis = net.nowMillis + 20_000;
    var terms = new ActionTerms(id, terms(ID).type(), SHARE, EURO, 588, 100, atMillis, atMillis, 0);
    net.apply("M", new CorporateAction.Announce(terms, new LedgerName("payer")));
    net.pass(30_000);
    backUp();
    net.apply("M", new CorporateAction.Pay(id, 588));
    net.pass(soldForMillis);
    rebuild("alpha");
    net.apply("alpha", new Command.Restrict(null, false, Revision.ANY, true));
    net.pass(120_000);

    assertThat(held("payer", AGENT, EURO)).isEqualTo(1_000 - 588);
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 370L + 588));
    assertThat(held("alpha", INCOME, EURO)).isZero();
  }

  @Test
  void whatWasRaisedBeforeAnActionIsPaidByHandGoesToTheNext() {
    fundAgent(350);
    announce();
    pay();
    net.pass(15_000);
    long raised = held("alpha", INCOME, EURO);
    assertThat(raised).isPositive();
    net.fund("alpha", EURO, 370);
    move("alpha", MAIN, INCOME, EURO, 370);
    net.pass(100);
    fundAgent(650);

    ActionId id = ActionId.of("DIV-2");
    long atMillis = net.nowMillis + 90_000;
    var terms = new ActionTerms(id, terms(ID).type(), SHARE, EURO, 500, 100, atMillis, atMillis, 0);
    net.apply("M", new CorporateAction.Announce(terms, new LedgerName("payer")));
    net.pass(100_000);
    assertThat(net.apply("M", new CorporateAction.Pay(id, 500))).isEqualTo(Result.DONE);
    net.pass(120_000);

    assertThat(dividends()).isEqualTo(Map.of("alpha main", 870L));
    assertThat(held("payer", AGENT, EURO)).isEqualTo(500);
    assertThat(held("alpha", INCOME, EURO)).isZero();
  }

  @Test
  void vouchersThatWerePaidByHandAreNotSoldForAnotherLedgersAction() {
    payByHandAndThenFundThePayingLedger();
    payASmallAction("DIV-2", "payer2");
    payASmallAction("DIV-3", "payer");

    assertThat(net.ledgers.get("alpha").corporateActions().find(ActionId.of("DIV-2")).waitsFor())
        .isEqualTo(ActionView.Wait.CASH);
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 373L));
    assertThat(held("payer", AGENT, EURO)).isEqualTo(1_000 - 3);
    assertThat(held("alpha", INCOME, EURO)).isZero();
  }

  @Test
  void aParentsWrongCountOfVouchersRaisesAnAlarmThoughItsLinkWasOnceRestarted() {
    fundAgent(1_000);
    announce();
    pay();
    backUp();
    rebuild("alpha");
    net.apply("alpha", new Command.Restrict(null, false, Revision.ANY, true));
    net.tamper =
        hop ->
            hop.to().equals("alpha")
                    && hop.message() instanceof Message.Settled one
                    && one.tree() == Tree.SECURITIES
                ? new Message.Settled(
                    one.tree(),
                    one.attempt(),
                    one.direction(),
                    one.secret(),
                    new Amount(one.balance().units() + 1),
                    one.seal())
                : hop.message();
    net.pass(30_000);

    assertThat(net.health("alpha").alarms()).containsKey(Alarm.OMNIBUS_MISMATCH);
  }

  @Test
  void aPayingLedgerThatHoldsTheSecurityPaysItself() {
    fundAgent(1_000);
    net.fund("payer", SHARE, 10);
    announce();
    payAndWait();
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 370L, "payer main", 37L));
    assertAllPaid();
  }

  @Test
  void whatIsWrongIsRefusedAndChangesNothing() {
    ActionTerms sound = terms(ID);
    ActionTerms unknown =
        new ActionTerms(
            ID,
            sound.type(),
            Asset.of("DE0007164600"),
            EURO,
            1,
            1,
            sound.recordMillis(),
            sound.paymentMillis(),
            0);
    ActionTerms near =
        new ActionTerms(
            ID, sound.type(), SHARE, EURO, 1, 1, net.nowMillis + 14_000, sound.paymentMillis(), 0);
    assertRefused(announce(unknown), Refusal.UNKNOWN_INSTRUMENT);
    assertRefused(announce(near), Refusal.RECORD_TIME_TOO_NEAR);
    assertRefused(
        net.apply("M", new CorporateAction.Announce(sound, new LedgerName("alpha"))),
        Refusal.NOT_A_CHILD);
    assertRefused(
        net.apply("cust1", new CorporateAction.Announce(sound, new LedgerName("alpha"))),
        Refusal.NOT_THE_DEPOSITORY);
    assertRefused(net.apply("M", new CorporateAction.Pay(ID, 370)), Refusal.UNKNOWN_ACTION);
    assertThat(view("M")).isNull();

    assertThat(announce(sound)).isEqualTo(Result.DONE);
    assertRefused(announce(near), Refusal.ACTION_CONFLICT);
    assertThat(announce(sound)).isEqualTo(Result.DONE);
    assertRefused(net.apply("M", new CorporateAction.Pay(ID, 370)), Refusal.NOT_RECORDED);
    passRecordTime();
    assertRefused(net.apply("M", new CorporateAction.Pay(ID, 371)), Refusal.WRONG_TOTAL);
    assertRefused(
        net.apply("alpha", new CorporateAction.Correct(ID, OTHER, new Amount(100), Revision.ANY)),
        Refusal.PAYOUT_NOT_HELD);
    net.pass(20_000);
    assertThat(view("M").waitsFor()).isEqualTo(ActionView.Wait.APPROVAL);
    assertThat(held("M", null, voucher())).isZero();

    payAndWait();
    assertThat(net.apply("M", new CorporateAction.Pay(ID, 370))).isEqualTo(Result.DONE);
    assertRefused(net.apply("M", new CorporateAction.Withdraw(ID)), Refusal.ACTION_PAID);
    assertRefused(move("alpha", INCOME, MAIN, voucher(), 1), Refusal.INCOME_ACCOUNT);
    assertRefused(
        net.submit("M", new Order.Issue(MAIN, new Leg(voucher(), new Amount(1)))), Refusal.VOUCHER);
    Split cash = Split.of(EURO, new Amount(1), INCOME);
    assertRefused(
        net.submit(
            "alpha",
            new Order.Settle(Side.DELIVER, null, cash, net.in(60_000), Scope.NETWORK, 0, null)),
        Refusal.INCOME_ACCOUNT);
    assertThat(held("M", null, voucher())).isEqualTo(370);
  }

  private static void assertRefused(Result result, Refusal reason) {
    assertThat(result).extracting("reason").isEqualTo(reason);
  }

  @Test
  void noCopyOfARefusedPaymentActsButANewTryDoes() {
    announce();
    CorporateAction early = new CorporateAction.Tried(CLIENT, 0, new CorporateAction.Pay(ID, 370));
    assertRefused(net.apply("M", early), Refusal.NOT_RECORDED);
    passRecordTime();
    assertRefused(net.apply("M", early), Refusal.ACTION_WAS_REFUSED);
    assertThat(view("M").waitsFor()).isEqualTo(ActionView.Wait.APPROVAL);

    long refusal = net.ledgers.get("M").lastRefusal(CLIENT);
    assertThat(net.apply("M", new CorporateAction.Tried(CLIENT, refusal, early.word())))
        .isEqualTo(Result.DONE);
    assertThat(net.apply("M", early)).isEqualTo(Result.DONE);
  }

  @Test
  void noCopyOfAPaymentActsThatWasRefusedBeforeItsActionWasKnown() {
    CorporateAction unread =
        new CorporateAction.Tried(CLIENT, 0, new CorporateAction.Unread(ID, Field.ACTION, 0));
    assertRefused(net.apply("M", unread), Refusal.UNKNOWN_ACTION);
    announce();
    assertRefused(net.apply("M", unread), Refusal.GROUNDS_CHANGED);
    passRecordTime();

    CorporateAction pay = new CorporateAction.Pay(ID, 370);
    assertRefused(
        net.apply("M", new CorporateAction.Tried(CLIENT, 0, pay)), Refusal.ACTION_WAS_REFUSED);
    assertThat(view("M").waitsFor()).isEqualTo(ActionView.Wait.APPROVAL);
    long refusal = net.ledgers.get("M").lastRefusal(CLIENT);
    assertThat(net.apply("M", new CorporateAction.Tried(CLIENT, refusal, pay)))
        .isEqualTo(Result.DONE);
  }

  @Test
  void thePassWaitsForRoom() {
    fundAgent(1_000);
    announce();
    pay();
    Command.MemoryShare tight = new Command.MemoryShare(1 << 20, (1 << 20) * 86L / 100);
    for (int repeats = 0; repeats < 10; repeats++) {
      net.apply("alpha", tight);
      net.pass(1_000);
    }
    assertThat(view("alpha").waitsFor()).isEqualTo(ActionView.Wait.MEMORY);
    assertThat(net.health("alpha").alarms()).containsKey(Alarm.PAYOUT_HELD);
    assertThat(dividends()).isEmpty();

    net.pass(5_000);
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 370L));
    assertAllPaid();
  }

  @Test
  void aWithdrawalLiftsTheGate() {
    announce();
    passUntil(recordMillis - 5_000);
    assertThat(net.apply("M", new CorporateAction.Withdraw(ID))).isEqualTo(Result.DONE);
    assertThat(trade("beta", 10, 100).status()).isEqualTo(Status.SETTLED);
    assertThat(view("sub").status()).isEqualTo(ActionView.Status.WITHDRAWN);
    passRecordTime();
    assertRefused(net.apply("M", new CorporateAction.Pay(ID, 370)), Refusal.ACTION_WITHDRAWN);
    net.assertAtRest();
  }

  @Test
  void aLedgerThatHearsTooLateToPlaceItsMovesPaysOnlyOnItsOperatorsWord() {
    fundAgent(1_000);
    net.hold(hop -> hop.to().equals("alpha"));
    announce();
    passRecordTime();
    move("alpha", MAIN, OTHER, SHARE, 10);
    net.release();
    payAndWait();
    assertThat(dividends()).isEmpty();
    assertThat(view("alpha").waitsFor()).isEqualTo(ActionView.Wait.CONFIRMATION);
    assertThat(net.health("alpha").alarms()).containsKey(Alarm.PAYOUT_HELD);

    Revision first = view("alpha").revision();
    net.apply("alpha", new CorporateAction.Correct(ID, OTHER, Amount.ZERO, first));
    assertThat(view("alpha").waitsFor()).isEqualTo(ActionView.Wait.CORRECTION);
    net.apply(
        "alpha", new CorporateAction.Correct(ID, MAIN, new Amount(100), view("alpha").revision()));
    assertRefused(
        net.apply("alpha", new CorporateAction.Confirm(ID, first)), Refusal.REVISION_CONFLICT);
    net.apply("alpha", new CorporateAction.Confirm(ID, view("alpha").revision()));
    net.pass(2_000);
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 370L));
    assertAllPaid();
  }

  @Test
  void readsAskTheParentWhileProceedsMayBeOnTheirWay() {
    LedgerName custodian = new LedgerName("cust1");
    long startMillis = net.nowMillis;
    announce(
        new ActionTerms(
            ID,
            ActionTerms.Type.COUPON,
            SHARE,
            EURO,
            1,
            1,
            startMillis + 20_000,
            startMillis + 90_000,
            0));
    passUntil(startMillis + 29_000);
    assertThat(net.ledgers.get("alpha").syncTarget(Tree.SECURITIES, null)).isNull();
    passUntil(startMillis + 30_000);
    assertThat(net.ledgers.get("alpha").syncTarget(Tree.SECURITIES, null)).isEqualTo(custodian);
    assertThat(net.ledgers.get("cust1").syncTarget(Tree.SECURITIES, null))
        .isEqualTo(new LedgerName("M"));
    payAndWait();
    assertThat(net.ledgers.get("alpha").syncTarget(Tree.SECURITIES, null)).isNull();
  }

  @Test
  void butNotAboutAnActionInWhichTheLedgerHoldsNothing() {
    announce();
    passRecordTime();

    assertThat(net.ledgers.get("alpha").syncTarget(Tree.SECURITIES, null)).isNotNull();
    assertThat(net.ledgers.get("beta").syncTarget(Tree.SECURITIES, null)).isNull();
  }

  @Test
  void aDeskThatHeldNothingIsNotToldThatAnotherWaitsForCash() {
    announce();
    payAndWait();

    var actions = net.ledgers.get("alpha").corporateActions();
    assertThat(actions.statusWithin(MAIN).apply(ID)).isEqualTo(ActionView.Status.DUE);
    assertThat(actions.statusWithin(OTHER).apply(ID)).isEqualTo(ActionView.Status.PAID);
  }

  @Test
  void thoseThatPayInVouchersShowHowManyAreUnsold() {
    announce();
    payAndWait();
    assertThat(List.of(view("M").unsold(), view("cust1").unsold())).containsOnly(370L);
    assertThat(view("alpha").unsold()).isNull();

    fundAgent(1_000);
    net.pass(30_000);
    assertThat(List.of(view("M").unsold(), view("cust1").unsold())).containsOnly(0L);
  }

  @Test
  void announcingAndPayingNeedASecondPersonUnderFourEyes() {
    net.apply(
        "M", new Approving.SetRule(new ApprovalRule(true, false, false, List.of()), Revision.ANY));
    assertRefused(announce(terms(ID)), Refusal.AWAITS_APPROVAL);
    assertThat(view("M")).isNull();

    String id =
        net.ledgers.get("M").proposals().waiting("", net.nowMillis).findFirst().orElseThrow().id();
    Command.Request approval = new Approving.Decide(id, true);
    assertThat(
            net.apply("M", new Access.FromFile(new ClientId("second"), Rights.OPERATOR, approval)))
        .isEqualTo(Result.DONE);
    passRecordTime();
    assertRefused(net.apply("M", new CorporateAction.Pay(ID, 1)), Refusal.WRONG_TOTAL);
    assertRefused(net.apply("M", new CorporateAction.Pay(ID, 370)), Refusal.AWAITS_APPROVAL);
    net.restoreTwin("M");
  }

  @Test
  void aHubPassesOnNoTicketThatItsSendersVouchersDoNotCover() {
    fundAgent(1_000);
    net.hold(hop -> hop.from().equals("alpha") && hop.message() instanceof Message.Present);
    announce();
    payAndWait();
    net.forge(
        "gamma",
        "cust1",
        new Message.Present(
            net.drawSecret().hash(), new Leg(voucher(), new Amount(1)), net.in(60_000)));
    net.run();
    assertThat(net.hops).filteredOn(hop -> hop.message() instanceof Message.Present).hasSize(1);
  }

  @Test
  void manyAccountsArePaidAFewInEachEntryByOnePassForTwoActions() {
    int accounts = 5_000;
    fundAgent(1_000_000);
    net.fund("beta", SHARE, 3L * accounts);
    for (int number = 0; number < accounts; number++) {
      AccountPath account = new AccountPath("fund/a" + number);
      net.apply("beta", new Command.Open(account));
      move("beta", MAIN, account, SHARE, 3);
    }
    ActionId second = ActionId.of("DIV-2");
    announce(terms(second));
    announce();
    passRecordTime();
    net.apply("M", new CorporateAction.Pay(second, view("M").proceeds()));
    List<Long> paidSoFar = new ArrayList<>();
    net.afterEach =
        name -> {
          if (name.equals("beta")
              && view(name).paid() > 0
              && !paidSoFar.contains(view(name).paid())) {
            paidSoFar.add(view(name).paid());
            net.restoreTwin(name);
          }
        };
    payAndWait();

    assertThat(paidSoFar).hasSizeBetween(5, 6);
    assertThat(dividends().entrySet())
        .filteredOn(one -> one.getKey().startsWith("beta"))
        .hasSize(accounts)
        .allMatch(one -> one.getValue() == 22);
    assertAllPaid();
  }
}
