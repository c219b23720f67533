package org.tidewater.replica.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.protocol.value.Tree;

class EditionsTest {
  private static final Testimony PAGE =
      new Testimony(List.of(new Testimony.Total(Tree.CASH, 7)), null);

  @ParameterizedTest
  @ValueSource(longs = {0, -1, 2, Long.MIN_VALUE})
  void onlyAnAskerOfLevelTwoIsGivenTotalsHoweverOftenItsWitnessStartsAgain(long nonce) {
    long old = 0;
    long current = Editions.NONE_YET;
    for (int starts = 0; starts < 2; starts++) {
      old = Editions.following(old, nonce);
      current = Editions.following(current, nonce);
      assertThat(Editions.worded(PAGE, old).items()).isEmpty();
      assertThat(Editions.worded(PAGE, current)).isEqualTo(PAGE);
    }
  }
}
