package org.tidewater.protocol.value;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartyNameTest {
  @ParameterizedTest
  @CsvSource({
    "Mølle Đakovo Invest, MOLLE DAKOVO INVEST, true",
    "Łódź Ħamrun Ŧ, lodz-hamrun-t, true",
    "ŁØĐĦŦ, łøđħŧ, true",
    "Ǿrsted, Orsted, true",
    "Mölle, Molle, true",
    "Mølle, Malle, false",
    "Mølle, Mlle, false"
  })
  void aStrokeThroughALetterIsAnAccent(String name, String other, boolean same) {
    assertThat(PartyName.areSame(name, other)).isEqualTo(same);
  }
}
