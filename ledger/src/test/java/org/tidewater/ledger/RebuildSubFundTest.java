package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.config.Limits;

/** Only a sub-fund remembers a payment that it made to a ledger outside its institution. */
class RebuildSubFundTest extends RebuildFixture {
  private static final List<String> LOST = List.of("fund", "alpha", "beta", "C");

  RebuildSubFundTest() {
    super(
        new TestNetwork(
            Limits.DEFAULT,
            "alpha M C",
            "beta M C",
            "gamma M C",
            "fund alpha alpha",
            "sub fund fund"));
  }

  @Test
  @ExpectedToFail(value = "sub-funds-payment-stops-short", withExceptions = AssertionError.class)
  void itReachesItsReceiver() {
    net.fund("sub", EURO, 50);
    backUp();
    Handle payment = pay("sub", "beta");

    rebuildAsFarAsPossible(LOST);
    net.apply("alpha", new Clearing.Decide(payment.first.hash(), true));
    askAgain(LOST);

    assertThat(omnibus("C", "alpha", EURO)).isZero();
  }
}
