package org.tidewater.ledger;

import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.PartyName;

/** Alpha revokes beta while a trade is matched, and then adds its next card. */
class RenamedCardTest extends NamedDesks {
  @Test
  void theTradeSettlesOnceItIsReleased() {
    settleAfterNextCard("beta");
  }

  @Test
  void soItDoesIfThatCardFirstComesUnderAnotherName() {
    settleAfterNextCard("Beta Capital", "beta");
  }

  private void settleAfterNextCard(String... names) {
    Handle sale = sale().held().send();
    Handle purchase = purchase().send();
    talk();
    Cards.rotate(net, "beta");
    net.apply("alpha", new Carding.Revoke(new PartyName("beta"), 1));
    Card plain = Cards.of("beta", 2);
    for (String name : names) {
      Cards.add(
          net,
          "alpha",
          new Card(new PartyName(name), plain.aliases(), 2, plain.key())
              .within(net.ledgers.get("beta").directory().institution(), "beta"));
      net.pass(10_000);
    }
    hold(sale, false);
    net.pass(20_000);

    assertAll(Status.SETTLED, sale, purchase);
  }
}
