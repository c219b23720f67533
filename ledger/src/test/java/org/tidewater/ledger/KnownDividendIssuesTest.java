package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.SettlementDate;

/** Open bugs of corporate actions. Each test asserts what ought to happen. */
class KnownDividendIssuesTest extends ActionFixture {
  @BeforeEach
  void fundTheIssuer() {
    fundAgent(1_000);
    backUp();
  }

  @Test
  @ExpectedToFail(value = "gone-child-holds-its-dividend", withExceptions = AssertionError.class)
  void aRebuiltDepositoryFinishesADividendWithoutAChildThatHasLeft() {
    net.fund("payer2", SHARE, 10);
    announce();
    passRecordTime();
    Handle receipt = net.expect("beta", SHARE, 10);
    net.run();
    net.buy("payer2", receipt);
    net.run();
    net.apply("M", new CorporateAction.Pay(ID, view("M").proceeds()));
    backUp();
    passUntil(view("M").terms().paymentMillis() + 10_000);
    assertThat(net.apply("M", new Command.CloseChild(new LedgerName("payer2"), Revision.ANY)))
        .isEqualTo(Result.DONE);

    rebuild("M", "payer2");
    resume("M");
    net.apply("M", new CorporateAction.Confirm(ID, Revision.ANY));
    net.apply("M", new CorporateAction.Pay(ID, view("M").proceeds()));
    net.pass(60_000);

    assertThat(view("M").status()).as("%s", view("M")).isEqualTo(ActionView.Status.PAID);
  }

  @Test
  @ExpectedToFail(value = "securities-stay-in-income", withExceptions = AssertionError.class)
  void securitiesAreKeptOutOfTheIncomeAccountOrCanLeaveIt() {
    announce();
    payAndWait();

    move("alpha", MAIN, INCOME, SHARE, 10);
    move("alpha", INCOME, MAIN, SHARE, 10);
    net.pass(10_000);

    assertThat(held("alpha", INCOME, SHARE)).isZero();
  }

  @Test
  @ExpectedToFail(value = "action-stays-on-closed-day", withExceptions = AssertionError.class)
  void anActionLeavesARecordDateThatIsThenClosed() {
    int day = (int) (net.nowMillis / SettlementDate.DAY_MILLIS) + 3;
    int cutOffSecond = 17 * 3_600;
    long cutOffMillis = day * SettlementDate.DAY_MILLIS + 1_000L * cutOffSecond;
    BusinessCalendar usual = BusinessCalendar.ALWAYS_OPEN;
    var hours = new BusinessCalendar.Hours(0, cutOffSecond, cutOffSecond, cutOffSecond);
    publish(
        new BusinessCalendar(usual.zone(), usual.offsets(), usual.weekdays(), List.of(), hours));
    var terms =
        new ActionTerms(
            ID, ActionTerms.Type.DIVIDEND, SHARE, EURO, 1, 1, cutOffMillis, cutOffMillis, 0);
    assertThat(announce(terms)).isEqualTo(Result.DONE);

    publish(
        new BusinessCalendar(usual.zone(), usual.offsets(), usual.weekdays(), List.of(day), hours));

    assertThat(view("M").terms().recordMillis() / SettlementDate.DAY_MILLIS).isNotEqualTo(day);
  }

  @Test
  @ExpectedToFail(value = "rebuilt-party-lists-other-claims", withExceptions = AssertionError.class)
  void aRebuiltPartyListsTheSameMarketClaimsAsItsCounterparty() {
    Order.Settle sale = Orders.sale(split(SHARE, 10), net.in(120_000), 0);
    announce();
    backUp();
    passRecordTime();
    Command.Instruct request =
        new Command.Instruct(CLIENT, new Reference("sale"), sale, net.drawSecret());
    net.buy("beta", net.new Handle("alpha", net.apply("alpha", request)));
    net.pass(2_000);
    assertThat(claims("alpha")).hasSameSizeAs(claims("beta"));
    rebuild("alpha");
    resume("alpha");

    assertSettled(claim("alpha", request));

    assertThat(claims("alpha")).hasSameSizeAs(claims("beta"));
  }

  @Test
  @ExpectedToFail(value = "console-decision-unsaid", withExceptions = AssertionError.class)
  void aRejectedStepThatIsSentAgainDoesNotWaitAgain() {
    Result awaits = refused(Refusal.AWAITS_APPROVAL);
    net.apply(
        "M", new Approving.SetRule(new ApprovalRule(true, false, false, List.of()), Revision.ANY));
    ActionTerms terms = terms(ID);
    assertThat(announce(terms)).isEqualTo(awaits);
    var waiting = net.ledgers.get("M").proposals().waiting("", net.nowMillis).toList();
    Command.Request rejection = new Approving.Decide(waiting.getFirst().id(), false);
    assertThat(
            net.apply("M", new Access.FromFile(new ClientId("second"), Rights.OPERATOR, rejection)))
        .isEqualTo(Result.DONE);

    assertThat(announce(terms)).isNotEqualTo(awaits);
  }

  private void resume(String ledger) {
    net.apply(ledger, new Command.Restrict(null, false, Revision.ANY, true));
    goOn(ledger);
  }
}
