package org.tidewater.replica.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.protocol.value.Tree;

class EditionsTest {
  private static final Testimony.Item TOTAL = new Testimony.Total(Tree.CASH, 7);
  private static final Testimony PAGE =
      new Testimony(List.of(TOTAL, new Testimony.Through(9)), null);

  @ParameterizedTest
  @ValueSource(longs = {0, -1, 2, Long.MIN_VALUE})
  void anAskerIsGivenOnlyWhatItsLevelReadsHoweverOftenItsWitnessStartsAgain(long nonce) {
    long first = 0;
    long second = 2;
    long current = Editions.NONE_YET;
    for (int starts = 0; starts < 2; starts++) {
      first = Editions.following(first, nonce);
      second = Editions.following(second, nonce);
      current = Editions.following(current, nonce);
      assertThat(Editions.worded(PAGE, first).items()).isEmpty();
      assertThat(Editions.worded(PAGE, second).items()).containsExactly(TOTAL);
      assertThat(Editions.worded(PAGE, current)).isEqualTo(PAGE);
      assertThat(current).isNotEqualTo(Editions.NONE_YET);
    }
  }
}
