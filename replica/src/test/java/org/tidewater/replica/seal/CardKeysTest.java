package org.tidewater.replica.seal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.PartyName;

class CardKeysTest {
  private static final Directory NEW = new Directory(1, 1, List.of());

  private final Random random = new Random(1);
  private final LedgerKey aldersKey = LedgerKey.draw(random);
  private final CardKeys alder = new CardKeys(aldersKey);
  private final CardKeys birch = new CardKeys(LedgerKey.draw(random));

  private static Card card(CardKey key) {
    return new Card(new PartyName("somebody"), List.of(), 1, key);
  }

  private PairKey pairKey(CardKeys ours, CardKey theirs) {
    return ours.add(card(theirs), NEW, random).keys().getFirst();
  }

  @Test
  void eachSidesOutwardKeyIsTheOthersInwardOne() {
    PairKey ours = pairKey(alder, birch.publicKey(1));
    assertThat(pairKey(birch, alder.publicKey(1)))
        .isEqualTo(new PairKey(1, /* outward= */ ours.inward(), /* inward= */ ours.outward()))
        .isNotEqualTo(ours)
        .isNotEqualTo(pairKey(birch, alder.publicKey(2)));
  }

  @Test
  void theLedgersKeyAloneGivesBackEachCard() {
    assertThat(new CardKeys(LedgerKey.parse(aldersKey.toHex())).publicKey(2))
        .isEqualTo(CardKey.parse(alder.publicKey(2).toString()))
        .isNotEqualTo(alder.publicKey(1));
  }

  @Test
  void itsOwnCardAndAKeyOfSmallOrderAreRefused() {
    assertThatThrownBy(() -> pairKey(alder, alder.publicKey(1))).hasMessageContaining("own card");
    assertThatThrownBy(() -> pairKey(alder, new CardKey(0, 0, 0, 0)))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
