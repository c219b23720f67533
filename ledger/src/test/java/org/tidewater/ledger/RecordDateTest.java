package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.view.ActionView.Wait;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.SettlementDate;

/** The depository changes the cut-off of a day that is an action's record date. */
class RecordDateTest extends ActionFixture {
  private long firstMillis;

  @BeforeEach
  void announceForTheCutOff() {
    fundAgent(1_000);
    firstMillis = (net.nowMillis / 1_000 + 40) * 1_000;
    closeAt(firstMillis);
    announce(at(firstMillis));
    backUp();
  }

  @Test
  void aTradeWithinAnExtensionCounts() {
    extendAndTrade();

    assertThat(announce(at(firstMillis + 30_000))).isEqualTo(Result.DONE);
    payAndWait();
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 90L, "beta main", 10L));
    assertAllPaid();
  }

  @Test
  void anEarlierCutOffIsFollowedIfItIsFarEnoughOff() {
    closeAt(firstMillis - 10_000);
    assertThat(view("beta").terms()).isEqualTo(at(firstMillis - 10_000));

    closeAt(firstMillis - 30_000);
    assertThat(view("beta").terms()).isEqualTo(at(firstMillis - 10_000));
  }

  @Test
  void aDepositoryThatHasLostTheChangeTakesItBackAndPaysOnce() {
    extendAndTrade();
    recordMillis = firstMillis + 30_000;
    payAndWait();

    rebuild("M");
    net.apply("M", new Command.Restrict(null, false, Revision.ANY, true));
    net.pass(30_000);
    assertThat(view("M").terms()).isEqualTo(at(recordMillis));
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 90L, "beta main", 10L));
    assertAllPaid();
  }

  @Test
  void oneThatLosesItBeforeTheRecordTakesItBackAndAwaitsItsOperator() {
    extendAndTrade();
    rebuildAndPayByTheRecordAt(firstMillis + 30_000);

    assertThat(dividends()).isEqualTo(Map.of("alpha main", 90L, "beta main", 10L));
  }

  @Test
  void soDoesOneThatLosesAnEarlierCutOff() {
    closeAt(firstMillis - 10_000);
    rebuildAndPayByTheRecordAt(firstMillis - 10_000);

    assertThat(dividends()).isEqualTo(Map.of("alpha main", 100L));
  }

  @Test
  void oneWhoseChildrenNeverHeardOfTheChangeHasItFromTheCalendarThatComesBack() {
    extendUnheard();
    rebuildAndPayByTheRecordAt(firstMillis + 30_000);

    assertThat(dividends()).isEqualTo(Map.of("alpha main", 100L));
  }

  @Test
  void ifThatComesTooLateThePayoutAwaitsItsOperator() {
    extendUnheard();
    passUntil(firstMillis + 40_000);
    rebuildAndPayByTheRecordAt(firstMillis);
  }

  @Test
  void anExtensionThatIsTakenBackLeavesTheAnnouncedPaymentTime() {
    ActionTerms terms = announceWithAPaymentTime();
    closeAt(firstMillis + 30_000);
    net.restoreTwin("M");
    closeAt(firstMillis + 20_000);

    assertARetractionRestores(terms);
  }

  @Test
  void evenIfThatExtensionWasLost() {
    ActionTerms terms = announceWithAPaymentTime();
    backUp();
    extendAndRebuild();

    assertARetractionRestores(terms);
  }

  @Test
  @ExpectedToFail(value = "retracted-extension-pays-early", withExceptions = AssertionError.class)
  void orTheAnnouncementToo() {
    ActionTerms terms = announceWithAPaymentTime();
    extendAndRebuild();

    assertARetractionRestores(terms);
  }

  private ActionTerms announceWithAPaymentTime() {
    ActionId id = ActionId.of("DIV-2");
    var terms =
        new ActionTerms(
            id, ActionTerms.Type.DIVIDEND, SHARE, EURO, 1, 1, firstMillis, firstMillis + 10_000, 0);
    announce(terms);
    return terms;
  }

  private void extendAndRebuild() {
    closeAt(firstMillis + 30_000);
    rebuild("M");
    net.apply("M", new Command.Restrict(null, false, Revision.ANY, true));
    net.pass(1_000);
  }

  private void assertARetractionRestores(ActionTerms terms) {
    closeAt(firstMillis);
    assertThat(net.ledgers.get("M").corporateActions().find(terms.id()).terms()).isEqualTo(terms);
  }

  private void rebuildAndPayByTheRecordAt(long millis) {
    rebuild("M");
    net.apply("M", new Command.Restrict(null, false, Revision.ANY, true));
    assertThat(view("M").terms()).isEqualTo(at(millis));
    recordMillis = millis;
    net.pass(1_000);
    payAndWait();
    assertThat(view("M").waitsFor()).isEqualTo(Wait.CONFIRMATION);
    assertThat(dividends()).isEmpty();

    net.apply("M", new CorporateAction.Confirm(ID, Revision.ANY));
    net.pass(30_000);
    assertAllPaid();
  }

  private void extendUnheard() {
    net.hold(hop -> hop.from().equals("M") && !hop.to().equals("C"));
    closeAt(firstMillis + 30_000);
    assertThat(view("cust1").terms()).isEqualTo(at(firstMillis));
  }

  private void extendAndTrade() {
    closeAt(firstMillis + 30_000);
    passUntil(firstMillis + 3_000);
    trade("beta", 10, 100);
  }

  private ActionTerms at(long millis) {
    return new ActionTerms(ID, ActionTerms.Type.DIVIDEND, SHARE, EURO, 1, 1, millis, millis, 0);
  }

  private void closeAt(long millis) {
    BusinessCalendar usual = BusinessCalendar.ALWAYS_OPEN;
    int second = (int) (millis % SettlementDate.DAY_MILLIS / 1_000);
    var hours = new BusinessCalendar.Hours(0, second, second, second);
    publish(
        new BusinessCalendar(usual.zone(), usual.offsets(), usual.weekdays(), List.of(), hours));
  }
}
