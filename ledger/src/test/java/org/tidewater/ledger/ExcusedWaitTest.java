package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;

/** A trade keeps its funds through a wait that is not its counterparty's doing. */
class ExcusedWaitTest extends ActionFixture {
  @Test
  void aPurchaseKeepsItsCashWhileItWaitsForARecordTime() {
    announce();
    passUntil(recordMillis - 9_000);
    Handle sale = net.sell("alpha", 10, 1_000);
    Handle urgent = net.instruct("beta", Orders.purchase(split(EURO, 1_000), sale, 9));
    net.pass(500);
    Handle receipt = net.expect("gamma", EURO, 900);
    Handle routine = net.instruct("beta", Orders.payment(split(EURO, 900), receipt, 0));
    passUntil(recordMillis + 10_000);

    assertThat(urgent.status()).isEqualTo(Status.SETTLED);
    assertThat(routine.status()).isEqualTo(Status.SHORT);
  }

  @ParameterizedTest
  @ValueSource(longs = {12_000, 9_000, 6_000, 3_000, 1_000})
  void butNotFromAnAffordableOneThatWouldExpire(long beforeMillis) {
    announce();
    Handle absent = net.sell("alpha", 10, 1_000);
    net.apply("alpha", new Control.Hold(TestNetwork.CLIENT, absent.first.reference(), true));
    passUntil(recordMillis - beforeMillis);
    net.instruct("beta", Orders.purchase(split(EURO, 1_000), absent, 9));
    net.pass(100);
    var order =
        new Order.Settle(
            Side.RECEIVE, null, split(EURO, 900), net.in(12_000), Scope.NETWORK, 0, null);
    Handle receipt = net.instruct("gamma", order);
    Handle routine = net.instruct("beta", Orders.payment(split(EURO, 900), receipt, 0));
    net.pass(12_000);

    assertThat(routine.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void aSaleKeepsItsSharesFromAnotherThatWaitsWithIt() {
    announce();
    passUntil(recordMillis - 9_000);
    Handle urgent = net.instruct("alpha", Orders.sale(split(SHARE, 100), net.in(60_000), 9));
    net.instruct("beta", TestNetwork.answer(urgent.ticket(), Scope.NETWORK, 0));
    passUntil(recordMillis - 100);
    Handle routine = net.sell("alpha", 100, 100);
    net.buy("gamma", routine);
    passUntil(recordMillis + 10_000);

    assertThat(urgent.status()).isEqualTo(Status.SETTLED);
    assertThat(routine.status()).isEqualTo(Status.SHORT);
  }

  @Test
  void aSaleKeepsItsSharesWhileItsBankHasSuspendedItsLedger() {
    assertKeepsItsSharesWhileSuspendedBy("bank1");
  }

  @Test
  @ExpectedToFail(value = "suspension-loses-priority", withExceptions = AssertionError.class)
  void andWhileOnlyItsCustodianHas() {
    assertKeepsItsSharesWhileSuspendedBy("cust1");
  }

  private void assertKeepsItsSharesWhileSuspendedBy(String parent) {
    LedgerName alpha = new LedgerName("alpha");
    net.apply(parent, new Command.Restrict(alpha, true, Revision.ANY));
    Handle urgent = net.instruct("alpha", Orders.sale(split(SHARE, 100), net.in(60_000), 9));
    net.instruct("beta", TestNetwork.answer(urgent.ticket(), Scope.NETWORK, 0));
    net.pass(12_000);
    net.restoreTwin("alpha");
    net.apply(parent, new Command.Restrict(alpha, false, Revision.ANY));
    Handle routine = net.sell("alpha", 100, 100);
    net.buy("gamma", routine);
    net.pass(10_000);

    assertThat(urgent.status()).isEqualTo(Status.SETTLED);
    assertThat(routine.status()).isEqualTo(Status.SHORT);
  }
}
