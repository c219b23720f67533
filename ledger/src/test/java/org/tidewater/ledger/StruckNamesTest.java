package org.tidewater.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.PartyName;

/** Up to 0.5.0, two counterparties' names could differ only in a stroke. */
class StruckNamesTest extends NamedDesks {
  StruckNamesTest() {
    Cards.add(net, "alpha", Cards.newest(net, "beta", "Møller", "Søndø"));
    Cards.add(net, "alpha", Cards.newest(net, "gamma", "Mxller", "Søndx"));
    List<byte[]> stored =
        net.ledgers.get("alpha").snapshot().stream()
            .map(chunk -> new String(chunk, ISO_8859_1))
            .map(text -> text.replace("Mxller", "Moller").replace("ndx", "ndo"))
            .map(text -> text.getBytes(ISO_8859_1))
            .toList();
    net.goBack("alpha", stored);
  }

  @Test
  void eachSpellingStillMeansItsOwnCounterparty() {
    assertTrades("MØLLER", "beta");
    assertTrades("Moller", "gamma");
  }

  @Test
  void aThirdSpellingMeansNeither() {
    assertThat(net.submit("alpha", new Draft("alpha", Side.DELIVER, "Sondo").order()))
        .isEqualTo(new Result.Refused(Refusal.NO_CARD, Field.COUNTERPARTY));
  }

  @Test
  void oneKeepsItsNameWhenTheOtherIsRevoked() {
    net.apply("alpha", new Carding.Revoke(new PartyName("gamma"), 1));

    assertTrades("Møller", "beta");
  }

  private void assertTrades(String name, String buyer) {
    Handle sale = new Draft("alpha", Side.DELIVER, name).id(buyer).send();
    Handle purchase = new Draft(buyer, Side.RECEIVE, "alpha").id(buyer).send();
    net.pass(10_000);
    assertAll(Status.SETTLED, sale, purchase);
  }
}
