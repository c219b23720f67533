package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.SettlementDate;

/** Adding, rotating and revoking cards, and what their keys prove. */
class CardsTest {
  private static final MatchTerms TERMS =
      new MatchTerms(
          Side.DELIVER,
          new Leg(TestNetwork.SHARE, new Amount(1)),
          null,
          new Deadline(1),
          SettlementDate.utc(0),
          0,
          1);

  private final TestNetwork net = TestNetwork.standard();
  private final Attempt attempt = new Attempt(net.drawSecret().hash(), new Cutoff(5_000));

  private Counterparty at(String ledger, String name) {
    return net.ledgers.get(ledger).counterparties().find(new PartyName(name));
  }

  private static Result refused(Refusal reason) {
    return new Result.Refused(reason, Field.NONE);
  }

  private boolean proves(String payer, String receiver) {
    return at(receiver, payer).hasProved(attempt, at(payer, receiver).prove(attempt));
  }

  @Test
  void aCounterpartyGoesByAnyNameOnItsCardAndNoTwoShareOne() {
    Cards.add(net, "alpha", Cards.of("beta", 2, "BETAGB2LXXX"));
    assertThat(at("alpha", "betagb2l").number()).isEqualTo(at("alpha", "Beta").number());
    assertThat(at("alpha", "gamma")).isNull();
    for (Card card :
        List.of(Cards.of("gamma", 1, "BETAGB2L"), Cards.of("BETAGB2L", 1), Cards.of("beta", 1))) {
      assertThat(Cards.add(net, "alpha", card)).isEqualTo(refused(Refusal.CARD_CONFLICT));
    }
    assertThat(
            Cards.add(
                net,
                "alpha",
                new Card(new PartyName("beta"), List.of(), 2, Cards.of("gamma", 1).key())))
        .isEqualTo(refused(Refusal.CARD_OF_ANOTHER));
    assertThat(
            Cards.add(
                net,
                "alpha",
                new Card(new PartyName("gamma"), List.of(), 2, Cards.of("beta", 2).key())))
        .isEqualTo(refused(Refusal.CARD_RENAMED));
    assertThat(Cards.add(net, "alpha", Cards.of("beta", 2, "BETAGB2LXXX"))).isEqualTo(Result.DONE);
    assertThat(net.ledgers.get("alpha").directory().entries()).hasSize(1);
    assertThat(Cards.add(net, "bank1", Cards.of("beta", 1)))
        .isEqualTo(refused(Refusal.NOT_AN_INSTITUTION));
  }

  @Test
  void afterALossTheLedgerResumesOnlyOnceItsCardsAreConfirmed() {
    Cards.exchange(net, "alpha", "beta");
    net.apply("alpha", new Protecting.Closed());
    net.apply("alpha", new Command.Restrict(null, true, Revision.ANY));

    assertThat(net.apply("alpha", new Command.Restrict(null, false, Revision.ANY)))
        .isEqualTo(refused(Refusal.CARDS_UNCONFIRMED));
    assertThat(net.ledgers.get("alpha").closures().isDraining()).isTrue();

    net.apply("alpha", new Command.Restrict(null, false, Revision.ANY, true));
    net.apply("alpha", new Command.Restrict(null, true, Revision.ANY));
    net.apply("alpha", new Command.Restrict(null, false, Revision.ANY));
    assertThat(net.ledgers.get("alpha").closures().isDraining()).isFalse();
  }

  @Test
  void aProofIsGoodForOnePayerOneReceiverAndOneAttempt() {
    Cards.exchange(net, "alpha", "beta");
    Cards.exchange(net, "alpha", "gamma");
    Counterparty buyer = at("alpha", "beta");
    Proof proof = at("beta", "alpha").prove(attempt);
    assertThat(buyer.hasProved(attempt, proof)).isTrue();
    assertThat(buyer.hasProved(new Attempt(attempt.hash(), new Cutoff(6_000)), proof)).isFalse();
    assertThat(buyer.hasProved(attempt, at("gamma", "alpha").prove(attempt))).isFalse();
    assertThat(buyer.hasProved(attempt, buyer.prove(attempt))).isFalse();
    assertThat(buyer.guess(true, TERMS))
        .isEqualTo(at("beta", "alpha").guess(false, TERMS))
        .isNotEqualTo(buyer.guess(false, TERMS));
  }

  @Test
  void proofsHoldAtEachStepOfARotationUntilTheOldCardIsRetired() {
    Cards.exchange(net, "alpha", "beta");
    Cards.exchange(net, "alpha", "gamma");
    Cards.rotate(net, "alpha");
    assertThat(proves("beta", "alpha") && proves("alpha", "beta")).isTrue();
    Cards.add(net, "beta", Cards.of("alpha", 2));
    assertThat(proves("beta", "alpha") && proves("alpha", "beta")).isTrue();
    net.apply("alpha", new Carding.Retire(Integer.MAX_VALUE));
    assertThat(proves("beta", "alpha") && proves("alpha", "beta")).isTrue();
    assertThat(proves("gamma", "alpha") || proves("alpha", "gamma")).isFalse();
    net.pass(1_000);
    net.assertAtRest();
  }

  @Test
  void aCardThatCrossesARotationMustBeSentAgain() {
    Cards.exchange(net, "alpha", "beta");
    assertThat(net.apply("alpha", new Carding.Rotate(2))).isEqualTo(refused(Refusal.CARDS_CHANGED));
    Cards.rotate(net, "alpha");
    PairKey old = new PairKey(1, net.drawSecret(), net.drawSecret());
    assertThat(
            net.apply(
                "alpha", new Carding.Add(Cards.newest(net, "gamma"), List.of(old), old.inward())))
        .isEqualTo(refused(Refusal.CARDS_CHANGED));
  }

  @Test
  void noCopyOfARefusedRevocationActsOnACardThatIsAddedLater() {
    ClientId sender = new ClientId("operator");
    LongFunction<Carding> revoke =
        after -> new Carding.Revoke(new PartyName("beta"), 1, new Carding.Try(sender, after));
    assertThat(net.apply("alpha", revoke.apply(0)))
        .isEqualTo(refused(Refusal.UNKNOWN_COUNTERPARTY));
    Cards.exchange(net, "alpha", "beta");
    net.restoreTwin("alpha");

    assertThat(net.apply("alpha", revoke.apply(0)))
        .isEqualTo(refused(Refusal.REVOCATION_WAS_REFUSED));
    assertThat(at("alpha", "beta").isLive()).isTrue();
    net.apply("alpha", revoke.apply(net.ledgers.get("alpha").lastRefusal(sender)));
    assertThat(at("alpha", "beta").isLive()).isFalse();
  }

  @Test
  void noCopyOfARefusedCardIsAddedLater() {
    ClientId sender = new ClientId("operator");
    LongFunction<Carding> add =
        after ->
            Cards.adding(net, "alpha", Cards.of("gamma", 1, "BETAGB2L"), 1)
                .as(new Carding.Try(sender, after));
    Cards.add(net, "alpha", Cards.of("beta", 1, "BETAGB2L"));
    assertThat(net.apply("alpha", add.apply(0))).isEqualTo(refused(Refusal.CARD_CONFLICT));
    net.apply("alpha", new Carding.Revoke(new PartyName("beta"), 1));
    net.restoreTwin("alpha");

    assertThat(net.apply("alpha", add.apply(0))).isEqualTo(refused(Refusal.CARD_WAS_REFUSED));
    assertThat(at("alpha", "gamma")).isNull();
    assertThat(net.apply("alpha", add.apply(net.ledgers.get("alpha").lastRefusal(sender))))
        .isEqualTo(Result.DONE);
    assertThat(net.apply("alpha", add.apply(0))).as("it is so already").isEqualTo(Result.DONE);
  }

  @Test
  void aReplicasRefusalCountsOnlyOnTheGroundsThatTheLedgerHas() {
    ClientId sender = new ClientId("desk");
    int stale = net.ledgers.get("alpha").grounds();
    Cards.exchange(net, "alpha", "beta");
    Ledger books = net.ledgers.get("alpha");

    assertThat(net.apply("alpha", new Command.TurnedAway(sender, "f", stale)))
        .isEqualTo(refused(Refusal.GROUNDS_CHANGED));
    assertThat(books.wasTurnedAway(sender, "f", 0)).isFalse();
    net.apply("alpha", new Command.TurnedAway(sender, "f", books.grounds()));
    assertThat(books.wasTurnedAway(sender, "f", 0)).isTrue();
    assertThat(books.wasTurnedAway(sender, "f", books.lastRefusal(sender))).isFalse();
    assertThat(books.wasTurnedAway(new ClientId("other"), "f", 0)).isFalse();
  }

  @Test
  void aRevokedCardProvesNothingAndAnOldDirectoryDoesNotBringItBack() {
    Cards.exchange(net, "alpha", "beta");
    assertThat(net.apply("alpha", new Carding.Revoke(new PartyName("gamma"), 1)))
        .isEqualTo(refused(Refusal.UNKNOWN_COUNTERPARTY));
    net.apply("alpha", new Carding.Revoke(new PartyName("beta"), 1));
    net.restoreTwin("alpha");
    assertThat(proves("beta", "alpha")).isFalse();
    assertThat(Cards.add(net, "alpha", Cards.of("beta", 1)))
        .isEqualTo(refused(Refusal.CARD_REVOKED));
    assertThat(at("alpha", "beta").isLive()).isFalse();
  }
}
