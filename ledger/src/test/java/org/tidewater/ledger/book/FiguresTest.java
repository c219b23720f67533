package org.tidewater.ledger.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Asset;

class FiguresTest {
  private final Figures figures = new Figures(Salt.NONE);

  @Test
  void noFlippedBitOfABalanceIsReadOrSummedEvenAfterALaterPosting() {
    long key = Figure.HELD.of(Asset.of("USD"));
    long[] sound = figures.add(Figures.NONE, key, 123_456, 0);
    int at = sound.length - 1;
    while (sound[at] != 123_456) {
      at--;
    }
    assertThat(figures.holdings(sound, _ -> true)).hasSize(1);

    for (int bit = 0; bit < Long.SIZE - 1; bit++) {
      long[] flipped = sound.clone();
      flipped[at] ^= 1L << bit;
      long[] damaged = figures.add(flipped, key, 5, 0);

      assertThatThrownBy(() -> figures.holdings(damaged, _ -> true))
          .hasMessageContaining("damaged");
      assertThatThrownBy(() -> figures.addAll(figures.withRoom(1), damaged))
          .hasMessageContaining("damaged");
    }
  }

  @Test
  void aDamagedBalanceThatIsPaidOutWholeIsNotForgotten() {
    long key = Figure.HELD.of(Asset.of("USD"));
    long[] flipped =
        Arrays.stream(figures.add(Figures.NONE, key, 123_457, 0))
            .map(word -> word == 123_457 ? 123_456 : word)
            .toArray();

    assertThatThrownBy(() -> figures.add(flipped, key, -123_456, 0))
        .hasMessageContaining("damaged");
  }
}
