package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;

/** References in neither of Unicode's normal forms, as many keyboards write them. */
class SpelledReferenceTest {
  private static final String TYPED = "Vi\u00ea\u0323t";
  private static final String COMPOSED = "Vi\u1ec7t";

  private static final Result TWIN = new Result.Refused(Refusal.TWIN_REFERENCE, Field.REFERENCE);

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
  void norIsItsComposedFormAfterIt() {
    issue(TYPED);
    assertThat(issue(COMPOSED)).isInstanceOf(Result.Refused.class);
  }

  @Test
  void norAnotherSpellingInNeitherForm() {
    issue(TYPED);
    assertThat(issue("Vie\u0302\u0323t")).isEqualTo(TWIN);
    assertThat(issue(TYPED)).isInstanceOf(Result.Accepted.class);
  }

  @Test
  void norPlainLettersAfterASignThatStandsForOne() {
    issue("5\u212a");
    assertThat(issue("5K")).isEqualTo(TWIN);
  }

  @Test
  void norWhileTheFirstIsOpenOrAfterARestart() {
    assertThat(expect(TYPED)).isInstanceOf(Result.Accepted.class);
    assertThat(expect(COMPOSED)).isEqualTo(TWIN);
    net.apply("M", new Command.Cancel(CLIENT, new Reference(TYPED)));
    net.restoreTwin("M");
    assertThat(expect(COMPOSED)).isEqualTo(TWIN);
  }

  private Result expect(String reference) {
    Order order = net.expect("M", SHARE, 1).first.order();
    return net.apply(
        "M", new Command.Instruct(CLIENT, new Reference(reference), order, net.drawSecret()));
  }

  private Result issue(String reference) {
    Order order = new Order.Issue(MAIN, new Leg(SHARE, new Amount(1)));
    return net.apply("M", new Command.Instruct(CLIENT, new Reference(reference), order, null));
  }
}
