package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;

/** References in neither of Unicode's normal forms, as many keyboards write them. */
class SpelledReferenceTest {
  private static final String TYPED = "Vi\u00ea\u0323t";
  private static final String COMPOSED = "Vi\u1ec7t";

  private final TestNetwork net = new TestNetwork(Limits.DEFAULT);

  @Test
  void oneIsTaken() {
    assertThat(issue(TYPED)).isInstanceOf(Result.Accepted.class);
  }

  @Test
  void butNotAfterItsComposedForm() {
    issue(COMPOSED);
    assertThat(issue(TYPED)).isInstanceOf(Result.Refused.class);
  }

  @Test
  @ExpectedToFail(value = "plain-names-refused", withExceptions = AssertionError.class)
  void norIsItsComposedFormAfterIt() {
    issue(TYPED);
    assertThat(issue(COMPOSED)).isInstanceOf(Result.Refused.class);
  }

  private Result issue(String reference) {
    Order order = new Order.Issue(MAIN, new Leg(SHARE, new Amount(1)));
    return net.apply("M", new Command.Instruct(CLIENT, new Reference(reference), order, null));
  }
}
