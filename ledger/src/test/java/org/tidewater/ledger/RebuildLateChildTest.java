package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;

/** A lost ledger answers its lost parent without a child, and hears that child afterwards. */
class RebuildLateChildTest extends RebuildFixture {
  RebuildLateChildTest() {
    super(
        new TestNetwork(
            Limits.DEFAULT,
            "low M -",
            "upper - C",
            "lower - upper",
            "alpha low lower",
            "fund alpha alpha",
            "third - lower",
            "fourth - third",
            "beta M fourth",
            "gamma M C"));
  }

  @Test
  void aFundThatIsHeardJustBeforeItsInstitutionEndsItsRebuildGetsBothLegs() {
    net.fund("fund", SHARE, 40);
    backUp();
    net.hold(hop -> hop.to().equals("fund") && hop.message() instanceof Message.Settled);
    Handle sale = net.sell("fund", 40, 400);
    net.run();
    net.buy("gamma", sale);
    net.run();

    // The banks cannot tell whose the cash is, since only the fund remembers.
    List<String> lost = List.of("upper", "lower", "alpha");
    rebuildAsFarAsPossible(lost, "fund", "low");
    askAgain(lost, "low");
    net.release();
    askAgain(lost);

    assertThat(sale.status()).isEqualTo(Status.SETTLED);
    assertThat(net.balance("fund", EURO)).isEqualTo(400);
  }

  @Test
  void aDebitThatGoesStraightToALateChildBarsNoLaterLock() {
    net.hold(hop -> hop.to().equals("beta") && hop.message() instanceof Message.Settled);
    Handle purchase = trade("beta", 40, 400);

    // The second bank has the debit in suspense, and hands it down when the third seeks it.
    List<String> lost = List.of("upper", "lower", "third", "fourth");
    rebuildAsFarAsPossible(lost, "fourth");
    net.release();
    askAgain(lost);
    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
    net.apply("third", new Command.Restrict(new LedgerName("fourth"), false, Revision.ANY));
    lost.forEach(this::goOn);

    assertThat(trade("beta", 10, 100).status()).isEqualTo(Status.SETTLED);
  }
}
