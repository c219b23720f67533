package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.PartyName;

class StaleAllegementTest extends NamedDesks {
  @AfterEach
  void everythingEnds() {
    assertNothingIsLeft();
  }

  @Test
  void aTicketThatWaitsForASecondLookDoesNotOutliveItsInstruction() {
    purchase().send();
    talk();
    long marginsMillis = deadline.epochMillis() - expiryMillis(sale());
    Draft close = sale().cents(10_100).with(draft -> draft.until = net.in(marginsMillis + 3_000));
    net.hold(hop -> hop.from().equals("alpha"));
    Handle sale = close.send();
    net.pass(2_700);
    net.hold(hop -> hop.to().equals("alpha"));
    net.pass(10);
    assertThat(allegements("beta")).hasSize(1);

    net.pass(400);

    assertAll(Status.EXPIRED, sale);
    assertThat(allegements("beta")).isEmpty();
  }

  @Test
  void anOfferThatArrivesAfterItsInstructionHasExpiredIsNeverListed() {
    long marginsMillis = deadline.epochMillis() - expiryMillis(sale());
    net.hold(hop -> hop.from().equals("alpha"));
    Handle sale = sale().with(draft -> draft.until = net.in(marginsMillis + 3_000)).send();
    net.pass(3_200);
    assertAll(Status.EXPIRED, sale);

    net.afterEach = _ -> assertThat(allegements("beta")).isEmpty();
    net.release();

    assertThat(net.hops).anyMatch(hop -> hop.to().equals("beta"));
  }

  @Test
  void aRestartDoesNotAllegeATradeThatOnlyItsBuyerHasFinished() {
    net.hold(hop -> hop.from().equals("bank1") && hop.message() instanceof Message.Settled);
    Handle sale = sale().send();
    Handle purchase = purchase().send();
    talk();
    assertAll(Status.SETTLED, purchase);

    net.apply("beta", new Carding.Revoke(new PartyName("alpha"), 1));
    Cards.rotate(net, "alpha");
    Cards.add(net, "beta", Cards.newest(net, "alpha"));
    sale().cents(77_700).send();
    net.pass(20_000);
    talk();

    assertThat(sale.status().isFinal()).isFalse();
    assertThat(allegements("beta"))
        .extracting(one -> one.terms().cashUnits())
        .containsExactly(77_700L);
  }

  private long expiryMillis(Draft draft) {
    return net.ledgers.get(draft.ledger).config().ladder().expiryMillis(draft.until);
  }
}
