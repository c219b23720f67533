package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Ticket;

/**
 * A trade settles only with the party that it names, and one that never comes costs nobody funds.
 */
class NamedPartyTest extends NamedDesks {
  @AfterEach
  void everythingEnds() {
    assertNothingIsLeft();
  }

  @ParameterizedTest
  @CsvSource({"true,10000", "false,10000", "true,0"})
  void aStrangerWhoKnowsTheHashAndTheTermsCannotSettle(boolean bids, long cents) {
    net.bids = bids;
    net.fund("gamma", SHARE, 10);
    Draft issuing = (cents == 0 ? purchase() : sale()).cents(cents);
    Handle issuer = issuing.send();
    Handle taker = (cents == 0 ? sale() : purchase()).cents(cents).held().send();
    talk();
    Ticket stolen = issuing.order().named(PartyNames.NONE).ticketFor(issuer.now().hash());
    Handle stranger = net.instruct("gamma", TestNetwork.answer(stolen, Scope.NETWORK, 0));
    talk();
    stranger.cancel();
    net.pass(12_000);
    assertAll(Status.CANCELLED, stranger);

    hold(taker, false);
    net.pass(10_000);
    assertAll(Status.SETTLED, issuer, taker);
  }

  @Test
  void norCanOneWhomTheBuyersBankGivesItsProof() {
    Handle sale = sale().id("X").send();
    net.run();
    net.hold(hop -> hop.from().equals("bank2") || hop.from().equals("cust2"));
    purchase().id("X").send();
    net.run();
    Proof proof =
        net.hops.stream()
            .filter(hop -> hop.toString().equals("beta>bank2 Lock"))
            .map(hop -> ((Message.Lock) hop.message()).proof())
            .findAny()
            .orElseThrow();

    net.tamper =
        hop ->
            hop.from().equals("gamma") && hop.message() instanceof Message.Lock own
                ? new Message.Lock(own.attempt(), own.terms(), own.tag(), proof)
                : hop.message();
    Ticket stolen = sale().order().named(PartyNames.NONE).ticketFor(sale.now().hash());
    net.instruct("gamma", TestNetwork.answer(stolen, Scope.NETWORK, 0));
    net.run();

    assertThat(net.balance("gamma", SHARE)).isZero();
  }

  @Test
  void aRevokedCounterpartyIsStillKnownByItsBic() {
    Carding.Revoke revocation = new Carding.Revoke(new PartyName(bicOf("beta")), 1);
    net.apply("alpha", revocation);
    net.restoreTwin("alpha");

    assertThat(net.apply("alpha", revocation)).isEqualTo(Result.DONE);
    assertThat(net.submit("alpha", sale().with(one -> one.counterparty = bicOf("beta")).order()))
        .isEqualTo(new Result.Refused(Refusal.COUNTERPARTY_REVOKED, Field.COUNTERPARTY));
  }

  @Test
  void theSameIdAndTermsFromAnotherCounterpartyMatchNothing() {
    Handle sale = sale().id("X").send();
    Handle other = new Draft("gamma", Side.RECEIVE, "alpha").id("X").send();
    net.pass(60_000);

    assertAll(Status.EXPIRED, sale, other);
    assertThat(List.of(sale, other)).noneMatch(NamedDesks::isMatched);
  }

  @ParameterizedTest
  @CsvSource({
    ",BETAGB2L,beta,,ALPHGB2L,",
    "alpha,beta,beta,,ALPHGB2L,",
    ",BETAGB2L,beta,beta,alpha,",
    "ALPHGB2L,BETAGB2L,beta,BETAGB2L,alpha,",
    ",BETAGB2L,gamma,,ALPHGB2L,OTHER_TAKER",
    "OTHRGB2L,BETAGB2L,beta,,ALPHGB2L,OTHER_ISSUER",
    ",CEDRGB2L,beta,,DOGWGB2L,TAKER_UNNAMED",
    "DOGWGB2L,CEDRGB2L,beta,,DOGWGB2L,TAKER_UNNAMED",
    ",CEDRGB2L,beta,BIRCGB2L,DOGWGB2L,OTHER_TAKER",
    ",CEDRGB2L,beta,CEDRGB2L,DOGWGB2L,",
    "DOGWGB2L,beta,beta,,DOGWGB2L,"
  })
  void aTicketsBicsAreReadFromTheCards(
      String seller,
      String sellersOther,
      String ledger,
      String buyer,
      String buyersOther,
      Refusal refusal) {
    Order.Settle order = sale().order().named(names(seller, sellersOther));
    Handle sale = net.instruct("alpha", order);
    Result result =
        net.submit(
            ledger,
            TestNetwork.answer(sale.ticket(), Scope.NETWORK, 0).named(names(buyer, buyersOther)));
    talk();

    assertThat(result instanceof Result.Refused refused ? refused.reason() : null)
        .isEqualTo(refusal);
    assertThat(sale.now().ticket()).isEqualTo(sale.ticket());
    assertThat(
            net.apply("alpha", new Command.Instruct(CLIENT, sale.first.reference(), order, null)))
        .isEqualTo(new Result.Accepted(sale.now(), false));
  }

  @ParameterizedTest
  @CsvSource({
    "FUNDGB2L,BETAGB2L,BETAGB2L,FUNDGB2L,",
    ",BETAGB2L,,FUNDGB2L,",
    ",BETAGB2L,The beta Trust,The fund1 Trust,",
    ",BETAGB2L,,ALPHGB2L,OTHER_ISSUER",
    ",The beta Trust,BETAGB2L,FUNDGB2L,",
    "FUNDGB2L,BETAGB2L,,fund1,",
    "The fund1 Trust,beta,BETAGB2L,fund1,",
    "OTHRGB2L,BETAGB2L,BETAGB2L,fund1,OTHER_ISSUER",
    ",The beta Trust,The beta Trust,fund1,"
  })
  void soTheyAreFromCardsUnderOtherNames(
      String seller, String sellersOther, String buyer, String buyersOther, Refusal refusal) {
    for (String whose : List.of("fund1", "beta")) {
      Card plain = Cards.of(whose, 1, bicOf(whose));
      Card card =
          new Card(new PartyName("The " + whose + " Trust"), plain.aliases(), 1, plain.key());
      Cards.add(net, whose.equals("beta") ? "fund1" : "beta", card);
    }
    Handle sale = net.instruct("fund1", sale().order().named(names(seller, sellersOther)));

    Result result =
        net.submit(
            "beta",
            TestNetwork.answer(sale.ticket(), Scope.NETWORK, 0).named(names(buyer, buyersOther)));

    assertThat(result instanceof Result.Refused refused ? refused.reason() : null)
        .isEqualTo(refusal);
  }

  @Test
  void eachSideMayCallTheOtherByTheNameOnItsCard() {
    soTheyAreFromCardsUnderOtherNames(null, "The beta Trust", null, "The fund1 Trust", null);
  }

  private static PartyNames names(String party, String counterparty) {
    return new PartyNames(party == null ? null : new PartyName(party), new PartyName(counterparty));
  }

  @ParameterizedTest
  @CsvSource({",1", "X,300"})
  void anUnmatchedOneKeepsNoFundsBeyondItsGuesssOneTry(String id, long millis) {
    sale().id(id).shares(1_000).with(draft -> draft.priority = 9).send();
    Handle lower = net.buy("gamma", net.sell("alpha", 1_000, 1));
    net.pass(millis);

    assertAll(Status.SETTLED, lower);
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "X")
  void anUnmatchedOneThatWasShortKeepsNoFundsThroughAPause(String id) {
    Orders.giveADesk(net, "alpha");
    Handle absent =
        sale().id(id).shares(1_001).with(draft -> draft.until = net.in(3_600_000)).send();
    net.pass(1_000);
    net.fund("alpha", SHARE, 1);
    Handle covered = net.buy("gamma", net.sell("alpha", 1_001, 1));
    net.pass(1);

    assertAll(Status.SETTLED, covered);
    absent.cancel();
  }
}
