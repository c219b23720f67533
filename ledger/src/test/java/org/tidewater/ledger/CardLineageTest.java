package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.PartyName;

/** Alpha takes a card for a counterparty's next only if it is that ledger's, and is not revoked. */
class CardLineageTest {
  private static final String NAME = "Global Fund";

  private final TestNetwork net = Cards.withInstitutionKeys(TestNetwork.standard());

  private Card printed(String ledger, int generation, String name, String... aliases) {
    return ofOldRelease(ledger, generation, name, aliases)
        .within(net.ledgers.get(ledger).directory().institution(), ledger);
  }

  private static Card ofOldRelease(String ledger, int generation, String name, String... aliases) {
    Card plain = Cards.of(ledger, generation, aliases);
    return new Card(new PartyName(name), plain.aliases(), generation, plain.key());
  }

  private Refusal add(Card card) {
    return Cards.add(net, "alpha", card) instanceof Result.Refused refused
        ? refused.reason()
        : null;
  }

  private void revoke(int upToGeneration) {
    net.apply("alpha", new Carding.Revoke(new PartyName(NAME), upToGeneration));
    net.restoreTwin("alpha");
  }

  @ParameterizedTest
  @CsvSource({"beta,gamma", "fund1,fund2"})
  void aNamesakesCardIsNoRotation(String first, String namesake) {
    add(printed(first, 1, NAME));

    assertThat(add(printed(namesake, 2, NAME))).isEqualTo(Refusal.CARD_OF_ANOTHER);
    assertThat(add(printed(first, 2, NAME, "NEWBGB2L"))).isNull();
  }

  @Test
  void aCardThatShowsNoOwnerIsRefused() {
    Carding.Add owned = Cards.adding(net, "alpha", printed("beta", 1, NAME), 1);
    Card bare = ofOldRelease("beta", 1, NAME);

    assertThat(net.apply("alpha", new Carding.Add(bare, owned.keys(), owned.entropy())))
        .isEqualTo(new Result.Refused(Refusal.CARD_WITHOUT_OWNER, Field.NONE));
    assertThat(net.ledgers.get("alpha").directory().entries()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"Global Fund,beta", "beta,Global Fund", "Global Fund,World Fund"})
  void aNextCardUnderAnotherNameIsNoSecondCounterparty(String before, String after) {
    add(printed("beta", 1, before));
    net.restoreTwin("alpha");

    assertThat(add(printed("beta", 2, after))).isEqualTo(Refusal.CARD_RENAMED);
    net.apply("alpha", new Carding.Revoke(new PartyName(before), 1));
    assertThat(add(printed("beta", 1, after))).isEqualTo(Refusal.CARD_REVOKED);
    assertThat(add(printed("beta", 2, after))).isEqualTo(Refusal.CARD_RENAMED);
    assertThat(add(printed("gamma", 1, before))).isNull();
    assertThat(add(printed("beta", 2, after))).isNull();
  }

  @Test
  void norIsOneUnderAFormerNameThatIsFreeAgain() {
    add(printed("beta", 1, NAME));
    revoke(1);
    add(printed("gamma", 1, NAME));
    add(printed("beta", 2, "World Fund"));
    revoke(1);

    assertThat(add(printed("beta", 3, NAME))).isEqualTo(Refusal.CARD_RENAMED);
    net.apply("alpha", new Carding.Revoke(new PartyName("World Fund"), 2));
    assertThat(add(printed("beta", 3, NAME))).isNull();
    assertThat(add(printed("beta", 4, "World Fund"))).isEqualTo(Refusal.CARD_RENAMED);
  }

  @Test
  void aRevocationCoversCardsThatWereNeverAdded() {
    add(printed("beta", 1, NAME));
    revoke(1);
    revoke(2);

    assertThat(add(printed("beta", 2, NAME))).isEqualTo(Refusal.CARD_REVOKED);
    assertThat(add(printed("beta", 3, NAME))).isNull();
  }

  @Test
  void andThoseThatHaveLapsedButNotAnotherLedgersThatTakesOverTheName() {
    for (int generation = 1; generation <= 3; generation++) {
      add(printed("beta", generation, NAME));
    }
    revoke(3);

    assertThat(add(printed("beta", 1, NAME))).isEqualTo(Refusal.CARD_REVOKED);
    assertThat(add(printed("gamma", 1, NAME))).isNull();
  }

  @Test
  void itBindsItsOwnerUnderAnyNameAndItsKeysUnderAnyOwner() {
    add(printed("beta", 1, NAME));
    revoke(2);
    add(printed("gamma", 1, NAME));
    net.restoreTwin("alpha");

    assertThat(add(printed("beta", 2, "World Fund"))).isEqualTo(Refusal.CARD_REVOKED);
    assertThat(add(ofOldRelease("beta", 1, "World Fund").within(new CardKey(1, 2, 3, 4))))
        .isEqualTo(Refusal.CARD_REVOKED);
    assertThat(add(printed("gamma", 2, NAME))).isNull();
  }

  @Test
  void aRevokedNameIsFreeAsAnAliasToo() {
    add(printed("beta", 1, NAME));
    revoke(1);

    assertThat(add(printed("gamma", 1, "World Fund", NAME))).isNull();
    assertThat(add(printed("beta", 2, NAME))).isEqualTo(Refusal.CARD_CONFLICT);
  }

  @Test
  void aLateCopyOfARevocationThatGivesAKeySparesTheNamesNextHolder() {
    Card first = printed("beta", 1, NAME);
    Carding revocation = new Carding.Revoke(new PartyName(NAME), 1, null, first.key());
    add(first);
    net.apply("alpha", revocation);
    add(printed("gamma", 1, NAME));

    assertThat(net.apply("alpha", revocation)).isEqualTo(Result.DONE);
    assertThat(net.ledgers.get("alpha").directory().entries())
        .extracting(Directory.Entry::state)
        .containsExactly(Directory.State.REVOKED, Directory.State.IDLE);
  }
}
