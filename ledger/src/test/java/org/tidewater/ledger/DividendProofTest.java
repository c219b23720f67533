package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.ledger.view.ActionView.Wait;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionStage;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteReader;

/** A ledger pays unaided only by positions that it can show it has recorded itself. */
class DividendProofTest extends ActionFixture {
  private static final ActionId EARLIER = ActionId.of("DIV-0");

  @BeforeEach
  void fundTheIssuer() {
    fundAgent(1_000);
    backUp();
  }

  @Test
  void booksOfAnEarlierReleaseDoubtARecordTimeFromBeforeTheirUpgrade() throws IOException {
    open("beta", "0.5.0/after-quarantine");
    hearRecordAt("beta", "cust2", net.nowMillis - 1_000);

    assertThat(view("beta").isUnconfirmed()).isTrue();
  }

  @Test
  void butNotOneFromAfterIt() throws IOException {
    open("beta", "0.5.0/after-quarantine");
    hearRecordAt("beta", "cust2", net.nowMillis + 15_000);

    assertThat(view("beta").isUnconfirmed()).isFalse();
  }

  /** The program in experiments/dividends wrote both samples, after a record time. */
  @Test
  void booksOfTheLastReleaseAreDoubtedUnlessTheyShowThatItRanBeforeTheRecordTime()
      throws IOException {
    open("alpha", "0.6.0/dividend-unproved");
    assertThat(view("alpha").isUnconfirmed()).isTrue();

    open("alpha", "0.6.0/dividend-watched");
    assertThat(view("alpha").isUnconfirmed()).isFalse();
  }

  @Test
  void aRecordTimeThatPassesDuringARebuildHoldsThePayout() {
    move("alpha", MAIN, OTHER, SHARE, 100);
    begin("alpha");
    net.hold(hop -> hop.to().equals("alpha"));
    announce();
    passRecordTime();
    net.hold(_ -> false);
    List.of("fund1", "fund2", "bank1", "cust1").forEach(witness -> hear("alpha", witness));
    finishTheRunbook();

    assertHeld();
  }

  @Test
  void clearingAlarmsFreesNoActionThatIsKnown() {
    move("alpha", MAIN, OTHER, SHARE, 100);
    announce();
    rebuild("alpha");
    finishTheRunbook();

    assertHeld();
  }

  @Test
  void norOneThatIsAnnouncedAfterwards() {
    move("alpha", MAIN, OTHER, SHARE, 100);
    rebuild("alpha");
    finishTheRunbook();
    announce();

    assertHeld();
  }

  @Test
  void norOneThatIsAnnouncedAMonthLater() {
    move("alpha", MAIN, OTHER, SHARE, 100);
    rebuild("alpha");
    finishTheRunbook();
    skipAMonth();
    announce();

    assertHeld();
  }

  @Test
  void aMonthAfterALossASecurityThatHasBeenCheckedIsPaidUnaided() {
    rebuild("alpha");
    finishTheRunbook();
    confirmAnEarlierAction();
    skipAMonth();
    announce();
    payAndWait();

    assertThat(dividends()).isEqualTo(Map.of("alpha main", 370L));
  }

  @Test
  void butNotWithinThatMonth() {
    rebuild("alpha");
    finishTheRunbook();
    confirmAnEarlierAction();
    announce();

    assertHeld();
  }

  @Test
  void norIfTheCheckFoundWrongPositions() {
    move("alpha", MAIN, OTHER, SHARE, 100);
    rebuild("alpha");
    finishTheRunbook();
    confirmAnEarlierAction(
        new CorporateAction.Correct(EARLIER, MAIN, new Amount(0), Revision.ANY),
        new CorporateAction.Correct(EARLIER, OTHER, new Amount(100), Revision.ANY));
    skipAMonth();
    announce();

    assertHeld();
  }

  @Test
  void norIfAnotherLossHasFollowedTheCheck() {
    rebuild("alpha");
    finishTheRunbook();
    confirmAnEarlierAction();
    backUp();
    move("alpha", MAIN, OTHER, SHARE, 100);
    rebuild("alpha");
    finishTheRunbook();
    skipAMonth();
    announce();

    assertHeld();
  }

  @Test
  void unlessNoDeskHasYetBeenAbleToEnterItsMoves() {
    move("alpha", MAIN, OTHER, SHARE, 100);
    rebuild("alpha");
    net.apply("alpha", new Protecting.Closed());
    confirmAnEarlierAction();
    skipAMonth();
    announce();
    resume();

    assertHeld();
  }

  @Test
  void orAFundThatMayKnowOfALostDeliveryIsStillAbsent() {
    giveFund("alpha", "fund1", 100);
    rebuild("alpha", "fund1");
    finishTheRunbook();
    confirmAnEarlierAction();
    skipAMonth();
    announce();

    assertHeld();
  }

  @Test
  void aCustodianThatHeardLateClosesNoChildBeforeItsPositionsAreConfirmed() {
    trade("beta", 100, 100);
    Command close = new Command.CloseChild(new LedgerName("alpha"), Revision.ANY);
    hearRecordAt("cust1", "M", net.nowMillis - 1);
    assertThat(net.apply("cust1", close)).extracting("reason").isEqualTo(Refusal.CHILD_IS_OWED);

    net.apply("cust1", new CorporateAction.Confirm(ID, Revision.ANY));
    assertThat(net.apply("cust1", close)).isEqualTo(Result.DONE);
  }

  @Test
  void aCustodianPaysNoChildByConfirmedPositionsThatDoNotAddUp() {
    announce();
    rebuild("cust1");
    passRecordTime();
    correctAlphaAndConfirm(0);
    payAndWait();
    assertThat(view("cust1").waitsFor()).isEqualTo(Wait.CORRECTION);

    correctAlphaAndConfirm(100);
    net.apply("cust1", new Command.Restrict(null, false, Revision.ANY, true));
    net.pass(30_000);
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 370L));
  }

  private void correctAlphaAndConfirm(long position) {
    AccountPath alpha = AccountPath.omnibusOf(new LedgerName("alpha"));
    var correction = new CorporateAction.Correct(ID, alpha, new Amount(position), Revision.ANY);
    assertThat(net.apply("cust1", correction)).isEqualTo(Result.DONE);
    assertThat(net.apply("cust1", new CorporateAction.Confirm(ID, Revision.ANY)))
        .isEqualTo(Result.DONE);
  }

  private void confirmAnEarlierAction(CorporateAction... corrections) {
    announce(terms(EARLIER));
    passRecordTime();
    for (CorporateAction correction : corrections) {
      assertThat(net.apply("alpha", correction)).isEqualTo(Result.DONE);
    }
    assertThat(net.apply("alpha", new CorporateAction.Confirm(EARLIER, Revision.ANY)))
        .isEqualTo(Result.DONE);
    net.apply("M", new CorporateAction.Withdraw(EARLIER));
    net.run();
    net.restoreTwin("alpha");
  }

  private void assertHeld() {
    payAndWait();
    assertThat(dividends()).isEmpty();
    assertThat(view("alpha").waitsFor()).isEqualTo(Wait.CONFIRMATION);
    assertThat(view("alpha").status()).isEqualTo(ActionView.Status.DUE);
    assertThat(view("alpha").isUnconfirmed()).isTrue();
    assertThat(net.ledgers.get("alpha").corporateActions().statusWithin(OTHER).apply(ID))
        .isEqualTo(ActionView.Status.DUE);
    net.restoreTwin("alpha");
  }

  private void skipAMonth() {
    net.tickAt(net.nowMillis + 32 * SettlementDate.DAY_MILLIS);
    net.pass(1_000);
  }

  private void finishTheRunbook() {
    resume();
    goOn("alpha");
  }

  private void resume() {
    net.apply("alpha", new Command.Restrict(null, false, Revision.ANY, true));
  }

  private void open(String ledger, String sample) throws IOException {
    ByteReader in = new ByteReader(Files.readAllBytes(Path.of("src/test/samples", sample)));
    net.goBack(ledger, in.readList(ByteReader::readBytes));
    net.nowMillis = net.ledgers.get(ledger).nowMillis();
    net.restoreTwin(ledger);
  }

  private void hearRecordAt(String ledger, String parent, long millis) {
    var terms = new ActionTerms(ID, terms(ID).type(), SHARE, EURO, 1, 1, millis, millis, 0);
    LedgerName from = new LedgerName(parent);
    long position = net.ledgers.get(ledger).links().get(from).received() + 1;
    Message notice = new Message.Notice(terms, ActionStage.RECORDED, 0, new Seal(1));
    net.apply(ledger, new Command.Deliver(from, position, List.of(notice), 0));
  }
}
