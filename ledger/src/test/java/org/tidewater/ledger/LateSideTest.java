package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.message.Message;

/** One side comes just as the other gives up its guess, as a retry after a refusal does. */
class LateSideTest extends NamedDesks {
  @AfterEach
  void everythingEnds() {
    assertNothingIsLeft();
  }

  @ParameterizedTest
  @ValueSource(strings = {"alpha", "beta"})
  void aGuessGoesOnIfItsAnswerCrossesItsWithdrawal(String first) {
    boolean sells = first.equals("alpha");
    net.bids = false;
    Handle early = (sells ? sale() : purchase()).id("X").send();
    net.pass(4_900);
    net.hold(hop -> hop.to().equals(first));
    Handle late = (sells ? purchase() : sale()).id("X").send();
    net.pass(200);
    assertThat(net.hops)
        .anyMatch(hop -> hop.from().equals(first) && hop.message() instanceof Message.Withdraw);

    net.release();
    net.pass(200);

    assertAll(Status.SETTLED, early, late);
    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Note);
    talk();
  }

  @Test
  void aBuyerWithLittleTimeLeftOffersAsSoonAsItsGuessEnds() {
    purchase().id("X").with(draft -> draft.until = net.in(21_000)).send();
    net.pass(5_500);

    assertThat(allegements("alpha")).hasSize(1);
  }
}
