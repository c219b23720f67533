package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.protocol.value.PartyName;

/**
 * Beta has alleged a trade with another of alpha's desks, of which this desk must learn nothing.
 */
class DeskByNameTest extends NamedDesks {
  private static final Reference REFERENCE = new Reference("ours");

  private final Grant desk = CredentialsTest.grant("desk", "desk", Rights.TRADER, "fund");

  @BeforeEach
  void allegeAnothersTrade() {
    net.apply("alpha", new Access.Issue(desk));
    purchase().id("X").held().send();
    net.pass(8_000);
  }

  @Test
  void aDryRunAnswersARightGuessAsItDoesAWrongOne() {
    long id = allegements("alpha").getFirst().id();
    List<Access.Signed> guesses =
        Stream.of(10, 11)
            .map(shares -> signed(sale().shares(shares).with(one -> one.allegement = id)))
            .toList();

    assertThat(net.ledgers.get("alpha").rehearse(guesses, net.nowMillis))
        .containsOnly(new Result.Refused(Refusal.ALLEGEMENT_FORBIDDEN, Field.ALLEGEMENT));
  }

  @Test
  void itSeesNoDifferencesThoughOnlyTheAmountIsWrong() {
    net.apply("alpha", signed(sale().id("X").cents(20_000)));
    net.pass(8_000);

    assertThat(nearMiss(desk.client(), REFERENCE, Subtree.WHOLE).differences())
        .containsExactly(Field.AMOUNT);
    assertThat(nearMiss(desk.client(), REFERENCE, desk.subtree())).isNull();
  }

  @Test
  void theIdAloneShowsItNothing() {
    net.apply("alpha", signed(sale().id("X").shares(1).with(one -> one.side = Side.RECEIVE)));
    net.pass(8_000);

    assertThat(nearMiss(desk.client(), REFERENCE, Subtree.WHOLE)).isNotNull();
    assertThat(nearMiss(desk.client(), REFERENCE, desk.subtree())).isNull();
  }

  @Test
  void norDoesTheIdWithTheSideAndTheIsin() {
    net.apply("alpha", signed(sale().id("X").shares(1).cents(1)));
    net.pass(8_000);

    assertThat(nearMiss(desk.client(), REFERENCE, desk.subtree())).isNull();
  }

  @Test
  @ExpectedToFail(value = "desk-reaches-anothers-allegement", withExceptions = AssertionError.class)
  void itCannotTakeTheTradeByInstructingItsTerms() {
    net.apply("alpha", signed(sale().id("X")));
    net.pass(8_000);

    assertThat(net.ledgers.get("alpha").lookUp(desk.client(), REFERENCE).isUnmatched()).isTrue();
  }

  @Test
  void aLookUpGoesByWhoIsLookingAndNotByWhoSentIt() {
    Reference wider = sale().shares(11).send().first.reference();
    talk();

    assertThat(nearMiss(TestNetwork.CLIENT, wider, Subtree.WHOLE)).isNotNull();
    assertThat(nearMiss(TestNetwork.CLIENT, wider, desk.subtree())).isNull();
  }

  @Test
  void aPurchaseThatWasRefusedForAnUnknownBicStaysRefusedOnceACardHasIt() {
    Order.Settle sale = sale().order().named(new PartyNames(new PartyName("alpha"), null));
    Order purchase =
        purchase()
            .order()
            .named(new PartyNames(null, new PartyName("NEWBGB2L")))
            .withTicket(net.instruct("alpha", sale).ticket());
    Command.Instruct request = new Command.Instruct(TestNetwork.CLIENT, REFERENCE, purchase, null);
    Result.Refused refusal = new Result.Refused(Refusal.OTHER_ISSUER, Field.COUNTERPARTY);
    assertThat(net.apply("beta", request)).isEqualTo(refusal);

    Cards.add(net, "beta", Cards.of("alpha", 1, "NEWBGB2L"));

    assertThat(net.apply("beta", request)).isEqualTo(refusal.again());
  }

  private Match.NearMiss nearMiss(ClientId client, Reference reference, Subtree viewer) {
    Ledger books = net.ledgers.get("alpha");
    return books.inFull(client, books.lookUpBriefly(client, reference), viewer).match().nearest();
  }

  private Access.Signed signed(Draft draft) {
    return new Access.Signed(
        desk, new Command.Instruct(desk.client(), REFERENCE, draft.order(), net.drawSecret()));
  }
}
