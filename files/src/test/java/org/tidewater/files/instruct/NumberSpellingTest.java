package org.tidewater.files.instruct;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A point before three digits, in a file that is separated by commas. */
class NumberSpellingTest {
  private final NumberSpelling numbers = new NumberSpelling(null);

  @ParameterizedTest
  @CsvSource({"1.000, 0", "250.000, 0", "2.500, 2"})
  void whatMayBeThousandsIsNotReadAsAThousandthOfThem(String text, int scale) {
    numbers.observe(text);

    assertThatThrownBy(() -> numbers.plain(text, scale, ','))
        .hasMessageContaining("--decimal-mark");
  }

  @Test
  void itIsADecimalPointIfTheAssetTheFileOrTheUserSaysSo() {
    assertThat(numbers.plain("2.500", 3, ',')).isEqualTo("2.500");
    assertThat(new NumberSpelling(DecimalMark.POINT).plain("2.500", 2, ',')).isEqualTo("2.500");
    numbers.observe("99.50");
    assertThat(numbers.plain("100.000", 0, ',')).isEqualTo("100.000");
  }
}
