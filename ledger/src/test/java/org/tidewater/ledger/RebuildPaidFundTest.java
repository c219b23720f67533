package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.message.Message;

class RebuildPaidFundTest extends RebuildFixture {
  private static final List<String> LOST =
      List.of("alpha", "beta", "cust1", "cust2", "bank1", "bank2", "M", "C");

  @Test
  void aFundThatHasPaidIsNotToldThatNoSharesWillCome() {
    net.fund("beta", SHARE, 40);
    net.fund("fund1", EURO, 400);
    backUp();
    net.hold(hop -> hop.from().equals("cust1") && hop.message() instanceof Message.Locked);
    Handle sale = net.sell("beta", 40, 400);
    net.run();
    Handle purchase = net.buy("fund1", sale);
    net.run();

    rebuildAsFarAsPossible(LOST);
    net.release();
    net.apply("C", new Clearing.Decide(purchase.first.hash(), true));
    askAgain(LOST);

    assertThat(purchase.status()).isNotEqualTo(Status.IRREGULAR);

    net.apply("M", new Clearing.Decide(purchase.first.hash(), true));
    askAgain(LOST);

    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
    assertThat(net.balance("fund1", SHARE)).isEqualTo(40);
  }

  @Test
  void aTradeThatOnlyAnExcusedBankRemembersMovesBothLegs() {
    net.hold(hop -> hop.to().equals("cust2") && hop.message() instanceof Message.Locked);
    Handle purchase = trade("beta", 40, 400);

    rebuildAsFarAsPossible(List.of("alpha", "cust1", "bank1", "M", "C"), "bank2");
    net.release();
    hear("C", "bank2");
    net.run();
    net.apply("M", new Clearing.Decide(purchase.first.hash(), true));
    net.run();

    assertThat(List.of(omnibus("C", "bank2", EURO), omnibus("M", "cust2", SHARE)))
        .containsExactly(600L, 40L);
    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void anExcusedFundsWordGoesUpAheadOfTheSearchForItsLeg() {
    net.instruct("C", new Order.Issue(TestNetwork.MAIN, TestNetwork.split(EURO, 50).leg()));
    backUp();
    Handle payment = pay("C", "fund1");

    List<String> lost = List.of("C", "bank1", "alpha");
    rebuildAsFarAsPossible(lost, "fund1", "cust1");
    askAgain(lost, "cust1");
    askAgain(lost);
    net.apply("C", new Clearing.Decide(payment.first.hash(), true));
    net.run();

    assertThat(omnibus("bank1", "alpha", EURO)).isEqualTo(50);
    assertThat(net.ledgers.get("alpha").rebuild().suspense().size()).isZero();
  }
}
