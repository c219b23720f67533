package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.context.Closures;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;

/** Alpha holds 100 shares at cust1, and no cash at bank1. */
class CloseChildTest extends ActionFixture {
  private static final LedgerName ALPHA = new LedgerName("alpha");

  @Test
  void onlyAnEmptyChildIsClosedAndNothingReachesItUntilItIsResumed() {
    assertThat(close("cust1")).isEqualTo(because(Refusal.CHILD_HOLDS));
    assertThat(closures("cust1").isSuspended(ALPHA)).isFalse();
    assertThat(close("cust2")).isEqualTo(because(Refusal.NOT_A_CHILD));
    assertThat(net.apply("cust1", new Command.CloseChild(new LedgerName("M"), Revision.ANY)))
        .isEqualTo(because(Refusal.NOT_A_CHILD));

    moveOut();
    assertThat(close("cust1")).isEqualTo(Result.DONE);
    net.restoreTwin("cust1");
    Handle receipt = net.expect("alpha", SHARE, 1);
    net.buy("beta", receipt);
    net.pass(10_000);
    assertThat(receipt.status()).isEqualTo(Status.PENDING);

    net.apply("cust1", new Command.Restrict(ALPHA, false, Revision.ANY));
    net.pass(10_000);
    assertThat(receipt.status()).isEqualTo(Status.SETTLED);
    assertThat(closures("cust1").hasLeft(ALPHA)).isFalse();
    net.assertEverythingEnds();
  }

  @Test
  void aChildThatIsAboutToBePaidIsNotClosed() {
    Handle receipt = net.expect("alpha", EURO, 5);
    net.run();
    assertThat(close("bank1")).isEqualTo(because(Refusal.CHILD_HAS_WORK));

    net.hold(hop -> hop.to().equals("bank1") && hop.message() instanceof Message.Settled);
    net.buy("beta", receipt);
    net.run();
    assertThat(receipt.status()).isNotEqualTo(Status.SETTLED);
    assertThat(close("bank1")).isEqualTo(because(Refusal.CHILD_HAS_WORK));

    net.release();
    assertThat(close("bank1")).isEqualTo(because(Refusal.CHILD_HOLDS));
  }

  @Test
  void aChildThatLeftAfterARecordTimeIsNotClosedBeforeItIsPaid() {
    fundAgent(1_000);
    announce();
    passRecordTime();
    moveOut();
    assertThat(close("cust1")).isEqualTo(because(Refusal.CHILD_IS_OWED));

    payAndWait();
    assertThat(net.balance("alpha", EURO)).isEqualTo(370);
    assertThat(close("cust1")).isEqualTo(Result.DONE);
  }

  @Test
  void aClosedChildThatIsGoneHoldsUpNoPayment() {
    moveOut();
    close("cust1");
    net.fund("gamma", SHARE, 10);
    net.hold(hop -> hop.to().equals("alpha"));
    fundAgent(1_000);
    announce();
    payAndWait();

    assertThat(view("cust1").paid()).isEqualTo(37);
    assertThat(net.health("cust1").alarms()).isEmpty();
  }

  @Test
  void aLateCopyNeitherActsAfterItsRefusalNorUndoesAResumption() {
    Command first = new Command.CloseChild(ALPHA, Revision.FIRST);
    assertThat(net.apply("cust1", first)).isEqualTo(because(Refusal.CHILD_HOLDS));
    moveOut();
    assertThat(net.apply("cust1", first)).extracting("reason").isEqualTo(Refusal.REVISION_CONFLICT);
    assertThat(closures("cust1").isSuspended(ALPHA)).isFalse();

    Command second = new Command.CloseChild(ALPHA, closures("cust1").of(ALPHA).revision());
    assertThat(net.apply("cust1", second)).isEqualTo(Result.DONE);
    assertThat(net.apply("cust1", second)).isEqualTo(Result.DONE);
    net.apply("cust1", new Command.Restrict(ALPHA, false, Revision.ANY));
    assertThat(net.apply("cust1", second)).isInstanceOf(Result.Refused.class);
    assertThat(closures("cust1").isSuspended(ALPHA)).isFalse();
  }

  @Test
  void itOutlastsARebuildFromALaterBackup() {
    moveOut();
    close("cust1");
    backUp();
    net.fund("gamma", SHARE, 10);

    rebuild("cust1", "alpha");

    assertThat(closures("cust1").hasLeft(ALPHA)).isTrue();
    assertThat(closures("cust1").isSuspended(ALPHA)).isTrue();
  }

  @Test
  void afterARebuildFromAnEarlierBackupItCanBeClosedAgainWithoutTheChild() {
    moveOut();
    close("cust1");

    rebuild("cust1", "alpha");

    assertThat(closures("cust1").hasLeft(ALPHA)).isFalse();
    assertThat(close("cust1")).isEqualTo(Result.DONE);
  }

  @Test
  void evenIfThatBackupIsFromBeforeItsLastDividend() {
    fundAgent(1_000);
    announce();
    passRecordTime();
    moveOut();
    backUp();
    payAndWait();
    close("cust1");

    rebuild("cust1", "alpha");
    net.pass(60_000);
    assertThat(close("cust1")).isNotEqualTo(Result.DONE);

    assertThat(net.apply("cust1", new CorporateAction.Confirm(ID, Revision.ANY)))
        .isEqualTo(Result.DONE);
    net.pass(2_000);
    assertThat(close("cust1")).isEqualTo(Result.DONE);
    assertThat(net.ledgers.get("cust1").rebuild().suspense().size()).isZero();
  }

  @Test
  void norDoesItHoldUpAPaymentAfterARebuild() {
    moveOut();
    close("cust1");
    backUp();
    net.fund("gamma", SHARE, 10);
    rebuild("cust1", "alpha");
    net.apply("cust1", new Command.Restrict(null, false, Revision.ANY, true));
    fundAgent(1_000);
    announce();
    payAndWait();

    assertThat(view("cust1").status()).isEqualTo(ActionView.Status.PAID);
    assertThat(net.health("cust1").alarms()).doesNotContainKey(Alarm.PAYOUT_HELD);
  }

  @Test
  void aPayingLedgerIsNotClosedWhileAnActionNamesIt() {
    LedgerName payer = new LedgerName("payer");
    announce();
    assertThat(net.apply("M", new Command.CloseChild(payer, Revision.ANY)))
        .isEqualTo(because(Refusal.CHILD_IS_OWED));

    net.apply("M", new CorporateAction.Withdraw(ID));
    assertThat(net.apply("M", new Command.CloseChild(payer, Revision.ANY))).isEqualTo(Result.DONE);
  }

  @Test
  void aClosedChildCannotBeNamedAsThePayingLedger() {
    net.apply("M", new Command.CloseChild(new LedgerName("payer"), Revision.ANY));

    assertThat(announce(terms(ID)))
        .isEqualTo(new Result.Refused(Refusal.NOT_A_CHILD, Field.PAYING_LEDGER));
  }

  private void moveOut() {
    Handle receipt = net.expect("beta", SHARE, 100);
    net.run();
    net.buy("alpha", receipt);
    net.run();
    assertThat(receipt.status()).isEqualTo(Status.SETTLED);
  }

  private Result close(String parent) {
    return net.apply(parent, new Command.CloseChild(ALPHA, closures(parent).of(ALPHA).revision()));
  }

  private Closures closures(String ledger) {
    return net.ledgers.get(ledger).closures();
  }

  private static Result because(Refusal reason) {
    return new Result.Refused(reason, Field.CHILD);
  }
}
