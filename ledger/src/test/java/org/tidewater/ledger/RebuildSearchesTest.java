package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Until;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;

/** A ledger that is lost with its parent, so that neither knows whose a leg is. */
class RebuildSearchesTest extends RebuildFixture {
  @Test
  void aFundThatIsLostWithItsInstitutionFindsItsLegsUnaided() {
    Handle purchase = loseAPurchaseWithAFundAndItsInstitution();
    claim(purchase);
    goOn("fund1");

    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
    assertThat(net.balance("fund1", SHARE)).isEqualTo(5);
    goOn("alpha");
    net.assertEverythingEnds();
  }

  @Test
  void anInstructionThatMayHaveSettledIsNeitherTooLateNorCancelledNorExpired() {
    Handle purchase = loseAPurchaseWithAFundAndItsInstitution();
    net.pass(70_000);
    net.hold(hop -> hop.message() instanceof Message.Seek);
    claim(purchase);
    net.apply("fund1", new Command.Cancel(CLIENT, purchase.first.reference()));
    net.pass(10_000);
    assertThat(claim(purchase)).isEqualTo(refused(Refusal.STILL_SOUGHT));
    net.restoreTwin("fund1");
    net.release();
    assertSettled(claim(purchase));
    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void norIsOneThatTheBackupHasOpenLostWhileItIsSought() {
    Handle sale = net.sell("alpha", 5, 50);
    backups.put("alpha", net.ledgers.get("alpha").snapshot());
    net.run();
    net.buy("beta", sale);
    net.run();
    net.hold(hop -> hop.message() instanceof Message.Seek);
    List.of("M", "C").forEach(root -> lies.put(root, RebuildFixture::withoutMarks));
    rebuildTogether(List.of("alpha", "cust1", "bank1"));
    net.pass(70_000);
    assertThat(sale.now().standing().cause()).isEqualTo(Standing.Cause.REBUILD);
    net.restoreTwin("alpha");

    net.release();
    assertSettled(claim(sale));
  }

  @Test
  void norIsADatedOneTooLateAfterItsCutOff() {
    BusinessCalendar usual = BusinessCalendar.ALWAYS_OPEN;
    int second = (int) (net.nowMillis % SettlementDate.DAY_MILLIS / 1_000) + 60;
    publish(
        new BusinessCalendar(
            usual.zone(),
            usual.offsets(),
            usual.weekdays(),
            List.of(),
            new BusinessCalendar.Hours(0, second, second, second)));
    SettlementDate today = SettlementDate.ofDay(net.nowMillis / SettlementDate.DAY_MILLIS);
    Order sale =
        new Order.Settle(
                Side.DELIVER,
                TestNetwork.split(SHARE, 5),
                TestNetwork.split(EURO, 50),
                today.nominalDeadline(),
                Scope.NETWORK,
                0,
                null)
            .deferred(today, false)
            .ending(new Until.CutOff(today));
    Handle purchase = loseAPurchaseWithAFundAndItsInstitution(() -> net.instruct("beta", sale));
    net.pass(70_000);

    claim(purchase);
    goOn("fund1");

    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void oneThatNobodyHasSeenExpires() {
    loseAPurchaseWithAFundAndItsInstitution();
    Handle sale = net.sell("fund1", 1, 1);
    net.pass(70_000);

    assertThat(sale.status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void theInstitutionsOperatorCanPassThemDown() {
    Handle purchase = loseAPurchaseWithAFundAndItsInstitution();
    claim(purchase);
    net.hold(hop -> hop.message() instanceof Message.Seek);

    net.apply(
        "alpha",
        new Clearing.Allocate(
            purchase.first.hash(), null, AccountPath.omnibusOf(new LedgerName("fund1"))));
    goOn("fund1");

    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
    net.hold(_ -> false);
    goOn("alpha");
    goOn("fund1");
    net.assertEverythingEnds();
  }

  @Test
  void theTwoSidesOfOnePaymentAreAllocatedApart() {
    net.fund("bank2", EURO, 50);
    backUp();
    Handle receipt = net.expect("beta", EURO, 50);
    net.run();
    net.buy("bank2", receipt);
    net.run();
    lies.put("C", RebuildFixture::withoutMarks);
    rebuildTogether(List.of("bank2", "beta"));
    HashLock hash = receipt.first.hash();
    AccountPath child = AccountPath.omnibusOf(new LedgerName("beta"));

    assertThat(net.apply("bank2", new Clearing.Allocate(hash, EURO, child)))
        .isEqualTo(new Result.Refused(Refusal.BOTH_SIDES, Field.SIDE));
    net.apply("bank2", new Clearing.Allocate(hash, null, Direction.IN, child));
    net.apply("bank2", new Clearing.Allocate(hash, null, Direction.OUT, MAIN));

    assertThat(List.of(omnibus("bank2", "beta", EURO), net.balance("bank2", EURO)))
        .containsExactly(1_050L, 0L);
  }

  @Test
  void aLateChildIsAnsweredWhileItsParentStillSeeksTheOtherSideOfItsPayment() {
    Handle receipt = net.expect("fund2", EURO, 50);
    net.run();
    net.buy("bank1", receipt);
    backUp();
    begin("alpha");
    net.apply("alpha", new Command.Excused(new LedgerName("fund1")));
    rebuildTogether(List.of("C", "bank1"), "alpha");

    askAgain(List.of("bank1", "alpha"), "fund1");

    assertThat(net.ledgers.get("alpha").recovery().isServing()).isTrue();
  }

  @Test
  void aCancelThatComesAheadOfItsInstructionLeavesNoLegStranded() {
    Handle purchase = loseAPurchaseWithAFundAndItsInstitution();
    net.apply("fund1", new Command.Cancel(TestNetwork.CLIENT, purchase.first.reference()));

    assertThat(claim(purchase)).isInstanceOf(Result.Accepted.class);
    goOn("fund1");

    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
  }

  private Handle loseAPurchaseWithAFundAndItsInstitution() {
    return loseAPurchaseWithAFundAndItsInstitution(() -> net.sell("beta", 5, 50));
  }

  private Handle loseAPurchaseWithAFundAndItsInstitution(Supplier<Handle> selling) {
    net.fund("fund1", EURO, 50);
    net.fund("beta", SHARE, 5);
    net.acknowledgeAll();
    net.ledgers.forEach((name, ledger) -> backups.put(name, ledger.snapshot()));
    Handle sale = selling.get();
    net.run();
    Handle purchase = net.buy("fund1", sale);
    net.run();
    begin("fund1");
    rebuild("alpha");
    hear("fund1", "alpha");
    net.run();
    return purchase;
  }
}
